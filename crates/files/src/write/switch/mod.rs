//! Makes many changes to an output folder appear at once, even across SIGKILL or a power loss.
//!
//! One rename can change what many paths lead to only if they all lead through its name. So each path
//! that is to change first becomes a symlink that leads through one more, the *switch*, to what the
//! path had before. The switch is then turned to the new versions, and each symlink gives way to what
//! it shows. No folder that stays is moved, and no file that stays is touched, so other programs can
//! go on working there. `journal/output-switch.md` has the other designs.
//!
//! [`prepare`] does all as far as turning the switch. [`settle`] does the rest, also after a failure
//! or a crash.

mod prepare;

use std::{
    collections::BTreeSet,
    ffi::{OsStr, OsString},
    io::{self, Read},
    path::{Component, Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, unlinkat},
    io::Errno,
};
use serde::{Deserialize, Serialize};

use super::{guard::Guard, staging::Site};
use crate::{folder::Folder, linux::exchange};

/// A symlink in the output folder, to [`OLD`] or [`NEW`] in [`VERSIONS`].
pub const SWITCH: &str = ".kiln-get-switch";
/// A folder beside the switch.
pub const VERSIONS: &str = ".kiln-get-versions";
const OLD: &str = "old";
const NEW: &str = "new";
const PLAN: &str = "plan";

/// What is to happen at one path of the output folder.
#[derive(Default)]
pub struct Change {
    /// Whether what is there may go.
    pub displaces: bool,
    /// What is to be there, by its path in the staging folder.
    pub staged: Option<PathBuf>,
}

/// All that a switch may touch. It is durable before any of that is touched.
#[derive(Default, Serialize, Deserialize)]
struct Plan {
    links: Vec<SwitchedPath>,
    /// The folders that only the old outputs have, each after its parent.
    old_folders: Vec<OsString>,
    new_folders: Vec<OsString>,
}

#[derive(Serialize, Deserialize)]
struct SwitchedPath {
    path: OsString,
    /// It names the path's versions. It is random, so that only those who may look into the path's
    /// folder can reach them.
    key: u64,
}

impl SwitchedPath {
    fn path(&self) -> &Path {
        self.path.as_ref()
    }

    /// The name, in [`OLD`] or [`NEW`], of what the path shows while it is a symlink.
    fn shown(&self) -> OsString {
        format!("{:016x}", self.key).into()
    }

    /// The name there of what takes the symlink's place. It differs from [`Self::shown`], so that a
    /// reader who is just following the symlink still finds its end.
    fn real(&self) -> OsString {
        format!("{:016x}.real", self.key).into()
    }

    fn link_target(&self) -> OsString {
        let up = PathBuf::from_iter(self.path().iter().skip(1).map(|_| ".."));
        up.join(SWITCH).join(self.shown()).into()
    }
}

/// Makes all the `changes` at once, durably. Returns false, having changed nothing, if the file
/// system does not allow that.
pub fn carry_out<'a>(
    site: &Site,
    changes: impl IntoIterator<Item = (&'a Path, Change)>,
    guard: &mut Guard,
) -> io::Result<bool> {
    let is_turned = prepare::turn_switch(site, changes, guard);
    let settled = settle(site);
    is_turned.and_then(|it| settled.map(|()| it))
}

/// Whether a symlink with this target stands for an output that has not been settled.
pub fn leads_through_switch(target: &OsStr) -> bool {
    Path::new(target).iter().any(|it| it == SWITCH)
}

/// Puts what each symlink shows in its place, and removes the switch, if there is one. No step changes
/// what any path reads as, so it can be interrupted and repeated. The target must be locked.
pub fn settle(site: &Site) -> io::Result<()> {
    let (target, failed) = (&site.target, |error| site.error_at(VERSIONS.as_ref(), error));
    if let Some(side) = target.link_target(SWITCH)?
        && target.stat(VERSIONS)?.is_some()
    {
        let (plan, is_new) = (read_plan(target).map_err(failed)?, Path::new(&side).ends_with(NEW));
        let (side, others) =
            if is_new { (NEW, &plan.old_folders) } else { (OLD, &plan.new_folders) };
        let side = target.descend(&Path::new(VERSIONS).join(side)).map_err(failed)?;
        if is_new {
            // Otherwise a power loss could turn the switch back, under some of the new files.
            site.sync_folders(["".as_ref()].into())?;
        }
        for link in &plan.links {
            settle_one(target, &side, link).map_err(|error| site.error_at(link.path(), error))?;
        }
        for path in others.iter().rev() {
            if let Ok((parent, name)) = target.locate(path.as_ref()) {
                // One in which another program has just put a file stays.
                _ = unlinkat(parent, name, AtFlags::REMOVEDIR);
            }
        }
        site.sync_folders(plan.changed_folders(target))?;
    }
    [SWITCH, VERSIONS].iter().try_for_each(|it| target.remove_all(it.as_ref())).map_err(failed)
}

fn settle_one(target: &Folder, side: &Folder, link: &SwitchedPath) -> io::Result<()> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let (folder, name) = match target.locate(link.path()) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(()),
        found => found?,
    };
    if folder.link_target(name)? != Some(link.link_target()) {
        return Ok(());
    }
    match exchange(side, &link.real(), &folder, name) {
        Err(error) if error.kind() == NotFound => match unlinkat(folder, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            removed => Ok(removed?),
        },
        exchanged => exchanged,
    }
}

fn read_plan(target: &Folder) -> io::Result<Plan> {
    let mut bytes = Vec::new();
    target.child(VERSIONS)?.open_file(PLAN.as_ref())?.read_to_end(&mut bytes)?;
    let is_inside = |path: &Path| path.components().all(|it| matches!(it, Component::Normal(_)));
    let plan = postcard::from_bytes(&bytes).ok().filter(|it: &Plan| it.paths().all(is_inside));
    plan.ok_or_else(|| io::Error::other("it is damaged; remove it, and run the command again"))
}

impl Plan {
    fn paths(&self) -> impl Iterator<Item = &Path> {
        let folders = self.old_folders.iter().chain(&self.new_folders).map(Path::new);
        self.links.iter().map(SwitchedPath::path).chain(folders)
    }

    /// Those that are in `target` now.
    fn changed_folders(&self, target: &Folder) -> BTreeSet<&Path> {
        let mut folders = BTreeSet::from_iter(self.paths().filter_map(Path::parent));
        folders.retain(|it| target.descend(it).is_ok());
        folders
    }
}
