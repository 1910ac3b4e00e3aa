//! What a replica does while it leads its shard.
//!
//! [`Leader`] handles one input at a time: a [`Message`] from a node, a caller or its own
//! background work, a committed log entry, or a clock tick. It passes each input to the parts that
//! it concerns, and each part owns its state. The routing is in `on_node`, `on_call` and
//! `on_commit`, and `status` answers read-only questions. Start with `tasks`, which has the loop
//! that joins nodes, the ledger and the scheduler.
//!
//! None of this is replicated. A new leader starts from the ledger, and from what nodes say when they
//! reconnect. It changes the ledger only by proposing commands, and acts once those have committed.

mod admission;
mod backpressure;
mod bulletins;
mod cancels;
mod claims;
mod commit_pace;
mod deadlines;
mod departures;
mod detector;
mod inbox;
mod introductions;
mod invitations;
mod io;
mod leases;
mod lost_results;
mod message;
mod meters;
mod on_call;
mod on_commit;
mod on_node;
mod proposals;
mod recompute;
mod result_writer;
mod returns;
mod search;
mod seats;
mod sessions;
mod status;
mod succession;
mod tasks;
mod timers;
mod waiters;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use kiln_consensus::Leadership;
use kiln_ledger::LedgerCommand;
use kiln_protocol::{
    Liveness, ShardCounters,
    meters::Meters,
    session::{Order, SharedSettings},
};
use kiln_scheduler::{Decision, Policy, Scheduler, SchedulerEvent};
use kiln_types::{NodeId, NodeRef, ShardId};
use tokio::{sync::watch, time::Instant};

use self::{
    admission::Admission,
    cancels::{Cancels, Requester},
    claims::Claims,
    commit_pace::CommitPace,
    departures::Departures,
    detector::{FailureDetector, ProbeResult},
    io::LeaderIo,
    leases::Leases,
    lost_results::LostResults,
    message::Finished,
    proposals::{AfterCommit, Proposals},
    result_writer::ResultWriter,
    returns::Returns,
    sessions::Sessions,
    succession::Succession,
    waiters::TaskWaiters,
};
pub(crate) use self::{
    admission::Applicant,
    inbox::{Envelope, Inbox},
    invitations::Claimable,
    leases::{ControlOrders, Granter},
    message::{FromNode, LeaderCall, Message, SubmitReply},
};
use crate::{
    ShardEntry, ShardServices, SharedContext,
    clock::LeaderClock,
    state::{ShardState, StateChange},
};

/// Spreading the roster takes a few microseconds for each node. While thousands reconnect it is due at
/// every tick, which would leave little time for them.
const SPREAD_GAP_PER_NODE: Duration = Duration::from_micros(100);

pub(crate) struct Leader {
    /// Runs whatever has to wait for the network or the store.
    io: LeaderIo,
    /// Proposes changes, and remembers what to do when each commits.
    proposals: Proposals,
    /// Decides how long those may wait to share a commit.
    commit_pace: CommitPace,
    /// Decides whose task runs next, where and when.
    scheduler: Scheduler,
    /// Empty between events. It is kept so that its memory is reused.
    decisions: Vec<Decision>,

    /// The connections to nodes, and the orders that wait to be sent on them.
    sessions: Sessions,
    /// Finds the nodes that have died or been cut off.
    detector: FailureDetector,
    /// The holders that the ledger does not count, and that are being asked who they are.
    asked_after: BTreeSet<NodeRef>,
    /// The transient nodes that are down, and will be forgotten.
    departures: Departures,
    /// Renews nodes' permits and leases.
    leases: Leases,
    /// The unchanged nodes that wait for their welcomes.
    returns: Returns,
    /// Whether the roster has changed since consensus and the nodes were last told of it.
    has_roster_changed: bool,
    /// They are not told again before this.
    next_spread_at: Instant,
    /// When the relays and the replicas are next looked at.
    next_bulletin_at: Instant,
    /// The relays that it last chose.
    relays: Vec<NodeId>,
    /// When open invitations were last given any new witnesses.
    witnesses_reviewed_at: Instant,
    /// What each node's last hello said of its configuration.
    settings: BTreeMap<NodeId, SharedSettings>,
    /// Where a process that has been replaced last said hello from, and when.
    twins: BTreeMap<NodeId, (SocketAddr, Instant)>,
    /// See [`LocalShards::set_undialable`](crate::LocalShards::set_undialable).
    undialable: watch::Receiver<BTreeSet<NodeRef>>,

