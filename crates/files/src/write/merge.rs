//! Adds the files that a program wrote to a folder of the user's, and leaves its others alone.

use std::{
    cmp::Reverse,
    collections::HashMap,
    ffi::OsStr,
    fs::{self, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use kiln_types::Object;
use rustix::fs::{FileType, Stat, readlinkat};

use super::{
    Staged, Wanted,
    download::{Download, Place},
    lock::Lock,
    mark::{self, MARK},
    moves::{Executable, Moves, explain_clash},
    reserved_name,
    staging::{Site, Staging},
    sync::create_folder,
};
use crate::{
    LocalFiles, Result,
    folder::{Folder, file_type},
    local::{IGNORE_FILE, is_ignored},
    local_error,
};

/// A file or a folder on this machine, from which a part of a tree was derived.
#[derive(Clone, Debug)]
pub struct Original {
    /// The part's relative path in the tree.
    pub inside: PathBuf,
    /// Where the original is.
    pub path: PathBuf,
}

/// Where on this machine the parts of a tree came from.
#[derive(Clone, Debug, Default)]
pub struct Originals {
    /// What the program was given.
    pub mounts: Vec<Original>,
    /// The path that each thing first had, if the program moved it, by its path in the tree.
    pub moves: HashMap<PathBuf, PathBuf>,
}

impl Originals {
    /// The mode for a new file or folder at `path`: that of its original if it has one, as with `cp`.
    pub(super) fn mode_for_copy(&self, path: &Path, default: u32) -> u32 {
        let original = self.moved_to(path).or_else(|| self.first_at(path));
        let Some(original) = original else { return default };
        let mode = original.mode() & if original.is_file() { 0o777 } else { default };
        mode | default & 0o700 | default & (mode & 0o044) >> 2
    }

    /// The most access that the file at `path` may take over from one that it replaces.
    fn mode_limit(&self, path: &Path) -> u32 {
        let limit = |it: Metadata| it.mode() | 0o7700 | (it.mode() & 0o044) >> 2;
        self.moved_to(path).map_or(u32::MAX, limit)
    }

    /// The original of what was moved to `path`, by itself or in a folder.
    fn moved_to(&self, path: &Path) -> Option<Metadata> {
        let (to, from) = path.ancestors().find_map(|it| self.moves.get_key_value(it))?;
        self.first_at(&PathBuf::from_iter(from.iter().chain(path.strip_prefix(to).ok()?)))
    }

    /// The original of what was at `path` when the program began.
    fn first_at(&self, path: &Path) -> Option<Metadata> {
        let (mount, rest) = self.mounts_around(path).pop()?;
        fs::metadata(PathBuf::from_iter(mount.iter().chain(rest))).ok()
    }

    /// The original of each mount around `path`, and the rest of the path. The innermost is last.
    fn mounts_around<'a>(&self, path: &'a Path) -> Vec<(&Path, &'a Path)> {
        let mounts = self.mounts.iter();
        let around = mounts.filter_map(|it| Some((&*it.path, path.strip_prefix(&it.inside).ok()?)));
        let mut around = Vec::from_iter(around);
        around.sort_by_key(|(_, rest)| Reverse(rest.iter().count()));
        around
    }

    /// Refuses to replace a file that the program would have seen, but for an ignore file. It may
    /// have meant to add to that file, or to make one only if there was none.
    fn check_was_shown(&self, site: &Site, place: &Place) -> io::Result<()> {
        let (folder, name) = site.target.locate(&place.path)?;
        let Some(old) = folder.stat(name)? else { return Ok(()) };
        let around = self.mounts_around(&place.path).into_iter();
        let mut originals =
            around.map(|(mount, rest)| (PathBuf::from_iter(mount.iter().chain(rest)), rest));
        let Some((original, rest)) = originals.rfind(|(it, _)| is_same_file(it, &old)) else {
            return Ok(());
        };
        // A file that is mounted by itself is shown, whatever ignore files say.
        if rest.as_os_str().is_empty() || !is_ignored(&original)? {
            return Ok(());
        }
        let (staging, staged) = site.staging.locate(&place.staged)?;
        if content(&folder, name)? == content(&staging, staged)? {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "a {IGNORE_FILE} hid this file from the program, which would now replace it; remove \
             it, or choose another folder"
        )))
    }
}

fn is_same_file(path: &Path, stat: &Stat) -> bool {
    fs::symlink_metadata(path).is_ok_and(|it| (it.dev(), it.ino()) == (stat.st_dev, stat.st_ino))
}

/// Whether it is a symlink, and the hash of its target or its bytes.
fn content(folder: &Folder, name: &OsStr) -> io::Result<(bool, blake3::Hash)> {
    Ok(match readlinkat(folder, name, Vec::new()) {
        Ok(target) => (true, blake3::hash(target.as_bytes())),
        Err(_) => (false, blake3::Hasher::new().update_reader(folder.open_file(name)?)?.finalize()),
    })
}

/// What to do with one entry of a staged folder.
enum MergeStep {
    Add,
    Replace,
    Enter,
}

