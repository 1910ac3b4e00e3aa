//! Takes Ninja's word for the steps that it ran, for as long as nothing has changed since.
//!
//! Nobody observed such a step, so it may have read any file of the project or of the system. It
//! stands only while all of those are older than it, by their status change times, which no program
//! can set back. `journal/ninja-turns.md` has the alternatives, and what this cannot see.

mod run;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs::{self, Metadata},
    path::Path,
    thread,
    time::Duration,
};

use ahash::{AHashSet, RandomState};
use parking_lot::Mutex;
use rayon::prelude::*;
use run::NinjasRun;
use serde::{Deserialize, Serialize};

use crate::{
    build::Build,
    disk::{PYTHON_CACHE, State, changed_ns, is_bookkeeping, just_now_ns, tick_ns},
    environment::{find_program, local_path},
    logs::Logs,
    paths::{self, Resolver, is_within},
    shown::{Choice, REPOSITORIES},
};

/// Where compilers, and all that they use, are installed.
const INSTALLED: [&str; 7] =
    ["/bin", "/etc/alternatives", "/etc/ld.so.cache", "/lib", "/lib64", "/sbin", "/usr"];

#[derive(Default, Serialize, Deserialize)]
pub struct Trust {
    /// By their first outputs.
    pub steps: HashSet<String, RandomState>,
    /// When they were last known to be right.
    time_ns: i64,
    /// The names that each folder of the build folder had then.
    listings: HashMap<String, Vec<String>, RandomState>,
}

impl Build<'_> {
    /// Returns whether that has changed the memory.
    pub(crate) fn review_trust(&mut self, logs: &Logs) -> bool {
        let (options, old) = (self.options, std::mem::take(&mut self.memory.trust));
        // With any of these, the user asks for other steps than Ninja ran.
        let is_plain = options.image.is_none()
            && options.mapping.is_none()
            && options.variables.is_empty()
            && !options.never_reuses;
        if is_plain && !old.steps.is_empty() && self.still_holds(&old, logs) {
            self.memory.trust = old;
            return false;
        }
        self.memory.trust = is_plain.then(|| self.earn_trust(logs)).flatten().unwrap_or_default();
        !(old.steps.is_empty() && self.memory.trust.steps.is_empty())
    }

    fn earn_trust(&self, logs: &Logs) -> Option<Trust> {
        let run = NinjasRun::find(self, logs)?;
        // All that Ninja wrote must be older than the trust.
        thread::sleep(Duration::from_nanos(2 * tick_ns() as u64));
        let (time_ns, listings) = (just_now_ns(), Mutex::new(HashMap::default()));
        let is_explained = |place: &str, metadata: &Metadata| {
            if metadata.is_dir()
                && is_within(place, &self.project.folder)
                && let State::Listing(names) = self.disk.listing(place)
            {
                listings.lock().insert(place.to_owned(), names);
            }
            run.explains(place, metadata)
        };
        self.holds_for_all_in_reach(logs, &is_explained).then_some(())?;
        Some(Trust {
            steps: run.steps.into_iter().collect(),
            time_ns,
            listings: listings.into_inner(),
        })
    }

    /// Steps may since have added files, as the rest of a clean build would.
    fn still_holds(&self, trust: &Trust, logs: &Logs) -> bool {
        let left = self.memory.steps.values().flat_map(|it| it.left.iter());
        let left = AHashSet::from_iter(left.map(|it| self.memory.fact(it)));
        self.holds_for_all_in_reach(logs, &|place, metadata| {
            let (folder, name) = paths::split(place);
            let is_there = |name: &String| fs::symlink_metadata(paths::join(place, name)).is_ok();
            let is_new = || match trust.listings.get(folder) {
                Some(names) => names.binary_search_by(|it| it.as_str().cmp(name)).is_err(),
                None => is_within(folder, &self.project.folder),
            };
            changed_ns(metadata) <= trust.time_ns
                || trust.listings.get(place).is_some_and(|names| names.iter().all(is_there))
                || is_new() && left.contains(&(place, &self.disk.state(place)))
        })
    }

    /// Checks the folders that steps would be sent, the system's, and the other files that commands
    /// and compilers name, or that steps were once seen to read.
    fn holds_for_all_in_reach(&self, logs: &Logs, check: &Check) -> bool {
        let Ok(choice) = Choice::make(&self.project, &self.options.dirs) else { return false };
        let lines = self.project.steps().flat_map(|it| [&*it.command.line, it.response()]);
        let words = AHashSet::from_iter(lines.flat_map(paths::words));
        let in_path = local_path().into_iter().flat_map(fs::read_dir).flatten().flatten();
        let in_path = in_path.filter_map(|it| it.file_name().into_string().ok());
        let programs =
            in_path.filter(|it| words.contains(&**it)).filter_map(|it| find_program(&it));
        let spelled = words.iter().filter(|it| it.starts_with(['/', '.'])).map(|it| it.to_string());
        let named = programs.chain(spelled).chain(logs.deps.paths());
        let mut resolver = Resolver::new(&self.project.folder);
        let named = named.map(|it| resolver.route(&it)).flat_map(|it| [it.links, vec![it.end]]);
        let named = named.flatten().chain(self.memory.places.iter().cloned());
        let is_file = |it: &String| Path::new(it).is_file() && !is_within(it, "/proc");
        let others = named.filter(|it| !choice.has(it) && !is_within(it, "/usr") && is_file(it));
        let others = BTreeSet::from_iter(others);
        let sent = choice.folders.iter().chain(&choice.loose);
        sent.chain(&others).map(String::as_str).chain(INSTALLED).all(|place| {
            fs::symlink_metadata(place)
                .ok()
                .is_none_or(|it| holds_below(place.as_ref(), &it, check))
        })
    }
}

type Check<'a> = dyn Fn(&str, &Metadata) -> bool + Sync + 'a;

fn holds_below(path: &Path, metadata: &Metadata, check: &Check) -> bool {
    let entries = metadata.is_dir().then(|| fs::read_dir(path)).into_iter().flatten().flatten();
    check(&path.to_string_lossy(), metadata)
        && Vec::from_iter(entries.flatten()).par_iter().all(|entry| {
            let name = entry.file_name();
            let name = name.to_str().unwrap_or_default();
            is_bookkeeping(name)
                || name == PYTHON_CACHE
                // Even `git status` changes a repository's folder, but only a new commit its log.
                || if REPOSITORIES.contains(&name) {
                    let log = entry.path().join("logs/HEAD");
                    log.metadata().ok().is_none_or(|it| holds_below(&log, &it, check))
                } else {
                    entry.metadata().is_ok_and(|it| holds_below(&entry.path(), &it, check))
                }
        })
}
