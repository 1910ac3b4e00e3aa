//! The record that a cluster's folder keeps of who was added or revoked from it.
//!
//! A farm that loses shard 0's commits loses revocations, and no backup knows of later ones. The operator's
//! folder is elsewhere, so they are taken from there. A name only moves forwards, so the order of the lines
//! does not matter, and an old line does no harm.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use kiln_protocol::backup::Enrolment;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, manifest::SavedName};

/// Has the record's inode and time of birth, which no copy of it has.
const MARK: &str = "name-changes.mark";
/// Has the same, and the time of the record's last change, for as long as only Kiln has changed it.
const SEAL: &str = "name-changes.seal";

/// The file `name-changes.jsonl` in a cluster's folder. It is only ever appended to.
pub struct NameChanges {
    folder: PathBuf,
    path: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct NameChange {
    /// A folder may be used again for an unrelated cluster.
    authority: u64,
    name: SavedName,
}

impl NameChanges {
    /// The record in `folder`, which need not have one yet.
    pub fn of(folder: &Path) -> Self {
        Self { folder: folder.into(), path: folder.join("name-changes.jsonl") }
    }

    /// Durably notes where some names now stand in the cluster whose authority has this id.
    pub fn add(&self, authority: u64, names: impl IntoIterator<Item = Enrolment>) -> Result<()> {
        let change = |it: Enrolment| NameChange { authority, name: it.into() };
        self.append(&Vec::from_iter(names.into_iter().map(change)))
    }

    /// Adds all that `other` has, and is the original only if that was.
    pub fn inherit(&self, other: &Self) -> Result<()> {
        self.append(&other.read()?)?;
        if other.is_whole() {
            return self.mark_as_original();
        }
        self.write_note(SEAL, "")?;
        let stamp = self.stamp().map_err(Error::at(&self.path))?;
        self.write_note(MARK, if other.is_copy() { "a copy" } else { &stamp })
    }

    /// Every line about the cluster whose authority has this id.
    pub fn under(&self, authority: u64) -> Result<Vec<Enrolment>> {
        let lines = self.read()?.into_iter().filter(|it| it.authority == authority);
        Ok(lines.map(|it| Enrolment::from(&it.name)).collect())
    }

    /// Whether it has been copied or deleted since it was marked, and so may lack later lines.
    pub fn is_copy(&self) -> bool {
        match fs::read_to_string(self.folder.join(MARK)) {
            Ok(mark) => self.stamp().ok() != Some(mark),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    /// Whether it is sure to have every line: it was marked, and nothing but Kiln has changed it since.
    pub fn is_whole(&self) -> bool {
        let sealed = fs::read_to_string(self.folder.join(SEAL));
        sealed.is_ok_and(|sealed| self.seal().is_ok_and(|it| it == sealed))
    }

    /// Notes that it lacks nothing that matters, so that a later copy can be told from it.
    pub fn mark_as_original(&self) -> Result<()> {
        self.append(&[])?;
        self.write_note(MARK, &self.stamp().map_err(Error::at(&self.path))?)?;
        self.renew_seal()
    }

    /// The same, for the folder of an earlier release, which has no mark.
    pub fn mark_if_unmarked(&self) -> Result<()> {
        if self.folder.join(MARK).exists() { Ok(()) } else { self.mark_as_original() }
    }

    fn stamp(&self) -> io::Result<String> {
        let file = fs::metadata(&self.path)?;
        let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Ok(format!("{} {}\n", file.ino(), born.unwrap_or_default().as_nanos()))
    }

    /// No program that writes a copy over the record can put this time back.
    fn seal(&self) -> io::Result<String> {
        let file = fs::metadata(&self.path)?;
        Ok(format!("{}{} {}\n", self.stamp()?, file.ctime(), file.ctime_nsec()))
    }

    fn renew_seal(&self) -> Result<()> {
        self.write_note(SEAL, &self.seal().map_err(Error::at(&self.path))?)
    }

    /// A mark or seal that is cut short matches nothing, which is safe.
    fn write_note(&self, name: &str, text: &str) -> Result<()> {
        let path = self.folder.join(name);
        let write = || {
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            File::open(&self.folder)?.sync_all()
        };
        write().map_err(Error::at(&path))
    }

    /// It holds a lock, so that commands that run at the same time do not break each other's seals.
    fn append(&self, changes: &[NameChange]) -> Result<()> {
        let line = |it| serde_json::to_string(it).expect("plain data always encodes") + "\n";
        let opened = File::options().append(true).create(true).mode(0o600).open(&self.path);
        let mut file = opened.map_err(Error::at(&self.path))?;
        file.lock().map_err(Error::at(&self.path))?;
        let was_whole = self.is_whole();
        let mut write = || {
            file.write_all(String::from_iter(changes.iter().map(line)).as_bytes())?;
            file.sync_all()?;
            File::open(&self.folder)?.sync_all()
        };
        write().map_err(Error::at(&self.path))?;
        if was_whole { self.renew_seal() } else { Ok(()) }
    }

    /// A damaged line may have been a revocation, so it is not skipped.
    fn read(&self) -> Result<Vec<NameChange>> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read.map_err(Error::at(&self.path))?,
        };
        let lines = bytes.split(|&it| it == b'\n').zip(1..).filter(|it| !it.0.is_empty());
        let parse = |(line, number)| {
            serde_json::from_slice(line)
                .or(Err(Error::DamagedNameChange(self.path.clone(), number)))
        };
        lines.map(parse).collect()
    }
}

#[cfg(test)]
#[allow(clippy::unwrap_used)]
mod tests {
    use kiln_net::{Principal, Role};

