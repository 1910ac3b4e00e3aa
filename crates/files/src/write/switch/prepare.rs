//! Leads each path that is to change through the switch, and turns that.

use std::{
    ffi::OsStr,
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, FileType, Mode, OFlags, linkat, mkdirat, openat, renameat, symlinkat},
    io::Errno,
};

use super::{Change, NEW, OLD, PLAN, Plan, SWITCH, SwitchedPath, VERSIONS};
use crate::{
    folder::Folder,
    linux::exchange,
    write::{
        access::{Access, Executable, grant},
        annex::mount_of,
        guard::Guard,
        staging::Site,
    },
};

/// A symlink in [`VERSIONS`] to the side that the switch does not show. The two trade places.
const SPARE: &str = "spare";

/// Why the paths could not be led through the switch.
enum Failure {
    /// The file system lacks a call, takes two names for one, or has a mount in the way.
    Unsupported,
    Other(io::Error),
}

struct Preparation<'a> {
    site: &'a Site,
    plan: Plan,
    /// One for each of the plan's links.
    changes: Vec<Change>,
}

/// Returns whether the switch has been turned. If not, all that was staged is still in its place.
pub fn turn_switch<'a>(
    site: &Site,
    changes: impl IntoIterator<Item = (&'a Path, Change)>,
    guard: &mut Guard,
) -> io::Result<bool> {
    let mut work = Preparation { site, plan: Plan::default(), changes: Vec::new() };
    let planned = changes.into_iter().try_for_each(|(path, change)| work.plan(path, change));
    match planned.and_then(|()| work.show_old()) {
        Ok(versions) => {
            work.release_old(guard).and_then(|()| work.show_new(&versions)).map(|()| true)
        }
        Err(Failure::Unsupported) => Ok(false),
        Err(Failure::Other(error)) => Err(error),
    }
}

