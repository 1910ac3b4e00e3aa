//! Starts attempts, applies their events, and ends them when they finish or their node is lost.

use std::{sync::Arc, time::Duration};

use kiln_protocol::{
    Liveness,
    events::{Action, AttemptEvent, AttemptReport, Spawn},
    session::Suspicion,
};
use kiln_types::{
    AttemptId, Failure, FailureKind, Incarnation, NamesDigest, NodeInfo, NodeRef, Object, Outcome,
    TaskId,
};

use crate::{
    Effect, Ledger, LiveAttempt, RosterMember, Task, TaskState,
    event_history::Novelty,
    history::MAX_RECORDS,
    restarts::TaskRestarts,
    room::ATTEMPT_BYTES,
    tries::{Setback, explain_final_failure},
};

/// After this many, a crash counts only while it is on trial, as `worker/attempt/trial.rs` explains.
const SUSPECT_CRASHES: u32 = 5;

impl Task {
    /// Whether it may be what has been killing its nodes.
    pub fn is_suspect(&self) -> bool {
        self.crashes >= SUSPECT_CRASHES
    }

    /// How strongly it is suspected, if it is.
    pub fn suspicion(&self) -> Option<Suspicion> {
        self.is_suspect().then_some(Suspicion { crashes: self.crashes })
    }

    /// Whether it is a suspect, and a crash would not count against its attempt `number`.
    pub fn is_standing_by(&self, number: u32) -> bool {
        self.is_suspect() && self.on_trial != Some(number)
    }
}

/// Why an attempt stopped being live, which decides whether its node must be told.
#[derive(Clone, Copy)]
pub(crate) enum AttemptExit {
    /// The attempt's own node asked to end it.
    Retired,
    /// The ledger ended it, so its node must be told to stop it.
    Fenced,
}

impl Ledger {
    /// Adds a node to the roster. If the node has restarted, its earlier incarnation's attempts are
    /// lost.
    pub(crate) fn join(&mut self, info: NodeInfo) {
        if self.roster.is_replaced(info.node) {
            return;
        }
        let known = self.roster.member(info.node.id).map(|member| member.info.node);
        if let Some(known) = known.filter(|known| known.incarnation != info.node.incarnation) {
            self.lose(known, Liveness::Crashed);
        }
        self.settle_crash(info.node);
        let offers_less = self.roster.member(info.node.id).is_some_and(|known| {
            known.info.slots > 0 && !info.suits(&known.info.labels, known.info.memory_bytes)
        });
        self.roster.admit(info);
        if offers_less {
            self.refuse_unplaceable();
        }
    }

    /// A node that refuses a connection is taken for crashed, but a firewall can refuse too. If the
    /// same incarnation is back, the crash counts against no task.
    fn settle_crash(&mut self, node: NodeRef) {
        let Some(member) = self.roster.member_mut(node.id) else { return };
        let accused = std::mem::take(&mut member.accused);
        if member.info.node.incarnation != node.incarnation {
            return;
        }
        for id in accused {
            if self.outcome(id).is_none()
                && let Some(task) = self.task_mut(id)
            {
                task.crashes = task.crashes.saturating_sub(1);
            }
        }
    }

    pub(crate) fn introduce(&mut self, info: NodeInfo, outlived: Option<Incarnation>) {
        let node = info.node;
        let latest = self.roster.member(node.id).map(|it| it.info.node.incarnation);
        if latest == outlived && self.roster.awaits_introduction(node) {
            self.join(info);
            self.lose(node, Liveness::Silent);
        }
    }

    /// Promise 5: the tasks of a lost node start again from their specs.
    pub(crate) fn lose(&mut self, node: NodeRef, liveness: Liveness) {
        let Some(member) = self.roster.member_mut(node.id) else { return };
        if member.info.node.incarnation != node.incarnation {
            return;
        }
        member.liveness = liveness;
        // A transient node is expected to vanish, so that says nothing of its tasks.
        let is_suspicious = liveness == Liveness::Crashed && !member.info.is_transient;
        let mut most_crashes = None;
        for attempt in member.attempts.clone() {
            let has_alarm = self.alarms.is_set(attempt.task);
            let Some(task) = self.task_mut(attempt.task) else { continue };
            // A parent that waits for its children or a timer is unlikely to be what killed the node.
            let was_waiting = task.open_children > 0 || has_alarm;
            let was_running = !was_waiting && !task.is_standing_by(attempt.number);
            let counts = is_suspicious && was_running;
            task.crashes += u32::from(counts);
            let (crashes, was_alone) = (task.crashes, !task.has_company);
            most_crashes = most_crashes.max(Some(crashes));
            if counts && let Some(member) = self.roster.member_mut(node.id) {
                member.accused.push(attempt.task);
            }
            if counts && crashes >= Suspicion::FATAL_CRASH && was_alone {
                let message = format!("{crashes} nodes in a row died while running this task");
                self.end(attempt.task, Failure::new(FailureKind::KillsNodes, message).into());
            } else {
                self.displace(attempt, AttemptExit::Fenced);
            }
        }
        if let (Liveness::Crashed, Some(crashes)) = (liveness, most_crashes) {
            self.roster.note_loss(node.id, crashes);
        }
    }