    /// Holds submits back under overload.
    admission: Admission,
    /// Acknowledges a cancel once no node can start what it stopped, and those in reach have stopped it.
    cancels: Cancels,
    /// The latest deadline of a timer for which it has arranged to be woken.
    alarm: Option<Duration>,
    /// Gets seats for the tasks that need them.
    seats: seats::SeatTrade,
    /// The users' shares in this node's configuration, and how many later changes the scheduler knows of.
    configured_policy: (Arc<Policy>, u64),
    /// Who waits for each task to end.
    waiters: TaskWaiters,
    /// Sends results to the reuse store.
    results: ResultWriter,
    /// Has results computed again when their holders are lost.
    lost_results: LostResults,
    /// Which task is computing each reuse key.
    claims: Claims,
    /// Says which other replicas could lead, and which would spread the leaders better.
    succession: Succession,
    /// What the ledger will take the disks to have room for, once all proposals have committed.
    room_bytes: Option<u64>,
    /// Counts for metrics.
    counters: ShardCounters,
    /// Times, and use by user, for metrics.
    meters: Meters,
}

impl Leader {
    pub(crate) fn new(
        shard: ShardId,
        leadership: Leadership<ShardEntry>,
        context: &SharedContext,
        services: Arc<dyn ShardServices>,
        inbox: Inbox,
        clock: LeaderClock,
        state: &ShardState,
    ) -> Self {
        describe_farm(&leadership, state);
        let (identity, term) = (leadership.identity(), leadership.term());
        let me = kiln_protocol::LeaderRef { identity, term, address: context.address };
        tracing::info!(%shard, term = me.term, "leading");
        let (leaders, ledger, now) = (context.leaders.clone(), &state.ledger, Instant::now());
        let predecessor = leaders.watch(shard).borrow().map(|it| it.address);
        leaders.learn(shard, me);
        let (shard_count, policy) =
            (leaders.shard_count(), state.settings.policy(&context.policy).into());
        let proposals = Proposals::new(leadership.clone(), services.wall_clock(), clock);
        let leases = Leases::start(leadership.clone(), clock, &inbox);
        let lost_results = LostResults::start(inbox.clone(), services.clone());
        let io = LeaderIo::new(shard, me, leadership, leaders, services, inbox);
        let mut sessions = Sessions::new(me.term, leases.granter.clone(), ledger.roster(), now);
        let mut leader = Self {
            proposals,
            commit_pace: CommitPace::new(now),
            scheduler: Scheduler::new(shard, shard_count, policy, ledger, now.into_std()),
            decisions: Vec::new(),
            detector: FailureDetector::start(&io, &mut sessions, ledger.roster(), predecessor, now),
            asked_after: BTreeSet::new(),
            departures: Departures::default(),
            leases,
            returns: Returns::default(),
            has_roster_changed: true,
            next_spread_at: now,
            next_bulletin_at: now,
            relays: Vec::new(),
            witnesses_reviewed_at: now,
            settings: BTreeMap::new(),
            twins: BTreeMap::new(),
            undialable: context.undialable.subscribe(),
            admission: Admission::new(shard_count),
            cancels: Cancels::new(sessions.contacts().map(|it| (it.node, it.last_grant())), now),
            alarm: None,
            seats: seats::SeatTrade::new(ledger, now),
            configured_policy: (context.policy.clone(), state.settings.share_changes),
            waiters: TaskWaiters::new(now),
            results: ResultWriter::default(),
            lost_results,
            claims: Claims::default(),
            succession: Succession::new(context.fitness.outlook(shard), now),
            room_bytes: ledger.room_bytes(),
            counters: ShardCounters::default(),
            meters: Meters::default(),
            sessions,
            io,
        };
        let generation = leader.io.leadership.generation();
        if generation > state.generation {
            leader
                .proposals
                .propose_change(StateChange::Forced { generation }, AfterCommit::Nothing);
        }
        leader.review_bulletin(state, now);
        leader.tell_scheduler(state, SchedulerEvent::Adopt);
        leader.results.record_latest_results(&leader.io, ledger);
        leader.cancels.continue_sweeps(ledger, &mut leader.proposals);
        leader
    }

