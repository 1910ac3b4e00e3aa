//! Finds the cgroups under which commands' own are made: those that this process is in.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use super::Controller;
use crate::{Missing, Unsupported, error::Doing};

/// In v2, a cgroup that gives controllers to its children may hold no process. So the owner moves
/// to a child of this name.
const OWNER_LEAF: &str = "kiln-owner";
/// A process may fork while its cgroup is being emptied.
const EMPTYING_TRIES: usize = 8;

/// Freezing and killing always use v2, since a process that v1 has frozen cannot be killed. Each
/// controller is used in whichever version the machine has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ParentPaths {
    pub(super) v2: PathBuf,
    pub(super) v1: Vec<(Controller, PathBuf)>,
}

impl ParentPaths {
    /// Finds them, and enables the controllers of v2 for their children.
    pub(crate) fn prepare() -> Result<Self, Unsupported> {
        let lacks_cgroup = |error| Unsupported::of(Missing::Cgroup, error);
        let read = |path| fs::read_to_string(path).doing(path).map_err(lacks_cgroup);
        let found = Self::find(&read("/proc/self/cgroup")?, &read("/proc/self/mountinfo")?);
        let this = found.ok_or_else(|| lacks_cgroup(io::Error::other("none is mounted")))?;
        let mut missing = Vec::new();
        let mut need = |what, result: io::Result<()>| {
            missing.extend(result.err().map(|error| (what, error.to_string())));
        };
        let is_writable = |path: &Path| access(path, Access::WRITE_OK).doing(path.display());
        // Moving a process down from a cgroup needs the right to write that cgroup's own list.
        need(
            Missing::Cgroup,
            is_writable(&this.v2).and(is_writable(&this.v2.join("cgroup.procs"))),
        );
        for controller in Controller::ALL {
            let in_v1 = this.v1.iter().find(|it| it.0 == controller);
            let usable = in_v1.map_or_else(|| this.enable(controller), |it| is_writable(&it.1));
            need(controller.missing(), usable);
        }
        if missing.is_empty() { Ok(this) } else { Err(Unsupported(missing)) }
    }

    fn find(cgroups: &str, mounts: &str) -> Option<Self> {
        let own = find_own(cgroups, mounts, None)?;
        let v2 = if own.ends_with(OWNER_LEAF) { own.parent()?.into() } else { own };
        let in_v1 = |it: Controller| Some((it, find_own(cgroups, mounts, Some(it.name()))?));
        Some(Self { v2, v1: Controller::ALL.into_iter().filter_map(in_v1).collect() })
    }

    fn enable(&self, controller: Controller) -> io::Result<()> {
        let file = self.v2.join("cgroup.subtree_control");
        let enable = || fs::write(&file, format!("+{}", controller.name()));
        for _ in 0..EMPTYING_TRIES {
            match enable() {
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => self.empty()?,
                enabled => return enabled.doing(file.display()),
            }
        }
        enable().doing(file.display())
    }

    /// Moves its processes to the leaf, where all of its limits still apply to them. There are
    /// others than this one in a local cluster, and under a shell.
    fn empty(&self) -> io::Result<()> {
        let leaf = self.v2.join(OWNER_LEAF);
        fs::create_dir_all(&leaf).doing(leaf.display())?;
        for process in fs::read_to_string(self.v2.join("cgroup.procs"))?.lines() {
            // It may have exited. If it is left for another reason, the cgroup is still busy.
            _ = fs::write(leaf.join("cgroup.procs"), process);
        }
        Ok(())
    }
}

/// The folder of this process's cgroup, in the v1 hierarchy that has `controller`, or else in v2.
fn find_own(cgroups: &str, mounts: &str, controller: Option<&str>) -> Option<PathBuf> {
    let has = |list: &str, name| list.split(',').any(|it| it == name);
    let own = cgroups.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        has(controllers, controller.unwrap_or_default()).then_some(Path::new(path))
    })?;
    mounts.lines().find_map(|line| {
        let (mount, system) = line.split_once(" - ")?;
        let (mut mount, mut system) = (mount.split(' '), system.split(' '));
        let (root, point) = (mount.nth(3)?, mount.next()?);
        let (kind, options) = (system.next()?, system.nth(1)?);
        let is_it = controller.map_or(kind == "cgroup2", |it| kind == "cgroup" && has(options, it));
        Some(Path::new(point).join(own.strip_prefix(root).ok().filter(|_| is_it)?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_controller_is_found_in_the_version_that_has_it() {
        let mounts = "1 0 0:1 / /cg/unified rw shared:4 - cgroup2 cgroup2 rw\n\
                      2 0 0:2 / /cg/cpuset rw - cgroup cgroup rw,cpuset\n\
                      3 0 0:3 / /cg/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct\n\
                      4 0 0:4 /box /cg/memory rw - cgroup cgroup rw,memory\n";
        let cgroups = "3:cpuset:/x\n2:cpu,cpuacct:/a\n1:memory:/box/b\n0::/c:d\n";
        let v1 = [
            (Controller::Memory, "/cg/memory/b".into()),
            (Controller::Cpu, "/cg/cpu,cpuacct/a".into()),
        ];
        let expected = ParentPaths { v2: "/cg/unified/c:d".into(), v1: v1.into() };
        assert_eq!(ParentPaths::find(cgroups, mounts), Some(expected));
        assert_eq!(ParentPaths::find("1:memory:/box\n", mounts), None);
    }

    #[test]
    fn an_owner_that_has_moved_to_its_leaf_finds_the_same_parent() {
        let mounts = "1 0 0:1 / /cg rw - cgroup2 cgroup2 rw,nsdelegate\n";
        let expected = Some(ParentPaths { v2: "/cg/kiln.service".into(), v1: Vec::new() });
        assert_eq!(ParentPaths::find("0::/kiln.service\n", mounts), expected);
        assert_eq!(ParentPaths::find("0::/kiln.service/kiln-owner\n", mounts), expected);
    }
}
