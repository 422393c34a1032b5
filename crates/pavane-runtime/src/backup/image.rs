//! The format of a backup's data files, and their import into a node's write-ahead log.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use pavane_core::Node;
use pavane_wal::{Directory, Options, Writer};
use xxhash_rust::xxh3::xxh3_64;

use crate::config::{ClusterId, allow_missing, write_file_atomically};
use crate::suspensions::SUSPENSION_FILE_NAME;

/// The file in a restored node's directory that its first start imports.
pub const IMAGE_NAME: &str = "restore.image";
/// Its name from the start of that import, which may then replace the log.
pub(crate) const IMPORT_NAME: &str = "restore.image.importing";
/// The size from which a chunk of records takes no further one.
pub(crate) const RECORD_CHUNK_BYTES: u64 = 512 << 10;

/// A part of an image. The records of an image precede its entries.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ImageChunk {
    /// Consecutive records of a write-ahead log, after the offset of the first.
    Records(u64, Vec<Bytes>),
    /// Entries, in the encoding of the log that has exported them.
    Entries(Vec<u8>),
    /// The contents of `suspended.json`.
    Suspensions(Vec<u8>),
    /// Ends an image, and names the new cluster. An incomplete copy lacks it.
    Trailer(u128),
}

impl ImageChunk {
    /// Writes the length of the encoded chunk, its XXH3 hash and the encoding.
    pub fn write_frame(&self, output: &mut impl Write) -> io::Result<()> {
        let body = pavane_core::encode(self);
        (body.len() as u64, xxh3_64(&body)).serialize(output)?;
        output.write_all(&body)
    }

    fn read_frame(input: &mut impl BufRead) -> io::Result<Option<Self>> {
        if input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let ((length, hash), mut body) = (<(u64, u64)>::deserialize_reader(input)?, Vec::new());
        input.take(length).read_to_end(&mut body)?;
        if xxh3_64(&body) != hash {
            return Err(io::Error::other(format!(
                "{IMAGE_NAME} fails its checksum; run `pavane cluster restore` again"
            )));
        }
        pavane_core::decode(&body).map(Some)
    }

    /// Returns the suspended instances in `node_directory`, if it has any.
    pub(crate) fn read_suspensions(node_directory: &Path) -> io::Result<Option<Self>> {
        match fs::read(node_directory.join(SUSPENSION_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(Self::Suspensions(result?))),
        }
    }
}

/// Writes the image of a node's directory in a backup of release 0.5.0 or earlier.
pub fn convert_node_directory(path: &Path, output: &mut impl Write) -> io::Result<()> {
    let mut recovery = Directory::open_copy(path).map_err(io::Error::other)?;
    let (mut records, mut offsets) = (Vec::new(), 0..0);
    while let Some((offset, record)) = recovery.read_record().map_err(io::Error::other)? {
        if offsets.end - offsets.start >= RECORD_CHUNK_BYTES {
            ImageChunk::Records(offsets.start, std::mem::take(&mut records)).write_frame(output)?;
        }
        if records.is_empty() {
            offsets.start = offset;
        }
        offsets.end = offset + record.len() as u64;
        records.push(record);
    }
    ImageChunk::Records(offsets.start, records).write_frame(output)?;
    if let Some(chunk) = ImageChunk::read_suspensions(path)? {
        chunk.write_frame(output)?;
    }
    Ok(())
}

/// Returns the length of the valid frames at the start of `file`.
pub(super) fn verify_frames(file: &File) -> io::Result<u64> {
    let mut input = BufReader::new(file);
    input.rewind()?;
    loop {
        let position = input.stream_position()?;
        match ImageChunk::read_frame(&mut input) {
            Ok(Some(_)) => {}
            Err(error) if error.raw_os_error().is_some() => return Err(error),
            Ok(None) | Err(_) => return Ok(position),
        }
    }
}

/// Returns the path of the whole image for the cluster `cluster_id` in `node_directory`, whose import may have begun.
pub(crate) fn find_image(
    node_directory: &Path,
    cluster_id: ClusterId,
) -> io::Result<Option<PathBuf>> {
    let mut expected = Vec::new();
    ImageChunk::Trailer(cluster_id.0).write_frame(&mut expected)?;
    for path in [IMPORT_NAME, IMAGE_NAME].map(|name| node_directory.join(name)) {
        if let Some(mut file) = allow_missing(File::open(&path))? {
            let mut actual = Vec::new();
            let position = (file.metadata()?.len()).saturating_sub(expected.len() as u64);
            file.seek(SeekFrom::Start(position))?;
            file.read_to_end(&mut actual)?;
            if actual == expected {
                return Ok(Some(path));
            }
        }
    }
    Ok(None)
}

/// Replaces the log of the locked `directory` with the image at `image_path`, which it renames to [`IMPORT_NAME`].
/// Returns the end of that log. After an interruption, the next call starts again.
pub(crate) fn import_image(
    image_path: &Path,
    directory: &Directory,
    create_node: impl Fn() -> Node,
) -> io::Result<u64> {
    let path = image_path.with_file_name(".");
    fs::rename(image_path, path.join(IMPORT_NAME))?;
    File::open(&path)?.sync_all()?;
    let mut input = BufReader::new(File::open(path.join(IMPORT_NAME))?);
    let create_log = |offset| directory.create_log(offset).map_err(io::Error::other);
    let (mut writer, mut importer) = (None, None);
    while let Some(chunk) = ImageChunk::read_frame(&mut input)? {
        match chunk {
            ImageChunk::Records(offset, records) => {
                let writer = match &mut writer {
                    Some(writer) => writer,
                    None => writer.insert(create_log(offset)?),
                };
                writer.append(offset, &records).map_err(io::Error::other)?;
            }
            ImageChunk::Entries(chunk) => {
                let (node, writer) = match &mut importer {
                    Some(importer) => importer,
                    None => {
                        drop(writer.take().map_or_else(|| create_log(0), Ok)?);
                        importer.insert(replay_log(directory, create_node())?)
                    }
                };
                node.maintain_log()
                    .import_entries(&chunk, |offset, record| {
                        (writer.append(offset, &[record]).map(drop)).map_err(io::Error::other)
                    })?;
            }
            ImageChunk::Trailer(_) => {}
            ImageChunk::Suspensions(json) => {
                write_file_atomically(&path.join(SUSPENSION_FILE_NAME), &json, 0o600)
                    .map_err(io::Error::other)?;
            }
        }
    }
    let writer = writer.or(importer.map(|(_, writer)| writer));
    Ok(writer.map_or_else(|| create_log(0), Ok)?.get_end_offset())
}

fn replay_log(directory: &Directory, mut node: Node) -> io::Result<(Node, Writer)> {
    let mut recovery = (directory.recover(Options::default())).map_err(io::Error::other)?;
    while let Some((offset, record)) = recovery.read_record().map_err(io::Error::other)? {
        node.recover(offset, &record)?;
    }
    Ok((node, recovery.finish().map_err(io::Error::other)?))
}