    use super::*;
    use crate::Names;

    fn person(name: &str, generation: u32, role: Option<Role>) -> Enrolment {
        Enrolment { subject: Principal::Person(name.into()), generation, role }
    }

    #[test]
    fn a_name_goes_to_its_latest_standing_under_the_same_authority() {
        let (folder, user) = (tempfile::tempdir().unwrap(), Some(Role::User));
        let changes = NameChanges::of(folder.path());
        for it in [person("ada", 1, user), person("ada", 1, None), person("bob", 0, user)] {
            changes.add(7, [it]).unwrap();
        }
        changes.add(8, [person("ada", 2, None)]).unwrap();
        let mut names = Names::from_iter([person("ada", 0, user), person("bob", 1, None)]);
        names.extend(changes.under(7).unwrap());
        let names = Vec::from_iter(names.iter());
        assert_eq!(names, [person("ada", 1, user), person("bob", 1, None)]);
    }

    #[test]
    fn a_copy_is_told_from_the_original_even_by_its_heirs() {
        let folders = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let [original, copy, heir, copys_heir] =
            folders.each_ref().map(|it| NameChanges::of(it.path()));
        original.mark_if_unmarked().unwrap();
        for name in [MARK, "name-changes.jsonl"] {
            fs::copy(original.folder.join(name), copy.folder.join(name)).unwrap();
        }
        original.add(7, [person("ada", 1, None)]).unwrap();
        copy.mark_if_unmarked().unwrap();
        heir.inherit(&original).unwrap();
        copys_heir.inherit(&copy).unwrap();
        assert_eq!(
            [&original, &copy, &heir, &copys_heir].map(|it| it.is_copy()),
            [false, true, false, true]
        );
        fs::remove_file(&original.path).unwrap();
        assert!(original.is_copy());
    }

    #[test]
    fn a_record_that_is_unmarked_or_was_written_over_is_not_whole_and_nor_is_its_heir() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [record, heir] = folders.each_ref().map(|it| NameChanges::of(it.path()));
        let is_whole = || {
            heir.inherit(&record).unwrap();
            [record.is_whole(), heir.is_whole()]
        };
        record.add(7, [person("ada", 0, Some(Role::User))]).unwrap();
        assert_eq!(is_whole(), [false; 2]);
        record.mark_if_unmarked().unwrap();
        let paths = [MARK, SEAL, "name-changes.jsonl"].map(|it| record.folder.join(it));
        let copies = paths.each_ref().map(|it| fs::read(it).unwrap());
        // A file's times move in steps of up to 10 ms.
        std::thread::sleep(std::time::Duration::from_millis(30));
        record.add(7, [person("ada", 1, None)]).unwrap();
        assert_eq!(is_whole(), [true; 2]);
        paths.iter().zip(copies).for_each(|(path, copy)| fs::write(path, copy).unwrap());
        record.add(7, [person("bob", 1, None)]).unwrap();
        record.mark_if_unmarked().unwrap();
        assert_eq!(is_whole(), [false; 2]);
    }

    #[test]
    fn a_line_that_was_cut_short_is_named_and_not_skipped() {
        let folder = tempfile::tempdir().unwrap();
        let changes = NameChanges::of(folder.path());
        fs::write(&changes.path, "{\"auth").unwrap();
        changes.add(7, [person("ada", 1, None)]).unwrap();
        assert!(matches!(changes.read(), Err(Error::DamagedNameChange(_, 1))));
    }
}
