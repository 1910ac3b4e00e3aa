//! Keeps on this machine what Ninja or a generator may have made from something private.
//!
//! Nothing watched them. So the outputs that Ninja left are withheld until Kiln has made them
//! again, and other files and the steps' commands are searched for [`Traces`] of the secrets.

use ahash::AHashSet;
use rustix::fs::{FileType, Stat};

use super::{Shown, asked::is_included, traces::Traces};
use crate::{
    build::Build,
    disk::nanoseconds,
    logs::Logs,
    paths::{self, Resolver},
    project::Step,
    stale::Survey,
};

/// What a generator writes among the sources is small.
const MAX_SOURCE_BYTES: i64 = 64 << 10;
/// Most larger files of a build folder are programs and archives.
const MAX_DATA_BYTES: i64 = 16 << 20;
const MAX_OUTPUT_BYTES: i64 = 1 << 20;

impl Shown {
    /// Whether a file has a secret, or had one that has been changed since.
    pub(super) fn is_copy(&self, place: &str, stat: &Stat) -> bool {
        let time_ns = nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64);
        let is_known = self.copies.read().get(place) == Some(&time_ns);
        let is_copy = is_known || self.has_traces(place, stat);
        if is_copy {
            self.copies.write().insert(place.into(), time_ns);
        }
        is_copy
    }

    fn has_traces(&self, place: &str, stat: &Stat) -> bool {
        if self.traces.is_empty() || !FileType::from_raw_mode(stat.st_mode).is_file() {
            false
        } else if self.made.contains(place) {
            let is_small = stat.st_size <= MAX_OUTPUT_BYTES && !place.ends_with(".o");
            is_small && self.traces.are_in_output(place)
        } else if paths::is_within(place, &self.build_folder) {
            (stat.st_size <= MAX_DATA_BYTES || is_included(place))
                && self.traces.are_in_made_file(place)
        } else {
            stat.st_size <= MAX_SOURCE_BYTES && self.traces.are_in_source(place)
        }
    }
}

impl Traces {
    pub fn are_in_command(&self, step: Step) -> bool {
        let texts = [&*step.command.line, step.response()];
        !self.is_empty() && texts.iter().any(|it| self.are_in(it.as_bytes()))
            || !self.commands.is_empty() && self.commands.contains(&hash_of_command(step))
    }
}

pub fn hash_of_command(step: Step) -> [u8; 32] {
    blake3::hash([&*step.command.line, step.response()].join("\0").as_bytes()).into()
}

impl Build<'_> {
    /// The outputs that Ninja has made and Kiln has not, if there is a secret that they could hold.
    pub(crate) fn unwatched_outputs(&self, survey: &Survey, logs: &Logs) -> AHashSet<String> {
        let is_suspect = |step: &Step| {
            !step.command.generator
                && !survey.status(step.id).is_made()
                && logs.commands.get(step.name).is_some()
                && (!self.memory.habits.secrets.is_empty()
                    || self.names_secrets(*step, std::iter::empty()))
        };
        let (mut resolver, mut outputs) = (Resolver::new(&self.project.folder), AHashSet::new());
        for step in self.project.steps().filter(is_suspect) {
            outputs.extend(step.outputs().map(|it| resolver.place(it)));
            let left = self.memory.steps.get(step.name).into_iter().flat_map(|it| it.left.iter());
            for (place, state) in left.map(|it| self.memory.fact(it)) {
                if outputs.contains(place) && self.disk.state(place) == *state {
                    outputs.remove(place);
                }
            }
        }
        outputs
    }
}