    /// Gives a waiting task its next attempt, with [`Effect::Assigned`].
    pub(crate) fn assign(&mut self, task: TaskId, node: NodeRef) {
        if self.task(task).is_some_and(|task| task.state == TaskState::Waiting)
            && !self.hold_if_short(task)
            && !self.hold_if_unseated(task)
        {
            self.begin_attempt(task, node);
        }
    }

    pub(crate) fn speculate(&mut self, of: AttemptId, node: NodeRef) {
        // Only one attempt of a suspect can be on trial.
        let Some(task) = self.task(of.task).filter(|it| !it.is_suspect()) else { return };
        let needs_seat = task.spec.options.seat().is_some();
        if needs_seat || task.has_children() || self.jobs[&of.task.job].has_history(of.task) {
            return;
        }
        if matches!(task.live(), [only] if only.number == of.number && only.node.id != node.id) {
            self.begin_attempt(of.task, node);
        }
    }

    fn begin_attempt(&mut self, id: TaskId, node: NodeRef) {
        if !self.roster.current(node).is_some_and(RosterMember::is_in_service)
            || self.is_ending(id.job)
        {
            return;
        }
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        let Some(task) = job.tasks.get_mut(&id) else { return };
        debug_assert!(task.outcome().is_none(), "{id} has ended, and cannot have another attempt");
        debug_assert!(task.live().len() < 2, "{id} already has a speculative attempt");
        job.counts.attempts += 1;
        if (1..MAX_RECORDS).contains(&(task.attempts as usize)) {
            self.room.take(&job.user, id.job, ATTEMPT_BYTES);
        }
        if task.live().is_empty() {
            self.alarms.clear(id);
        }
        task.has_company = false;
        task.attempts += 1;
        let attempt = AttemptId { task: id, number: task.attempts };
        task.state = TaskState::Running(
            [task.live(), &[LiveAttempt { number: task.attempts, node }]].concat(),
        );
        if let Some(member) = self.roster.member_mut(node.id) {
            member.attempts.insert(attempt);
        }
        self.effects.push(Effect::Assigned { attempt, node });
    }

    /// Promise 2: every change that an attempt makes to the ledger passes through here, and is
    /// ignored unless the attempt is live.
    pub(crate) fn apply_event(&mut self, AttemptEvent { attempt, action }: AttemptEvent) {
        if !self.is_live(attempt) || self.is_ending(attempt.task.job) {
            return;
        }
        let receipts = action.receipts();
        if !self.roster.accepts_receipts(receipts) {
            // A node that stored the attempt's objects has gone down since. That is rare, so the
            // task simply runs again. If the node is alive, the leader is having it introduced.
            return self.displace(attempt, AttemptExit::Fenced);
        }
        if let Action::Spawn(Spawn { new_cuts: Some((writer, cuts)), .. }) = &action {
            self.live_job_mut(attempt.task.job).note_cuts(attempt.task, *writer, cuts);
        }
        match self.jobs[&attempt.task.job].novelty_of(attempt.task, &action) {
            Novelty::New => {}
            Novelty::Repeated => return self.repeat(attempt, &action),
            Novelty::Divergent => return self.try_again(attempt.task, Setback::Divergence),
        }
        if self.would_show_unconfirmed_names(attempt, &action)
            || Self::growth_bytes(&action).is_some_and(|it| !self.finds_room(attempt.task.job, it))
        {
            return self.requeue(attempt, AttemptExit::Fenced);
        }
        self.act(attempt, action);
    }

    /// A command that is in the history changes nothing, but the attempt must hear what came of it.
    fn repeat(&mut self, attempt: AttemptId, action: &Action) {
        match action {
            Action::Spawn(spawn) => {
                self.reattach(attempt, spawn.child);
                if self.awaits_spawn(spawn.child) {
                    self.fill_reservation(attempt, spawn);
                }
            }
            Action::Reserve { child, .. } => self.reattach(attempt, *child),
            _ => {}
        }
    }

    /// Where a live attempt runs.
    pub(crate) fn node_of(&self, attempt: AttemptId) -> NodeRef {
        let live = self.task(attempt.task).map_or(&[][..], Task::live);
        live.iter().find(|it| it.number == attempt.number).expect("the attempt is live").node
    }

