//! Walks the project as if to send it, to learn what is private there, and what steps here write.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc};

use ahash::AHashMap;
use parking_lot::Mutex;
use rustix::fs::{FileType, Stat};

use super::{
    Choice, Shown, Withheld,
    choose::{HOME, is_broad},
    copies::hash_of_command,
    private,
};
use crate::{
    build::Build,
    disk::{modified_ns, nanoseconds},
    paths,
    project::Step,
};

/// The inode, length and time of each file that would be sent.
type Files = AHashMap<String, (u64, i64, i64)>;

pub struct Census {
    shown: Arc<Shown>,
    files: Files,
}

impl Build<'_> {
    /// Also remembers the secrets that it finds.
    pub(super) fn take_census(&mut self, choice: Choice) -> Census {
        let shown = Arc::new(self.shown(choice));
        let mut census = Census { files: shown.files(), shown };
        let mut secrets = census.withheld_secrets();
        secrets.retain(|_, why| *why != Withheld::Derived);
        let habits = &mut self.memory.habits;
        (habits.census_ns, habits.has_new_census) =
            (self.project.modified_ns(&self.options.file), true);
        if habits.secrets != secrets {
            // Only now can copies of the new ones be told.
            habits.secrets = secrets;
            let shown = Arc::new(self.shown(census.shown.choice.clone()));
            census = Census { files: shown.files(), shown };
        }
        let mut copies = census.shown.copies.read().clone();
        copies.retain(|place, time_ns| modified_ns(place) == Some(*time_ns));
        self.memory.habits.copies = copies;
        let secretive = self.project.steps().filter(|it| census.has_secret_in_command(*it));
        self.memory.habits.secret_commands = secretive.map(hash_of_command).collect();
        census
    }

    /// Sees to it that the secrets are known before anything is sent. A job that sends only what its
    /// steps read last time goes by the last census, unless the generator has run since.
    pub(crate) fn find_secrets(&mut self, choice: &Choice, is_guessed: bool) {
        let habits = &self.memory.habits;
        let is_recent = is_guessed || habits.has_new_census;
        if !is_recent || habits.census_ns != self.project.modified_ns(&self.options.file) {
            self.take_census(choice.clone());
        }
    }
}

impl Census {
    /// The private files and folders that a step here is likely to come across.
    pub fn secrets(&self) -> Vec<PathBuf> {
        let at_home = HOME.iter().flat_map(|it| self.private_in(it));
        self.withheld_secrets().into_keys().chain(at_home).map(PathBuf::from).collect()
    }

    pub fn has_secret_in_command(&self, step: Step) -> bool {
        self.shown.traces.are_in_command(step)
    }

    pub fn written_since(self) -> impl Iterator<Item = String> {
        let now = self.shown.files().into_iter();
        now.filter(move |(place, now)| self.files.get(place) != Some(now)).map(|it| it.0)
    }

    /// Those in the folders that are sent, and beside those.
    fn withheld_secrets(&self) -> BTreeMap<String, Withheld> {
        let Shown { choice, own, withheld, .. } = &*self.shown;
        let mut secrets = withheld.read().clone();
        // GN renames temporary files to these, so only their owner may read them.
        let is_build_file =
            |place: &str| paths::split(place).1.split('.').skip(1).any(|it| it == "ninja");
        secrets
            .retain(|place, why| why.is_secret() && !own.contains(place) && !is_build_file(place));
        let above = choice.folders.iter().flat_map(|it| paths::ancestors(it));
        let above = ahash::AHashSet::from_iter(above.filter(|it| !choice.has(it) && !is_broad(it)));
        let beside = above.into_iter().flat_map(|it| self.private_in(it));
        secrets.extend(beside.map(|it| (it, Withheld::Private)));
        secrets
    }

    fn private_in(&self, folder: &str) -> impl Iterator<Item = String> {
        let is_projects = !is_broad(folder);
        fs::read_dir(folder).into_iter().flatten().flatten().filter_map(move |entry| {
            let (is_folder, place) = (entry.path().is_dir(), entry.path().to_str()?.to_owned());
            let is_secret = private::is_secret(&place, is_folder)
                || is_projects && private::is_private_file(&place);
            (is_secret && !self.shown.choice.has(&place) && !self.shown.leads_to_sent(&place))
                .then_some(place)
        })
    }
}

impl Shown {
    fn files(self: &Arc<Self>) -> Files {
        let files = Arc::<Mutex<Files>>::default();
        for folder in &self.choice.folders {
            let files = files.clone();
            let note = move |place: &str, stat: &Stat| {
                if !FileType::from_raw_mode(stat.st_mode).is_dir() {
                    let time_ns = nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64);
                    files.lock().insert(place.into(), (stat.st_ino, stat.st_size, time_ns));
                }
            };
            // What cannot be walked cannot be sent either.
            _ = self.filtered(folder.into(), note).walk();
        }
        std::mem::take(&mut files.lock())
    }
}
