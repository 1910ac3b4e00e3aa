//! What the leader does by the clock.

use std::{collections::VecDeque, time::Duration};

use kiln_ledger::Command;
use kiln_types::ShardId;
use tokio::time::Instant;

use super::{Leader, Then};
use crate::state::State;

/// A longer gap between ticks means that this process stood still, not that its nodes went silent.
const STALL: Duration = Duration::from_millis(500);
/// A finished job is kept for at least this long, unless too many finish after it.
const RETAIN_FOR: Duration = Duration::from_secs(24 * 3600);
const NOTE_FINISHED_EVERY: Duration = Duration::from_secs(600);
/// All that finished in one busy spell would hold every replica up for seconds.
const EXPIRE_STEP_JOBS: u64 = 200;

pub(super) struct Upkeep {
    last_tick: Instant,
    roster_is_news: bool,
    /// How many jobs had finished by each of these times.
    finished_by: VecDeque<(Instant, u64)>,
}

impl Upkeep {
    pub(super) fn new() -> Self {
        Self { last_tick: Instant::now(), roster_is_news: true, finished_by: VecDeque::new() }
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
        self.release_held();
        self.suspect_silent_nodes(now);
        self.confirm_renewals();
        self.fences.lapse(now);
        if std::mem::take(&mut self.upkeep.roster_is_news) {
            self.spread_roster(state);
        }
        self.tend_intake(state, now);
        self.tend_reuse(now);
        self.place_stuck_parents(state, now);
        self.twin_stragglers(state, now);
        self.share_news(now);
        self.consider_abdicating(state, now);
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

    fn expire_jobs(&mut self, state: &State, now: Instant) {
        let notes = &mut self.upkeep.finished_by;
        if notes.back().is_none_or(|&(at, _)| at + NOTE_FINISHED_EVERY <= now) {
            notes.push_back((now, state.ledger.finished_jobs()));
        }
        let Some(&(_, due)) = notes.front().filter(|(at, _)| *at + RETAIN_FOR <= now) else {
            return;
        };
        let finished_before = due.min(state.ledger.forgotten_jobs() + EXPIRE_STEP_JOBS);
        notes.pop_front_if(|_| finished_before == due);
        self.propose(vec![Command::Expire { finished_before }], Then::Nothing);
    }
}
