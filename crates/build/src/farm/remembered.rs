//! What earlier builds in one folder have sent, kept in the user's cache.
//!
//! It spares a build from finding this machine's tools again, and from reading files that have not changed.
//! An entry counts only while its file has the same [`ProvedStamp`], so to lose all this costs only time.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use ahash::AHashMap;
use kiln_files::ProvedStamp;
use kiln_types::Object;
use serde::{Deserialize, Serialize};

use super::{
    mirror::{Stamp, now_ns},
    toolchain::Answers,
};

/// It is part of each file's name. Raise it when what is kept, or the rules for keeping it, change.
const VERSION: u32 = 3;
/// Half of the time for which the cluster keeps an upload.
const KEEP_OBJECT_NS: u64 = 12 * 3600 * 1_000_000_000;
/// What is remembered of a folder is deleted once nobody has built there for this long.
const KEEP_FILE: Duration = Duration::from_hours(14 * 24);

#[derive(Default, Serialize, Deserialize)]
pub struct Remembered {
    /// After a crash, a file may have its last stamp and not its last bytes.
    boot_id: String,
    /// The places that have been sent of the system's folders.
    pub tools: Vec<String>,
    /// Those that steps have asked for of the project.
    pub granted: Vec<String>,
    pub answers: Answers,
    files: Vec<(String, SentFile)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SentFile {
    pub stamp: Stamp,
    /// Without this, it counts only in the build that it came from the farm in.
    pub proof: Option<ProvedStamp>,
    pub object: Object,
    /// When it was last part of an upload, or came from the farm.
    pub sent_ns: i64,
}

impl Remembered {
    /// Also returns the files whose objects the cluster should still have, by their places.
    pub fn load(build_folder: &str) -> (Self, AHashMap<String, SentFile>) {
        let bytes = path(build_folder).and_then(|it| fs::read(it).ok()).unwrap_or_default();
        let mut this = decode(&bytes).unwrap_or_default();
        let (is_same_boot, now_ns) = (Some(&this.boot_id) == boot_id().as_ref(), now_ns());
        let is_kept = |it: &SentFile| is_same_boot && now_ns.abs_diff(it.sent_ns) < KEEP_OBJECT_NS;
        let files = this.files.drain(..).filter(|it| is_kept(&it.1)).collect();
        (this, files)
    }

    /// If this fails, the next build only takes longer.
    pub fn save(
        build_folder: &str,
        (tools, granted, answers): (Vec<String>, Vec<String>, Answers),
        files: AHashMap<String, SentFile>,
    ) -> Option<()> {
        let files = files.into_iter().collect();
        let this = Self { boot_id: boot_id()?, tools, granted, answers, files };
        let (path, body) = (path(build_folder)?, postcard::to_stdvec(&this).ok()?);
        write(&path, &[blake3::hash(&body).as_bytes(), &body[..]].concat())
    }
}

/// The made files whose bytes the farm has made too, by their places. Each is written down at once, so a
/// build that is killed loses none. A damaged entry has no file's stamp.
pub struct Proven {
    stamps: AHashMap<String, Stamp>,
    file: Option<fs::File>,
}

impl Proven {
    pub fn load(build_folder: &str) -> Self {
        let path = path(build_folder).map(|it| it.with_extension("proven"));
        let bytes = path.as_ref().and_then(|it| fs::read(it).ok()).unwrap_or_default();
        let (mut stamps, mut rest, mut count) = (AHashMap::new(), &bytes[..], 0);
        while let Ok(((place, stamp), later)) = postcard::take_from_bytes::<(String, Stamp)>(rest) {
            stamps.insert(place, stamp);
            (rest, count) = (later, count + 1);
        }
        let open = |path: PathBuf| {
            if !path.exists() || !rest.is_empty() || count > 2 * stamps.len() {
                let entries = stamps.iter().filter_map(|it| postcard::to_stdvec(&it).ok());
                write(&path, &Vec::from_iter(entries.flatten()))?;
            }
            fs::File::options().append(true).open(path).ok()
        };
        Self { file: path.and_then(open), stamps }
    }

    pub fn has(&self, place: &str, stamp: Stamp) -> bool {
        self.stamps.get(place) == Some(&stamp)
    }

    /// If it cannot be written down, the next build has the farm make the file again.
    pub fn add(&mut self, place: &str, stamp: Stamp) {
        self.stamps.insert(place.into(), stamp);
        if let (Some(file), Ok(entry)) = (&mut self.file, postcard::to_stdvec(&(place, stamp))) {
            _ = file.write_all(&entry);
        }
    }

    /// Takes over all that `other` has.
    pub fn inherit(&mut self, other: &Self) {
        self.stamps.clone_from(&other.stamps);
        self.file = None;
    }
}

/// Replaces a file, and deletes those beside it that are long unused.
fn write(path: &Path, bytes: &[u8]) -> Option<()> {
    let folder = path.parent()?;
    fs::create_dir_all(folder).ok()?;
    let file = tempfile::NamedTempFile::new_in(folder).ok()?;
    fs::write(&file, bytes).ok()?;
    file.persist(path).ok()?;
    for entry in fs::read_dir(folder).ok()?.flatten() {
        let age = entry.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
        if matches!(age, Ok(Ok(age)) if age > KEEP_FILE) {
            _ = fs::remove_file(entry.path());
        }
    }
    Some(())
}

/// A damaged entry could give a file another's bytes.
fn decode(bytes: &[u8]) -> Option<Remembered> {
    let (hash, body) = bytes.split_first_chunk()?;
    (blake3::hash(body).as_bytes() == hash).then(|| postcard::from_bytes(body).ok())?
}

fn boot_id() -> Option<String> {
    kiln_files::boot_id().map(|it| format!("{it:?}"))
}

fn path(build_folder: &str) -> Option<PathBuf> {
    let name = blake3::hash(format!("{VERSION} {build_folder}").as_bytes());
    Some(kiln_client::cache_dir()?.join(format!("builds/sent-{name}")))
}
