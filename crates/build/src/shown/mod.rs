//! What steps are shown of this machine, and what is kept from them.

pub mod capture;
mod choose;
mod missed;
mod scanned;
mod send;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use ahash::AHashSet;
pub use choose::{Choice, is_system};
pub use missed::{Miss, Misses, paths_in_script};
use parking_lot::RwLock;
use rustix::fs::{Access, FileType, Stat, access};
pub use send::store_image;

use crate::{
    disk::{PYTHON_CACHE, is_bookkeeping},
    paths::{self, has_any_within},
};

pub const REPOSITORIES: [&str; 4] = [".git", ".hg", ".jj", ".svn"];
const PRIVATE: [&str; 17] = [
    ".aws",
    ".docker",
    ".env",
    ".envrc",
    ".git-credentials",
    ".gnupg",
    ".kube",
    ".netrc",
    ".npmrc",
    ".pgpass",
    ".pypirc",
    ".ssh",
    ".vault-token",
    "id_dsa",
    "id_ecdsa",
    "id_ed25519",
    "id_rsa",
];

/// Why something in a folder that was sent was left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Withheld {
    Ignored,
    Private,
    Repository,
    OtherBuild,
    Unreadable,
    /// No step was expected to look at it.
    Unexpected,
}

pub struct Shown {
    pub choice: Choice,
    pub build_folder: String,
    /// The old outputs of the steps that are to run. A clean build would not have them.
    pub hidden: AHashSet<String>,
    /// What steps make, which no ignore file leaves out.
    pub made: BTreeSet<String>,
    /// Kiln's own folders and credential.
    pub own: Vec<String>,
    /// Whether the image is a capture of this machine.
    pub has_own_image: bool,
    /// When that capture began, if it is from an earlier build.
    pub old_capture: Option<capture::Moment>,
    /// The only places that are sent of the folders, if the steps are expected to need no others.
    pub expected: Option<AHashSet<String>>,
    /// Filled in as the folders are scanned.
    pub withheld: RwLock<BTreeMap<String, Withheld>>,
    /// Folders that would be withheld, but for something in them.
    pub opened: RwLock<BTreeMap<String, Withheld>>,
    pub scanned: scanned::Scanned,
}

impl Shown {
    /// Whether a scan takes this entry of a folder that it has taken.
    fn takes(&self, place: &str, stat: &Stat, is_ignored: bool) -> bool {
        let (folder, name) = paths::split(place);
        let is_folder = FileType::from_raw_mode(stat.st_mode).is_dir();
        self.scanned.add_entry(place);
        if is_folder {
            self.scanned.add_folder(place, *stat);
        }
        if place == self.build_folder
            || is_bookkeeping(name)
            || !is_folder && self.hidden.contains(place)
        {
            return false;
        }
        if name == PYTHON_CACHE {
            return has_any_within(&self.made, place);
        }
        if self.expected.as_ref().is_some_and(|it| !it.contains(place)) {
            self.withheld.write().insert(place.into(), Withheld::Unexpected);
            return false;
        }
        let inherited = || self.opened.read().get(folder).copied();
        let why = self.why_withheld(place, stat).or_else(inherited);
        let Some(why) = why.or(is_ignored.then_some(Withheld::Ignored)) else { return true };
        let is_wanted =
            has_any_within(&self.choice.requested, place) || has_any_within(&self.made, place);
        if !is_wanted || why == Withheld::Unreadable {
            self.withheld.write().insert(place.into(), why);
            return false;
        }
        if is_folder && !self.choice.requested.contains(place) {
            self.opened.write().insert(place.into(), why);
        }
        true
    }

    fn why_withheld(&self, place: &str, stat: &Stat) -> Option<Withheld> {
        let (name, kind) = (paths::split(place).1, FileType::from_raw_mode(stat.st_mode));
        let is_readable =
            || stat.st_mode & 0o444 == 0o444 || access(place, Access::READ_OK).is_ok();
        let has = |name| kind.is_dir() && Path::new(place).join(name).exists();
        let is_named = || has_any_within(&self.choice.named, place);
        if !(kind.is_symlink() || (kind.is_file() || kind.is_dir()) && is_readable()) {
            Some(Withheld::Unreadable)
        } else if REPOSITORIES.contains(&name) {
            Some(Withheld::Repository)
        } else if PRIVATE.contains(&name)
            || name.starts_with(".env.")
            || self.own.iter().any(|it| it == place)
        {
            Some(Withheld::Private)
        } else if !paths::is_within(place, &self.build_folder) && has(".ninja_log") && !is_named() {
            Some(Withheld::OtherBuild)
        } else {
            None
        }
    }

    /// Whether less, or something older, may have been sent than a step should see.
    pub fn is_guessed(&self) -> bool {
        self.expected.is_some() || self.old_capture.is_some()
    }

    pub fn is_outdated_at(&self, place: &str) -> bool {
        self.old_capture.is_some_and(|it| it.is_outdated_at(place) && !self.choice.has(place))
    }

    pub fn is_unexpected(&self, place: &str) -> bool {
        self.withheld.read().get(place) == Some(&Withheld::Unexpected)
    }

    /// Whether `path` is in the sandbox's own `/tmp`, where nothing is observed or kept.
    pub fn is_scratch(&self, path: &str) -> bool {
        let top = paths::ancestors(path).find(|it| paths::parent(it) == "/tmp");
        top.is_some_and(|it| !self.is_shown(it))
    }

    /// Whether what a step does at `place` would be lost, and missed.
    pub fn is_elsewhere(&self, place: &str) -> bool {
        let is_cache = place.contains("/__pycache__") || paths::is_within(place, "/var/cache");

        let leads_to_sent = || has_any_within(&self.choice.folders, place);
        !(self.choice.has(place) || is_cache || self.is_scratch(place) || leads_to_sent())
    }
}
