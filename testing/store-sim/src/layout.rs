//! Where a farm's nodes are, and which of them can keep copies.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use kiln_machine::network::Machine;

use crate::run::{PERIOD, pick};

/// Seeds from this one on have a [mixed](Layout::mixed) layout.
const FIRST_MIXED_SEED: u64 = 1_000_000;
/// By then every node has started, and has been told of all the others.
const WARM_UP: Duration = PERIOD.saturating_mul(3);
const CALM_LASTS: Duration = PERIOD.saturating_mul(25);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Keeper,
    Diskless,
    Transient,
    Draining,
    /// It has room, but every fsync fails.
    Broken,
}

#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub kind: Kind,
    /// The first node of the machine that it says it is on.
    pub host: Machine,
    pub rack: Option<&'static str>,
}

#[derive(Clone, Debug, Default)]
pub struct Layout {
    /// One for each node.
    pub places: Vec<Place>,
    /// Until then there is no fault, so nothing excuses copies that are too close together.
    pub calm_until: Duration,
}

impl Layout {
    pub fn random(seed: u64) -> Self {
        if seed >= FIRST_MIXED_SEED {
            return Self::mixed();
        }
        let alone = |host| Place { kind: Kind::Keeper, host, rack: None };
        Self { places: (0..rand::random_range(3..=6)).map(alone).collect(), ..Self::default() }
    }

    /// Three keepers in one rack, and more nodes of which at most one is a keeper.
    fn mixed() -> Self {
        use Kind::*;
        let (has_keeper, mut places) = (rand::random_bool(0.4), Vec::new());
        let kind = pick([Diskless, Diskless, Transient, Draining, Broken]).unwrap_or(Diskless);
        // A broken disk on the only other machine stops all writes, since copies never share a machine.
        let is_one_machine = (has_keeper || kind != Broken) && rand::random_ratio(1, 4);
        for node in 0..3 {
            let host = if is_one_machine { 0 } else { node };
            places.push(Place { kind: Keeper, host, rack: Some("first") });
        }
        // A second rack that counts but can keep nothing stops all writes, which leaves little to check.
        let would_stop = !has_keeper && matches!(kind, Diskless | Broken);
        let rack = Some(if would_stop && rand::random_ratio(3, 4) { "first" } else { "second" });
        for node in 3..if has_keeper { 5 } else { rand::random_range(7..=8) } {
            let kind = if has_keeper && node == 3 { Keeper } else { kind };
            places.push(Place { kind, host: if has_keeper { 3 } else { node }, rack });
        }
        Self { places, calm_until: CALM_LASTS }
    }

    pub fn is_mixed(&self) -> bool {
        !self.calm_until.is_zero()
    }

    /// Whether there was no fault, and every node knew the whole farm, from `start` to `end`.
    pub fn was_calm(&self, start: Duration, end: Duration) -> bool {
        WARM_UP < start && end < self.calm_until
    }

    /// Whether a second rack counts, but none of its nodes can keep a copy.
    pub fn stops_writes(&self) -> bool {
        let second = || self.places.iter().filter(|it| it.rack == Some("second"));
        second().any(|it| matches!(it.kind, Kind::Diskless | Kind::Broken))
            && second().all(|it| it.kind != Kind::Keeper)
    }

    /// Fails unless `holders` are in two racks and on two machines, where the keepers are.
    pub fn check_apart(&self, holders: &[Machine]) -> Result<()> {
        ensure!(!self.stops_writes(), "a result was stored in one rack of {:?}", self.places);
        let breadth = |places: Vec<&Place>| {
            let racks = BTreeSet::from_iter(places.iter().map(|it| it.rack));
            let hosts = BTreeSet::from_iter(places.iter().map(|it| it.host));
            (racks.len().min(2), hosts.len().min(2))
        };
        let possible = breadth(self.places.iter().filter(|it| it.kind == Kind::Keeper).collect());
        ensure!(
            breadth(holders.iter().map(|&it| &self.places[it]).collect()) == possible,
            "a result was stored on nodes {holders:?} alone, of {:?}",
            self.places
        );
        Ok(())
    }
}
