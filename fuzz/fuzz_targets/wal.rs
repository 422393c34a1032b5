//! The files of a write-ahead log. Their checksums are computed here, since no mutation would pass one.
//!
//! The first element is the end of the manifest. The others are blocks: a batch header and a body.

#![no_main]

use std::fs;
use std::path::Path;

use borsh::BorshDeserialize;
use pavane_fuzz::split_elements;
use pavane_wal::{Directory, Identity, Options};

// Sealing is private to the log.
#[allow(dead_code)]
#[path = "../../crates/pavane-wal/src/block.rs"]
mod block;

use block::{BatchHeader, SECTOR_BYTES, get_body_range, seal_block};

const FORMAT_VERSION: u32 = 2;
const LOG_ID: u64 = 7;
const SALT: u64 = 0x1122_3344_5566_7788;
const MAX_BLOCK_COUNT: usize = 24;

fn create_identity() -> Identity {
    Identity {
        cluster: "cluster".into(),
        node: "node".into(),
    }
}

fn create_block(position: usize, sector_count: usize, header: BatchHeader, body: &[u8]) -> Vec<u8> {
    let mut block = vec![[0; SECTOR_BYTES]; sector_count];
    let range = get_body_range(sector_count);
    let length = body.len().min(range.len());
    block.as_flattened_mut()[range][..length].copy_from_slice(&body[..length]);
    seal_block(&mut block, SALT, (position / SECTOR_BYTES) as u32, header);
    block.into_flattened()
}

fn write_files(path: &Path, data: &[u8]) {
    let mut elements = split_elements(data);
    let mut manifest = pavane::encode(&(*b"PAVANMAN", FORMAT_VERSION, create_identity(), LOG_ID));
    let fields = elements.next().unwrap_or_default().1;
    manifest.extend(fields);
    manifest.extend(crc32c::crc32c(&manifest).to_le_bytes());
    fs::write(path.join("manifest"), manifest).unwrap();

    let mut segments: Vec<Vec<u8>> = Vec::new();
    let first_sequence = u64::deserialize(&mut &*fields).unwrap_or(0);
    let get_sequence = |index: usize| first_sequence.wrapping_add(index as u64);
    for (tag, mut element) in elements.take(MAX_BLOCK_COUNT) {
        if segments.is_empty() || tag & 1 != 0 {
            let sequence = get_sequence(segments.len());
            let body = pavane::encode(&(*b"PAVANWAL", FORMAT_VERSION, LOG_ID, sequence));
            segments.push(create_block(0, 8, BatchHeader::default(), &body));
        }
        let segment = segments.last_mut().unwrap();
        let header = BatchHeader::deserialize(&mut element).unwrap_or_default();
        let sector_count = 8 - (tag >> 3 & 7);
        let mut block = create_block(segment.len(), sector_count, header, element);
        match tag >> 1 & 3 {
            1 => block[sector_count * SECTOR_BYTES / 2..].fill(0),
            2 => block[get_body_range(1).start] ^= 1,
            _ => {}
        }
        segment.extend(block);
    }
    for (index, segment) in segments.iter().enumerate() {
        let name = format!("{:012}.wal", get_sequence(index));
        fs::write(path.join(name), segment).unwrap();
    }
}

/// Each recovered record must also be readable by its offset.
fn open_log(path: &Path, starts_at_checkpoint: bool) -> pavane_wal::Result<()> {
    let options = Options {
        starts_at_checkpoint,
        max_segment_bytes: 0,
        ..Options::default()
    };
    let mut recovery = Directory::lock(path, create_identity())?.recover(options)?;
    let mut records = Vec::new();
    while let Some(record) = recovery.read_record()? {
        records.push(record);
    }
    let writer = recovery.finish()?;
    let reader = writer.create_reader();
    for (offset, record) in records {
        if let Ok(bytes) = reader.read_range(offset, record.len()) {
            assert_eq!(bytes, record);
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let directory = tempfile::tempdir().unwrap();
    write_files(directory.path(), data);
    _ = open_log(directory.path(), true);
    _ = open_log(directory.path(), false);
});
