//! Jobs whose root is a client, such as a `kiln ninja` that owns its build's graph.
//!
//! The root stays parked from its submit to its end, so no node is ever asked to run it. The job has a
//! lease, in led time. Each report renews that, and the job fails if it ends. So a client
//! that is killed leaves nothing running for long. `protocol/open_jobs.rs` has the calls.

use std::sync::Arc;

use kiln_protocol::{
    events::Spawn,
    open_jobs::{ClientTask, Report, TaskEnd, Verdict, numbered_child},
    watch::{AttemptRecord, Fate, TaskStatus},
};
use kiln_types::{
    AttemptId, Failure, FailureKind, JobId, NodeId, Options, Outcome, Payload, Phase, Phases, Span,
    Spec, TaskId,
};

use crate::{Job, Ledger, Task, TaskState, room::TASK_BYTES};

/// The value of a task that a client has run: MessagePack's `nil`.
const NOTHING: &[u8] = &[0xc0];

/// The tasks of an open job that have ended on the cluster, by how many had ended before them.
pub(crate) type EndOrder = imbl::OrdMap<u64, TaskId>;

/// The client counts as the root's one attempt.
fn client_of(job: JobId) -> AttemptId {
    AttemptId { task: job.root(), number: 1 }
}

impl Job {
    /// Whether its root is a client.
    pub fn is_open(&self) -> bool {
        self.tasks[0].spec.options.is_for_client()
    }

    /// How many of an open job's tasks have ended on the cluster.
    pub fn listed_end_count(&self) -> u64 {
        self.end_order.len() as u64
    }

    /// Those after the first `known_count`. There are none once the job has ended.
    pub fn ends_after(&self, known_count: u64) -> impl Iterator<Item = TaskEnd> {
        self.end_order.range(known_count..).map(|(_, &id)| {
            let Task { spec, parent, history, .. } = &self.tasks[&id];
            let accepted = history.attempts.iter().find(|it| it.fate == Fate::Accepted);
            let attempt = accepted.or(history.attempts.last());
            let attempt = attempt.filter(|_| history.status != TaskStatus::Reused);
            TaskEnd {
                id,
                parent: parent.expect("a root's end is not listed"),
                entrypoint: spec.entrypoint.clone(),
                outcome: self.tasks[&id].outcome().expect("it has ended").clone(),
                duration: attempt.map(|it| it.ended - it.began),
            }
        })
    }

    /// Call this when a task has been given its outcome.
    pub(crate) fn list_end(&mut self, id: TaskId) {
        if id.is_root() {
            self.end_order = EndOrder::new();
        } else if self.is_open() && !self.tasks[&id].spec.options.is_for_client() {
            self.end_order.insert(self.listed_end_count(), id);
        }
    }
}

impl Task {
    /// Makes it a task that its client ran between these times, and that is about to be given `outcome`.
    fn ran_on_client(&mut self, began: Span, ended: Span, outcome: &Outcome) {
        let mut phases = Phases::default();
        phases[Phase::Computing] =
            if self.parent.is_some() { ended - began } else { Span::default() };
        let fate = if *outcome == Outcome::Cancelled { Fate::Cancelled } else { Fate::Accepted };
        let node = NodeId::CLIENT;
        self.accepted = (fate == Fate::Accepted).then_some(1);
        self.history.attempts =
            vec![AttemptRecord { number: 1, node, began, ended, fate, phases, log: None }];
    }
}

impl Ledger {
    /// Call this when an open job has been submitted.
    pub(crate) fn hand_to_client(&mut self, id: JobId) {
        self.live_job_mut(id).tasks[0].state = TaskState::Parked;
        self.renew_lease(id);
    }

    pub(crate) fn renew_lease(&mut self, id: JobId) {
        let lease = self.live_job_mut(id).tasks[0].spec.options.limits.time;
        self.leases.set(id.root(), self.led_time().saturating_add(lease));
    }

    /// Call this when an open job's lease has ended.
    pub(crate) fn fail_for_lease(&mut self, id: JobId) {
        let lease_s = self.live_job_mut(id).tasks[0].spec.options.limits.time.as_secs_f64();
        let message =
            format!("the client that ran the job has not been heard from for {lease_s} s");
        self.end(id.root(), Failure::new(FailureKind::TimeLimit, message).into());
        self.review_room();
    }

    /// Whether the job is open, and has no outcome yet.
    pub fn awaits_client(&self, id: JobId) -> bool {
        self.job(id).is_some_and(|job| job.is_open() && job.tasks[0].decided().is_none())
    }

    fn may_add(&mut self, id: TaskId, spec: &Spec) -> bool {
        self.awaits_client(id.job)
            && self.task(id).is_none()
            && self.finds_room(id.job, TASK_BYTES + spec.size_bytes() as u64)
    }

    pub(crate) fn add_task(&mut self, id: TaskId, spec: Arc<Spec>) {
        if self.may_add(id, &spec) {
            self.add_child(client_of(id.job), Spawn::of(id, spec));
        }
    }

    pub(crate) fn take_report(&mut self, Report { job: id, tasks, verdict }: Report) {
        tasks.into_iter().for_each(|task| self.add_client_task(id, task));
        if !self.awaits_client(id) {
            return;
        }
        let outcome = match verdict {
            None => return self.renew_lease(id),
            Some(Verdict::Late) => return self.fail_for_deadline(id.root()),
            Some(Verdict::Succeeded) => outcome_of(None),
            Some(Verdict::Failed(message)) => outcome_of(Some(message)),
            Some(Verdict::Cancelled) => Outcome::Cancelled,
        };
        let now = self.age_of(id);
        let root = &mut self.live_job_mut(id).tasks[0];
        root.ran_on_client(Span::default(), now, &outcome);
        root.history.woke = Some(now);
        self.accept(id.root(), outcome, Vec::new());
    }

    fn add_client_task(&mut self, job: JobId, task: ClientTask) {
        let Some(root) = self.task(job.root()).map(|it| it.spec.clone()) else { return };
        let id = numbered_child(job, task.number);
        let spec = Spec {
            entrypoint: task.name,
            // It is shown as a command with no arguments.
            args: Payload {
                value: [0x94, 0x90, 0x90, 0xc0, 0x90][..].into(),
                ..Payload::default()
            },
            options: Options { labels: root.options.labels.clone(), ..Options::default() },
            paths: Vec::new(),
            ..Spec::clone(&root)
        };
        if !self.may_add(id, &spec)
            || !self.insert_child(client_of(job), Spawn::of(id, spec.into()))
        {
            return;
        }
        let (ended, outcome) = (self.age_of(job) - task.since_end, outcome_of(task.error));
        let child = &mut self.live_job_mut(job).tasks[&id];
        child.ran_on_client(ended - task.duration, ended, &outcome);
        self.accept(id, outcome, Vec::new());
    }

    fn age_of(&self, id: JobId) -> Span {
        self.jobs[&id].activity.age(self.stamp_unix_us)
    }
}

fn outcome_of(error: Option<String>) -> Outcome {
    match error {
        Some(message) => Failure::new(FailureKind::Error, message).into(),
        None => Outcome::Succeeded(Payload { value: NOTHING.into(), ..Payload::default() }.into()),
    }
}
