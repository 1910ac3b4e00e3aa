//! The list of moves that is in a staging folder for as long as they are half made.
//!
//! A staging folder that has a journal may hold the only copy of a file, and is never deleted. The next
//! command undoes the moves. What it cannot put back goes to a folder that Kiln never touches again.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs::File,
    io::{
        self,
        ErrorKind::{QuotaExceeded, StorageFull},
        Read, Write,
    },
    path::{Component, Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, Mode, OFlags, fstat, mkdirat, openat, renameat, unlinkat},
    io::Errno,
};

use super::{
    change::{Content, stat_at},
    mark::birth_of,
    moves::Move,
    staging::{Site, is_staging_name},
};
use crate::folder::{Folder, in_path};

const NAME: &str = "journal";
const DRAFT: &str = "journal-draft";

pub fn is_in(staging: &Folder) -> bool {
    !matches!(staging.stat(NAME), Ok(None))
}

/// Each annex gets an empty one, which only keeps it from being deleted.
pub fn write(site: &Site, moves: &[Move]) -> io::Result<()> {
    let bytes =
        postcard::to_stdvec(&(identity(&site.staging)?, moves)).map_err(io::Error::other)?;
    let written = match is_in(&site.staging) {
        true => Err(io::Error::other("earlier changes are half made; run the command again")),
        false => write_in(&site.staging, &bytes),
    };
    written
        .and_then(|()| {
            site.annexes.lock().values().try_for_each(|it| write_in(&it.site.staging, &[]))
        })
        .map_err(|error| site.error_at(site.name.as_ref(), error))
}

pub fn remove(site: &Site) -> io::Result<()> {
    remove_from(&site.staging)?;
    site.annexes.lock().values().try_for_each(|it| remove_from(&it.site.staging))
}

fn write_in(staging: &Folder, bytes: &[u8]) -> io::Result<()> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::CLOEXEC;
    let mut file = File::from(openat(staging, DRAFT, flags, Mode::RUSR | Mode::WUSR)?);
    file.write_all(bytes)?;
    file.sync_all()?;
    renameat(staging, DRAFT, staging, NAME)?;
    staging.sync()
}

fn remove_from(staging: &Folder) -> io::Result<()> {
    match unlinkat(staging, NAME, AtFlags::empty()) {
        Err(Errno::NOENT) => Ok(()),
        removed => removed.map_err(io::Error::from).and_then(|()| staging.sync()),
    }
}

/// A journal that came with a copy or a checkout says nothing of the files here, and may name any path.
fn identity(staging: &Folder) -> io::Result<(u64, Option<String>)> {
    Ok((fstat(staging)?.st_ino, birth_of(staging)))
}

fn read(staging: &Folder) -> io::Result<Option<Vec<Move>>> {
    let (mut bytes, ours) = (Vec::new(), identity(staging)?);
    staging.open_file(NAME.as_ref())?.read_to_end(&mut bytes)?;
    let journal = postcard::from_bytes::<((u64, Option<String>), _)>(&bytes).ok();
    Ok(journal.filter(|it| it.0 == ours).map(|it| it.1))
}

