//! Tells keys, credentials and settings from the rest of a project.

use std::{fs, io::Read, os::unix::fs::MetadataExt};

use ahash::AHashMap;
use kiln_image::capture::{holds_private_key, is_named_like_a_secret};
use parking_lot::Mutex;
use rustix::fs::{FileType, Stat};

use super::REPOSITORIES;
use crate::paths;

/// A bundle of all the world's certificate authorities has a quarter of this.
const MAX_CERTIFICATES_BYTES: u64 = 1 << 20;

const OTHERS_MAY_READ: u32 = 0o044;

/// Whether only `--dir` may send it, to judge by its name.
pub fn is_private(place: &str, is_folder: bool) -> bool {
    is_named_like_a_secret(paths::split(place).1, is_folder) && !has_only_certificates(place)
}

/// The same, but for the folders in which tools find their own files, and the histories that shells
/// keep reading. A step that reads any other has read a secret.
pub fn is_secret(place: &str, is_folder: bool) -> bool {
    let name = paths::split(place).1;
    let is_for_tools = name == ".config" || REPOSITORIES.contains(&name);
    !is_for_tools && !name.ends_with("_history") && is_private(place, is_folder)
}

/// Whether it is a file that only `--dir` may send, whatever its name.
pub fn is_private_file(place: &str) -> bool {
    rustix::fs::lstat(place).is_ok_and(|stat| {
        FileType::from_raw_mode(stat.st_mode).is_file()
            && (holds_key(place, &stat) || Modes::default().is_closed(place, &stat))
    })
}

pub fn holds_key(place: &str, stat: &Stat) -> bool {
    holds_private_key(place.as_ref(), stat.st_mode, stat.st_size as u64)
}

/// Whether it is usual in each folder that others may read what is there.
#[derive(Default)]
pub struct Modes(Mutex<AHashMap<String, bool>>);

impl Modes {
    /// Whether its owner has kept others out of it. Under a umask of 077 everything is so, which
    /// says nothing.
    pub fn is_closed(&self, place: &str, stat: &Stat) -> bool {
        let folder = paths::parent(place);
        stat.st_mode & OTHERS_MAY_READ == 0
            && *self.0.lock().entry(folder.into()).or_insert_with(|| is_mostly_open(folder))
    }
}

fn is_mostly_open(folder: &str) -> bool {
    let is_open = |it: &fs::Metadata| it.mode() & OTHERS_MAY_READ != 0;
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = entries.filter_map(|it| it.metadata().ok()).filter(fs::Metadata::is_file);
    let votes = files.map(|it| if is_open(&it) { 1 } else { -1 });
    fs::metadata(folder).is_ok_and(|it| is_open(&it)) || votes.reduce(|a, b| a + b) >= Some(0)
}

/// Most `.pem` files in sources are public, and say so in the label of each block (RFC 7468).
fn has_only_certificates(place: &str) -> bool {
    let is_small = |it: fs::Metadata| it.is_file() && it.len() <= MAX_CERTIFICATES_BYTES;
    let mut text = String::new();
    let is_read = place.ends_with(".pem")
        && fs::metadata(place).is_ok_and(is_small)
        && fs::File::open(place).and_then(|mut it| it.read_to_string(&mut text)).is_ok();
    let mut labels = text.split("-----BEGIN ").skip(1).peekable();
    let is_public = |label: &str| {
        ["CERTIFICATE", "PUBLIC KEY", "X509 CRL", "DH PARAM"].iter().any(|it| label.starts_with(it))
    };
    is_read && labels.peek().is_some() && labels.all(is_public)
}
