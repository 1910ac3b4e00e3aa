//! What a replica does while it leads. None of this is replicated: a new leader starts from the
//! ledger, and from what nodes say when they reconnect.
//!
//! The leader changes the ledger only by proposing. Its proposals commit in order, so each is paired
//! with what to do [`Then`], and the ledger's effects drive the rest.

mod abdication;
mod clients;
mod dispatch;
mod draining;
mod fences;
mod intake;
mod lack;
mod leases;
mod news;
mod parents;
mod partners;
mod reuse;
mod revocations;
mod sessions;
mod stragglers;
mod upkeep;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kiln_consensus::Reign;
use kiln_ledger::{Command, Effect, Submission};
use kiln_protocol::{
    Claim, Leaders, ShardCall, SubmitError, Tally,
    session::{Hello, Order},
};
use kiln_types::{AttemptId, NodeId, NodeRef, ShardId, SpecHash, TaskId};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use self::{
    abdication::Abdication,
    dispatch::Dispatch,
    fences::{Acknowledge, Fences},
    intake::Intake,
    leases::Renewals,
    news::News,
    parents::Parents,
    sessions::{Contact, Orders, SessionId},
    upkeep::Upkeep,
};
use crate::{
    Context, Entry, Outside,
    actor::Inbox,
    state::{Change, State},
};

const NOTIFY_WITHIN: Duration = Duration::from_secs(1);

pub(crate) struct Leader {
    shard: ShardId,
    me: kiln_protocol::Leader,
    reign: Reign<Entry>,
    began: Instant,
    /// The wall clock then.
    began_unix: Duration,
    leaders: Leaders,
    outside: Arc<dyn Outside>,
    inbox: Inbox,
    /// One for each proposal that has not committed, in order.
    pending: VecDeque<Then>,
    /// The only pending proposal, if it is being held back until this task has been looked up.
    held: Option<(TaskId, Entry)>,
    contacts: BTreeMap<NodeId, Contact>,
    /// The nodes that have orders to be sent.
    unflushed: Vec<NodeId>,
    sessions_opened: u64,
    renewals: Renewals,
    fences: Fences,
    intake: Intake,
    dispatch: Dispatch,
    parents: Parents,
    watchers: BTreeMap<TaskId, Watchers>,
    upkeep: Upkeep,
    tally: Tally,
    news: News,
    abdication: Abdication,
}

/// What to do once a proposal has committed, and its effects have been acted on.
enum Then {
    Nothing,
    Welcome {
        hello: Box<Hello>,
        orders: Orders,
        reply: oneshot::Sender<SessionId>,
    },
    Lost(NodeRef),
    Applied {
        node: NodeId,
        session: SessionId,
        through: u64,
        children: Vec<TaskId>,
        cancels: Vec<TaskId>,
    },
    Released(NodeRef, Vec<AttemptId>),
    Assigned(Vec<(TaskId, NodeRef)>),
    Twinned(NodeId),
    Reused(Claim),
    Indexed(Vec<(SpecHash, TaskId)>),
    Submitted(Submission, oneshot::Sender<Result<(), SubmitError>>),
    Cancelled(oneshot::Sender<()>),
    Drained(NodeId, oneshot::Sender<()>),
    Registered {
        revoked: Option<kiln_net::Subject>,
        reply: oneshot::Sender<()>,
    },
    CatalogWritten(oneshot::Sender<kiln_catalog::Reply>),
}

/// Who waits for a task to end, besides its parent.
#[derive(Default)]
struct Watchers {
    nodes: Vec<NodeId>,
    clients: Vec<oneshot::Sender<()>>,
}

impl Leader {
    pub(crate) fn new(
        shard: ShardId,
        reign: Reign<Entry>,
        context: &Context,
        outside: Arc<dyn Outside>,
        inbox: Inbox,
        state: &State,
    ) -> Self {
        let me = kiln_protocol::Leader { term: reign.term(), address: context.address };
        tracing::info!(%shard, term = me.term, "leading");
        let predecessor = context.leaders.watch(shard).borrow().map(|it| it.address);
        context.leaders.learn(shard, me);
        let mut leader = Self {
            shard,
            me,
            reign,
            began: Instant::now(),
            began_unix: outside.wall_clock(),
            leaders: context.leaders.clone(),
            outside,
            inbox,
            pending: VecDeque::new(),
            held: None,
            contacts: BTreeMap::new(),
            unflushed: Vec::new(),
            sessions_opened: 0,
            renewals: Renewals::default(),
            fences: Fences::default(),
            intake: Intake::default(),
            dispatch: Dispatch::new(context.policy.clone(), shard),
            parents: Parents::default(),
            watchers: BTreeMap::new(),
            upkeep: Upkeep::new(),
            tally: Tally::default(),
            news: News::new(),
            abdication: Abdication::new(),
        };
        leader.summon_nodes(state, predecessor);
        leader.adopt_tasks(state);
        leader
    }

    pub(crate) fn term(&self) -> u64 {
        self.me.term
    }

    pub(crate) fn reign(&self) -> Reign<Entry> {
        self.reign.clone()
    }

    pub(crate) fn outside(&self) -> Arc<dyn Outside> {
        self.outside.clone()
    }

    /// The time, for showing to people. Setting the wall clock does not move it within a reign.
    pub(crate) fn unix_us(&self) -> u64 {
        (self.began_unix + self.began.elapsed()).as_micros() as u64
    }

    fn propose(&mut self, commands: Vec<Command>, then: Then) {
        self.propose_change(Change::Ledger(commands), then);
    }

    fn propose_change(&mut self, change: Change, then: Then) {
        self.release_held();
        let entry = self.enter(change, then);
        self.reign.propose(entry);
    }

