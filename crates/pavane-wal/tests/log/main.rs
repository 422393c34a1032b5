//! Tests of the log through its public interface, on real files.

mod checkpoint;
mod corruption;
mod damage;
mod lifecycle;
mod ownership;
mod padding;

use std::fs;
use std::path::{Path, PathBuf};

use pavane_wal::{Directory, Identity, Options, Result, Writer};

const BLOCK_BYTES: usize = 4096;
/// Seven data blocks for each segment.
const SMALL_SEGMENT_BYTES: u64 = 8 * BLOCK_BYTES as u64;

type Record = (u64, Vec<u8>);

fn create_identity(cluster: &str, node: &str) -> Identity {
    Identity {
        cluster: cluster.into(),
        node: node.into(),
    }
}

fn lock_directory(path: &Path) -> Result<Directory> {
    Directory::lock(path, create_identity("cluster", "node"))
}

fn open_log(path: &Path) -> Result<(Writer, Vec<Record>)> {
    let options = Options {
        initial_segment_bytes: SMALL_SEGMENT_BYTES,
        max_segment_bytes: SMALL_SEGMENT_BYTES,
        ..Options::default()
    };
    open_log_with(path, options)
}

fn open_log_with(path: &Path, options: Options) -> Result<(Writer, Vec<Record>)> {
    let mut recovery = lock_directory(path)?.recover(options)?;
    let mut records = Vec::new();
    while let Some((offset, record)) = recovery.read_record()? {
        records.push((offset, record.to_vec()));
    }
    Ok((recovery.finish()?, records))
}

fn recover_records(path: &Path) -> Result<Vec<Record>> {
    Ok(open_log(path)?.1)
}

/// Every byte is a function of its offset, so that any range can be verified.
fn create_bytes(offset: u64, length: usize) -> Vec<u8> {
    (offset..offset + length as u64)
        .map(|position| (position % 251) as u8 + 1)
        .collect()
}

fn append_batch(writer: &mut Writer, lengths: &[usize]) -> Vec<Record> {
    let start_offset = writer.get_end_offset();
    let mut end_offset = start_offset;
    let mut records = Vec::new();
    for &length in lengths {
        records.push((end_offset, create_bytes(end_offset, length)));
        end_offset += length as u64;
    }
    let payloads: Vec<_> = records.iter().map(|(_, bytes)| bytes).collect();
    assert_eq!(writer.append(start_offset, &payloads).unwrap(), end_offset);
    records
}

/// Opens the log, appends one record in each batch and closes it. This fills a new segment.
fn append_session(path: &Path, lengths: &[usize]) -> Vec<Record> {
    let (mut writer, _) = open_log(path).unwrap();
    lengths
        .iter()
        .flat_map(|&length| append_batch(&mut writer, &[length]))
        .collect()
}

fn list_segments(path: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(path)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths
        .filter(|path| path.extension() == Some("wal".as_ref()))
        .collect();
    paths.sort();
    paths
}

fn copy_files(source: &Path, destination: &Path) {
    for entry in fs::read_dir(source).unwrap().map(|entry| entry.unwrap()) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}
