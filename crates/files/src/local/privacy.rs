//! The one check of what `.kilnignore` files keep on this machine. Every upload goes through it.
//!
//! A path is *excluded* if a line names it, or names a folder above it, exactly as in Git. Names are
//! compared in Unicode's composed form, since macOS stores `é` as two characters and an editor types one.

use std::{
    borrow::Cow,
    collections::HashMap,
    fmt,
    fs::{self, File},
    io::{self, Read},
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use rustix::{
    fs::{Mode, OFlags, openat},
    io::Errno,
};
use unicode_normalization::UnicodeNormalization;

use super::ignore::{self, IGNORE_FILE, IgnoreFile, is_below_strangers_file};
use crate::folder::{Folder, in_path};

/// Linux follows this many symlinks in one path.
const MAX_LINKS: usize = 40;

/// Says which paths `.kilnignore` files exclude. It reads each of those files once, so make a new one
/// for each upload.
#[derive(Default)]
pub struct Ignores {
    folders: HashMap<PathBuf, Arc<FolderRules>>,
}

/// Why a path must not be uploaded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Exclusion {
    /// The ignore file.
    pub file: PathBuf,
    /// What a line of it names: the path itself, or else the nearest such folder above it.
    pub path: PathBuf,
}

struct FolderRules {
    /// The ignore files above the folder, outermost first.
    above: Vec<Arc<IgnoreFile>>,
    own: Option<Result<Arc<IgnoreFile>, String>>,
    exclusion: Option<Exclusion>,
}

impl fmt::Display for Exclusion {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} excludes {}", self.file.display(), self.path.display())
    }
}

impl Ignores {
    /// What excludes `path`, where it leads, or a symlink on its way. It may be relative, and need not
    /// exist. An ignore file that cannot be read is an error, since the files that it names would be sent.
    pub fn exclusion(&mut self, path: &Path) -> io::Result<Option<Exclusion>> {
        let (mut place, mut rest, mut link_count) = (PathBuf::new(), std::path::absolute(path)?, 0);
        loop {
            let mut names = rest.components();
            let Some(name) = names.next() else { return self.exclusion_at(&place, place.is_dir()) };
            let later = names.as_path().to_owned();
            match name {
                Component::ParentDir => _ = place.pop(),
                Component::CurDir => {}
                name => place.push(name),
            }
            let Ok(target) = fs::read_link(&place) else {
                rest = later;
                continue;
            };
            link_count += 1;
            if link_count > MAX_LINKS {
                return Err(in_path(path, Errno::LOOP.into()));
            }
            // A line such as `vendor/` is meant for a symlink to a folder too.
            if let Some(exclusion) = self.exclusion_at(&place, place.is_dir())? {
                return Ok(Some(exclusion));
            }
            place.pop();
            rest = target.join(later);
        }
    }

    /// The same for the entry at `place` itself, which is absolute and leads through no symlink. Once a
    /// folder's rules are known, this does not touch the disk for its other entries.
    pub fn exclusion_at(&mut self, place: &Path, is_folder: bool) -> io::Result<Option<Exclusion>> {
        let Some(parent) = place.parent() else { return Ok(None) };
        let (around, files) = (self.folder(parent)?, self.files_above(place)?);
        let file = ignored_by(&Vec::from_iter(files.iter().map(|it| &**it)), place, is_folder);
        let own =
            file.map(|it| Exclusion { file: it.folder.join(IGNORE_FILE), path: place.into() });
        Ok(own.or_else(|| around.exclusion.clone()))
    }

    /// The ignore files that speak of `place`, outermost first.
    pub(super) fn files_above(&mut self, place: &Path) -> io::Result<Vec<Arc<IgnoreFile>>> {
        let Some(parent) = place.parent() else { return Ok(Vec::new()) };
        let around = self.folder(parent)?;
        let own = around.own.as_ref().filter(|_| !is_below_strangers_file(place));
        let own = own.cloned().transpose().map_err(io::Error::other)?;
        Ok(around.above.iter().cloned().chain(own).collect())
    }

