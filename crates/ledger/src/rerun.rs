//! A job that runs one task of another again.
//!
//! A task handle cannot leave its job. So for each that the task was given, the new job starts with
//! a stand-in: a task that has ended as that one did.

use std::sync::Arc;

use kiln_types::{JobId, Object, ObjectKind, Outcome, Refusal, Spec, SpecHash, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Effect, Job, Submission, Task, TaskState, restarts::Weight, room::TASK_BYTES};

/// The stand-ins go into the log together, and are gathered on the leader's thread.
const MAX_STAND_IN_BYTES: usize = 8 << 20;

/// Each may have to be searched.
const MAX_TREES_ABOVE: usize = 16;

/// A task that is in a new job only to be joined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandIn {
    id: TaskId,
    spec: Arc<Spec>,
    outcome: Outcome,
}

impl Submission {
    /// The job `new`, whose root is the task `id` of `old`. It is refused while a task that it was
    /// given has not ended.
    pub fn rerun(
        old: &Job,
        id: TaskId,
        new: JobId,
        user: Arc<str>,
    ) -> Option<Result<Self, Refusal>> {
        let mut spec = Spec::clone(&old.tasks.get(&id)?.spec);
        if spec.options.is_for_client() {
            return Some(Err(Refusal::BadModule {
                reason: "this task ran on its client; run that again".into(),
            }));
        }
        if old.tasks[&id].is_reserved {
            return Some(Err(Refusal::BadModule {
                reason: "this task's arguments have not been stored; run its parent again".into(),
            }));
        }
        let (mut stand_ins, mut size_bytes) = (Vec::new(), 0);
        // These occurrences are past any that the root's own children could have.
        for (handle, occurrence) in spec.args.tasks.iter_mut().zip((0..=u32::MAX).rev()) {
            let given = old.tasks.get(handle)?;
            *handle = new.root().child(SpecHash([0; 32]), occurrence);
            // What is left of a job that has ended is about to be cancelled.
            let has_ended = old.tasks.get(&id.job.root()).is_none_or(|it| it.outcome().is_some());
            let Some(outcome) =
                given.outcome().cloned().or(has_ended.then_some(Outcome::Cancelled))
            else {
                let entrypoint = given.spec.entrypoint.clone();
                return Some(Err(Refusal::GivenTaskIsLive { entrypoint }));
            };
            size_bytes += given.spec.size_bytes() + outcome.size_bytes();
            if size_bytes > MAX_STAND_IN_BYTES {
                return Some(Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }));
            }
            stand_ins.push(StandIn { id: *handle, spec: given.spec.clone(), outcome });
        }
        Some(Ok(Self {
            job: new,
            key: None,
            user,
            spec: Arc::new(spec),
            reuse: false,
            default_quota_bytes: 0,
            stand_ins,
            secret: Default::default(),
            options: Default::default(),
        }))
    }

    /// About what the job takes in the ledger at first.
    pub(crate) fn size_bytes(&self) -> u64 {
        let stand_ins =
            self.stand_ins.iter().map(|it| it.spec.size_bytes() + it.outcome.size_bytes());
        let root = self.spec.size_bytes() + self.options.size_bytes();
        stand_ins.chain([root]).map(|it| TASK_BYTES + it as u64).sum()
    }

    /// The objects that the job's root is given, in its spec or as the results of stand-ins.
    pub fn objects_mut(&mut self) -> impl Iterator<Item = &mut Object> {
        let results = self.stand_ins.iter_mut().filter_map(|it| match &mut it.outcome {
            Outcome::Succeeded(result) => Some(&mut Arc::make_mut(result).objects),
            Outcome::Failed(_) | Outcome::Cancelled => None,
        });
        Arc::make_mut(&mut self.spec).objects_mut().chain(results.flatten())
    }
}

impl Job {
    /// The trees that a task's ancestors were given, the root's first. Its own arguments may be
    /// files or folders of those.
    pub fn trees_above(&self, id: TaskId) -> Vec<Object> {
        let parent = |task: &&Task| self.tasks.get(&task.parent?);
        let ancestors = Vec::from_iter(std::iter::successors(self.tasks.get(&id), parent).skip(1));
        let given = ancestors.into_iter().rev().flat_map(|task| &task.spec.args.objects);
        given
            .filter(|it| it.handle.kind == ObjectKind::Tree)
            .take(MAX_TREES_ABOVE)
            .cloned()
            .collect()
    }

    pub(crate) fn add_stand_in(&mut self, StandIn { id, spec, outcome }: StandIn) -> Effect {
        self.counts.ended += 1;
        let weight = Weight { size_bytes: outcome.size_bytes() as u64, ..Weight::default() };
        let (parent, state) = (Some(id.job.root()), TaskState::Ended(outcome));
        let (end_number, task) = (self.number_end(), Task::new(spec));
        self.add_task(id, Task { parent, depth: 1, state, is_tainted: true, end_number, ..task });
        self.add_weight(id, weight);
        Effect::Ended(id)
    }
}
