//! Describes the stale steps to the cluster, and what they are to be shown.

use std::{collections::BTreeSet, fs};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
use kiln_steps::{Action, Plan};

use crate::{
    build::Build,
    disk::State,
    environment,
    here::with_one_stream,
    logs::Logs,
    project::Step,
    shown::{Choice, Shown, without_launcher},
    stale::Survey,
};

/// A guess at how much source a compiler gets through, for a step that has never run.
const SOURCE_BYTES_PER_MS: u64 = 8;
/// This is added, so that a chain of generators and links counts for more than one small compile.
const UNKNOWN_STEP_MS: u64 = 500;
/// Clang refuses a precompiled header whose sources' times differ from those it records. A step sees
/// other times than this machine has, so Ninja could not use one that recorded them.
const WITHOUT_HEADER_TIMES: &str =
    r#"export CCC_OVERRIDE_OPTIONS="${CCC_OVERRIDE_OPTIONS:-#} +-Xclang +-fno-pch-timestamp"; "#;

impl Build<'_> {
    pub(super) fn stale_steps<'a>(
        &'a self,
        survey: &'a Survey,
        edges: &'a [EdgeId],
    ) -> impl Iterator<Item = Step<'a>> {
        edges
            .iter()
            .filter(|it| survey.status(**it).is_stale)
            .filter_map(|&it| self.project.step(it))
    }

    pub(super) fn show(
        &mut self,
        choice: Choice,
        survey: &Survey,
        edges: &[EdgeId],
        logs: &Logs,
    ) -> Shown {
        let expected = self.guess(survey, edges);
        self.find_secrets(&choice, expected.is_some());
        let shown = self.shown(choice);
        let timed = self.stale_steps(survey, edges).filter(|it| self.goes_by_times(*it));
        Shown {
            hidden: self.outputs_to_hide(survey, edges),
            unwatched: self.unwatched_outputs(survey, logs),
            expected,
            needs: Some(self.needs(self.stale_steps(survey, edges))),
            timed: timed.map(|it| it.id).collect(),
            ..shown
        }
    }

    /// Its steps are `edges`, in that order.
    pub(super) fn plan(
        &self,
        survey: &Survey,
        edges: &[EdgeId],
        shown: &Shown,
        logs: &Logs,
    ) -> Plan {
        let indexes = AHashMap::from_iter(edges.iter().copied().zip(0..));
        let steps = edges.iter().map(|&id| {
            let step = self.project.step(id).filter(|_| survey.status(id).is_stale);

            let after = self.project.before(id).filter_map(|it| indexes.get(&it).copied());
            kiln_steps::Step {
                after: BTreeSet::from_iter(after).into_iter().collect(),
                outputs: self.outputs_of(id),
                action: step.map(|it| self.action(it, survey, logs)),
            }
        });
        let mut variables = self.variables.clone();
        let path = environment::search_path(&shown.visible_path(&environment::local_path()));
        variables.entry("PATH".into()).or_insert(path);
        let libraries = shown.visible_path(&environment::local_libraries()).join(":");
        if !libraries.is_empty() {
            variables.entry(environment::LIBRARY_PATH.into()).or_insert(libraries);
        }
        Plan {
            cwd: self.mapping.outward(&self.project.folder),
            env: variables
                .into_iter()
                .map(|(name, it)| (name, self.mapping.outward(&it)))
                .collect(),
            steps: steps.collect(),
            pools: self.project.manifest.pools().iter().map(|it| it.depth).collect(),
            max_failures: self.failures_left().filter(|_| !self.doubts_failures).unwrap_or(0),
        }
    }

    fn outputs_of(&self, id: EdgeId) -> Vec<String> {
        let manifest = &self.project.manifest;
        manifest
            .edge(id)
            .outputs()
            .iter()
            .map(|&it| self.mapping.outward(manifest.path(it)))
            .collect()
    }

    fn action(&self, step: Step, survey: &Survey, logs: &Logs) -> Action {
        let command = step.command;
        let outward = |text: &str| self.mapping.outward(text);
        let response = command.response_file.iter();
        let prelude = if step.name.ends_with(".pch") || step.name.ends_with(".gch") {
            WITHOUT_HEADER_TIMES
        } else {
            ""
        };
        let line = [prelude, &outward(&without_launcher(&command.line))].concat();
        let line = self.rechecks.line(step.id, line);
        Action {
            name: outward(step.name),
            args: vec!["/bin/sh".into(), "-c".into(), with_one_stream(&line)],
            env: environment::variables_for(self.is_compile(step), &self.variables),
            side_outputs: command.depfile.as_deref().map(outward).into_iter().collect(),
            past_outputs: self.past_outputs(step).map(outward).collect(),
            given_files: response.map(|(path, text)| (outward(path), outward(text))).collect(),
            pool: step.edge.pool().map(|it| it as u32),
            never_reuse: self.options.never_reuses
                || !self.is_repeatable(step)
                || survey.status(step.id).is_endless,
            times: self.times_for(step),
            memory_bytes: self.memory.memory_bytes.get(step.name).copied(),
            cost: self.expected_ms(step, logs),
        }
    }

    /// The files that a step left last time, and does not declare.
    fn past_outputs(&self, step: Step) -> impl Iterator<Item = &str> {
        let declared = AHashSet::from_iter(step.files().map(|it| self.project.absolute(it)));
        let left = self.memory.steps.get(step.name).into_iter().flat_map(|it| it.left.iter());
        let files =
            left.map(|it| self.memory.fact(it)).filter(|it| matches!(it.1, State::File { .. }));
        files.map(|it| it.0).filter(move |it| !declared.contains(*it))
    }

    fn expected_ms(&self, step: Step, logs: &Logs) -> u64 {
        let logged_ms =
            logs.commands.get(step.name).map(|it| it.end_ms.saturating_sub(it.start_ms));
        logged_ms.filter(|&it| it > 0).unwrap_or_else(|| {
            let source =
                step.edge.explicit_inputs().first().map(|&it| self.project.manifest.path(it));
            let metadata = source.and_then(|it| fs::metadata(self.project.absolute(it)).ok());
            UNKNOWN_STEP_MS + metadata.map_or(0, |it| it.len() / SOURCE_BYTES_PER_MS)
        })
    }
}
