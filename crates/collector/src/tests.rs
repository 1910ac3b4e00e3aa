//! Compares plans over random graphs with a plain search, while nearly every page is swapped out.
#![allow(clippy::unwrap_used)]

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use kiln_catalog::{Exemption, Location, PackSummary, UserPin};
use kiln_protocol::{LiveObjectsPage, ObjectOwner};
use kiln_types::{Handle, Home, Object, ObjectKind, PackId};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::*;

const SHARD_COUNT: u16 = 3;
const SINCE_MS: [u64; 3] = [100; 3];

#[derive(Clone, Copy)]
enum TestDisk {
    Sound,
    Full,
    /// It says that it has written a page again, and keeps the first.
    Forgetful,
}

struct TestFile(TestDisk, BTreeMap<u64, Vec<u8>>);

impl Swap for TestDisk {
    fn create(&self) -> io::Result<Box<dyn SwapFile>> {
        Ok(Box::new(TestFile(*self, BTreeMap::new())))
    }
}

impl SwapFile for TestFile {
    fn read(&mut self, offset: u64, page: &mut [u8]) -> io::Result<()> {
        page.copy_from_slice(&self.1[&offset]);
        Ok(())
    }

    fn write(&mut self, offset: u64, page: &[u8]) -> io::Result<()> {
        match self.0 {
            TestDisk::Sound => _ = self.1.insert(offset, page.into()),
            TestDisk::Forgetful => _ = self.1.entry(offset).or_insert(page.into()),
            TestDisk::Full => return Err(io::ErrorKind::StorageFull.into()),
        }
        Ok(())
    }
}

#[derive(Default)]
struct Cluster {
    packs: BTreeMap<PackId, PackSummary>,
    needed: Vec<PackId>,
    spare: Vec<PackId>,
    pins: Vec<UserPin>,
}

const NAME: Handle = Handle { kind: ObjectKind::Tree, len_bytes: 1, hash: [7; 32] };

fn id(number: u8) -> PackId {
    PackId([number; 16])
}

impl Cluster {
    fn random(seed: u64, has_cycles: bool) -> Self {
        let (rng, mut cluster) = (&mut SmallRng::seed_from_u64(seed), Self::default());
        let ids = Vec::from_iter((0..1500).map(|_| PackId(rng.random())));
        for (place, &pack) in ids.iter().enumerate() {
            let (others, count) =
                (if has_cycles { &ids[..] } else { &ids[..place] }, rng.random_range(0..3));
            let refs = others
                .choose_multiple(rng, count)
                .copied()
                .chain((has_cycles && place % 50 == 0).then_some(pack));
            cluster.add(pack, rng.random_range(0..103), refs.collect());
        }
        [cluster.needed, cluster.spare] =
            [40, 40].map(|it| ids.choose_multiple(rng, it).copied().collect());
        cluster
    }

    fn add(&mut self, pack: PackId, held_ms: u64, refs: Vec<PackId>) -> &mut PackSummary {
        self.packs.entry(pack).or_insert(PackSummary {
            location: Location { pack, holders: Vec::new() },
            digest: pack.0,
            size_bytes: 1000,
            writer: Some("ada".into()),
            task: None,
            exemption: Exemption::None,
            is_upload: false,
            reused_by: None,
            refs,
            names: vec![NAME],
            superseded: Vec::new(),
            held_ms,
            pruning: None,
        })
    }

    fn reachable(&self, roots: impl IntoIterator<Item = PackId>) -> BTreeSet<PackId> {
        let (mut unvisited, mut reached) = (Vec::from_iter(roots), BTreeSet::new());
        while let Some(pack) = unvisited.pop() {
            if reached.insert(pack) {
                unvisited.extend(&self.packs[&pack].refs);
            }
        }
        reached
    }

    fn expected_garbage(&self) -> BTreeSet<PackId> {
        let held = self.packs.iter().filter(|it| it.1.held_ms >= SINCE_MS[0]).map(|it| it.0);
        let kept = self.reachable(held.chain(&self.needed).chain(&self.spare).copied());
        self.packs.keys().copied().filter(|it| !kept.contains(it)).collect()
    }

    fn scan(&self, disk: TestDisk) -> Result<Scan> {
        let mut census =
            Census::new(&Memory::new(8 * PAGE_BYTES, Box::new(disk), [1; 4]), SHARD_COUNT);
        let object =
            |&pack| Object { handle: NAME, home: Home::Pack { pack, holders: Vec::new() } };
        let [needed, spare] = [&self.needed, &self.spare].map(|it| it.iter().map(object).collect());
        let objects = vec![(ObjectOwner { user: "ada".into(), is_live: true }, needed)];
        census.add_jobs(LiveObjectsPage { objects, spare, ..LiveObjectsPage::default() })?;
        census.add_pins(self.pins.clone())?;
        census.add_packs(&Vec::from_iter(self.packs.values().cloned()))?;
        census.finish()
    }

