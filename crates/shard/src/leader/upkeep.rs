//! What the leader does by the clock.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kiln_ledger::Command;
use kiln_placement::Usage;
use kiln_protocol::ShareUsage;
use kiln_types::ShardId;
use tokio::time::Instant;

use super::{Leader, Then};
use crate::state::State;

/// A longer gap between ticks means that this process stood still, not that its nodes went silent.
const STALL: Duration = Duration::from_millis(500);
const SHARE_USAGE_EVERY: Duration = Duration::from_millis(200);
/// What a shard said of its users is forgotten after this long.
const USAGE_LASTS: Duration = Duration::from_secs(1);
/// A finished job is kept for at least this long, unless too many finish after it.
const RETAIN_FOR: Duration = Duration::from_secs(24 * 3600);
const NOTE_FINISHED_EVERY: Duration = Duration::from_secs(600);

pub(super) struct Upkeep {
    last_tick: Instant,
    roster_is_news: bool,
    usage_shared: Instant,
    usage_heard: BTreeMap<ShardId, Instant>,
    /// How many jobs had finished by each of these times.
    finished_by: VecDeque<(Instant, u64)>,
}

impl Upkeep {
    pub(super) fn new() -> Self {
        Self {
            last_tick: Instant::now(),
            roster_is_news: true,
            usage_shared: Instant::now(),
            usage_heard: BTreeMap::new(),
            finished_by: VecDeque::new(),
        }
    }

    pub(super) fn roster_changed(&mut self) {
        self.roster_is_news = true;
    }
}

impl Leader {
    pub(crate) fn tick(&mut self, state: &State) {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut self.upkeep.last_tick, now);
        if gap > STALL {
            self.contacts.values_mut().flat_map(|it| &mut it.suspect_at).for_each(|at| *at += gap);
        }
        self.suspect_silent_nodes(now);
        self.confirm_renewals();
        self.fences.lapse(now);
        if std::mem::take(&mut self.upkeep.roster_is_news) {
            self.spread_roster(state);
        }
        self.tend_reuse(now);
        self.twin_stragglers(state, now);
        self.share_usage(now);
        self.expire_jobs(state, now);
    }

    fn spread_roster(&mut self, state: &State) {
        let draining = state.ledger.roster().members().filter(|member| member.draining);
        self.reign.evacuate(draining.map(|member| member.info.node.id).collect());
        let up = state.ledger.roster().members().filter(|member| member.is_in_service());
        let up: Vec<_> = up.map(|member| &member.info).collect();
        if self.shard == ShardId(0) {
            self.send_partners(&up);
        }
        self.reign.offer_hosts(up.into_iter().cloned().collect());
    }

    pub(crate) fn hear_usage(&mut self, from: ShardId, usage: Vec<Usage>) {
        self.upkeep.usage_heard.insert(from, Instant::now());
        self.dispatch.placement.shares.hear(from, usage);
    }

    fn share_usage(&mut self, now: Instant) {
        let placement = &mut self.dispatch.placement;
        for (shard, _) in self.upkeep.usage_heard.extract_if(.., |_, at| *at + USAGE_LASTS < now) {
            placement.shares.hear(shard, Vec::new());
        }
        placement.shares.tick(placement.farm.slots());
        if now < self.upkeep.usage_shared + SHARE_USAGE_EVERY {
            return;
        }
        self.upkeep.usage_shared = now;
        let (from, usage) = (self.shard, placement.shares.usage());
        let others = ShardId::all(self.leaders.shard_count()).filter(|&to| to != from);
        for to in others.filter(|_| !usage.is_empty()) {
            self.notify(ShareUsage { from, to, usage: usage.clone() });
        }
    }

    fn expire_jobs(&mut self, state: &State, now: Instant) {
        let notes = &mut self.upkeep.finished_by;
        if notes.back().is_none_or(|&(at, _)| at + NOTE_FINISHED_EVERY <= now) {
            notes.push_back((now, state.ledger.finished_jobs()));
        }
        if let Some((_, finished_before)) = notes.pop_front_if(|(at, _)| *at + RETAIN_FOR <= now) {
            self.propose(vec![Command::Expire { finished_before }], Then::Nothing);
        }
    }
}
