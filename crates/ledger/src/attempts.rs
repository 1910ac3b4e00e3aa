//! How attempts begin, act and end.

use std::sync::Arc;

use kiln_types::{AttemptId, Failure, FailureKind, NodeInfo, NodeRef, Outcome, TaskId};

use crate::{Act, Action, Effect, Health, Ledger, Live, Member, Report, State};

/// A task fails once this many nodes in a row have died under it, with no progress in between.
const MAX_CRASHES: u32 = 10;

/// Who knows that an attempt is over.
#[derive(Clone, Copy)]
pub(crate) enum Exit {
    /// Its node asked for it.
    Retired,
    /// Its node must be told.
    Fenced,
}

impl Ledger {
    pub(crate) fn join(&mut self, info: NodeInfo) {
        if self.roster.is_past(info.node) {
            return;
        }
        let known = self.roster.member(info.node.id).map(|member| member.info.node);
        if let Some(known) = known.filter(|known| known.incarnation != info.node.incarnation) {
            self.lose(known, Health::Crashed);
        }
        let offers_less = self.roster.member(info.node.id).is_some_and(|known| {
            known.info.slots > 0 && !info.suits(&known.info.labels, known.info.memory_bytes)
        });
        self.roster.admit(info);
        if offers_less {
            self.refuse_unplaceable();
        }
    }

    /// Promise 5: the tasks of a lost node start again from their specs.
    pub(crate) fn lose(&mut self, node: NodeRef, health: Health) {
        let Some(member) = self.roster.member_mut(node.id) else { return };
        if member.info.node.incarnation != node.incarnation {
            return;
        }
        member.health = health;
        for attempt in member.attempts.clone() {
            let Some(task) = self.task_mut(attempt.task) else { continue };
            // A parent that waits for its children is unlikely to be what killed the node.
            task.crashes += u32::from(health == Health::Crashed && task.open_children == 0);
            if task.crashes < MAX_CRASHES {
                self.requeue(attempt, Exit::Fenced);
            } else {
                let message = format!("{MAX_CRASHES} nodes in a row died while running this task");
                self.end(attempt.task, Failure::new(FailureKind::KillsNodes, message).into());
            }
        }
    }

    pub(crate) fn assign(&mut self, task: TaskId, node: NodeRef) {
        if self.task(task).is_some_and(|task| task.state == State::Waiting) {
            self.begin_attempt(task, node);
        }
    }

    pub(crate) fn twin(&mut self, of: AttemptId, node: NodeRef) {
        let Some(task) = self.task(of.task).filter(|task| !task.has_children()) else { return };
        if matches!(task.live(), [only] if only.number == of.number && only.node.id != node.id) {
            self.begin_attempt(of.task, node);
        }
    }

    fn begin_attempt(&mut self, id: TaskId, node: NodeRef) {
        if !self.roster.current(node).is_some_and(Member::is_in_service) {
            return;
        }
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        let Some(task) = job.tasks.get_mut(&id) else { return };
        job.counts.attempts += 1;
        task.attempts += 1;
        let attempt = AttemptId { task: id, number: task.attempts };
        task.state =
            State::Running([task.live(), &[Live { number: task.attempts, node }]].concat());
        if let Some(member) = self.roster.member_mut(node.id) {
            member.attempts.insert(attempt);
        }
        self.effects.push(Effect::Assigned { attempt, node });
    }

    /// Promise 2: this is the only way in for an attempt, and it is shut unless the attempt is live.
    pub(crate) fn act(&mut self, Act { attempt, action }: Act) {
        if !self.is_live(attempt) {
            return;
        }
        let receipts = match &action {
            Action::Spawn(spawn) => &spawn.receipts[..],
            Action::Finish(report) => &report.receipts[..],
            _ => &[],
        };
        if !self.roster.honours(receipts) {
            // A holder went down in the moment since it stored the bytes. That is rare enough for
            // the simplest cure: compute them again.
            return self.requeue(attempt, Exit::Fenced);
        }
        match action {
            Action::Spawn(spawn) => self.spawn(attempt, spawn),
            Action::Cancel(child) => self.cancel_child(attempt, child),
            Action::Finish(report) => self.finish(attempt, report),
            Action::Park { open_children, others } => self.park(attempt, open_children, others),
            Action::Release => self.requeue(attempt, Exit::Retired),
            Action::Miss => {
                self.task_mut(attempt.task).into_iter().for_each(|task| task.misses += 1);
                self.requeue(attempt, Exit::Retired);
            }
        }
    }

    fn finish(&mut self, attempt: AttemptId, report: Report) {
        let Some(job) = self.jobs.get_mut(&attempt.task.job).map(Arc::make_mut) else { return };
        let Some(task) = job.tasks.get_mut(&attempt.task) else { return };
        let succeeded = matches!(report.outcome, Outcome::Succeeded(_));
        if !succeeded && task.failures < task.spec.options.retries {
            task.failures += 1;
            return self.requeue(attempt, Exit::Retired);
        }
        task.accepted = Some(attempt.number);
        task.is_tainted = job.was_meddled_with;
        task.log = report.log.map(Box::new);
        self.drop_attempt(attempt, Exit::Retired);
        let published = if succeeded { report.published } else { Vec::new() };
        self.accept(attempt.task, report.outcome, published);
    }

    fn park(&mut self, attempt: AttemptId, open_children: u32, others: Vec<TaskId>) {
        let Some(task) = self.task(attempt.task) else { return };
        let is_open = |id: &TaskId| self.task(*id).filter(|task| task.outcome().is_none());
        let children = task.children.iter().filter_map(is_open);
        let open = children.filter(|child| child.spawned_by == attempt.number).count();
        let missed_news =
            open != open_children as usize || others.iter().any(|other| is_open(other).is_none());
        if missed_news || open + others.len() == 0 || task.live().len() > 1 {
            return self.requeue(attempt, Exit::Retired);
        }
        self.drop_attempt(attempt, Exit::Retired);
        let Some(job) = self.jobs.get_mut(&attempt.task.job).map(Arc::make_mut) else { return };
        job.tasks[&attempt.task].state = State::Parked;
        for other in others {
            job.parked_on.entry(other).or_default().push(attempt.task);
        }
    }

    /// Ends an attempt without a result. Its task waits again, unless it has a twin.
    fn requeue(&mut self, attempt: AttemptId, exit: Exit) {
        self.drop_attempt(attempt, exit);
        let Some(task) = self.task_mut(attempt.task) else { return };
        if matches!(&task.state, State::Running(live) if live.is_empty()) {
            task.state = State::Waiting;
            self.effects.push(Effect::Ready(attempt.task));
        }
    }

    /// Makes an attempt no longer live. The caller gives the task its next state.
    pub(crate) fn drop_attempt(&mut self, attempt: AttemptId, exit: Exit) {
        let Some(State::Running(live)) = self.task_mut(attempt.task).map(|task| &mut task.state)
        else {
            return;
        };
        let Some(index) = live.iter().position(|live| live.number == attempt.number) else {
            return;
        };
        let node = live.remove(index).node;
        if let Some(member) = self.roster.member_mut(node.id) {
            member.attempts.remove(&attempt);
        }
        self.effects.push(match exit {
            Exit::Retired => Effect::Retired { attempt, node },
            Exit::Fenced => Effect::Fenced { attempt, node },
        });
    }
}
