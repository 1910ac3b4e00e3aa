//! Works out what only the leader knows about who should lead next, for [`crate::fitness`] to act on.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use kiln_consensus::status_at;
use kiln_ledger::{Ledger, RosterMember};
use kiln_protocol::{LeaderRef, Liveness};
use kiln_scheduler::Scheduler;
use kiln_types::{Leading, NodeId, NodeInfo, ShardId, moves_to_even_out};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{LeaderIo, Sessions};
use crate::fitness::{Outlook, SharedOutlook, TRIAL_EVERY, WITNESS_COUNT};

/// Leaders are spread out only once no shard's leader has changed for this long.
const SETTLE: Duration = Duration::from_secs(10);
/// Each shard waits this much longer than the one before it, so that it sees that one's move first.
const STAGGER: Duration = Duration::from_secs(1);

/// While two shards are led on one machine, each leader asks the others for their replicas this often.
const SURVEY_EVERY: Duration = Duration::from_secs(4);

/// Where each shard's voters listen, of those that answer its leader.
type Voters = BTreeMap<ShardId, Vec<SocketAddr>>;

pub(super) struct Succession {
    outlook: SharedOutlook,
    due_at: Instant,
    /// The leader of each shard, and when any of those last changed.
    leaders: Vec<Option<LeaderRef>>,
    leaders_changed_at: Instant,
    /// Counts the outlooks, so that each has other witnesses.
    turn: usize,
    voters: Arc<Mutex<Voters>>,
    survey_at: Instant,
}

impl Succession {
    pub(super) fn new(outlook: SharedOutlook, now: Instant) -> Self {
        *outlook.lock() = None;
        Self {
            outlook,
            due_at: now,
            leaders: Vec::new(),
            leaders_changed_at: now,
            turn: 0,
            voters: Arc::default(),
            survey_at: now,
        }
    }

    /// Shows that the leader's loop has not hung. A leader that is far behind ticks only in some rounds.
    pub(super) fn note_round(&self) {
        self.outlook.lock().iter_mut().for_each(|it| it.last_round = Instant::now());
    }

    pub(super) fn tick(
        &mut self,
        io: &LeaderIo,
        ledger: &Ledger,
        scheduler: &Scheduler,
        sessions: &Sessions,
        now: Instant,
    ) {
        if now < self.due_at {
            return;
        }
        (self.due_at, self.turn) = (now + TRIAL_EVERY, self.turn + 1);
        let shards = ShardId::all(io.leaders.shard_count());
        let leaders = Vec::from_iter(shards.map(|shard| *io.leaders.watch(shard).borrow()));
        if leaders != self.leaders {
            (self.leaders, self.leaders_changed_at) = (leaders, now);
        }
        // A node that has just restarted may be in a crash loop, and as leader it would not
        // quarantine itself.
        let is_dependable = |node| scheduler.is_dependable(node, now.into_std());
        let places = Places::of(io, ledger, &self.leaders, &self.voters.lock(), is_dependable);
        if self.survey_at <= now && places.is_any_machine_shared() {
            self.survey_at = now + SURVEY_EVERY;
            self.survey(io);
        }
        let is_settled = now > self.leaders_changed_at + SETTLE + STAGGER * io.shard.0.into();
        let (has_lost_most, witnesses) = self.witnesses(io, ledger);
        *self.outlook.lock() = Some(Outlook {
            last_round: now,
            has_jobs: ledger.live_job_count() > 0,
            is_any_node_overdue: sessions.is_any_node_overdue(now),
            has_lost_most,
            witnesses,
            successors: places.successors().into_iter().map(|it| it.node.id).collect(),
            better_placed: if is_settled { places.better_placed() } else { Vec::new() },
        });
    }

    fn survey(&self, io: &LeaderIo) {
        let shards = ShardId::all(io.leaders.shard_count()).zip(&self.leaders);
        for (shard, leader) in
            shards.filter_map(|(id, it)| Some((id, it.filter(|_| id != io.shard)?)))
        {
            let (network, voters) = (io.leaders.network().clone(), self.voters.clone());
            tokio::spawn(async move {
                let replicas = status_at(&network, leader.address).await.unwrap_or_default();
                let members =
                    replicas.iter().filter(|it| it.shard == shard).flat_map(|it| &it.members);
                let members = members.filter(|it| it.voter && it.is_in_touch());
                voters.lock().insert(shard, members.map(|it| it.address).collect());
            });
        }
    }

