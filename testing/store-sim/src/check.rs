//! Follows every link from every job, pin and name, through what is really on the disks.
//!
//! Each record that a job or a pin reaches must be fsynced on two nodes, less those on which a fault
//! has destroyed a copy of its pack. One that a name reaches must be on one. None may be in a pack
//! that the catalog has collected, or among what it has pruned.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use kiln_catalog::{Answer, PackSummary, Query, UserPin};
use kiln_format::{Hash, Link};
use kiln_machine::{network::Machine, process::now};
use kiln_types::{Home, Object, PackId};

use crate::{
    drive::{DRIVES, Drive, Frame},
    shards::State,
};

/// What a check found, if no promise was broken.
#[derive(Default)]
pub struct Findings {
    /// What jobs and pins keep, unless faults have destroyed every copy of some part of it.
    pub readable: Vec<Object>,
    /// How many others they keep.
    pub destroyed_count: usize,
    /// A pack that they need, of which a fault has left one copy.
    pub unrepaired: Option<PackId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Keeper {
    JobOrPin,
    Name,
}

struct Checker<'a> {
    drives: &'a [Drive],
    copies: BTreeMap<PackId, Vec<(Machine, Arc<Frame>)>>,
    listed: &'a BTreeMap<PackId, PackSummary>,
    collected: &'a BTreeSet<PackId>,
    /// Whether each record is whole, once it has been checked.
    seen: BTreeMap<(PackId, Hash, Keeper), bool>,
    findings: Findings,
}

pub fn check(state: &State) -> Result<Findings> {
    let State { layout, calm_receipts, .. } = state;
    calm_receipts.iter().try_for_each(|holders| layout.check_apart(holders))?;
    let is_due = layout.is_mixed() && !layout.stops_writes() && now() > layout.calm_until;
    ensure!(!(is_due && calm_receipts.is_empty()), "nothing could be stored, with no fault");
    let (mut drives, mut copies) = (DRIVES.lock(), BTreeMap::<_, Vec<_>>::new());
    for (machine, drive) in drives.iter_mut().enumerate() {
        drive
            .copies()
            .into_iter()
            .for_each(|it| copies.entry(it.pack).or_default().push((machine, it)));
    }
    let (listed, pins) = (listed_packs(state), listed_pins(state));
    let mut checker = Checker {
        drives: &drives,
        copies,
        listed: &listed,
        collected: &state.collected,
        seen: BTreeMap::new(),
        findings: Findings::default(),
    };
    let names = listed.iter().flat_map(|(&pack, it)| {
        it.names.iter().chain(&it.superseded).map(move |&name| (name, pack))
    });
    let named = BTreeSet::from_iter(names.clone().map(|it| it.0));
    for (id, job) in &state.jobs {
        for object in &job.needed {
            let Home::Pack { pack, .. } = object.home else { continue };
            checker
                .check_kept(object.clone(), pack, Keeper::JobOrPin)
                .with_context(|| format!("job {id:?} needs {}", object.handle))?;
            ensure!(
                !job.is_finished || named.contains(&object.handle),
                "the result of job {id:?}, {}, has no name",
                object.handle
            );
        }
    }
    for (&(handle, user), _) in state.pins.iter().filter(|it| now() < *it.1) {
        let pin = pins.iter().find(|it| it.handle == handle && it.user.as_deref() == Some(user));
        let pack = pin
            .and_then(|it| it.pack)
            .with_context(|| format!("{user}'s pin on {handle} has gone"))?;
        checker
            .check_kept(handle.into(), pack, Keeper::JobOrPin)
            .with_context(|| format!("{user} has pinned {handle}"))?;
        ensure!(named.contains(&handle), "{user} has pinned {handle}, which has no name");
    }
    for (name, pack) in names {
        checker
            .is_whole(Link::root(name, pack), Keeper::Name)
            .with_context(|| format!("pack {pack} has the name {name}"))?;
    }
    listed.values().try_for_each(|it| checker.check_holders(it))?;
    Ok(checker.findings)
}

