//! What steps find outside the project: empty folders that stand in for this machine's.
//!
//! The sandbox reports a failed lookup only as far as its first missing name. In a stand-in, that
//! name says what the step wanted. Everybody gets the same ones, so results are still shared.

use super::{
    Shown,
    choose::{HOME, is_broad},
    is_system,
};
use crate::{
    disk::PYTHON_CACHE,
    environment::{SCRATCH, SEARCH_MARKER, STEP_HOME},
    paths::{self, has_any_within, is_within},
};

const IN_ANY_IMAGE: [&str; 2] = [SEARCH_MARKER, "/tmp"];
/// Another image may have files of its own in these.
const IN_A_CAPTURE: [&str; 6] = ["/opt", "/run", "/sys", "/usr/local/etc", "/var/run", "/var/tmp"];
const IN_HOME: [&str; 3] = [".config", ".local/lib", ".local/share"];

/// Libraries and launchers look at these as they start. They describe the machine, the network or a
/// cache, none of which a step shares with its user.
const READ_IN_PASSING: [&str; 30] = [
    "/dev",
    "/etc/ccache.conf",
    "/etc/crypto-policies",
    "/etc/gcrypt",
    "/etc/gnutls",
    "/etc/localtime",
    "/etc/lsb-release",
    "/etc/mtab",
    "/etc/pki",
    "/etc/redhat-release",
    "/etc/selinux",
    "/etc/ssl",
    "/etc/terminfo",
    "/etc/timezone",
    "/etc/xattr.conf",
    "/proc",
    "/run/nscd",
    "/run/systemd",
    "/sys/devices",
    "/sys/fs",
    "/sys/kernel",
    "/usr/etc",
    "/usr/lib/ssl",
    "/usr/share/doc",
    "/usr/tmp",
    "/var/run/nscd",
    "~/.ccache",
    "~/.config/ccache",
    "~/.local/state",
    "~/.terminfo",
];
/// Nothing depends on what tools find or leave in these. Java has the first, by the sandbox's user.
const CACHES: [&str; 3] = ["/tmp/hsperfdata_kiln", "/var/cache", "~/.cache"];

/// The place on this machine that a path in the steps' home folder stands for.
pub fn in_users_home(path: &str) -> Option<String> {
    let home = HOME.as_ref().filter(|_| is_within(path, STEP_HOME))?;
    Some([home.trim_end_matches('/'), &path[STEP_HOME.len()..]].concat())
}

fn is_among(path: &str, folders: &[&str]) -> bool {
    let short = path.strip_prefix(STEP_HOME).map(|rest| format!("~{rest}"));
    folders.iter().any(|it| is_within(short.as_deref().unwrap_or(path), it))
}

impl Shown {
    /// Where steps find an empty folder, unless something is sent there.
    pub(super) fn stand_ins(&self) -> impl Iterator<Item = String> {
        let in_capture = IN_A_CAPTURE.into_iter().filter(|_| self.has_own_image);
        let fixed = IN_ANY_IMAGE.into_iter().chain(in_capture).filter(|it| !self.choice.has(it));
        let links = self.home_links();
        let in_home = IN_HOME.map(|it| paths::join(STEP_HOME, it)).into_iter();
        let in_home = in_home.filter(move |it| !links.iter().any(|link| is_within(it, &link.0)));
        fixed.map(String::from).chain(in_home)
    }

    /// The symlinks by which `~` leads to what `--dir` names, each with its target.
    pub(super) fn home_links(&self) -> Vec<(String, &str)> {
        let (Some(home), requested) = (HOME.as_deref(), &self.choice.requested) else {
            return Vec::new();
        };
        if paths::ancestors(home).any(|it| requested.contains(it)) {
            return vec![(STEP_HOME.into(), home)];
        }
        let is_inner = |it: &str| paths::ancestors(it).skip(1).any(|it| requested.contains(it));
        let outermost = requested.iter().filter(|it| is_within(it, home) && !is_inner(it));
        let home_bytes = home.trim_end_matches('/').len();
        outermost.map(|it| ([STEP_HOME, &it[home_bytes..]].concat(), it.as_str())).collect()
    }

    /// Whether a failed lookup of `path` counts only if the step spells it out.
    pub(super) fn is_read_in_passing(&self, path: &str) -> bool {
        let is_images = !self.has_own_image && ["/opt", "/var"].contains(&path);
        is_images
            || self.is_tools_own(path)
            || is_among(path, &READ_IN_PASSING) && !self.is_beside_project(path)
    }

    /// The settings of another image's tools are not those of this machine's.
    fn is_tools_own(&self, path: &str) -> bool {
        let is_setting = path.strip_prefix(STEP_HOME).is_some_and(|it| it.starts_with("/."));
        let is_usually = is_setting && !self.has_own_image || is_among(path, &CACHES);
        is_usually && !self.is_beside_project(path) || path.contains(PYTHON_CACHE)
    }

    /// A project may be kept where there are usually only the system's files, as in `/dev/shm`. What
    /// is beside it there is the user's.
    pub(super) fn is_beside_project(&self, path: &str) -> bool {
        let (folder, build) = (paths::parent(path), &self.build_folder);
        if let Some(place) = in_users_home(path) {
            return is_within(build, &place);
        }
        let is_passed = is_among(folder, &READ_IN_PASSING) || is_among(folder, &CACHES);
        is_passed && self.leads_to_sent(folder) || is_within(build, folder) && !is_broad(folder)
    }

    /// Whether steps take `place` from an image that is meant to differ from this machine.
    pub fn is_other_images(&self, place: &str) -> bool {
        !self.has_own_image && is_system(place) && !self.is_beside_project(place)
    }

    /// Whether `path` is in the sandbox's own scratch folder, where nothing is observed or kept.
    pub fn is_scratch(&self, path: &str) -> bool {
        let top = paths::ancestors(path).find(|it| paths::parent(it) == SCRATCH);
        top.is_some_and(|it| !self.is_shown(it))
    }

    /// Whether what a step does at `path` would be lost, and missed.
    pub fn is_elsewhere(&self, path: &str) -> bool {
        let leads_to_sent = || has_any_within(&self.choice.folders, path);
        let is_lost_anyway = self.is_tools_own(path) || self.is_scratch(path);
        !(self.choice.has(path) || is_lost_anyway || leads_to_sent())
    }
}
