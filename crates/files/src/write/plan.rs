//! Checks changes against the disk, and puts their moves in order. It changes nothing of the user's.
//!
//! What is added comes first, and what is removed last. So a file that a command has moved is in the
//! user's folders at every instant, under one of its names.

use std::{
    collections::{BTreeMap, HashMap},
    ffi::{OsStr, OsString},
    io,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, FileType, Stat, accessat},
    io::Errno,
};

use super::{
    access::{Access, grant},
    change::{Change, Content, Found, Refusal, leads_nowhere},
    moves::{Action, Move, New, Old},
    staging::Site,
};
use crate::folder::{Folder, file_type};

const OWNER_WRITES: u32 = 0o200;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Add,
    Replace,
    Remove,
    /// For what needs a name that a removal frees.
    AddAfter,
    /// For the modes of folders that are not to be written in any more.
    Protect,
}

struct Planner<'a> {
    site: &'a Site,
    moves: BTreeMap<Phase, Vec<Move>>,
    /// The folders that are to be made, and when.
    new_folders: HashMap<PathBuf, Phase>,
    listings: Listings,
}

/// Something that is on the disk.
struct Existing<'a> {
    folder: Folder,
    name: &'a OsStr,
    stat: Stat,
}

pub fn plan(site: &Site, changes: &BTreeMap<PathBuf, Change>) -> Result<Vec<Move>, Refusal> {
    let (moves, new_folders, listings) = Default::default();
    let mut planner = Planner { site, moves, new_folders, listings };
    for (path, change) in changes {
        planner.plan(path, change).map_err(|it| site.refusal_at(path, it))?;
    }
    planner.moves.entry(Phase::Remove).or_default().reverse();
    Ok(planner.moves.into_values().flatten().collect())
}

impl Planner<'_> {
    fn plan(&mut self, path: &Path, change: &Change) -> Result<(), Refusal> {
        let above = path.parent().unwrap_or(path);
        if let Some(&phase) = self.new_folders.get(above) {
            return self.add(path, change, phase);
        }
        let (folder, name) = match self.site.target.locate(path) {
            Err(error) if leads_nowhere(&error) => return self.fill(path, change),
            located => located?,
        };
        let Some(stat) = folder.stat(name)? else { return self.fill(path, change) };
        if change.found == Found::Shown(Content::Nothing) && self.listings.is_alias(&folder, path) {
            return self.add(path, change, Phase::AddAfter);
        }
        self.alter(path, change, &Existing { folder, name, stat })
    }

    /// Plans for a path that is free.
    fn fill(&mut self, path: &Path, change: &Change) -> Result<(), Refusal> {
        match &change.found {
            _ if change.left == Content::Nothing => Ok(()),
            Found::Shown(found) if *found == change.left && change.staged.is_none() => Ok(()),
            Found::Shown(found) if *found != Content::Nothing => Err(Refusal::Changed(path.into())),
            _ => self.add(path, change, Phase::Add),
        }
    }

    fn add(&mut self, path: &Path, change: &Change, phase: Phase) -> Result<(), Refusal> {
        if let Some(new) = self.prepare(path, change, None)? {
            self.push(phase, path, Action::Swap { old: None, new: Some(new) });
        } else if change.left == Content::Folder {
            self.new_folders.insert(path.into(), phase);
            let mode = change.access.of_existing(0o777);
            let is_exact = matches!(change.access, Access::Chosen(_) | Access::Exact(_));
            let mode = self.protect_last(path, mode);
            self.push(phase, path, Action::MakeFolder { mode, is_exact });
        }
        Ok(())
    }

    fn alter(&mut self, path: &Path, change: &Change, there: &Existing) -> Result<(), Refusal> {
        let is_folder = file_type(&there.stat) == FileType::Directory;
        let holds = |content| Content::of(&there.folder, there.name) == content;
        match (&change.left, &change.staged) {
            (Content::Folder, None) if is_folder => self.set_mode(path, change, there),
            (Content::File(_) | Content::Symlink(_), None) => {
                let mode = there.stat.st_mode & 0o7777;
                if change.access.of_existing(mode) != mode && holds(change.left.clone()) {
                    self.set_mode(path, change, there);
                }
            }
            // Another command has made the very same file.
            (Content::File(_) | Content::Symlink(_), _)
                if change.found == Found::Shown(Content::Nothing) && holds(change.left.clone()) => {
            }
            _ if is_folder && change.found != Found::Anything => {
                return self.replace_folder(path, change, there);
            }
            (Content::File(_) | Content::Symlink(_), _) if !is_folder => {
                let old = Some(self.claim(path, change, there)?);
                check_is_writable(change, there)?;
                let new = self.prepare(path, change, Some(there))?;
                self.push(Phase::Replace, path, Action::Swap { old, new });
            }
            (Content::Folder, _) if change.found == Found::AnyFile => {
                return Err(in_the_way(there));
            }
            _ => {
                let old = Some(self.claim(path, change, there)?);
                self.push(Phase::Remove, path, Action::Swap { old, new: None });
                return self.add(path, change, Phase::AddAfter);
            }
        }
        Ok(())
    }

    /// What is in the folder has changes of its own.
    fn replace_folder(
        &mut self,
        path: &Path,
        change: &Change,
        there: &Existing,
    ) -> Result<(), Refusal> {
        match change.found {
            Found::Shown(Content::Folder) => {}
            Found::AnyFile => return Err(in_the_way(there)),
            _ => return Err(Refusal::Changed(path.into())),
        }
        let (stat, is_replaced) = (&there.stat, change.left == Content::Folder);
        let (mode, owner) = (stat.st_mode & 0o7777, (stat.st_uid, stat.st_gid));
        self.push(Phase::Remove, path, Action::RemoveFolder { mode, owner, is_replaced });
        if let Some(new) = self.prepare(path, change, Some(there))? {
            let new = Some(New { replaces_folder: is_replaced, ..new });
            self.push(Phase::AddAfter, path, Action::Swap { old: None, new });
        }
        Ok(())
    }

    fn set_mode(&mut self, path: &Path, change: &Change, there: &Existing) {
        let old = there.stat.st_mode & 0o7777;
        let mut new = change.access.of_existing(old);
        if change.left == Content::Folder
            && matches!(change.access, Access::Chosen(_) | Access::Exact(_))
        {
            new = self.protect_last(path, new);
        }
        if new != old && file_type(&there.stat) != FileType::Symlink {
            self.push(Phase::Add, path, Action::SetMode { old, new });
        }
    }

    /// Gives the mode that a folder must have while it is filled, if it is to have `new` in the end.
    fn protect_last(&mut self, path: &Path, new: u32) -> u32 {
        let old = new | OWNER_WRITES;
        if old != new {
            self.push(Phase::Protect, path, Action::SetMode { old, new });
        }
        old
    }

    /// Checks that what is there may go, and finds it a place in a staging folder.
    fn claim(&self, path: &Path, change: &Change, there: &Existing) -> Result<Old, Refusal> {
        let Existing { folder, name, stat } = there;
        let content = match &change.found {
            Found::Shown(content) => Some(content.clone()),
            Found::AnyFile if file_type(stat).is_file() || file_type(stat).is_symlink() => None,
            Found::AnyFile => return Err(in_the_way(there)),
            Found::Anything => check_has_no_mount(there).map(|()| None)?,
        };
        let holds = |it: &Content| *it != Content::Other && *it == Content::of(folder, name);
        if !content.as_ref().is_none_or(holds) {
            return Err(Refusal::Changed(path.into()));
        }
        Ok(Old {
            kept: self.site.free_place_for(path)?,
            content,
            is_spare: !matches!(change.found, Found::Shown(_)),
            seen: stat.into(),
            unused: false,
        })
    }

    /// Brings what is staged to the mount of `path`, and gives it its permissions.
    fn prepare(
        &self,
        path: &Path,
        change: &Change,
        there: Option<&Existing>,
    ) -> io::Result<Option<New>> {
        let Some(staged) = &change.staged else { return Ok(None) };
        let staged = self.site.bring(staged, path)?;
        let (folder, name) = self.site.target.locate(&staged)?;
        grant((&folder, name), there.map(|it| (&it.folder, it.name)), change.access)?;
        Ok(Some(New { staged, content: change.left.clone(), replaces_folder: false }))
    }

    fn push(&mut self, phase: Phase, path: &Path, action: Action) {
        self.moves.entry(phase).or_default().push(Move { path: path.into(), action });
    }
}