impl LocalFiles {
    /// Prepares to add the contents of `tree` to the folder `path`, which is made if need be. Files
    /// and symlinks replace those of their names. If anything else is in the way, nothing changes.
    /// A file keeps the permissions of the one that it replaces, or else of its original.
    pub async fn stage_merge(
        &self,
        tree: &Object,
        path: &Path,
        originals: Originals,
        progress: impl Fn(u64),
    ) -> Result<Staged> {
        let target = create_folder(path).await?;
        let to_lock = target.descend("".as_ref()).map_err(|error| local_error(path, error))?;
        let (mut staging, root) = (Staging::new(target, path).await?, Place::new(0, ""));
        let items = vec![(root.clone(), Wanted::Item(tree.clone().into()))];
        Download::new(&self.store, &staging, originals.clone()).run(items, progress).await?;
        staging.target_lock = Some(Lock::take(&to_lock, path).await?);
        let plan = move |moves: &mut Moves| {
            // The first pass moves nothing, and finds what is in the way.
            // It notes the limits, since an original may be among the files that are replaced.
            let mut limits = HashMap::new();
            merge(moves, &root, &originals.mounts, |moves, step, place| {
                limits.insert(place.path.clone(), originals.mode_limit(&place.path));
                match step {
                    MergeStep::Replace => originals
                        .check_was_shown(moves.site, place)
                        .map_err(|error| moves.site.error_at(&place.path, error)),
                    MergeStep::Add | MergeStep::Enter => Ok(()),
                }
            })?;
            merge(moves, &root, &originals.mounts, |moves, step, place| {
                let limit = limits.get(&place.path).copied();
                let limit = limit.unwrap_or_else(|| originals.mode_limit(&place.path));
                match step {
                    MergeStep::Add => moves.add(place),
                    MergeStep::Replace => {
                        moves.replace_within(place, Executable::AlsoIfOldWas, limit)
                    }
                    MergeStep::Enter => moves.restrict(&place.path, limit),
                }
            })
        };
        Ok(Staged { staging, plan: Box::new(|site| Moves::new(site).carry_out(plan)) })
    }
}

fn merge(
    moves: &mut Moves,
    root: &Place,
    originals: &[Original],
    mut take: impl FnMut(&mut Moves, &MergeStep, &Place) -> io::Result<()>,
) -> io::Result<()> {
    let (site, mut unmerged) = (moves.site, vec![root.clone()]);
    while let Some(parent) = unmerged.pop() {
        let failed = |error| site.error_at(&parent.path, error);
        let new = site.staging.descend(&parent.staged).map_err(failed)?;
        let old = site.target.descend(&parent.path).map_err(failed)?;
        let mut existing = Existing { folder: old, names: Vec::new() };
        for name in new.names().map_err(failed)? {
            let place = parent.join(&name);
            let mut try_once = || {
                let step = choose(&new, &mut existing, &name, originals);
                let step = step.map_err(|error| site.error_at(&place.path, error))?;
                take(moves, &step, &place).map(|()| step)
            };
            // Another program may have just made the same folder.
            let step = match try_once() {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => try_once()?,
                step => step?,
            };
            unmerged.extend(matches!(step, MergeStep::Enter).then_some(place));
        }
    }
    Ok(())
}

/// A folder of the user's, and its names when it was last listed.
struct Existing {
    folder: Folder,
    names: Vec<std::ffi::OsString>,
}

impl Existing {
    /// What has exactly this name. On a disk that ignores case, `main.C` must not find `main.c`.
    fn find(&mut self, name: &OsStr) -> io::Result<Option<Stat>> {
        let Some(stat) = self.folder.stat(name)? else { return Ok(None) };
        let is_listed = |this: &Self| this.names.binary_search_by(|it| (**it).cmp(name)).is_ok();
        if !is_listed(self) {
            self.names = self.folder.names()?;
        }
        if is_listed(self) { Ok(Some(stat)) } else { Err(explain_clash(rustix::io::Errno::EXIST)) }
    }
}

fn choose(
    new: &Folder,
    existing: &mut Existing,
    name: &OsStr,
    originals: &[Original],
) -> io::Result<MergeStep> {
    use FileType::{Directory, RegularFile, Symlink};
    // A new mark would let `kiln run` delete the user's files here.
    if name.eq_ignore_ascii_case(MARK) {
        let old = mark::read(&existing.folder)?;
        if name != MARK || old.is_none() || old != mark::read(new)? {
            return Err(reserved_name());
        }
    }
    let (new, old) = (new.type_of(name)?.ok_or(io::ErrorKind::NotFound)?, existing.find(name)?);
    let Some(old) = old else { return Ok(MergeStep::Add) };
    // The program was given what such a link leads to, and knew nothing of the link.
    let is_original = |it: &Original| is_same_file(&it.path, &old);
    let in_the_way = match (new, file_type(&old)) {
        (Directory, Directory) => return Ok(MergeStep::Enter),
        (_, Symlink) if new == Directory || originals.iter().any(is_original) => {
            "a symlink, which is never followed,"
        }
        (RegularFile | Symlink, RegularFile | Symlink) => return Ok(MergeStep::Replace),
        (_, Directory) => "a folder",
        _ => "a file",
    };
    Err(io::Error::other(format!(
        "{in_the_way} is in the way; remove it, or choose another folder"
    )))
}