/// Undoes what a killed command had begun, if `staging` has a journal. That is `name` in `root`, whose
/// path is `path`. It fails, once, if the user has to be told of files that were kept.
pub fn recover((root, path): (&Folder, &Path), name: &OsStr, staging: &Folder) -> io::Result<()> {
    if !is_in(staging) {
        return Ok(());
    }
    let was_killed = |error| io::Error::other(format!("an earlier command was cut short; {error}"));
    let Some(moves) = read(staging)? else {
        let kept = kept_name();
        renameat(root, name, root, &kept)?;
        return Err(was_killed(tell_of_kept([path.join(kept)].into())));
    };
    // The user may have taken a new file for a good copy, and thrown its original away.
    let is_gone = |it: &Move| {
        it.old().filter(|old| !old.is_spare).is_some_and(|old| {
            [&old.kept, &it.path].iter().all(|it| Content::at(root, it) == Content::Nothing)
        })
    };
    let (keeps_new, mut failures) = (moves.iter().any(is_gone), Vec::new());
    for it in moves.iter().rev() {
        match it.undo(root).map_err(|error| in_path(&path.join(&it.path), error)) {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                return Err(was_killed(error));
            }
            // Any other failure may last, and must not stop every later command.
            undone => failures.extend(undone.err()),
        }
    }
    let kept = rescue_all(root, path, &moves, keeps_new).map_err(was_killed)?;
    for folder in BTreeSet::from_iter(moves.iter().filter_map(|it| it.path.parent())) {
        _ = root.descend(folder).and_then(|it| it.sync());
    }
    remove_from(staging)?;
    let slots = moves
        .iter()
        .flat_map(|it| [it.old().map(|it| &it.kept), it.arrival().map(|it| &it.staged)]);
    for annex in BTreeSet::from_iter(slots.flatten().filter_map(|it| staging_around(it))) {
        if annex != Path::new(name) {
            _ = root.locate(annex).and_then(|(folder, name)| folder.remove_all(name));
        }
    }
    kept.or(failures.pop()).map_or(Ok(()), |it| Err(was_killed(it)))
}

/// Takes all that must be kept out of the staging folders of `moves`, which have been undone. If there
/// was any, it gives what to tell the user. With `keeps_new`, what was to be written is kept too.
pub fn rescue_all(
    root: &Folder,
    path: &Path,
    moves: &[Move],
    keeps_new: bool,
) -> io::Result<Option<io::Error>> {
    let (name, mut folders) = (kept_name(), BTreeSet::new());
    for it in moves {
        let mut keep = |slot: &Path, side| {
            let kept = rescue(root, slot, &name, &Path::new(side).join(&it.path));
            kept.map(|it| folders.insert(path.join(it))).map_err(|e| in_path(&path.join(slot), e))
        };
        if let Some(old) = it.old()
            && old.is_stranded(root)?
        {
            keep(&old.kept, "old")?;
        }
        if let Some(new) = it.arrival()
            && stat_at(root, &new.staged)?.is_some()
            && (keeps_new || Content::at(root, &new.staged) != new.content)
        {
            keep(&new.staged, "new")?;
        }
    }
    Ok((!folders.is_empty()).then(|| tell_of_kept(folders)))
}

/// Moves `slot` to `inside` in the folder `name` beside its staging folder. Returns that folder's path.
fn rescue(root: &Folder, slot: &Path, name: &str, inside: &Path) -> io::Result<PathBuf> {
    let beside = staging_around(slot).and_then(Path::parent).ok_or(Errno::INVAL)?;
    let mut names = Vec::from([OsStr::new(name)]);
    names.extend(inside.components().map(|it| match it {
        Component::Normal(name) => name,
        _ => "(up)".as_ref(),
    }));
    let (last, mut folder) = (names.pop().unwrap_or_default(), root.descend(beside)?);
    for name in names {
        match mkdirat(&folder, name, Mode::RWXU) {
            Ok(()) | Err(Errno::EXIST) => folder = folder.child(name)?,
            Err(error) => return Err(error.into()),
        }
    }
    let (staging, slot) = root.locate(slot)?;
    renameat(staging, slot, &folder, last)?;
    folder.sync().map(|()| beside.join(name))
}

fn staging_around(slot: &Path) -> Option<&Path> {
    slot.ancestors().find(|it| it.file_name().is_some_and(is_staging_name))
}

fn kept_name() -> String {
    format!("kiln-kept-{:08x}", rand::random::<u32>())
}

fn tell_of_kept(folders: BTreeSet<PathBuf>) -> io::Error {
    let folders = Vec::from_iter(folders.iter().map(|it| it.display().to_string())).join(" and ");
    io::Error::other(format!(
        "files that could not be put back are in {folders}; take what you need from there, and \
         run the command again"
    ))
}
