//! Children whose arguments are still being stored.
//!
//! A parent's commands reach the log in order, but a spawn may be logged only once its arguments are on two
//! nodes, which can take minutes. So the parent's node may *reserve* the child, and send its spawn later. A
//! reserved child can be cancelled, and given to a sibling. It stays parked, under a spec that names none of
//! its arguments, until any attempt of its parent's try sends the spawn.

use std::sync::Arc;

use kiln_protocol::events::{Commands, Spawn};
use kiln_types::{AttemptId, Options, Payload, Spec, TaskId};

use crate::{Effect, Ledger, TaskState, attempts::AttemptExit};

/// MessagePack's empty array.
const NO_ARGUMENTS: &[u8] = &[0x90];

impl Ledger {
    pub(crate) fn reserve(
        &mut self,
        attempt: AttemptId,
        child: TaskId,
        entrypoint: String,
        commands: Commands,
    ) {
        let parent = &self.jobs[&attempt.task.job].tasks[&attempt.task].spec;
        let spec = Spec {
            entrypoint,
            args: Payload { value: NO_ARGUMENTS.into(), ..Payload::default() },
            options: Options { limits: parent.options.limits, ..Options::default() },
            reads: Vec::new(),
            paths: Vec::new(),
            ..Spec::clone(parent)
        };
        if self.note_spawn(attempt, child, commands)
            && self.insert_child(attempt, Spawn::of(child, spec.into()))
        {
            let task = &mut self.live_job_mut(child.job).tasks[&child];
            (task.state, task.is_reserved) = (TaskState::Parked, true);
            // This only begins its history. The scheduler passes over a task that is parked.
            self.effects.push(Effect::Ready(child));
        }
    }

    /// Whether the task is reserved, and has not been cancelled.
    pub fn awaits_spawn(&self, id: TaskId) -> bool {
        self.task(id).is_some_and(|it| it.is_reserved && it.decided().is_none())
    }

    /// Gives a child that [awaits its spawn](Self::awaits_spawn) its spec, and lets it start.
    pub(crate) fn fill_reservation(&mut self, attempt: AttemptId, spawn: &Spawn) {
        let (id, size_bytes) = (spawn.child, spawn.spec.size_bytes() as u64);
        if !self.finds_room(id.job, size_bytes) {
            return self.requeue(attempt, AttemptExit::Fenced);
        }
        if !self.charge_within_job_limit(id, size_bytes) {
            return;
        }
        let job = self.live_job_mut(id.job);
        job.fresh_starts.note_givers(spawn.writers.clone(), attempt.task);
        let task = &mut job.tasks[&id];
        (task.spec, task.near, task.hint) =
            (Arc::clone(&spawn.spec), spawn.near.clone(), spawn.hint);
        task.equivalent = spawn.equivalent.map(Box::new);
        (task.state, task.is_reserved) = (TaskState::Waiting, false);
        self.queue_child(id, self.roster.check_eligible(&spawn.spec.options));
    }
}
