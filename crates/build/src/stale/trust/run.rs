//! Works out from Ninja's log when its last build ran, and which changes are that build's own.

use std::{
    fs::{self, Metadata},
    ops::Range,
    time::UNIX_EPOCH,
};

use ahash::AHashSet;
use kiln_ninja::Deps;

use crate::{
    build::Build,
    disk::{State, changed_ns, modified_ns, tick_ns},
    logs::{self, Logs},
    paths::{self, Resolver, is_within},
    project::Step,
};

const MS_NS: i64 = 1_000_000;
/// Ninja is taken to log a step within this time of its end.
const MAX_LOG_DELAY_NS: i64 = 1_000 * MS_NS;

pub struct NinjasRun<'a> {
    build: &'a Build<'a>,
    logs: &'a Logs,
    /// Those whose outputs are as they left them.
    pub steps: Vec<String>,
    /// The time from which the log counts.
    zero_ns: i64,
    span_ns: Range<i64>,
    /// The files that those steps declare, and their folders.
    declared: AHashSet<String>,
    /// What they left when Kiln last ran them.
    undeclared: AHashSet<&'a str>,
}

impl<'a> NinjasRun<'a> {
    /// `None` if Kiln was the last to write the log, or if no step of that build stands.
    pub fn find(build: &'a Build, logs: &'a Logs) -> Option<Self> {
        let last = logs.commands.get(logs.commands.ninjas_last_run.last()?)?;
        let end_ns = changed_ns(&build.project.log_folder().join(logs::NAMES[0]).metadata().ok()?);
        // The log's own time may be a tick behind, and its figures are rounded down.
        let zero_ns = end_ns.saturating_sub(nanoseconds_in(last.end_ms)) + tick_ns() + MS_NS;
        let (steps, declared, undeclared) = Default::default();
        let span_ns = zero_ns.min(end_ns)..end_ns;
        let mut run = Self { build, logs, steps, zero_ns, span_ns, declared, undeclared };
        let (mut resolver, discovered) = (Resolver::new(&build.project.folder), logs.deps.paths());
        let discovered =
            Vec::from_iter(discovered.iter().map(|it| time_of(&resolver.route(it).end)));
        let read = Vec::from_iter(build.memory.facts.iter().map(|(place, state)| {
            let is_file = matches!(state, State::File { .. });
            is_file.then(|| time_of(&build.memory.places[*place as usize])).flatten()
        }));
        for step in build.project.steps() {
            if let Some(began_ns) = run.start_of(step, &mut resolver)
                && !run.may_have_raced(step, began_ns, &discovered, &read)
            {
                run.add(step, began_ns, &mut resolver);
            }
        }
        (!run.steps.is_empty()).then_some(run)
    }

    /// When a step of this build began, unless one of its outputs was changed at another time.
    fn start_of(&self, step: Step, resolver: &mut Resolver) -> Option<i64> {
        let log = &self.logs.commands;
        log.ninjas_last_run.get(step.name)?;
        let mut began_ns = i64::MAX;
        for output in step.outputs() {
            let (entry, place) = (log.get(output)?, resolver.place(output));
            let [start_ns, end_ns] = [entry.start_ms, entry.end_ms]
                .map(|it| self.zero_ns.saturating_add(nanoseconds_in(it)));
            let time_ns = time_of(&place)?;
            let was_asked = log.has_outputs_times() || step.command.deps != Deps::None;
            let is_before_log = time_ns < self.span_ns.end
                || time_ns == self.span_ns.end && was_asked && has_fine_times();
            let is_as_logged = !log.has_outputs_times()
                || step.command.restat
                || modified_ns(&place) == Some(entry.time_ns);
            began_ns =
                began_ns.min(if step.command.restat && self.is_as_kiln_left_it(step, &place) {
                    start_ns.min(entry.time_ns.saturating_add(1))
                } else {
                    let is_in_time = (start_ns - MAX_LOG_DELAY_NS..=end_ns).contains(&time_ns);
                    (is_in_time && is_before_log && is_as_logged)
                        .then_some(start_ns.min(time_ns))?
                });
        }
        Some(began_ns)
    }

    fn is_as_kiln_left_it(&self, step: Step, place: &str) -> bool {
        self.left_by(step).any(|it| it.0 == place && *it.1 == self.build.disk.state(place))
    }

    fn left_by(&self, step: Step) -> impl Iterator<Item = (&'a str, &'a State)> + use<'a> {
        let memory = &self.build.memory;
        memory
            .steps
            .get(step.name)
            .into_iter()
            .flat_map(|it| it.left.iter())
            .map(|it| memory.fact(it))
    }

    /// Whether a step may have read a file that another replaced afterwards. A first build has no such
    /// file. In a later one, the step is taken to read what Kiln saw it read, and what its compiler named.
    fn may_have_raced(
        &self,
        step: Step,
        began_ns: i64,
        discovered_ns: &[Option<i64>],
        read_ns: &[Option<i64>],
    ) -> bool {
        let Some(past) = self.build.memory.steps.get(step.name) else {
            return !self.logs.commands.has_one_run;
        };
        let discovered = self.logs.deps.get(step.name).into_iter().flat_map(|it| &it.inputs);
        let discovered = discovered.map(|&it| discovered_ns[it as usize]);
        past.saw
            .iter()
            .map(|it| read_ns[it as usize])
            .chain(discovered)
            .any(|it| it > Some(began_ns))
    }

    fn add(&mut self, step: Step, began_ns: i64, resolver: &mut Resolver) {
        self.steps.push(step.name.into());
        self.span_ns.start = self.span_ns.start.min(began_ns);
        for place in step.files().map(|it| resolver.place(it)) {
            self.declared.extend([paths::parent(&place).into(), place]);
        }
        self.undeclared.extend(self.left_by(step).map(|it| it.0));
    }

    /// Whether something was last changed before this build, or by it.
    pub fn explains(&self, place: &str, metadata: &Metadata) -> bool {
        let (time_ns, span_ns) = (changed_ns(metadata), &self.span_ns);
        let is_in_build = || is_within(place, &self.build.project.folder);
        let born = || metadata.created().ok()?.duration_since(UNIX_EPOCH).ok();
        let is_new =
            || born().is_some_and(|it| it.as_nanos() as i64 >= span_ns.start - 2 * tick_ns());
        if time_ns < span_ns.start {
            true
        } else if metadata.is_dir() {
            // Ninja removes its lock file after it has logged the last step.
            time_ns <= span_ns.end + 2 * tick_ns()
                && (is_in_build() || self.declared.contains(place))
        } else if self.declared.contains(place) {
            time_ns <= span_ns.end
        } else {
            time_ns < span_ns.end && (self.undeclared.contains(place) || is_in_build() && is_new())
        }
    }
}

fn time_of(place: &str) -> Option<i64> {
    fs::symlink_metadata(place).ok().as_ref().map(changed_ns)
}

fn nanoseconds_in(ms: u64) -> i64 {
    i64::from(u32::try_from(ms).unwrap_or(u32::MAX)) * MS_NS
}

/// Since Linux 6.13, a file whose time has been asked for gets a later one at its next change, even
/// within one tick of the clock.
fn has_fine_times() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    release.split(['.', '-']).map_while(|it| it.parse::<u32>().ok()).ge([6, 13])
}