    fn plan(&self, disk: TestDisk, before: &Self) -> Result<(Recount, Garbage)> {
        self.scan(disk)?.collect(&SINCE_MS, None, &mut before.scan(disk)?.live_packs()?)
    }

    fn garbage(&self) -> Garbage {
        self.plan(TestDisk::Sound, self).unwrap().1
    }

    /// Plays the catalog, in which `held` have been held since the scan. Returns what it collected.
    fn sweep(&self, garbage: Garbage, is_late: bool, held: &[PackId]) -> Result<BTreeSet<PackId>> {
        let (mut sweep, mut gone) = (garbage.sweep()?, BTreeSet::new());
        let mut named = BTreeSet::from_iter(self.packs.keys().copied());
        while let Some(step) = sweep.next_step(is_late)? {
            let (SweepStep::Unname(packs) | SweepStep::Collect(packs)) = &step;
            let (refused, done): (Vec<_>, Vec<_>) = packs.iter().partition(|it| held.contains(it));
            named.retain(|it| !done.contains(it));
            if let SweepStep::Unname(_) = step {
                sweep.on_held(&refused)?;
            } else {
                gone.extend(sweep.on_collected(&done)?.iter().map(|it| it.location.pack));
            }
            assert!(
                self.reachable(named.clone()).is_disjoint(&gone),
                "a name leads to a collected pack"
            );
        }
        Ok(gone)
    }
}

#[test]
fn exactly_what_nothing_reaches_is_collected_and_the_rest_is_paid_for() {
    for seed in 0..6 {
        let cluster = Cluster::random(seed, seed % 2 == 0);
        let (recount, garbage) = cluster.plan(TestDisk::Sound, &cluster).unwrap();
        assert_eq!(cluster.sweep(garbage, false, &[]).unwrap(), cluster.expected_garbage());
        let needed_bytes = 1000 * cluster.reachable(cluster.needed.clone()).len() as u64;
        assert_eq!(recount.into_figures()[0].1.usage.running_bytes, needed_bytes);
    }
}

#[test]
fn a_pack_that_is_held_during_a_sweep_stays_with_all_that_it_leads_to() {
    for seed in 0..6 {
        let cluster = Cluster::random(seed, seed % 2 == 0);
        let held = Vec::from_iter(cluster.expected_garbage().into_iter().step_by(20));
        let gone = cluster.sweep(cluster.garbage(), false, &held).unwrap();
        assert_eq!(gone, &cluster.expected_garbage() - &cluster.reachable(held));
    }
}

#[test]
fn a_late_sweep_of_a_long_chain_still_keeps_what_is_held() {
    let mut cluster = Cluster::default();
    (0..100).for_each(|it| _ = cluster.add(id(it), 0, Vec::from_iter(it.checked_sub(1).map(id))));
    assert_eq!(
        cluster.sweep(cluster.garbage(), true, &[id(9)]).unwrap(),
        (10..100).map(id).collect()
    );
}

#[test]
fn a_root_of_the_scan_before_survives_even_if_its_pack_was_not_listed_then() {
    let (mut cluster, before) =
        (Cluster::default(), Cluster { needed: vec![id(1)], ..Cluster::default() });
    (1..=2).for_each(|it| _ = cluster.add(id(it), 0, Vec::new()));
    let (_, garbage) = cluster.plan(TestDisk::Sound, &before).unwrap();
    assert_eq!(cluster.sweep(garbage, false, &[]).unwrap(), [id(2)].into());
}

#[test]
fn eviction_gives_up_the_older_half_of_the_spare_roots() {
    let mut cluster = Cluster { spare: (0..7).map(id).collect(), ..Cluster::default() };
    for (number, held_ms) in (0..).zip([90, 30, 0, 30, 30, 99, 10]) {
        cluster.add(id(number), held_ms, Vec::new());
    }
    let mut garbage = cluster.garbage();
    assert_eq!(garbage.evict().unwrap(), 4);
    assert_eq!(cluster.sweep(garbage, false, &[]).unwrap(), [1, 2, 3, 6].map(id).into());
}

#[test]
fn a_pin_needs_its_own_copy_and_one_that_still_has_the_name() {
    let pin =
        UserPin { handle: NAME, user: Some("ada".into()), pack: Some(id(1)), shared_bytes: 0 };
    let mut cluster = Cluster { pins: vec![pin], ..Cluster::default() };
    for number in 1..=4 {
        let PackSummary { names, superseded, .. } = cluster.add(id(number), 0, Vec::new());
        if number <= 2 {
            std::mem::swap(names, superseded);
        }
    }
    let (recount, garbage) = cluster.plan(TestDisk::Sound, &cluster).unwrap();
    assert_eq!(recount.into_figures()[0].1.usage.pinned_bytes, 2000);
    assert_eq!(cluster.sweep(garbage, false, &[]).unwrap(), [id(2)].into());
}