impl Checker<'_> {
    /// Reuse, repair and trimming go by the catalog, so a copy that it counts must be there.
    fn check_holders(&self, PackSummary { location, .. }: &PackSummary) -> Result<()> {
        for (machine, drive) in self.drives.iter().enumerate() {
            let counts =
                location.holders.iter().any(|it| it.is_sound() && Some(it.node) == drive.user);
            let is_there =
                self.copies.get(&location.pack).into_iter().flatten().any(|it| it.0 == machine);
            ensure!(
                !counts || is_there || drive.destroyed.contains(&location.pack),
                "the catalog counts a copy of pack {} that node {machine} lacks",
                location.pack
            );
        }
        Ok(())
    }

    fn check_kept(&mut self, object: Object, pack: PackId, keeper: Keeper) -> Result<()> {
        match self.is_whole(Link::root(object.handle, pack), keeper)? {
            true => self.findings.readable.push(object),
            false => self.findings.destroyed_count += 1,
        }
        Ok(())
    }

    /// Fails unless each record under `link` has enough copies, counting those that faults have destroyed.
    fn is_whole(&mut self, Link { pack, part, .. }: Link, keeper: Keeper) -> Result<bool> {
        if let Some(&is_whole) = self.seen.get(&(pack, part.hash, keeper)) {
            return Ok(is_whole);
        }
        let copies = self.copies.get(&pack).into_iter().flatten();
        let found = BTreeMap::from_iter(
            copies.filter_map(|(machine, it)| Some((*machine, it.records.get(&part.hash)?))),
        );
        let had_it = |(machine, drive): &(Machine, &Drive)| {
            found.contains_key(machine) || drive.destroyed.contains(&pack)
        };
        let count = self.drives.iter().enumerate().filter(had_it).count();
        let least = if keeper == Keeper::Name { 1 } else { 2 };
        ensure!(count >= least, "a record of pack {pack} is only on nodes {:?}", found.keys());
        let Some((number, links)) = found.values().next().map(|&it| it.clone()) else {
            return Ok(false);
        };
        if found.len() < 2 && keeper != Keeper::Name {
            self.findings.unrepaired = Some(pack);
        }
        match self.listed.get(&pack) {
            Some(summary) => ensure!(
                !summary.dropped().contains(number),
                "record {number} of pack {pack} has been pruned"
            ),
            None => ensure!(!self.collected.contains(&pack), "pack {pack} has been collected"),
        }
        let mut is_whole = true;
        for link in links {
            is_whole &= self.is_whole(link, keeper)?;
        }
        self.seen.insert((pack, part.hash, keeper), is_whole);
        Ok(is_whole)
    }
}

fn listed_packs(state: &State) -> BTreeMap<PackId, PackSummary> {
    let pages = state.catalogs.iter().map(|it| match it.query(Query::Scan { after: None }) {
        Answer::Scanned { packs, is_truncated: false } => packs,
        _ => panic!("a shard's packs take more than a page"),
    });
    pages.flatten().map(|it| (it.location.pack, it)).collect()
}

fn listed_pins(state: &State) -> Vec<UserPin> {
    let pages = state.catalogs.iter().map(|it| it.query(Query::UserPins { after: None }));
    pages.flat_map(|it| if let Answer::UserPins(pins) = it { pins } else { Vec::new() }).collect()
}

/// A pack that the catalog lists or that a disk has.
pub fn any_pack(state: &State) -> Option<PackId> {
    let stored = DRIVES.lock().iter_mut().flat_map(Drive::copies).map(|it| it.pack).next();
    listed_packs(state).into_keys().next().or(stored)
}

/// Ends every job and pin, as an operator could.
pub fn release_all(state: &mut State) {
    (state.jobs, state.pins) = Default::default();
    for UserPin { handle, .. } in listed_pins(state) {
        let unpin = kiln_catalog::Command::Unpin { handle, user: None, seen_version: u64::MAX };
        state.catalogs.iter_mut().for_each(|it| _ = it.apply(unpin.clone()));
    }
}
