//! Reads an entry's PAX records by their lengths. The `tar` crate splits them at line breaks, so it
//! misses all that follow an attribute which ends in one.

use std::io::{self, Read};

use tar::{Entry, Header};

pub(super) const BLOCK_BYTES: usize = 512;

/// What an entry's headers say together.
pub(super) struct Description<'a> {
    pub(super) path: Vec<u8>,
    pub(super) target: Option<Vec<u8>>,
    /// Each key with its value.
    pub(super) records: Vec<(&'a [u8], &'a [u8])>,
}

impl<'a> Description<'a> {
    /// `headers` is all that has been read between the data of the last entry and that of `entry`.
    pub(super) fn of(entry: &Entry<impl Read>, headers: &'a [u8]) -> io::Result<Self> {
        let own = entry.header();
        let (path, target) = (own.path_bytes().into(), own.link_name_bytes().map(Vec::from));
        let mut this = Self { path, target, records: Vec::new() };
        let mut rest = &headers[headers.len() % BLOCK_BYTES..];
        while let Some((block, after)) = rest.split_at_checked(BLOCK_BYTES) {
            let header = Header::from_byte_slice(block);
            let kind = header.entry_type();
            if block == own.as_bytes() {
                break;
            }
            let data = after.get(..header.entry_size()? as usize).ok_or_else(malformed)?;
            let name = || data.strip_suffix(b"\0").unwrap_or(data).to_vec();
            match kind {
                _ if kind.is_gnu_longname() => this.path = name(),
                _ if kind.is_gnu_longlink() => this.target = Some(name()),
                _ => this.records = records_in(data).ok_or_else(malformed)?,
            }
            rest = after.get(data.len().next_multiple_of(BLOCK_BYTES)..).unwrap_or_default();
        }
        let is_misread =
            |size| number(size) != Some(entry.size()) && !own.entry_type().is_gnu_sparse();
        if this.value(b"size").is_some_and(is_misread) {
            return Err(io::Error::other("an attribute with a line break hides an entry's size"));
        }
        let (path, target) =
            (this.value(b"path").map(Vec::from), this.value(b"linkpath").map(Vec::from));
        Ok(Self { path: path.unwrap_or(this.path), target: target.or(this.target), ..this })
    }

    /// In whole seconds, which are what Python compares with those that its `.pyc` files record.
    pub(super) fn time_s(&self, header: &Header) -> io::Result<i64> {
        match self.value(b"mtime").and_then(|it| number(it.split(|&it| it == b'.').next()?)) {
            Some(time_s) => Ok(time_s),
            // GNU's form of a time before 1970 is the two's complement.
            None => Ok(header.mtime()? as i64),
        }
    }

    fn value(&self, key: &[u8]) -> Option<&'a [u8]> {
        self.records.iter().rfind(|it| it.0 == key).map(|it| it.1).filter(|it| !it.is_empty())
    }
}

fn records_in(mut data: &[u8]) -> Option<Vec<(&[u8], &[u8])>> {
    let mut records = Vec::new();
    while !data.is_empty() {
        let space = data.iter().position(|&it| it == b' ')?;
        let (record, rest) = data.split_at_checked(number(&data[..space])?)?;
        let mut parts = record.get(space + 1..)?.strip_suffix(b"\n")?.splitn(2, |&it| it == b'=');
        records.push((parts.next()?, parts.next()?));
        data = rest;
    }
    Some(records)
}

fn number<T: std::str::FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

fn malformed() -> io::Error {
    io::Error::other("an entry's extended header is malformed")
}