#[test]
fn a_full_disk_does_not_stop_collection() {
    let cluster = Cluster::random(0, false);
    let (_, garbage) = cluster.plan(TestDisk::Full, &cluster).unwrap();
    assert_eq!(cluster.sweep(garbage, false, &[]).unwrap(), cluster.expected_garbage());
}

#[test]
fn a_page_that_comes_back_stale_ends_the_plan() {
    let cluster = Cluster::random(0, false);
    assert!(matches!(cluster.plan(TestDisk::Forgetful, &cluster), Err(PlanError::Swap(_))));
}

#[test]
fn packs_that_come_out_of_order_end_the_plan() {
    let mut census = Census::new(&Memory::new(0, Box::new(TestDisk::Sound), [1; 4]), 1);
    let packs = Vec::from_iter(Cluster::random(0, false).packs.into_values().rev());
    assert!(matches!(census.add_packs(&packs), Err(PlanError::OutOfOrder(_))));
}

#[test]
fn what_a_live_job_takes_over_from_another_user_has_an_account_of_its_own() {
    let mut cluster = Cluster { needed: vec![id(1), id(2)], ..Cluster::default() };
    cluster.add(id(1), 0, Vec::new());
    cluster.add(id(2), 0, Vec::new()).writer = Some("bob".into());
    let scan = cluster.scan(TestDisk::Sound).unwrap();
    let (mut shares, reason) = (Shares::new(&scan), payer::ChargeReason::Running);
    shares.add(id(2), vec![(payer::Payer { reason, user: "ada".into() }, 700)]).unwrap();
    let figures = scan.recount(&SINCE_MS, Some(&shares)).unwrap().into_figures();
    let running =
        figures.iter().map(|(user, it)| (&**user, it.usage.running_bytes, it.leftover_bytes));
    assert_eq!(Vec::from_iter(running), [("ada", 1000, 0), ("ada+inherited", 700, 0)]);
}

#[test]
fn shares_from_before_a_job_was_deleted_do_not_charge_for_it_again() {
    let mut cluster = Cluster::default();
    cluster.add(id(1), 0, Vec::new());
    let scan = cluster.scan(TestDisk::Sound).unwrap();
    let (mut shares, reason) = (Shares::new(&scan), payer::ChargeReason::Finished);
    shares.add(id(1), vec![(payer::Payer { reason, user: "ada".into() }, 700)]).unwrap();
    let figures = scan.recount(&SINCE_MS, Some(&shares)).unwrap().into_figures();
    assert_eq!(figures.iter().map(|(_, it)| it.usage.total_bytes()).sum::<u64>(), 0);
}

#[test]
#[should_panic = "pages are in memory"]
fn the_collector_keeps_to_its_memory_while_its_disk_is_full() {
    let memory = Memory::new(8 * PAGE_BYTES, Box::new(TestDisk::Full), [1; 4]);
    let mut census = Census::new(&memory, SHARD_COUNT);
    census.add_packs(&Vec::from_iter(Cluster::random(0, false).packs.into_values())).unwrap();
    assert!(memory.page_count() <= 8, "{} pages are in memory", memory.page_count());
}

/// Each step waits for a holder, and nobody's records are pruned until the last has ended.
#[test]
#[should_panic = "steps in turn"]
fn one_deep_tree_holds_up_no_pruning_for_a_round_trip_at_each_level() {
    let mut cluster = Cluster { needed: vec![id(250)], ..Cluster::default() };
    for level in 0..=250_u8 {
        cluster.add(id(level), 0, Vec::from_iter(level.checked_sub(1).map(id))).names.clear();
    }
    let scan = cluster.scan(TestDisk::Sound).unwrap();
    let mut last = Condemnations::none(&scan.packs.memory);
    let (mut round, mut step_count) = (Compaction::new(scan, &mut last, false).unwrap(), 0);
    while let Some(CompactionStep::Trace(traces)) = round.next_step().unwrap() {
        step_count += 1;
        for trace in traces {
            let part = kiln_format::Part { hash: NAME.hash, len_bytes: 1 };
            let links = Vec::from_iter(trace.summary.refs.iter().map(|&it| (it, part)));
            let traced = TracedRecords { links, size_bytes: 1000, ..TracedRecords::default() };
            round.on_traced(trace, Some(vec![traced])).unwrap();
        }
    }
    assert!(step_count < 100, "it took {step_count} steps in turn");
}
