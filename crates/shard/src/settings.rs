//! What operators have set while the cluster runs, and which shards have each limit's seats. It is replicated.
//!
//! Every shard has the users' shares. Only shard 0 has the limits, and it grants a seat only while fewer
//! than the limit's number have been granted and not given back. That is what bounds the whole cluster.

use std::collections::BTreeMap;

use kiln_protocol::settings::{
    LimitUse, MAX_LIMITS, MAX_SHARES, SeatReport, SeatTally, Setting, UserShare,
};
use kiln_scheduler::Policy;
use kiln_types::ShardId;
use serde::{Deserialize, Serialize};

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

    /// Whether committing `report` would change anything. Most come from shards that only wait.
    pub(crate) fn is_news(&self, from: ShardId, report: &SeatReport) -> bool {
        self.limits.get(&report.name).is_some_and(|before| {
            let mut after = before.clone();
            after.trade(from, report);
            after != *before
        })
    }

    pub(crate) fn tally(&self, limit: &str, shard: ShardId) -> Option<SeatTally> {
        Some(self.limits.get(limit)?.shards.get(&shard).map(|it| it.tally).unwrap_or_default())
    }

    /// Whether an operator has given `user` a share, and not reset it.
    pub(crate) fn has_share(&self, user: &str) -> bool {
        self.shares.get(user).is_some_and(|it| it.1.is_some())
    }

    /// The `configured` shares, with those that have been set since in their place.
    pub(crate) fn policy(&self, configured: &Policy) -> Policy {
        let set = self.shares.iter().filter_map(|(user, it)| Some((user.clone(), it.1?)));
        configured.clone().into_iter().chain(set).collect()
    }

    pub(crate) fn limits(&self) -> BTreeMap<String, LimitUse> {
        let describe = |limit: &SeatLimit| LimitUse {
            seats: limit.seats.1,
            taken: limit.taken(),
            waiting: limit.shards.values().map(ShardSeats::waiting).fold(0, u64::saturating_add),
        };
        self.limits.iter().map(|(name, limit)| (name.clone(), describe(limit))).collect()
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

#[test]
fn late_and_repeated_reports_never_grant_more_seats_than_the_limit() {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    let (mut rng, mut settings) = (StdRng::seed_from_u64(1), LiveSettings::default());
    let setting = Setting::Limit { name: "bake".into(), seats: Some(2) };
    settings.apply(SettingsCommand::Change { setting, version: 1 });
    let (mut tallies, mut sent) = ([SeatTally::default(); 3], Vec::new());
    for _ in 0..3_000 {
        let from = ShardId(rng.random_range(0..3));
        let tally = &mut tallies[usize::from(from.0)];
        tally.returned += rng.random_range(0..=tally.held());
        let reports = vec![SeatReport { name: "bake".into(), tally: *tally, waiting: 5 }];
        sent.push(SettingsCommand::TradeSeats { from, reports });
        for command in [sent.choose(&mut rng), sent.last()] {
            settings.apply(command.unwrap().clone());
        }
        *tally = tally.merged(settings.tally("bake", from).unwrap());
        assert!(tallies.iter().map(|it| it.held()).sum::<u64>() <= 2);
    }
    assert!(tallies.iter().all(|it| it.returned > 200), "{tallies:?}");
}