    /// Ends the leadership. The scheduler's queues may take a second to free, so another thread does that.
    pub(crate) fn step_down(self) {
        let Self { scheduler, io, sessions, .. } = self;
        sessions.lapse();
        io.services.run_in_background(Box::new(move || drop(scheduler)));
    }

    pub(crate) fn handle(&mut self, state: &ShardState, message: Message) {
        self.leases.on_progress();
        match message {
            Message::Node(message) => self.on_node(state, message),
            Message::Call(call) => self.on_call(state, call),
            Message::Query(query) => {
                let event = query(self, state);
                self.proposals.audit(&state.audit, event);
            }
            Message::Finished { term, work } if term == self.term() => {
                self.on_finished(state, work)
            }
            // An earlier leadership of this replica started that work.
            Message::Finished { .. } => {}
        }
    }

    fn on_finished(&mut self, state: &ShardState, work: Finished) {
        match work {
            Finished::NodeProbe { node, began, result } => {
                self.detector.on_node_probed(&self.io, &mut self.sessions, node, began, result);
                if result == ProbeResult::Refused && self.detector.is_absent(&self.sessions, node) {
                    self.suspect(state, node, Liveness::Crashed);
                }
            }
            Finished::Witnesses { began, took } => self.detector.on_witnesses(began, took),
            Finished::MachineProbes(probes) => {
                for node in self.detector.on_machines_probed(&self.io, &self.sessions, probes) {
                    self.suspect(state, node, Liveness::Silent);
                }
            }
            Finished::Introduction { node, info, outlived } => self.introduce(node, info, outlived),
            Finished::UnneededNodes(nodes) => self.forget_transient(nodes, Instant::now()),
            Finished::Returns { is_confirmed } => {
                for node in self.returns.take_answered().into_iter().filter(|_| is_confirmed) {
                    self.on_return(state, node);
                }
            }
            Finished::Search { user, mut found, held, room } => {
                if !self.proposals.is_in_time(&state.catalog, held) {
                    search::forget_hits(&mut found);
                }
                self.tell_scheduler(state, SchedulerEvent::SearchFinished { user, found });
                self.proposals.keep_until_committed(room);
            }
            Finished::Recording { user, tasks } => self.results.on_recorded(&user, tasks),
            Finished::Seats(reports, told) => self.on_seats(reports, told),
            // The round that this begins ends by attending to the timers.
            Finished::Alarm => {}
            Finished::AdoptionPause => self.tell_scheduler(state, SchedulerEvent::Adopt),
        }
    }

    /// The users' shares, as they now stand.
    pub(crate) fn policy(&self, state: &ShardState) -> Policy {
        state.settings.policy(&self.configured_policy.0)
    }

    /// Does all that is due by the clock.
    pub(crate) fn tick(&mut self, state: &ShardState) {
        let (ledger, now) = (&state.ledger, Instant::now());
        self.proposals.release_held();
        let unwelcomed = self.returns.nodes().chain(self.proposals.unwelcomed_nodes());
        let unanswered = unwelcomed.chain(self.leases.granter.unanswered_nodes());
        self.detector.excuse(&mut self.sessions, unanswered, now);
        let verdicts = self.detector.tick(&self.io, &mut self.sessions, now);
        verdicts.lost.into_iter().for_each(|node| self.suspect(state, node, Liveness::Silent));
        verdicts.stranded.into_iter().for_each(|node| self.take_attempts_from(state, node));
        self.detector.probe_silent_machines(&self.io, now);
        self.send_news_with_grants(state);
        self.review_fences(state, now);
        self.forget_departed(state, now);
        self.has_roster_changed |= self.undialable.borrow_and_update().has_changed();
        if self.next_spread_at <= now && mem::take(&mut self.has_roster_changed) {
            self.next_spread_at = now + SPREAD_GAP_PER_NODE * self.sessions.node_count() as u32;
            self.spread_roster(state);
            self.lost_results.on_roster(ledger.roster());
        }
        if self.io.shard == ShardId(0) {
            self.sessions.broadcast_down_list(now);
            self.add_witnesses(state, now);
        }
        self.review_bulletin(state, now);
        self.report_room();
        self.attend_to_seats(ledger, now);
        let changes = state.settings.share_changes;
        if mem::replace(&mut self.configured_policy.1, changes) != changes {
            self.tell_scheduler(state, SchedulerEvent::Policy(self.policy(state).into()));
        }
        self.admission.tick(ledger, &self.scheduler, now);
        self.results.tick(&self.io, now);
        self.io.leadership.set_commit_gap(self.commit_pace.gap(now));
        self.tell_scheduler(state, SchedulerEvent::Tick { node_count: self.sessions.node_count() });
        self.succession.tick(&self.io, ledger, &self.scheduler, &self.sessions, now);
        self.waiters.tick(now);
    }

