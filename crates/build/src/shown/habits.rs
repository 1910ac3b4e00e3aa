//! What steps have turned out to need to be shown: real times, or all of a folder.
//!
//! Files' times on the cluster derive from their bytes, so that checkouts share results, and their
//! order means nothing. A step that may have gone by that order runs again with this machine's
//! times. It first waits until all that it follows is here, so that each time is known.

use std::collections::BTreeSet;

use ahash::AHashSet;
use kiln_format::times::spells_a_comparison;
use kiln_ninja::EdgeId;
use kiln_steps::Times;
use serde::{Deserialize, Serialize};

use super::Shown;
use crate::{
    build::Build,
    disk::State,
    fetch::Change,
    memory::FactId,
    paths::{self, Resolver},
    project::Step,
};

const COMPILERS: [&str; 6] = ["c++", "cc", "clang", "clang++", "g++", "gcc"];
/// How CMake makes an archive: each program, with the start of its arguments.
const ARCHIVERS: [(&str, &str); 3] = [("cmake", "-E rm "), ("ar", "qc "), ("ranlib", "")];

/// Each step is known by its first output.
#[derive(Default, Serialize, Deserialize)]
pub struct Habits {
    goes_by_times: BTreeSet<String>,
    /// The folders that a step listed while something was left out of them. They get blanks.
    pub listed: BTreeSet<String>,
    /// The files that steps have made on this machine from something private.
    pub derived: BTreeSet<String>,
    /// The steps that ran on this machine for want of something that `--dir` can add.
    pub saw_less: BTreeSet<String>,
    /// What `--dir` named then.
    dirs: Vec<String>,
}

/// What one run of a step has shown of it.
pub struct Conduct<'a> {
    /// Whether the sandbox saw it find several files, and leave one unread.
    pub compares_times: bool,
    pub saw: &'a [FactId],
    pub changes: &'a [(String, Change)],
    /// Whether either tool has run it in this build folder.
    pub has_run_before: bool,
}

/// A link would otherwise seem to compare times if two of its response files were empty.
/// So would an archive if CMake is outside the image, since it looks for its own files.
fn only_links(command: &str) -> bool {
    command.split(['&', ';', '|', '(', '`', '\n']).all(|part| {
        let program = paths::words(part).next().map(|it| paths::split(it).1);
        let (_, args) = part.trim_start().split_once(' ').unwrap_or_default();
        let archives = |name| ARCHIVERS.iter().any(|it| it.0 == name && args.starts_with(it.1));
        program.is_none_or(|it| COMPILERS.contains(&it) || archives(it))
    })
}

impl Build<'_> {
    pub(crate) fn goes_by_times(&self, step: Step) -> bool {
        self.memory.habits.goes_by_times.contains(step.name)
            || spells_a_comparison(&step.command.line)
    }

    /// A compiler is not checked, since its headers' pages would then not be shared between steps.
    pub(crate) fn times_for(&self, step: Step) -> Times {
        let is_compile = || paths::words(&step.command.line).any(|it| it == "-MD" || it == "-MMD");
        match step.command.depfile {
            _ if self.goes_by_times(step) => Times::Real,
            Some(_) if is_compile() => Times::Derived,
            _ if only_links(&step.command.line) => Times::Derived,
            _ => Times::Checked,
        }
    }

    /// Whether it may do more than run a compiler, whose files might as well have one time.
    pub(crate) fn may_set_times(&self, step: Step) -> bool {
        let line = &step.command.line;
        self.times_for(step) != Times::Derived || line.contains(['&', ';']) && !only_links(line)
    }

    /// Notes a step's habits. Returns whether it must run again with real times.
    pub(crate) fn learn_habits(&mut self, id: EdgeId, conduct: Conduct, shown: &Shown) -> bool {
        let Some(step) = self.project.step(id) else { return false };
        let goes_by_times =
            conduct.compares_times || self.has_kept_an_output(step, &conduct, shown);
        let steps = &mut self.memory.habits.goes_by_times;
        _ = if goes_by_times { steps.insert(step.name.into()) } else { steps.remove(step.name) };
        goes_by_times && !shown.timed.contains(&id)
    }

    /// Whether it found a file that an earlier run of it may have made, and left that as it was. It
    /// may have read all that it compared.
    fn has_kept_an_output(&self, step: Step, conduct: &Conduct, shown: &Shown) -> bool {
        let file = |fact| match self.memory.fact(fact) {
            (place, State::File { .. }) => Some(place),
            _ => None,
        };
        if !conduct.has_run_before || self.times_for(step) == Times::Derived {
            return false;
        }
        let left = self.memory.steps.get(step.name).into_iter().flat_map(|it| it.left.iter());
        let (left, is_timed) =
            (AHashSet::from_iter(left.filter_map(file)), self.goes_by_times(step));
        // Its last run here may have been Ninja's, or have left the file alone too.
        let may_be_own = |place: &&str| {
            let is_likely =
                is_timed || paths::is_within(place, &shown.build_folder) || left.contains(place);
            is_likely && shown.choice.has(place) && !shown.choice.outputs.contains(*place)
        };
        let mut resolver = Resolver::new(&self.project.folder);
        let outputs = AHashSet::from_iter(step.files().map(|it| resolver.place(it)));
        let found = conduct.saw.iter().filter_map(|&it| file(it));
        let mut kept =
            AHashSet::from_iter(found.filter(|it| outputs.contains(*it) || may_be_own(it)));
        conduct.changes.iter().for_each(|it| _ = kept.remove(&*it.0));
        for &input in step.edge.inputs() {
            if !kept.is_empty() {
                kept.remove(&*resolver.route(self.project.manifest.path(input)).end);
            }
        }
        !kept.is_empty()
    }

    /// Makes the steps that saw less than is here stale, if they may now be shown more.
    pub(crate) fn note_dirs(&mut self) {
        let habits = &mut self.memory.habits;
        if habits.dirs != self.options.dirs {
            habits.dirs.clone_from(&self.options.dirs);
            self.memory.steps.retain(|name, _| !habits.saw_less.remove(name));
        }
    }
}

#[test]
fn a_link_is_not_checked_unless_its_command_does_more() {
    assert!([": && /usr/bin/c++ a.o -o a && :", "cc @a @b"].into_iter().all(only_links));
    assert!(!["cc a.o && cp -u a b", "cc `ls -t`", "./cc.sh"].into_iter().any(only_links));
}

#[test]
fn an_archive_is_checked_only_if_it_may_be_updated_by_times() {
    assert!(only_links(": && /opt/cmake -E rm -f a.a && ar qc a.a a.o && ranlib a.a && :"));
    assert!(!["ar ru a.a a.o", "cmake --build sub"].into_iter().any(only_links));
}
