//! Keeps back the files that could be secrets although nothing says so, until a step needs them.
//!
//! Those are what Git ignores and, in a project that has private files, what other programs have left
//! in the build folder. A step that looks for one runs again in the next job, which is sent it.

use std::{collections::BTreeSet, path::Path};

use ahash::AHashSet;
use kiln_files::GitIgnores;
use kiln_image::capture::is_code;
use kiln_ninja::EdgeId;
use rustix::fs::{FileType, Stat};

use super::{Habits, Misses, Shown, Withheld};
use crate::{
    build::Build,
    paths::{self, has_any_within},
    project::Step,
};

/// A compiler stops at the first file that it lacks, so each of these would cost a job.
const INCLUDED_ENDINGS: &str = "cuh cxx def h++ hh hxx inc inl ipp mod tcc tpp";
/// Once steps have asked for so many entries of a folder that end alike, they get the rest.
const MIN_ALIKE: usize = 3;
/// A step that has asked so often in one build runs on this machine.
const MAX_ASKS: u32 = 16;

/// What steps are known to need.
pub struct Needs {
    /// The last name in each path that they spell out.
    names: AHashSet<String>,
    asked: BTreeSet<String>,
    /// Folders, each with an ending, which is `/` for folders.
    kinds: AHashSet<(String, String)>,
    has_secrets: bool,
    ignores: GitIgnores,
}

impl Build<'_> {
    pub(crate) fn needs<'a>(&'a self, steps: impl Iterator<Item = Step<'a>>) -> Needs {
        let mut names = AHashSet::new();
        for step in steps {
            let inputs = step.edge.inputs().iter().map(|&it| self.project.manifest.path(it));
            let words = [&*step.command.line, step.response()].into_iter().flat_map(paths::words);
            names.extend(inputs.chain(words).filter_map(|it| it.rsplit('/').next()));
        }
        let habits = &self.memory.habits;
        let mut kinds =
            Vec::from_iter(habits.asked.iter().map(|it| kind_of(it, Path::new(it).is_dir())));
        kinds.sort_unstable();
        let common = kinds.chunk_by(PartialEq::eq).filter(|it| it.len() >= MIN_ALIKE);
        Needs {
            names: names.into_iter().map(String::from).collect(),
            asked: habits.asked.clone(),
            kinds: common.map(|it| it[0].clone()).collect(),
            has_secrets: !habits.secrets.is_empty(),
            ignores: GitIgnores::default(),
        }
    }
}

impl Habits {
    /// Whether the next job will have all that a step lacked.
    pub(crate) fn grants(&mut self, id: EdgeId, misses: &Misses) -> bool {
        if misses.is_empty() || misses.iter().any(|it| it.why != Some(Withheld::Unasked)) {
            return false;
        }
        let count = self.ask_counts.entry(id).or_default();
        *count += 1;
        self.asked.extend(misses.iter().map(|it| it.place.clone()));
        *count <= MAX_ASKS
    }
}

impl Shown {
    pub(super) fn is_unasked(&self, place: &str, stat: &Stat) -> bool {
        let Some(needs) = &self.needs else { return false };
        let kind = FileType::from_raw_mode(stat.st_mode);
        // A file's other names would be parted from it.
        let is_single = kind.is_file() && stat.st_nlink == 1 && !is_included(place);
        let is_in_build = paths::is_within(place, &self.build_folder);
        let is_ignored = || {
            // Git ignores all of a build folder, unless that is the checkout.
            needs.ignores.has(place.as_ref(), kind.is_dir())
                && (!is_in_build || Path::new(&self.build_folder).join(".git").exists())
        };
        // `deps/*` says no more than `deps/` does.
        let is_used_and_all_ignored = |folder: &str| {
            (self.choice.named.contains(folder)
                || needs.kinds.contains(&(folder.into(), "/".into())))
                && needs.ignores.has(&Path::new(folder).join("*"), true)
        };
        let is_needed = || {
            needs.names.contains(paths::split(place).1)
                || [&needs.asked, &self.made, &self.choice.named]
                    .iter()
                    .any(|it| has_any_within(it, place))
                || paths::ancestors(place).any(|it| self.choice.requested.contains(it))
                || paths::ancestors(place).any(|it| needs.asked.contains(it))
                || kind.is_dir() && paths::ancestors(place).any(is_used_and_all_ignored)
                || is_single && needs.kinds.contains(&kind_of(place, false))
        };
        (is_single || kind.is_dir())
            && !is_needed()
            && (is_single && is_in_build && needs.has_secrets || is_ignored())
    }
}

/// Whether it is of a kind that compilers and interpreters find by themselves.
pub fn is_included(place: &str) -> bool {
    let ending = place.rsplit_once('.').unwrap_or_default().1;
    is_code(place.as_ref()) || INCLUDED_ENDINGS.split(' ').any(|it| it == ending)
}

fn kind_of(place: &str, is_folder: bool) -> (String, String) {
    let (folder, name) = paths::split(place);
    let ending = name.rsplit_once('.').unwrap_or_default().1;
    (folder.into(), if is_folder { "/" } else { ending }.into())
}