impl Preparation<'_> {
    fn plan(&mut self, path: &Path, change: Change) -> Result<(), Failure> {
        let mut unplanned = vec![(path.to_owned(), change)];
        self.check_mounts(path).map_err(|error| self.failure(path, error))?;
        while let Some((path, change)) = unplanned.pop() {
            unplanned.extend(self.plan_one(&path, change).map_err(|it| self.failure(&path, it))?);
        }
        Ok(())
    }

    fn check_mounts(&self, path: &Path) -> io::Result<()> {
        let (folder, name) = self.site.target.locate(path)?;
        let is_elsewhere = mount_of(&folder)? != mount_of(&self.site.target)?;
        if is_elsewhere || folder.find_mount(name).is_some() {
            return Err(Errno::XDEV.into());
        }
        Ok(())
    }

    /// Returns the changes inside a folder that comes or goes. Its files are switched one by one,
    /// since many programs enter no symlink as they walk a tree. A whole new output needs no such
    /// care, as it has nothing old to be mixed with.
    fn plan_one(&mut self, path: &Path, change: Change) -> io::Result<Vec<(PathBuf, Change)>> {
        let Site { target, staging, .. } = self.site;
        let type_at = |root: &Folder, path| root.locate(path).and_then(|(at, it)| at.type_of(it));
        let old = if change.displaces { type_at(target, path)? } else { None };
        let new = change.staged.as_deref().map(|it| type_at(staging, it)).transpose()?.flatten();
        let (displaces, staged) = (old.is_some(), &change.staged);
        let folder = match (old, new, staged) {
            (Some(FileType::Directory), None, _) => {
                self.plan.old_folders.push(path.into());
                target.descend(path)?
            }
            (None, Some(FileType::Directory), Some(staged)) if path.iter().count() > 1 => {
                self.plan.new_folders.push(path.into());
                staging.descend(staged)?
            }
            _ => {
                self.plan.links.push(SwitchedPath { path: path.into(), key: rand::random() });
                self.changes.push(Change { displaces, ..change });
                return Ok(Vec::new());
            }
        };
        let inside = |name| {
            let staged = staged.as_ref().map(|it| it.join(&name));
            (path.join(&name), Change { displaces, staged })
        };
        Ok(folder.names()?.into_iter().map(inside).collect())
    }

    /// Makes each path a symlink to what it had, or to nothing. Returns the folder of versions.
    fn show_old(&self) -> Result<Folder, Failure> {
        let target = &self.site.target;
        let made = self.make_switch().and_then(|it| Ok((it.child(OLD)?, it)));
        let (old, versions) = made.map_err(|error| self.failure(VERSIONS.as_ref(), error))?;
        self.for_each_link(|link, change| {
            if !change.displaces {
                return Ok(());
            }
            let (folder, name) = target.locate(link.path())?;
            symlinkat(link.link_target(), &old, link.real())?;
            show(&old, link, (&folder, name))
        })?;
        self.sync(&["", VERSIONS, &format!("{VERSIONS}/{OLD}")]).map_err(Failure::Other)?;
        for path in self.plan.new_folders.iter().map(Path::new) {
            let make = |(parent, name)| Ok(mkdirat(parent, name, Mode::from_raw_mode(0o777))?);
            target.locate(path).and_then(make).map_err(|error| self.failure(path, error))?;
        }
        self.for_each_link(|link, change| {
            let (folder, name) = target.locate(link.path())?;
            match change.displaces {
                true => exchange(&old, &link.real(), folder, name),
                false => Ok(symlinkat(link.link_target(), folder, name)?),
            }
        })?;
        Ok(versions)
    }

    /// What was saved at a path until it became a symlink is now among the old versions.
    fn release_old(&self, guard: &mut Guard) -> io::Result<()> {
        let old = Path::new(VERSIONS).join(OLD);
        self.plan
            .links
            .iter()
            .try_for_each(|it| guard.release(self.site, it.path(), &old.join(it.real())))
    }

    fn make_switch(&self) -> io::Result<Folder> {
        // Other users may follow the symlinks, but not list the versions.
        let (target, passable) = (&self.site.target, Mode::from_raw_mode(0o711));
        mkdirat(target, VERSIONS, passable)?;
        let versions = target.child(VERSIONS)?;
        for (side, link) in [(NEW, SWITCH), (OLD, SPARE)] {
            mkdirat(&versions, side, passable)?;
            symlinkat(Path::new(VERSIONS).join(side), &versions, link)?;
        }
        // They were made the wrong way round, to find out now whether the switch can be turned.
        exchange(&versions, SPARE.as_ref(), &versions, SWITCH.as_ref())?;
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let mut plan = File::from(openat(&versions, PLAN, flags, Mode::RUSR | Mode::WUSR)?);
        plan.write_all(&postcard::to_stdvec(&self.plan).map_err(io::Error::other)?)?;
        plan.sync_all()?;
        renameat(&versions, SWITCH, target, SWITCH)?;
        Ok(versions)
    }

    fn show_new(&self, versions: &Folder) -> io::Result<()> {
        let (site, new) = (self.site, versions.child(NEW)?);
        for (link, change) in self.plan.links.iter().zip(&self.changes) {
            let moved = change.staged.as_ref().map(|it| self.move_in(it, link, versions, &new));
            moved.transpose().map_err(|error| site.error_at(link.path(), error))?;
        }
        let sides = [OLD, NEW].map(|it| Path::new(VERSIONS).join(it));
        let mut changed = self.plan.changed_folders(&site.target);
        changed.extend(sides.iter().map(PathBuf::as_path));
        site.sync_folders(changed)?;
        let turned = exchange(versions, SPARE.as_ref(), &site.target, SWITCH.as_ref());
        turned.map_err(|error| site.error_at(SWITCH.as_ref(), error))
    }

    fn move_in(
        &self,
        staged: &Path,
        link: &SwitchedPath,
        versions: &Folder,
        new: &Folder,
    ) -> io::Result<()> {
        let ((from, name), old) = (self.site.staging.locate(staged)?, versions.child(OLD)?);
        let real = link.real();
        grant((&from, name), Some((&old, &real)), Access::inherited(Executable::AsStaged))?;
        renameat(from, name, new, &real)?;
        show(new, link, (new, &real))
    }

    fn for_each_link(
        &self,
        work: impl Fn(&SwitchedPath, &Change) -> io::Result<()>,
    ) -> Result<(), Failure> {
        let mut all = self.plan.links.iter().zip(&self.changes);
        all.try_for_each(|(link, it)| work(link, it).map_err(|it| self.failure(link.path(), it)))
    }

    fn sync(&self, folders: &[&str]) -> io::Result<()> {
        self.site.sync_folders(folders.iter().map(Path::new).collect())
    }

    fn failure(&self, path: &Path, error: io::Error) -> Failure {
        const LACKS_CALL: [Errno; 4] = [Errno::INVAL, Errno::NOSYS, Errno::OPNOTSUPP, Errno::PERM];
        const IS_IN_THE_WAY: [Errno; 4] =
            [Errno::EXIST, Errno::XDEV, Errno::ACCESS, Errno::NAMETOOLONG];
        match Errno::from_io_error(&error) {
            Some(it) if LACKS_CALL.contains(&it) || IS_IN_THE_WAY.contains(&it) => {
                tracing::debug!(%error, ?path, "the outputs are moved into place one by one");
                Failure::Unsupported
            }
            _ => Failure::Other(self.site.error_at(path, error)),
        }
    }
}

/// Makes `side` show, for `link`, what is now `name` in `folder`.
fn show(side: &Folder, link: &SwitchedPath, (folder, name): (&Folder, &OsStr)) -> io::Result<()> {
    let shown = link.shown();
    Ok(match folder.link_target(name)? {
        // It must lead where it does from its own folder.
        Some(to) => symlinkat(Path::new("../..").join(link.path()).with_file_name(to), side, shown),
        // A folder, or another user's file, can have no second name.
        None => linkat(folder, name, side, &shown, AtFlags::empty())
            .or_else(|_| symlinkat(link.real(), side, shown)),
    }?)
}
