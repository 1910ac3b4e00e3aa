//! What steps are shown of this machine, and what is kept from them.

mod asked;
mod blanks;
pub mod capture;
mod census;
mod choose;
mod copies;
mod derived;
mod former;
mod habits;
mod hidden;
mod launchers;
mod missed;
mod outside;
mod private;
mod repository;
mod scanned;
mod send;
mod times;
mod traces;
mod values;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use ahash::AHashSet;
pub use choose::{Choice, is_system};
pub use habits::Habits;
pub use hidden::Hidden;
use kiln_ninja::EdgeId;
pub use launchers::without_launcher;
pub use missed::{Miss, Misses, named_files, paths_in_script, script_ending, script_text};
pub use outside::in_users_home;
use parking_lot::{Mutex, RwLock};
pub use repository::with_inner_parts;
use rustix::fs::{Access, FileType, Stat, access};
pub use send::store_image;
use serde::{Deserialize, Serialize};
pub use values::secret_values;

use crate::{
    build::Build,
    disk::{PYTHON_CACHE, is_bookkeeping},
    paths::{self, has_any_within},
};

pub const REPOSITORIES: [&str; 4] = [".git", ".hg", ".jj", ".svn"];

/// Why something in a folder that was sent was left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Withheld {
    Ignored,
    Private,
    /// A step made it on this machine, from something private.
    Derived,
    /// Ninja made it, and may have read something private.
    Unwatched,
    Repository,
    OtherBuild,
    Unreadable,
    /// No step was expected to look at it.
    Unexpected,
    /// It could be a secret, and no step is known to need it.
    Unasked,
}

impl Withheld {
    /// Whether what is made from it must be withheld too.
    fn is_secret(self) -> bool {
        matches!(self, Self::Ignored | Self::Private | Self::Derived)
    }
}

#[derive(Default)]
pub struct Shown {
    pub choice: Choice,
    pub build_folder: String,
    pub hidden: Hidden,
    /// What steps make, which no ignore file leaves out.
    pub made: BTreeSet<String>,
    /// The files that are [`Withheld::Derived`].
    pub derived: BTreeSet<String>,
    /// So is a file that has one of these.
    pub traces: traces::Traces,
    /// The time of each file that has been found to.
    pub copies: RwLock<BTreeMap<String, i64>>,
    /// Without these, nothing is [`Withheld::Unasked`].
    pub needs: Option<asked::Needs>,
    /// The files that are [`Withheld::Unwatched`].
    pub unwatched: AHashSet<String>,
    pub modes: private::Modes,
    /// The folders that get blanks.
    pub listed: BTreeSet<String>,
    /// The places of those blanks, once they are sent.
    pub blanks: RwLock<BTreeSet<String>>,
    /// Kiln's own folders and credential.
    pub own: Vec<String>,
    /// Whether the image is a capture of this machine.
    pub has_own_image: bool,
    /// When that capture began, if it is from an earlier build.
    pub old_capture: Option<capture::Moment>,
    /// The only places that are sent of the folders, if the steps are expected to need no others.
    pub expected: Option<AHashSet<String>>,
    /// The steps that see real times.
    pub timed: AHashSet<EdgeId>,
    /// If there are any, the time of each file that is sent.
    pub times_ns: Mutex<BTreeMap<String, i64>>,
    /// The modes of what is sent, which all steps but compiles see.
    pub mode_table: Mutex<kiln_files::ModeTable>,
    /// Filled in as the folders are scanned.
    pub withheld: RwLock<BTreeMap<String, Withheld>>,
    /// Folders that would be withheld, but for something in them.
    pub opened: RwLock<BTreeMap<String, Withheld>>,
    /// Folders that `--dir` names, and that would be sent without that.
    pub fixtures: RwLock<BTreeSet<String>>,
    pub scanned: scanned::Scanned,
}

impl Build<'_> {
    /// What any step would be shown.
    pub(crate) fn shown(&mut self, choice: Choice) -> Shown {
        self.recall_derived();
        let memory = &self.memory;
        let left = memory.steps.values().flat_map(|it| it.left.iter());
        let made =
            left.map(|it| memory.fact(it).0).chain(choice.outputs.iter().map(String::as_str));
        let own = self.options.private.iter().cloned().chain(kiln_client::cache_dir());
        let is_public = |word: &str| {
            let mut places = choice.named.iter().chain(&choice.outputs);
            places.any(|it| it.split(['/', '.']).any(|name| name == word))
        };
        let known = former::Former::load(&self.project.folder);
        let mut former = known.clone();
        let traces = traces::Traces::of(&memory.habits.secrets, &mut former, is_public);
        if former != known
            && let Err(error) = former.save(&self.project.folder)
        {
            (self.tell)(crate::Event::Warning(format!(
                "cannot remember the project's passwords, so copies may be sent once they change: {error}"
            )));
        }
        let mut shown = Shown {
            build_folder: self.project.folder.clone(),
            made: BTreeSet::from_iter(made.map(String::from)),
            own: own.filter_map(|it| Some(it.canonicalize().ok()?.to_str()?.into())).collect(),
            has_own_image: self.options.image.is_none(),
            old_capture: self.old_capture,
            derived: memory.habits.derived.clone(),
            traces,
            copies: memory.habits.copies.clone().into(),
            listed: memory.habits.listed.clone(),
            choice,
            ..Shown::default()
        };
        shown.traces.commands.clone_from(&memory.habits.secret_commands);
        for place in &shown.choice.loose - &shown.choice.requested {
            if rustix::fs::lstat(&place).is_ok_and(|it| shown.is_copy(&place, &it)) {
                shown.choice.loose.remove(&place);
                shown.withheld.get_mut().insert(place, Withheld::Derived);
            }
        }
        shown
    }
}

