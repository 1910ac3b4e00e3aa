//! What operators have set while the cluster runs, and which shards have each limit's seats. It is replicated.
//!
//! Every shard has the users' shares. Only shard 0 has the limits, and it grants a seat only while fewer
//! than the limit's number have been granted and not given back. That is what bounds the whole cluster.

use crate::protocol::{MAX_LIMITS, MAX_SHARES, SeatReport, SeatTally, Setting, UserShare};
use crate::types::ShardId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
/// The most seats of one limit that one command grants.
const GRANT_STEP: u64 = 4_096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LiveSettings {
    /// Each with its version. Of two values that have the same, the greater counts.
    shares: BTreeMap<String, (u64, Option<UserShare>)>,
    limits: BTreeMap<String, SeatLimit>,
    /// The highest version of any setting.
    pub(crate) version: u64,
    /// How often a share has changed.
    pub(crate) share_changes: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SeatLimit {
    /// With its version, as a share is.
    seats: (u64, Option<u32>),
    shards: BTreeMap<ShardId, ShardSeats>,
    /// Shards take turns.
    last_served: u16,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct ShardSeats {
    tally: SeatTally,
    /// What [`SeatTally::granted`] must reach for all its waiting tasks to have seats. It is only a
    /// hint, since a shard gives back what it has no use for.
    wanted: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SettingsCommand {
    Change { setting: Setting, version: u64 },
    TradeSeats { from: ShardId, reports: Vec<SeatReport> },
}

impl LiveSettings {
    pub(crate) fn apply(&mut self, command: SettingsCommand) {
        match command {
            SettingsCommand::Change { setting, .. } if !self.has_room_for(&setting) => {}
            SettingsCommand::Change { setting, version } => {
                self.version = self.version.max(version);
                match setting {
                    Setting::Share { user, share } => {
                        let known = self.shares.entry(user).or_default();
                        *known = (version, share).max(*known);
                        self.share_changes += 1;
                    }
                    Setting::Limit { name, seats } => {
                        let limit = self.limits.entry(name).or_default();
                        limit.seats = (version, seats).max(limit.seats);
                    }
                }
            }
            SettingsCommand::TradeSeats { from, reports } => {
                for report in &reports {
                    self.limits
                        .get_mut(&report.name)
                        .into_iter()
                        .for_each(|it| it.trade(from, report));
                }
            }
        }
    }

    pub(crate) fn has_room_for(&self, setting: &Setting) -> bool {
        match setting {
            Setting::Share { user, .. } => {
                self.shares.len() < MAX_SHARES || self.shares.contains_key(user)
            }
            Setting::Limit { name, .. } => {
                self.limits.len() < MAX_LIMITS || self.limits.contains_key(name)
            }
        }
    }
}

impl ShardSeats {
    fn waiting(&self) -> u64 {
        self.wanted.saturating_sub(self.tally.granted)
    }
}

impl SeatLimit {
    fn taken(&self) -> u64 {
        self.shards.values().map(|it| it.tally.held()).fold(0, u64::saturating_add)
    }

    fn trade(&mut self, from: ShardId, report: &SeatReport) {
        let theirs = self.shards.entry(from).or_default();
        theirs.tally = theirs.tally.merged(report.tally);
        theirs.wanted = report.tally.granted.saturating_add(report.waiting);
        let free = self.seats.1.map_or(u64::MAX, |it| u64::from(it).saturating_sub(self.taken()));
        for _ in 0..free.min(GRANT_STEP) {
            let waiting = self.shards.iter_mut().filter(|(_, it)| it.waiting() > 0);
            let turn =
                |(shard, _): &(&ShardId, _)| shard.0.wrapping_sub(self.last_served).wrapping_sub(1);
            let Some((shard, next)) = waiting.min_by_key(turn) else { return };
            next.tally.granted += 1;
            self.last_served = shard.0;
        }
    }
}