/// A command is not stopped by a file's protection, and nor is a rename.
fn check_is_writable(change: &Change, there: &Existing) -> io::Result<()> {
    let is_edited =
        matches!(&change.found, Found::Shown(it @ Content::File(_)) if *it != change.left);
    let allowed =
        || accessat(&there.folder, there.name, rustix::fs::Access::WRITE_OK, AtFlags::empty());
    if is_edited && allowed() == Err(Errno::ACCESS) {
        let why = "it is write-protected; make it writable if the command is to change it";
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
    }
    Ok(())
}

/// A rename would take a mount along, into the staging folder.
fn check_has_no_mount(there: &Existing) -> io::Result<()> {
    let Some(mount) = there.folder.find_mount(there.name) else { return Ok(()) };
    let why = format!("it is to be removed, but {} is a mount; unmount it", mount.display());
    Err(io::Error::new(io::ErrorKind::ResourceBusy, why))
}

fn in_the_way(there: &Existing) -> Refusal {
    let what = match file_type(&there.stat) {
        FileType::Symlink => "a symlink, which is never followed,",
        FileType::Directory => "a folder",
        _ => "a file",
    };
    is_in_the_way(what).into()
}

pub fn is_in_the_way(what: &str) -> io::Error {
    io::Error::other(format!("{what} is in the way; remove it, or choose another folder"))
}

/// The names in folders, when they were last listed.
#[derive(Default)]
pub struct Listings(HashMap<PathBuf, Vec<OsString>>);

impl Listings {
    /// Whether `path`, which leads to something in `folder`, is spelt otherwise there. On a disk that
    /// ignores case, `main.C` must not be taken for `main.c`.
    pub fn is_alias(&mut self, folder: &Folder, path: &Path) -> bool {
        let Some((above, name)) = path.parent().zip(path.file_name()) else { return false };
        let lacks = |names: &[OsString]| names.binary_search_by(|it| (**it).cmp(name)).is_err();
        let names = self.0.entry(above.into()).or_default();
        lacks(names) && folder.names().map(|it| *names = it).is_ok() && lacks(names)
    }
}