    fn folder(&mut self, place: &Path) -> io::Result<Arc<FolderRules>> {
        if let Some(rules) = self.folders.get(place) {
            return Ok(rules.clone());
        }
        // A path can be deeper than the stack, so the folders are learnt from the top down.
        let unknown = place.ancestors().take_while(|it| !self.folders.contains_key(*it));
        for folder in Vec::from_iter(unknown).into_iter().rev() {
            let path = folder.join(IGNORE_FILE);
            let own = path.symlink_metadata().is_ok().then(|| {
                let read = read_rules_at(rustix::fs::CWD, &path, folder);
                read.map(Arc::new).map_err(|error| error.to_string())
            });
            let (above, exclusion) = (self.files_above(folder)?, self.exclusion_at(folder, true)?);
            self.folders.insert(folder.into(), Arc::new(FolderRules { above, own, exclusion }));
        }
        Ok(self.folders[place].clone())
    }
}

/// Whether an ignore file leaves out the file or symlink at `path`.
pub fn is_ignored(path: &Path) -> io::Result<bool> {
    let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(false) };
    let place = Path::new(".").join(parent).canonicalize()?.join(name);
    Ok(Ignores::default().exclusion_at(&place, false)?.is_some())
}

/// The nearest of `files` that mentions the path decides. They come outermost first.
pub(super) fn ignored_by<'a>(
    files: &[&'a IgnoreFile],
    path: &Path,
    is_folder: bool,
) -> Option<&'a IgnoreFile> {
    if files.is_empty() { None } else { ignore::ignored_by(files, &composed(path), is_folder) }
}

/// Reads the ignore file of `folder`, which is at `path`.
pub(super) fn read_rules(folder: &Folder, path: &Path) -> io::Result<IgnoreFile> {
    read_rules_at(folder, IGNORE_FILE.as_ref(), path)
}

fn read_rules_at(
    from: impl std::os::fd::AsFd,
    name: &Path,
    folder: &Path,
) -> io::Result<IgnoreFile> {
    let read = || {
        let (flags, mut text) = (OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC, Vec::new());
        let mut file = File::from(openat(from, name, flags, Mode::empty())?);
        if !file.metadata()?.is_file() {
            return Err(io::Error::other("not a file"));
        }
        file.read_to_end(&mut text)?;
        if let Ok(decoded) = str::from_utf8(&text) {
            text = String::from_iter(decoded.nfc()).into();
        }
        IgnoreFile::parse(&composed(folder), &text)
    };
    read().map_err(|error| in_path(&folder.join(IGNORE_FILE), error))
}

fn composed(path: &Path) -> Cow<'_, Path> {
    match path.to_str().filter(|it| !it.is_ascii()) {
        Some(text) => Cow::Owned(String::from_iter(text.nfc()).into()),
        None => path.into(),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_path_is_excluded_by_any_folder_above_it_and_by_any_link_on_its_way() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().join(name);
        ["vendor/sdk", "open"].iter().for_each(|it| fs::create_dir_all(at(it)).unwrap());
        fs::write(at(IGNORE_FILE), "vendor/\nalias/\ncl\u{e9}\nre\u{301}el\n").unwrap();
        fs::write(at("vendor/sdk/.kilnignore"), "!*").unwrap();
        for (link, target) in [("alias", "open"), ("way", "vendor/sdk"), ("loop", "loop")] {
            symlink(target, at(link)).unwrap();
        }
        let mut ignores = Ignores::default();
        for name in ["vendor/sdk/a.h", "way/a.h", "alias/a.h", "cle\u{301}", "open/r\u{e9}el"] {
            assert!(ignores.exclusion(&at(name)).unwrap().is_some(), "{name}");
        }
        for name in ["open/a.h", "vendor/../open/a.h", "open/vendor"] {
            assert_eq!(ignores.exclusion(&at(name)).unwrap(), None, "{name}");
        }
        assert!(ignores.exclusion(&at("loop")).is_err());
    }

    #[test]
    fn an_ignore_file_that_cannot_be_read_is_an_error_for_all_below_it() {
        let top = tempfile::tempdir().unwrap();
        symlink("gone", top.path().join(IGNORE_FILE)).unwrap();
        let error = Ignores::default().exclusion(&top.path().join("a/b")).unwrap_err();
        assert!(error.to_string().contains(IGNORE_FILE), "{error}");
    }
}