impl Shown {
    /// Whether a scan takes this entry of a folder that it has taken.
    fn takes(&self, place: &str, stat: &Stat, is_ignored: bool) -> bool {
        let (folder, name) = paths::split(place);
        let is_folder = FileType::from_raw_mode(stat.st_mode).is_dir();
        self.scanned.add_entry(place, stat.st_mode);
        if is_folder {
            self.scanned.add_folder(place);
        }
        if place == self.build_folder
            || is_bookkeeping(name)
            || !is_folder && self.hidden.contains(place)
        {
            return false;
        }
        if name == PYTHON_CACHE {
            return is_folder && access(place, Access::READ_OK | Access::EXEC_OK).is_ok();
        } else if self.is_pythons(place) {
            return false;
        }
        if self.expected.as_ref().is_some_and(|it| !it.contains(place)) {
            self.withheld.write().insert(place.into(), Withheld::Unexpected);
            return false;
        }
        let inherited = || self.opened.read().get(folder).copied();
        let why = self.why_withheld(place, stat).or_else(inherited);
        let why = why.or(is_ignored.then_some(Withheld::Ignored));
        let is_wanted =
            || has_any_within(&self.choice.requested, place) || has_any_within(&self.made, place);
        let is_requested = self.choice.requested.contains(place);
        let by_origin =
            || (!is_folder && !is_requested).then(|| self.why_tainted(place, stat)).flatten();
        let withheld = why.filter(|&it| it == Withheld::Unreadable || !is_wanted());
        let by_need = || self.is_unasked(place, stat).then_some(Withheld::Unasked);
        if let Some(why) = withheld.or_else(by_origin).or_else(by_need) {
            self.withheld.write().insert(place.into(), why);
            return false;
        }
        match why {
            None if is_folder && is_requested => _ = self.fixtures.write().insert(place.into()),
            Some(why) if is_folder && !is_requested => {
                self.opened.write().insert(place.into(), why);
            }
            _ => {}
        }
        true
    }

    /// Whether it is in a cache of Python's, which is sent with only what steps have made.
    pub fn is_pythons(&self, place: &str) -> bool {
        paths::split(paths::parent(place)).1 == PYTHON_CACHE && !has_any_within(&self.made, place)
    }

    /// Why a file may hold a secret, although it is none itself.
    fn why_tainted(&self, place: &str, stat: &Stat) -> Option<Withheld> {
        if self.derived.contains(place) || self.is_copy(place, stat) {
            return Some(Withheld::Derived);
        }
        self.unwatched.contains(place).then_some(Withheld::Unwatched)
    }

    fn why_withheld(&self, place: &str, stat: &Stat) -> Option<Withheld> {
        let (name, kind) = (paths::split(place).1, FileType::from_raw_mode(stat.st_mode));
        let is_readable =
            || stat.st_mode & 0o444 == 0o444 || access(place, Access::READ_OK).is_ok();
        let has = |name| kind.is_dir() && Path::new(place).join(name).exists();
        let is_named = || has_any_within(&self.choice.named, place);
        let is_private = || {
            private::is_private(place, kind.is_dir())
                || private::holds_key(place, stat)
                || self.modes.is_closed(place, stat) && !(kind.is_dir() && is_named())
        };
        if !(kind.is_symlink() || (kind.is_file() || kind.is_dir()) && is_readable()) {
            Some(Withheld::Unreadable)
        } else if REPOSITORIES.contains(&name) {
            Some(Withheld::Repository)
        } else if self.own.iter().any(|it| it == place) || is_private() && !self.is_fixture(place) {
            Some(Withheld::Private)
        } else if !paths::is_within(place, &self.build_folder) && has(".ninja_log") && !is_named() {
            Some(Withheld::OtherBuild)
        } else {
            None
        }
    }

    /// Whether it is a key in a folder that `--dir` names although that would be sent anyway. Such an
    /// option can mean nothing else. Hidden settings must still be named one by one.
    fn is_fixture(&self, place: &str) -> bool {
        let in_view = paths::ancestors(place).take_while(|it| !paths::split(it).1.starts_with('.'));
        in_view.map(paths::parent).any(|it| self.fixtures.read().contains(it))
    }

    /// Whether something that is sent is at `place`, or below it.
    fn leads_to_sent(&self, place: &str) -> bool {
        has_any_within(&self.choice.folders, place) || has_any_within(&self.choice.loose, place)
    }

    /// Whether something of this name, or that may fit this pattern, is beside what was sent.
    pub fn leaves_out_any(&self, name: &str) -> bool {
        let (blanks, tops) =
            (self.blanks.read(), self.choice.folders.iter().chain(&self.choice.loose));
        let above = tops.flat_map(|it| paths::ancestors(it)).filter(|it| !self.choice.has(it));
        let mut unsent = above.chain(blanks.iter().map(String::as_str));
        unsent.any(|it| Path::new(it).join(name).exists())
            || self
                .withheld
                .read()
                .keys()
                .any(|it| paths::split(it).1 == name || name.contains('*'))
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
}