    /// Says whether most of the farm's slots are on lost nodes, and picks a few nodes from the
    /// greater part: the lost ones if so, and otherwise those that are up.
    fn witnesses(&self, io: &LeaderIo, ledger: &Ledger) -> (bool, Vec<SocketAddr>) {
        let members = |is_up| {
            ledger
                .roster()
                .members()
                .filter(move |it| it.info.slots > 0 && (it.liveness == Liveness::Up) == is_up)
        };
        let slots = |is_up| -> u64 { members(is_up).map(|it| u64::from(it.info.slots)).sum() };
        let has_lost_most = slots(false) > slots(true);
        let replicas = io.leadership.replica_addresses();
        let nodes = members(!has_lost_most).map(|it| it.info.node.address);
        let mut nodes = Vec::from_iter(nodes.filter(|it| !replicas.contains(it)));
        let first = (self.turn * WITNESS_COUNT).checked_rem(nodes.len()).unwrap_or(0);
        nodes.rotate_left(first);
        nodes.truncate(WITNESS_COUNT);
        (has_lost_most, nodes)
    }
}

/// Where each shard is led, and where it could be. It leaves out shards whose leaders are not known.
struct Places<'a> {
    own: ShardId,
    shards: BTreeMap<ShardId, (&'a NodeInfo, Vec<&'a NodeInfo>)>,
    /// The dependable nodes that could take this shard over at once.
    targets: Vec<&'a NodeInfo>,
}

impl<'a> Places<'a> {
    fn of(
        io: &LeaderIo,
        ledger: &'a Ledger,
        leaders: &[Option<LeaderRef>],
        voters: &Voters,
        is_dependable: impl Fn(NodeId) -> bool,
    ) -> Self {
        let replicas = |shard| voters.get(&shard).cloned().unwrap_or_default();
        let shards = ShardId::all(io.leaders.shard_count()).zip(leaders);
        let shards =
            Vec::from_iter(shards.filter_map(|(id, it)| Some((id, (*it)?.address, replicas(id)))));
        let addresses =
            BTreeSet::from_iter(shards.iter().flat_map(|it| it.2.iter().chain([&it.1])));
        let members = ledger.roster().members();
        let mut members =
            Vec::from_iter(members.filter(|it| addresses.contains(&it.info.node.address)));
        // A dead node's successor may have taken over its address, and the last of them counts.
        members.sort_by_key(|it| {
            (it.info.node.id == io.leadership.node(), it.liveness == Liveness::Up)
        });
        let members = BTreeMap::from_iter(members.into_iter().map(|it| (it.info.node.address, it)));
        let may_lead = |it: &&RosterMember| it.is_in_service() && is_dependable(it.info.node.id);
        let targets = io.leadership.transfer_targets().into_iter();
        let targets =
            targets.filter(|&it| is_dependable(it)).filter_map(|it| ledger.roster().member(it));
        let targets = Vec::from_iter(targets.map(|it| &it.info));
        let place = |(shard, leader, replicas): &(ShardId, SocketAddr, Vec<SocketAddr>)| {
            let others = replicas.iter().filter_map(|it| members.get(it).copied()).filter(may_lead);
            let others = match *shard == io.shard {
                true => targets.clone(),
                false => others.map(|it| &it.info).collect(),
            };
            Some((*shard, (&members.get(leader).copied()?.info, others)))
        };
        Self { own: io.shard, shards: shards.iter().filter_map(place).collect(), targets }
    }

    fn is_any_machine_shared(&self) -> bool {
        BTreeSet::from_iter(self.shards.values().map(|it| &it.0.machine)).len() < self.shards.len()
    }

    /// Counts the other shards that are led on `host`'s machine, and on `host` itself.
    fn crowding(&self, host: &NodeInfo) -> (usize, usize) {
        let others = || self.shards.iter().filter(|it| *it.0 != self.own).map(|it| it.1.0);
        let on_machine = others().filter(|it| it.machine == host.machine).count();
        (on_machine, others().filter(|it| it.node.id == host.node.id).count())
    }

    /// The least crowded comes first.
    fn successors(&self) -> Vec<&'a NodeInfo> {
        let mut successors = self.targets.clone();
        successors.sort_by_cached_key(|it| (self.crowding(it), it.node.id));
        successors
    }

    /// The successors that would bring an even spread nearer: over the machines, and once that has been
    /// reached, over their nodes.
    fn better_placed(&self) -> Vec<NodeId> {
        let Some(own) = self.shards.keys().position(|&it| it == self.own) else {
            return Vec::new();
        };
        let leading = |(leader, others): &(&'a NodeInfo, Vec<&'a NodeInfo>)| Leading {
            leader: &leader.machine,
            replicas: others.iter().map(|it| &*it.machine).collect(),
        };
        let moves = moves_to_even_out(&Vec::from_iter(self.shards.values().map(leading)));
        let is_better = |it: &&NodeInfo| match moves.is_empty() {
            true => self.crowding(it) < self.crowding(self.shards[&self.own].0),
            false => moves.contains(&(own, &it.machine)),
        };
        self.successors().into_iter().filter(is_better).map(|it| it.node.id).collect()
    }
}
