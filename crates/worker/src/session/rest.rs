//! In a large farm most sessions have nothing to say, and their renewals would be most of a leader's work.
//!
//! So a session that has nothing of its shard *rests*. It renews only often enough
//! to keep its lease, and lets its permit lapse. Meanwhile the node sends its relay a pulse each second, and the
//! relay tells the leader. The session wakes when the leader has work for it, or it has other news than its load.

use std::time::Duration;

use kiln_protocol::{
    control::ControlRequest,
    session::{LONGEST_REST, RENEW_EVERY},
};
use kiln_types::NodeId;
use tokio::time::Instant;

use super::OpenSession;

pub(super) const PULSE_EVERY: Duration = RENEW_EVERY.saturating_mul(2);

impl OpenSession<'_> {
    /// Tells the leader that the renewal which has just been queued is the last for a while, if it may be.
    pub(super) fn begin_rest(&mut self) {
        if !self.may_rest() {
            return;
        }
        let (starts_seen, is_vouched_for) = (self.starts_seen, self.is_relayed);
        self.control.unsent.push(ControlRequest::Rest { starts_seen, is_vouched_for });
        // Shards take turns, so that the node always has a recent lease from some leader.
        let turn_count = LONGEST_REST.div_duration_f64(PULSE_EVERY) as u32;
        let offset = PULSE_EVERY * (u32::from(self.shard.0) % turn_count);
        let turn = self.shared.next_tick(LONGEST_REST) + offset;
        let is_past = turn > Instant::now() + LONGEST_REST;
        self.control.rests_until = Some(if is_past { turn - LONGEST_REST } else { turn });
    }

    /// Sends a pulse in place of the renewal that is due, if the session rests and still has nothing to say.
    pub(super) fn goes_on_resting(&mut self) -> bool {
        let is_in_time = self.control.rests_until.is_some_and(|until| Instant::now() < until);
        if !(is_in_time && self.silence.is_answered() && !self.has_news() && self.may_rest()) {
            return false;
        }
        self.silence.excuse();
        self.report_load();
        self.renewal.as_mut().reset(self.shared.next_tick(PULSE_EVERY));
        true
    }

    fn has_news(&mut self) -> bool {
        let Some(state) = self.shared.state.try_lock() else { return true };
        let load = state.load_for(self.shard, self.starts_seen);
        // Any frame makes the leader expect another within seconds, which only a relay's word can stand in for.
        self.vouch()
            || self.is_in_use(&state)
            || self.reported.is_none_or(|it| !self.is_relayed && it.load.is_outdated_by(&load))
            || self.shared.leaders.network().problems().list() != self.reported_problems
    }

    /// On a busy farm other shards' tasks change the load all the time. Saying so needs no permit, and so no grant.
    fn report_load(&mut self) {
        let Some(mut state) = self.shared.state.try_lock() else { return };
        let load = state.load_for(self.shard, self.starts_seen);
        if self.reported.is_some_and(|last| last.load.is_outdated_by(&load)) {
            let report = self.next_report(load, state.outbox(self.shard));
            self.control.unsent.extend(report.map(ControlRequest::Load));
        }
    }

    /// It sends the pulse, if that is needed. While a farm starts, its nodes rest before they have relays, so
    /// that those which have joined leave the leaders time for the rest.
    fn may_rest(&self) -> bool {
        let me = self.shared.config.info.node.id;
        self.shared.leaders.relays().is_some_and(|relays| match self.is_relayed {
            true => relays.pulse(self.leader.address, me.0),
            false => relays.is_wanted(),
        })
    }

    /// Tells the leader which nodes have sent this one a pulse. Returns whether any does, as they do to a relay.
    pub(super) fn vouch(&mut self) -> bool {
        let relays = self.shared.leaders.relays();
        let Some(names) = relays.and_then(|it| it.pulses_since(&mut self.pulses_seen)) else {
            return false;
        };
        // The connection's first frame must be the one that attaches it.
        if !names.is_empty() && self.reported.is_some() {
            self.control
                .send_at_once(ControlRequest::Pulses(names.into_iter().map(NodeId).collect()));
        }
        true
    }
}