    fn act(&mut self, attempt: AttemptId, action: Action) {
        match action {
            Action::Spawn(spawn) => self.spawn(attempt, spawn),
            Action::Cancel { child, commands } => {
                self.record_command(attempt, commands);
                self.cancel_child(attempt, child);
            }
            Action::Reserve { child, entrypoint, commands } => {
                self.reserve(attempt, child, entrypoint, commands)
            }
            Action::SetAlarm(time) => {
                // A task has only one.
                self.fence_twin_of(attempt);
                self.set_alarm(attempt.task, time);
            }
            Action::Record(markers) => self.record_markers(attempt, markers),
            Action::Diverge => unreachable!("a divergence is never new"),
            Action::Finish(report) => match self.returned_parent(attempt.task) {
                Some(root) => self.cancel_child(root, attempt.task),
                None => self.finish(attempt, report),
            },
            Action::Return => {
                if let Some(job) = self.jobs.get_mut(&attempt.task.job)
                    && attempt.task.is_root()
                {
                    Arc::make_mut(job).returned = Some(attempt.number);
                }
            }
            Action::Park { open_children, others, deadline } => {
                // A parent that ticks comes straight back. That counts as being put out, so that it goes behind
                // its children in the queue, or many such parents would keep those from ever starting.
                match deadline.is_some() {
                    true => self.note_restart(attempt, TaskRestarts::note_put_out),
                    false => self.note_restart(attempt, TaskRestarts::note_parked),
                }
                self.park(attempt, open_children, others, deadline);
            }
            Action::Evict { memory_bytes } => {
                self.note_restart(attempt, |it| it.note_evicted(memory_bytes));
                self.put_out(attempt);
            }
            Action::OutlastedTurn => self.note_restart(attempt, TaskRestarts::note_outlasted_turn),
            Action::Release => self.put_out(attempt),
            Action::Interrupt => {
                self.note_restart(attempt, TaskRestarts::note_put_out);
                self.displace(attempt, AttemptExit::Retired);
            }
            Action::Reinstated => self.note_restart(attempt, |it| it.displacement = 0),
            Action::Displaced(by) => self.note_restart(attempt, |it| it.note_displaced(by)),
            Action::HasCompany => {
                if let Some(task) = self.task_mut(attempt.task) {
                    task.has_company = true;
                }
            }
            Action::StandBy(is_standing_by) => {
                if let Some(task) = self.task_mut(attempt.task) {
                    task.on_trial = (!is_standing_by).then_some(attempt.number);
                }
            }
            Action::CompilerDied { spent } => self.note_compiler_death(attempt, spent),
            Action::DataNotFound => {
                if let Some(task) = self.task_mut(attempt.task) {
                    task.misses += 1;
                }
                self.displace(attempt, AttemptExit::Retired);
            }
        }
    }

    /// Promise 1, for names: a root is not accepted with names whose copies nobody has counted since
    /// they were staged. [`Action::Return`] keeps that from happening, in all but the largest jobs.
    fn would_show_unconfirmed_names(&self, attempt: AttemptId, action: &Action) -> bool {
        let Action::Finish(AttemptReport { confirmed_names: Some(confirmed), .. }) = action else {
            return false;
        };
        let names =
            self.job(attempt.task.job).map(|it| it.names_staged_under(Some(attempt.number)));
        names.is_some_and(|names| NamesDigest::of(&names) != *confirmed)
    }

    /// Retries a task that has failed and has retries left. Otherwise it accepts the outcome, which leads
    /// through [`Self::accept`] and [`Self::end`] to [`Self::record_outcome`].
    fn finish(&mut self, attempt: AttemptId, mut report: AttemptReport) {
        let Some(task) = self.task(attempt.task) else { return };
        let succeeded = matches!(report.outcome, Outcome::Succeeded(_));
        // A small log is kept in the ledger itself, and so are those of a few failed attempts.
        let is_log_kept = (task.failures as usize) < MAX_RECORDS;
        let log_bytes = report.log.as_ref().filter(|_| is_log_kept).map_or(0, Object::size_bytes);
        if log_bytes > 0 && !self.charge(attempt.task, log_bytes as u64, 0) {
            return;
        }
        let Some(job) = self.jobs.get_mut(&attempt.task.job).map(Arc::make_mut) else { return };
        let could_undo_a_cancel = job.could_undo_a_cancel(attempt.task);
        let task = &mut job.tasks[&attempt.task];
        // Twins write everything twice, so one alone may yet fit in the quota.
        let is_over_quota =
            matches!(&report.outcome, Outcome::Failed(it) if it.kind == FailureKind::OverQuota);
        if is_over_quota && task.live().len() > 1 {
            return self.requeue(attempt, AttemptExit::Retired);
        }
        if !succeeded && task.failures < task.spec.options.retries {
            if !could_undo_a_cancel {
                task.failures += 1;
                // Its node has survived it, and its user could otherwise have one cleared for each retry.
                task.crashes = task.crashes.min(Suspicion::FATAL_CRASH - 1);
                // A twin began before this failure, so it is no retry.
                self.fence_twin_of(attempt);
                self.displace(attempt, AttemptExit::Retired);
                return self.begin_try(attempt.task);
            }
            if let Outcome::Failed(failure) = &mut report.outcome {
                Arc::make_mut(failure).message = explain_final_failure(&failure.message);
            }
            // Another run would have had its retries.
            report.is_tainted = true;
        }
        debug_assert!(task.accepted.is_none(), "promise 2: {attempt} is the second to be accepted");
        task.accepted = Some(attempt.number);
        task.is_tainted = report.is_tainted;
        task.is_private |= report.is_private;
        task.log = report.log.map(Box::new);
        if !(succeeded && job.note_writers(attempt.task, report.writer, &report.cuts)) {
            self.drop_history(attempt.task);
        }
        self.drop_attempt(attempt, AttemptExit::Retired);
        let published = if succeeded { report.published } else { Vec::new() };
        self.accept(attempt.task, report.outcome, published);
    }

