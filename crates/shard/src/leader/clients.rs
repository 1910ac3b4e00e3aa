//! The leader's side of clients' calls.

use std::{cmp::Reverse, collections::BTreeSet};

use kiln_ledger::{Command, Health, Member, Submission};
use kiln_protocol::{NodeStatus, RosterView, SubmitError};
use kiln_types::{NodeId, TaskId};
use tokio::sync::oneshot;

use super::{Leader, Then};
use crate::state::{Change, State};

const LABEL_SETS_SHOWN: usize = 32;

impl Leader {
    pub(crate) fn submit(
        &mut self,
        state: &State,
        job: Submission,
        reply: oneshot::Sender<Result<(), SubmitError>>,
    ) {
        self.expect_root(state, &job);
        let commands = vec![Command::Submit(job.clone())];
        self.propose_making(job.job.root(), commands, Then::Submitted(job, reply));
    }

    /// Replies once there is no end to wait for: the task has ended, or does not exist.
    pub(crate) fn await_end(&mut self, state: &State, task: TaskId, reply: oneshot::Sender<()>) {
        if state.ledger.task(task).is_none_or(|task| task.outcome().is_some()) {
            _ = reply.send(());
            return;
        }
        let clients = &mut self.watchers.entry(task).or_default().clients;
        clients.retain(|client| !client.is_closed());
        clients.push(reply);
    }

    pub(crate) fn cancel(&mut self, task: TaskId, reply: oneshot::Sender<()>) {
        self.propose(vec![Command::Cancel { task }], Then::Cancelled(reply));
    }

    pub(crate) fn write_catalog(
        &mut self,
        command: kiln_catalog::Command,
        reply: oneshot::Sender<kiln_catalog::Reply>,
    ) {
        self.propose_change(Change::Catalog(command), Then::CatalogWritten(reply));
    }

    pub(crate) fn roster_view(&self, state: &State) -> RosterView {
        let status = |member: &Member| NodeStatus {
            info: member.info.clone(),
            health: member.health,
            draining: member.draining,
            connected: member.health == Health::Up && self.has_session(member.info.node.id),
            running: member.attempts.len() as u32,
        };
        let nodes: Vec<_> = state.ledger.roster().members().map(status).collect();
        let mut addresses = nodes.iter().map(|node| node.info.node);
        let me = addresses.find(|node| node.address == self.me.address);
        let leader = me.map_or(NodeId([0; 8]), |node| node.id);
        let waiting = self.dispatch.placement.shares.waiting() as u64;
        RosterView {
            leader,
            nodes,
            waiting,
            waiting_by_labels: self.waiting_by_labels(),
            tally: self.tally,
        }
    }

    fn waiting_by_labels(&self) -> Vec<(BTreeSet<String>, u64)> {
        let mut all = Vec::from_iter(self.dispatch.placement.shares.waiting_by_labels());
        all.sort_by_key(|&(_, count)| Reverse(count));
        all.into_iter()
            .take(LABEL_SETS_SHOWN)
            .map(|(labels, count)| (labels.clone(), count))
            .collect()
    }
}

/// What to tell the client whose submit has just been applied.
pub(super) fn verdict(state: &State, job: &Submission) -> Result<(), SubmitError> {
    let Some(found) = state.ledger.recall(job.job) else {
        let refusal = state.ledger.check_submission(job).err();
        return Err(refusal.expect("the ledger drops a submit for no other reason").into());
    };
    let is_same = found.user == job.user && found.tasks[0].spec.hash() == job.spec.hash();
    if is_same { Ok(()) } else { Err(SubmitError::KeyInUse) }
}