    /// Decides afresh which fences hold cancels up, and probes the nodes that are late to confirm theirs.
    fn review_fences(&mut self, state: &ShardState, now: Instant) {
        self.detector.nodes_out_of_reach().for_each(|node| self.cancels.review_soon(node));
        let is_out_of_reach = |node| self.detector.is_out_of_reach(&self.sessions, node);
        let overdue = self.cancels.review_fences(now, is_out_of_reach);
        let stops = |node| self.cancels.unconfirmed_stops(&self.io, &state.ledger, node);
        let does_cancel_wait = self.cancels.is_any_waiting();
        self.detector.watch((&self.io, &self.sessions), overdue, stops, does_cancel_wait, now);
    }

    /// Ends a round of messages: places tasks, and sends all that the round has queued.
    pub(crate) fn flush(&mut self, state: &ShardState) {
        self.succession.note_round();
        self.tell_scheduler(state, SchedulerEvent::Schedule);
        self.leases.on_progress();
        self.returns.confirm(&self.io);
        self.results.send_due(&self.io);
        self.attend_to_timers(&state.ledger);
        if self.proposals.held_for().is_some_and(|task| !self.scheduler.is_awaiting_reuse(task)) {
            self.proposals.release_held();
        }
        for requester in self.cancels.take_due() {
            match requester {
                Requester::Client(reply) => _ = reply.send(()),
                Requester::Node { node, session, parent, child } => {
                    self.sessions.order_in(node, session, Order::Cancelled { parent, child });
                }
            }
        }
        self.sessions.flush(self.cancels.latest_fence());
    }

    pub(crate) fn has_many_small_jobs(&self) -> bool {
        self.admission.is_flooded()
    }

    /// Tells the ledger what the disks have room for, if that has changed by much.
    fn report_room(&mut self) {
        let Some(size_bytes) = self.io.leadership.room_bytes() else { return };
        if self.room_bytes.is_none_or(|known| known.abs_diff(size_bytes) > known / 16 + (1 << 20)) {
            self.room_bytes = Some(size_bytes);
            self.proposals
                .propose(vec![LedgerCommand::SetRoom { size_bytes }], AfterCommit::Nothing);
        }
    }

    fn is_undialable(&self, node: NodeRef) -> bool {
        self.io.shard == ShardId(0) && self.undialable.borrow().contains(&node)
    }

    /// Tells consensus which nodes may host replicas, and tells each node where to keep second copies.
    fn spread_roster(&mut self, state: &ShardState) {
        let members = || state.ledger.roster().members();
        let joining = self.proposals.pending_joins().filter(|it| !it.is_transient);
        self.io.leadership.expect_joins(joining.cloned().collect());
        describe_farm(&self.io.leadership, state);
        let mut up = Vec::from_iter(members().filter(|it| it.is_in_service()).map(|it| &it.info));
        up.retain(|info| !self.is_undialable(info.node));
        if self.io.shard == ShardId(0) {
            self.sessions.send_partners(&up, state.ledger.roster().durability_for_writers());
        }
        let generation = self.io.leadership.generation();
        up.retain(|it| !it.is_transient && !state.is_given_up(it.node.id, generation));
        self.io.leadership.offer_hosts(up.into_iter().cloned().collect());
    }
}

/// Tells consensus which racks and machines it must spread the replicas over. Nothing commits until then.
fn describe_farm(leadership: &Leadership<ShardEntry>, state: &ShardState) {
    let members = || state.ledger.roster().members();
    leadership.evacuate(members().filter(|it| it.draining).map(|it| it.info.node.id).collect());
    let steady = members().map(|it| &it.info).filter(|it| !it.is_transient);
    leadership.describe_farm(steady, state.given_up_by(leadership.generation()));
}