    /// Ends a parent's attempt without queueing its task, until a task or a timer that it waits for
    /// ends. If one has ended already and the attempt had not heard, the task is queued at once.
    fn park(
        &mut self,
        attempt: AttemptId,
        open_children: u32,
        others: Vec<TaskId>,
        deadline: Option<Duration>,
    ) {
        let Some(task) = self.task(attempt.task) else { return };
        let is_open = |id: &TaskId| self.task(*id).filter(|task| task.outcome().is_none());
        // A reserved child would never end without its parent, so it does not count as open.
        let children = task.children.iter().filter_map(is_open).filter(|it| !it.is_reserved);
        let open = children.filter(|child| child.spawned_by == attempt.number).count();
        let has_missed_an_end =
            open != open_children as usize || others.iter().any(|other| is_open(other).is_none());
        let awaits_nothing = open == 0 && others.is_empty() && deadline.is_none();
        if has_missed_an_end || awaits_nothing || task.live().len() > 1 {
            return self.requeue(attempt, AttemptExit::Retired);
        }
        self.drop_attempt(attempt, AttemptExit::Retired);
        let Some(job) = self.jobs.get_mut(&attempt.task.job).map(Arc::make_mut) else { return };
        job.tasks[&attempt.task].state = TaskState::Parked;
        for other in others {
            job.parked_on.entry(other).or_default().insert(attempt.task);
        }
        match deadline {
            Some(time) => self.set_alarm(attempt.task, time),
            None => self.alarms.clear(attempt.task),
        }
    }

    /// Ends an attempt that its node has evicted or handed back.
    fn put_out(&mut self, attempt: AttemptId) {
        self.note_restart(attempt, TaskRestarts::note_put_out);
        self.requeue(attempt, AttemptExit::Retired);
    }

    fn note_restart(&mut self, attempt: AttemptId, note: impl FnOnce(&mut TaskRestarts)) {
        if let Some(task) = self.task_mut(attempt.task) {
            note(&mut task.restarts);
        }
    }

    /// Like [`Self::requeue`], for an attempt that had its place on a node.
    pub(crate) fn displace(&mut self, attempt: AttemptId, exit: AttemptExit) {
        self.note_restart(attempt, |it| it.displacement = it.displacement.max(1));
        self.requeue(attempt, exit);
    }

    /// Ends an attempt without a result. Its task waits again, unless it has another live attempt.
    pub(crate) fn requeue(&mut self, attempt: AttemptId, exit: AttemptExit) {
        self.drop_attempt(attempt, exit);
        let Some(task) = self.task_mut(attempt.task) else { return };
        if matches!(&task.state, TaskState::Running(live) if live.is_empty()) {
            task.state = TaskState::Waiting;
            self.effects.push(Effect::Ready(attempt.task));
        }
    }

    /// Makes an attempt no longer live. The caller gives the task its next state.
    pub(crate) fn drop_attempt(&mut self, attempt: AttemptId, exit: AttemptExit) {
        let Some(TaskState::Running(live)) =
            self.task_mut(attempt.task).map(|task| &mut task.state)
        else {
            return;
        };
        let Some(index) = live.iter().position(|live| live.number == attempt.number) else {
            return;
        };
        let node = live.remove(index).node;
        if let Some(member) = self.roster.member_mut(node.id) {
            let was_listed = member.attempts.remove(&attempt);
            debug_assert!(was_listed, "{attempt} was live, but its node did not list it");
        }
        self.effects.push(match exit {
            AttemptExit::Retired => Effect::Retired { attempt, node },
            AttemptExit::Fenced => Effect::Fenced { attempt, node },
        });
    }
}
