//! How a data file is laid out: records end to end, their index, and the length of the index.
//!
//! Its name is the hash of the index, which has the hash of each record. So its name checks all of it.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use crate::record::{Encoded, Label};

/// A file is written once it has this much. It is built in memory, and rewritten whole.
const FULL_BYTES: usize = if cfg!(test) { 64 << 10 } else { 32 << 20 };
const MAX_FILE_BYTES: u64 = 1 << 28;
const LENGTH_BYTES: u64 = 4;

#[derive(Default)]
pub(crate) struct Draft {
    pub bytes: Vec<u8>,
    pub labels: Vec<Label>,
}

impl Draft {
    pub fn push(&mut self, Encoded { label, bytes }: Encoded) {
        self.labels.push(label);
        self.bytes.extend(bytes);
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() + size_of_val(&self.labels[..]) >= FULL_BYTES
    }

    /// The file's name and its bytes.
    pub fn finish(Self { mut bytes, labels }: Self) -> (String, Vec<u8>) {
        let index = postcard::to_stdvec(&labels).expect("plain data always encodes");
        bytes.extend(index.iter().chain(&(index.len() as u32).to_le_bytes()));
        (name_of(&index), bytes)
    }
}

fn name_of(index: &[u8]) -> String {
    blake3::hash(index).to_string()
}

pub(crate) fn is_name(name: &str) -> bool {
    name.parse::<blake3::Hash>().is_ok()
}

/// What could be read of one file.
#[derive(Default)]
pub(crate) struct Contents {
    /// Each record, and where it begins.
    pub records: Vec<(Label, u32)>,
    pub len_bytes: u64,
    pub is_damaged: bool,
}

/// Reads a file's index. If it `checks_records`, it reads them all, and leaves out those that are damaged.
pub(crate) fn read(folder: &Path, name: &str, checks_records: bool) -> io::Result<Contents> {
    let damaged = Contents { is_damaged: true, ..Contents::default() };
    let file = match File::open(folder.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(damaged),
        opened => opened?,
    };
    let len_bytes = file.metadata()?.len();
    let Some(mut records) = read_index(&file, name, len_bytes) else { return Ok(damaged) };
    let count = records.len();
    if checks_records {
        records.retain(|&(label, at)| {
            read_record(&file, label, at).and_then(|it| label.decode(&it)).is_some()
        });
    }
    Ok(Contents { is_damaged: records.len() < count, records, len_bytes })
}

fn read_index(file: &File, name: &str, len_bytes: u64) -> Option<Vec<(Label, u32)>> {
    let end = len_bytes.checked_sub(LENGTH_BYTES).filter(|&it| it < MAX_FILE_BYTES)?;
    let index_bytes = u32::from_le_bytes(read_at(file, end, LENGTH_BYTES as u32)?.try_into().ok()?);
    let start = end.checked_sub(index_bytes.into())?;
    let index = read_at(file, start, index_bytes).filter(|it| name_of(it) == name)?;
    let (labels, mut end) = (postcard::from_bytes::<Vec<Label>>(&index).ok()?, 0u32);
    let place = |label: Label| {
        let at = end;
        end = at.checked_add(label.stored_bytes).filter(|&it| u64::from(it) <= start)?;
        Some((label, at))
    };
    labels.into_iter().map(place).collect()
}

/// A record's stored bytes. A sector that cannot be read is damage like any other.
pub(crate) fn read_record(file: &File, label: Label, at: u32) -> Option<Vec<u8>> {
    read_at(file, at.into(), label.stored_bytes)
}

fn read_at(file: &File, at: u64, len_bytes: u32) -> Option<Vec<u8>> {
    let mut bytes = vec![0; len_bytes as usize];
    file.read_exact_at(&mut bytes, at).ok().map(|()| bytes)
}
