//! What steps find outside the project: empty folders that stand in for this machine's.
//!
//! The sandbox reports a failed lookup only as far as its first missing name. In a stand-in, that
//! name says what the step wanted. Everybody gets the same ones, so results are still shared.

use std::sync::LazyLock;

use super::{
    Shown,
    choose::{HOME, is_broad},
    is_system,
};
use crate::{
    disk::PYTHON_CACHE,
    environment::{SCRATCH, SEARCH_MARKER, STEP_CACHE, STEP_HOME},
    paths::{self, Resolver, has_any_within, is_within},
};

const IN_ANY_IMAGE: [&str; 3] = [SEARCH_MARKER, STEP_CACHE, "/tmp"];
/// Another image may have files of its own in these.
const IN_A_CAPTURE: [&str; 9] = [
    "/etc/ssl",
    "/opt",
    "/run",
    "/sys",
    "/usr/local/etc",
    "/usr/share/doc",
    "/var/cache",
    "/var/run",
    "/var/tmp",
];
const IN_HOME: [&str; 4] = [".cache", ".config", ".local/lib", ".local/share"];

/// Libraries and launchers look at these as any program starts. They describe the machine or its
/// network, neither of which a step shares with its user.
const READ_IN_PASSING: [&str; 24] = [
    "/dev",
    "/etc/ccache.conf",
    "/etc/crypto-policies",
    "/etc/gcrypt",
    "/etc/gnutls",
    "/etc/localtime",
    "/etc/mtab",
    "/etc/pki",
    "/etc/selinux",
    "/etc/ssl/openssl.cnf",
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
    "/usr/tmp",
    "/var/run/nscd",
    "~/.config/ccache",
    "~/.terminfo",
];
/// Clang tells the distribution by these.
const READ_BY_COMPILERS: [&str; 2] = ["/etc/lsb-release", "/etc/redhat-release"];
/// Nothing depends on what tools find or leave in these. Java has the first, by the sandbox's user.
const CACHES: [&str; 4] =
    ["/tmp/hsperfdata_kiln", "/.kiln-cache/ccache", "~/.cache/ccache", "~/.ccache"];

static CACHE_HOME: LazyLock<Option<String>> = LazyLock::new(|| {
    Some(Resolver::new("/").route(kiln_client::cache_dir()?.parent()?.to_str()?).end)
});

/// The place on this machine that a path in the steps' home folder, or in their cache, stands for.
pub fn in_users_home(path: &str) -> Option<String> {
    let (there, here) = users_folders().find(|it| is_within(path, it.0))?;
    Some([here.trim_end_matches('/'), &path[there.len()..]].concat())
}

/// Each as steps know it, and where it is here.
fn users_folders() -> impl Iterator<Item = (&'static str, &'static str)> {
    let folders = [(STEP_HOME, &HOME), (STEP_CACHE, &CACHE_HOME)];
    folders.into_iter().filter_map(|(there, here)| Some((there, here.as_deref()?)))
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
        let all = fixed.map(String::from).chain(in_home).chain(self.choice.passed.iter().cloned());
        all.filter(move |it| !links.iter().any(|link| is_within(it, &link.0)))
    }

    /// The symlinks by which `~` and the cache lead to what `--dir` names, each with its target.
    pub(super) fn home_links(&self) -> Vec<(String, &str)> {
        let (requested, mut links) = (&self.choice.requested, Vec::new());
        let is_inner = |it: &str| paths::ancestors(it).skip(1).any(|it| requested.contains(it));
        for (there, here) in users_folders() {
            if paths::ancestors(here).any(|it| requested.contains(it)) {
                links.push((there.into(), here));
                continue;
            }
            let outermost = requested.iter().filter(|it| is_within(it, here) && !is_inner(it));
            let len_bytes = here.trim_end_matches('/').len();
            links.extend(outermost.map(|it| ([there, &it[len_bytes..]].concat(), it.as_str())));
        }
        links
    }

    /// Whether a failed lookup of `path` counts only if the step spells it out.
    pub(super) fn is_read_in_passing(&self, path: &str) -> bool {
        let is_images = !self.has_own_image && ["/opt", "/var"].contains(&path);
        is_images
            || path.starts_with("/usr/share/doc/cmake")
            || self.is_tools_own(path)
            || is_among(path, &READ_IN_PASSING) && !self.is_beside_project(path)
    }

    /// Whether that holds of a compile, but of no other step. The settings of another image's compiler
    /// are not those of this machine's.
    pub(super) fn is_read_by_compilers(&self, path: &str) -> bool {
        let is_setting = path.strip_prefix(STEP_HOME).is_some_and(|it| it.starts_with("/."));
        (is_setting && !self.has_own_image || is_among(path, &READ_BY_COMPILERS))
            && !self.is_beside_project(path)
    }

    /// The packages of this machine's Python are not for another image's.
    fn is_tools_own(&self, path: &str) -> bool {
        let in_home = path.strip_prefix(STEP_HOME);
        let is_pythons = in_home.is_some_and(|it| it.starts_with("/.local/lib/python"));
        is_pythons && !self.has_own_image || self.is_cache(path)
    }

    fn is_cache(&self, path: &str) -> bool {
        is_among(path, &CACHES) && !self.is_beside_project(path) || path.contains(PYTHON_CACHE)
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
        let is_lost_anyway = self.is_cache(path) || self.is_scratch(path);
        !(self.choice.has(path) || is_lost_anyway || leads_to_sent())
    }
}