    /// Proposes commands that do nothing but make tasks, the first of which is `task`.
    ///
    /// If that is being looked up, an fsync begun now would only be in the way of its assignment. So
    /// on an idle log the commands wait for the answer, or for any other proposal, or for a tick.
    fn propose_making(&mut self, task: TaskId, commands: Vec<Command>, then: Then) {
        if !self.pending.is_empty() || !self.dispatch.reuse.is_seeking(task) {
            return self.propose(commands, then);
        }
        self.held = Some((task, self.enter(Change::Ledger(commands), then)));
    }

    fn release_held(&mut self) {
        if let Some((_, entry)) = self.held.take() {
            self.reign.propose(entry);
        }
    }

    fn enter(&mut self, change: Change, then: Then) -> Entry {
        self.pending.push_back(then);
        Entry { term: self.me.term, stamp_unix_us: self.unix_us(), change }
    }

    /// The oldest pending proposal has been applied to `state`.
    pub(crate) fn on_commit(
        &mut self,
        state: &State,
        effects: impl Iterator<Item = Effect>,
        catalog_reply: Option<kiln_catalog::Reply>,
    ) {
        effects.for_each(|effect| self.on_effect(state, effect));
        match self.pending.pop_front().expect("every entry of this term was proposed here") {
            Then::Nothing => {}
            Then::Welcome { hello, orders, reply } => self.welcome(state, *hello, orders, reply),
            Then::Lost(node) => self.on_lost(state, node),
            Then::Applied { node, session, through, children, cancels } => {
                self.tell_applied(node, session, through, !children.is_empty());
                children.into_iter().for_each(|child| self.forget_if_refused(state, child));
                for task in cancels {
                    self.fences.after_all(Acknowledge::Node { node, session, task });
                }
            }
            Then::Released(node, attempts) => {
                attempts.into_iter().for_each(|it| self.stop(it, node))
            }
            Then::Assigned(placed) => self.on_assigned(state, placed),
            Then::Twinned(node) => self.dispatch.placement.farm.settle(node),
            Then::Reused(claim) => self.on_reused(state, claim),
            Then::Indexed(owners) => self.dispatch.reuse.on_logged(owners),
            Then::Submitted(job, reply) => {
                self.forget_if_refused(state, job.job.root());
                _ = reply.send(clients::verdict(state, &job));
            }
            Then::Registered { revoked, reply } => {
                revoked.into_iter().for_each(|subject| self.spread_revocation(state, subject));
                _ = reply.send(());
            }
            Then::Cancelled(reply) => self.fences.after_all(Acknowledge::Client(reply)),
            Then::Drained(node, reply) => self.on_drained(node, reply),
            Then::CatalogWritten(reply) => drop(catalog_reply.map(|it| reply.send(it))),
        }
        self.fill_room(state);
    }

    fn on_effect(&mut self, state: &State, effect: Effect) {
        self.tally.count(&effect);
        match effect {
            Effect::Ready(task) => self.on_ready(state, task),
            Effect::Assigned { attempt, node } => self.start(state, attempt, node),
            Effect::Forked { attempt, node } => self.dispatch.untrack(attempt, node),
            Effect::Retired { attempt, node } => {
                if state.ledger.outcome(attempt.task).is_some() {
                    self.on_finished(state, attempt, node.id);
                }
                self.dispatch.untrack(attempt, node);
            }
            Effect::Fenced { attempt, node } => {
                self.dispatch.untrack(attempt, node);
                self.stop(attempt, node);
            }
            Effect::Tell { child, node } => self.tell_ended(state, node.id, child),
            Effect::Ended(task) => {
                self.dispatch.forget(task);
                let Watchers { nodes, clients } = self.watchers.remove(&task).unwrap_or_default();
                nodes.into_iter().for_each(|node| self.tell_ended(state, node, task));
                clients.into_iter().for_each(|client| _ = client.send(()));
            }
        }
    }

    fn tell_ended(&mut self, state: &State, node: NodeId, task: TaskId) {
        if let Some(outcome) = state.ledger.outcome(task) {
            self.order(node, Order::Ended(task, outcome.clone()));
        }
    }

    /// Acts on all that has been taken in since the last call.
    pub(crate) fn flush(&mut self) {
        self.send_searches();
        self.assign();
        if self.held.as_ref().is_some_and(|&(task, _)| !self.dispatch.reuse.is_seeking(task)) {
            self.release_held();
        }
        while let Some(acknowledge) = self.fences.next_due() {
            match acknowledge {
                Acknowledge::Client(reply) => _ = reply.send(()),
                Acknowledge::Node { node, session, task } => {
                    self.order_in(node, session, Order::Cancelled(task));
                }
            }
        }
        self.send_orders();
    }

    /// Tells another shard something that it can do without.
    fn notify(&self, call: impl ShardCall) {
        let leaders = self.leaders.clone();
        tokio::spawn(async move { drop(timeout(NOTIFY_WITHIN, leaders.call(&call)).await) });
    }

    /// Runs `work` beside the actor, and then the errand that it returns, if this reign lasts.
    fn later<E>(&self, work: impl Future<Output = E> + Send + 'static)
    where
        E: FnOnce(&mut Self, &State) + Send + 'static,
    {
        let (inbox, term) = (self.inbox.clone(), self.me.term);
        tokio::spawn(async move {
            let errand = work.await;
            let in_this_reign = move |leader: &mut Self, state: &State| {
                if leader.term() == term {
                    errand(leader, state);
                }
            };
            inbox.tell(in_this_reign).await;
        });
    }
}
