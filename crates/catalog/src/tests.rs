//! The catalog's rules, one at a time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kiln_types::{Handle, Incarnation, NodeId, NodeInfo, NodeRef, ObjectKind, PackId, RecordSet};

use crate::*;

const PACK: PackId = PackId([1; 16]);
const HANDLE: Handle = Handle { kind: ObjectKind::Blob, len_bytes: 9, hash: [9; 32] };

fn node(name: &str, machine: &str, incarnation: u64) -> NodeInfo {
    let (id, address) = (NodeId::from_name(name), ([127, 0, 0, 1], 1).into());
    NodeInfo {
        node: NodeRef { id, incarnation: Incarnation(incarnation), address },
        name: name.into(),
        machine: machine.into(),
        rack: None,
        is_transient: false,
        slots: 1,
        memory_bytes: 0,
        disk_bytes: 1,
        labels: Default::default(),
    }
}

fn add(holders: &[&NodeInfo]) -> Command {
    let facts = PackFacts {
        id: PACK,
        digest: [0; 16],
        copies: 2,
        size_bytes: 1,
        writer: None,
        task: None,
        refs: vec![],
        hooks: vec![7],
        dropped: Default::default(),
        is_upload: false,
    };
    let holders = holders.iter().map(|info| info.node).collect();
    Command::Add(vec![PackReport::unnamed(facts, holders)])
}

/// Has the holder itself report what [`add`] would, under a number above all before.
fn vouch_for(holder: &NodeInfo, added: Command, is_sound: bool) -> Command {
    static NUMBER: AtomicU64 = AtomicU64::new(1);
    let Command::Add(reports) = added else { panic!() };
    let copies = reports
        .into_iter()
        .map(|report| CopyReport { report, is_sound, is_restored: false })
        .collect();
    Command::Report { holder: holder.node, number: NUMBER.fetch_add(1, Relaxed), copies }
}

fn vouch(catalog: &mut Catalog, holders: &[&NodeInfo]) {
    holders.iter().for_each(|it| _ = catalog.apply(vouch_for(it, add(&[it]), true)));
}

fn advance(catalog: &mut Catalog) -> Reply {
    catalog.apply(Command::Advance { period_ms: 10, from_ms: catalog.clock_ms })
}

fn pin_now(pin: Pin, user: Option<String>) -> Command {
    Command::Pin { pin, user, seen_version: u64::MAX, claim: None }
}

fn is_short(catalog: &Catalog, up: &[&NodeInfo]) -> bool {
    let query = Query::Short { live_nodes: LiveNodes::of(up.iter().copied()), after: None };
    matches!(catalog.query(query), Answer::Short { packs, .. } if !packs.is_empty())
}

fn collect_at_next_round(catalog: &mut Catalog, between: Command) -> Reply {
    let Reply::Clock(since_ms) = advance(catalog) else { panic!() };
    catalog.apply(between);
    catalog.apply(Command::Collect { packs: vec![PACK], since_ms })
}

#[test]
fn a_hold_before_collection_wins_and_one_after_it_fails() {
    let mut catalog = Catalog::default();
    catalog.apply(add(&[]));
    catalog.apply(Command::Name(vec![(HANDLE, PACK)], kiln_types::HoldEpoch(u64::MAX)));
    let hold = Command::Hold(vec![PACK]);
    assert_eq!(collect_at_next_round(&mut catalog, hold.clone()), Reply::Packs(vec![]));
    // A holder's repeated report is no reason to keep a pack.
    assert_eq!(collect_at_next_round(&mut catalog, add(&[])), Reply::Packs(vec![PACK]));
    assert_eq!(catalog.apply(hold), Reply::Held { missing: vec![PACK], valid_ms: 10 });
    assert_eq!(catalog.apply(add(&[])), Reply::Packs(vec![PACK]));
    assert_eq!(catalog.query(Query::Named(HANDLE)), Answer::Locations(vec![]));
    assert!(catalog.packs.is_empty() && catalog.names.is_empty() && catalog.hooks.is_empty());
}

#[test]
fn a_lookup_before_a_pack_is_unnamed_wins_and_one_after_it_fails() {
    let mut catalog = Catalog::default();
    catalog.apply(add(&[]));
    catalog.apply(Command::Name(vec![(HANDLE, PACK)], kiln_types::HoldEpoch(u64::MAX)));
    let lookup = Command::HoldParts { parts: vec![(PACK, PackPart::Name(HANDLE))], user: None };
    let unname = |since_ms| Command::Unname { packs: vec![PACK], since_ms };
    advance(&mut catalog);
    catalog.apply(lookup.clone());
    assert_eq!(catalog.apply(unname(10)), Reply::Packs(vec![PACK]));
    assert_eq!(catalog.apply(lookup.clone()), Reply::Held { missing: vec![], valid_ms: 10 });
    assert_eq!(catalog.apply(unname(20)), Reply::Packs(vec![]));
    assert_eq!(catalog.apply(lookup), Reply::Held { missing: vec![PACK], valid_ms: 10 });
}

#[test]
fn a_restarted_or_damaged_holder_counts_only_once_it_reports_its_copy_again() {
    let (a, b, b_again) = (node("a", "x", 1), node("b", "y", 1), node("b", "y", 2));
    let mut catalog = Catalog::default();
    vouch(&mut catalog, &[&a, &b]);
    assert!(!is_short(&catalog, &[&a, &b]));
    assert!(is_short(&catalog, &[&a, &b_again]));
    vouch(&mut catalog, &[&b_again]);
    vouch(&mut catalog, &[&b]);
    assert!(!is_short(&catalog, &[&a, &b_again]));
    catalog.apply(vouch_for(&a, add(&[&a]), false));
    assert!(is_short(&catalog, &[&a, &b_again]));
}

#[test]
fn copies_on_one_machine_are_enough_only_while_there_is_no_other() {
    let (a, b, c) = (node("a", "x", 1), node("b", "x", 1), node("c", "y", 1));
    let mut catalog = Catalog::default();
    vouch(&mut catalog, &[&a, &b]);
    assert!(!is_short(&catalog, &[&a, &b]));
    assert!(is_short(&catalog, &[&a, &b, &c]));
}

#[test]
fn a_timed_pin_lapses_but_never_shortens_a_lasting_one() {
    let mut catalog = Catalog::default();
    let lasting = Pin {
        handle: HANDLE,
        left_ms: None,
        packs: vec![],
        shared_bytes: 0,
        note: Default::default(),
    };
    let other = Handle { len_bytes: 1, ..HANDLE };
    catalog.apply(pin_now(lasting.clone(), None));
    for handle in [HANDLE, other] {
        let pin = Pin {
            handle,
            left_ms: Some(5),
            packs: vec![],
            shared_bytes: 0,
            note: Default::default(),
        };
        catalog.apply(pin_now(pin, None));
    }
    // They may have been made at the very end of the first period.
    advance(&mut catalog);
    assert_eq!(catalog.pins.len(), 2);
    advance(&mut catalog);
    assert_eq!(catalog.query(Query::Pins { user: None, after: None }), Answer::Pins(vec![lasting]));
}

#[test]
fn a_holder_of_other_bytes_under_a_pack_s_id_is_told_to_delete_them_and_does_not_count() {
    let (a, b) = (node("a", "x", 1), node("b", "y", 1));
    let mut catalog = Catalog::default();
    vouch(&mut catalog, &[&a]);
    let Command::Add(mut impostor) = add(&[&b]) else { panic!() };
    impostor[0].facts.digest[0] = 1;
    let orders = CopyOrders { delete: vec![PACK], prune: vec![] };
    assert_eq!(catalog.apply(vouch_for(&b, Command::Add(impostor), true)), Reply::Orders(orders));
    assert!(is_short(&catalog, &[&a, &b]));
}

#[test]
fn a_copy_is_released_only_once_holds_have_lapsed_and_never_by_counting_on_a_released_one() {
    let (a, b, c) = (node("a", "x", 1), node("b", "y", 1), node("c", "z", 1));
    let mut catalog = Catalog::default();
    let release = |catalog: &mut Catalog, holder: &NodeInfo, remaining: &[&NodeInfo]| {
        let Command::Report { holder, number, .. } = vouch_for(holder, add(&[]), true) else {
            panic!()
        };
        let remaining = remaining.iter().map(|it| it.node).collect();
        catalog.apply(Command::Release { pack: PACK, holder, number, remaining })
            == Reply::Packs(vec![PACK])
    };
    vouch(&mut catalog, &[&a, &b, &c]);
    for _ in 0..2 {
        assert!(!release(&mut catalog, &a, &[&b, &c]));
        advance(&mut catalog);
    }
    assert!(!release(&mut catalog, &a, &[&b]) && !release(&mut catalog, &a, &[&a, &b]));
    assert!(release(&mut catalog, &a, &[&b, &c]));
    assert!(!release(&mut catalog, &b, &[&a, &c]));
    assert!(!is_short(&catalog, &[&a, &b, &c]));
}

fn numbered(number: usize) -> [u8; 32] {
    std::array::from_fn(|at| number.to_be_bytes().get(at).copied().unwrap_or(0))
}

#[test]
fn no_question_about_heavy_packs_gets_a_heavy_answer() {
    let mut catalog = Catalog::default();
    let pack = |number| PackId(std::array::from_fn(|at| numbered(number)[at]));
    for number in 0..200 {
        let refs = (0..1024).map(pack).collect();
        let facts = PackFacts {
            id: pack(number),
            digest: [0; 16],
            copies: 2,
            size_bytes: 1,
            writer: None,
            task: None,
            refs,
            hooks: vec![],
            dropped: Default::default(),
            is_upload: false,
        };
        let name_count = if number < 3 { 8000 } else { 0 };
        let names = (0..name_count).map(|it| Handle { hash: numbered(it), ..HANDLE }).collect();
        catalog
            .apply(Command::Add(vec![PackReport { names, ..PackReport::unnamed(facts, vec![]) }]));
    }
    let same = Query::Inspect(vec![pack(0); 100]);
    for query in [same, Query::Inspect((0..200).map(pack).collect()), Query::Scan { after: None }] {
        let Answer::Scanned { packs: page, .. } = catalog.query(query) else { panic!() };
        let size_bytes: usize =
            page.iter().map(|it| 16 * it.refs.len() + 48 * it.names.len()).sum();
        assert!((1..1 << 20).contains(&size_bytes), "{size_bytes}");
    }
}

#[test]
fn one_user_can_have_only_so_many_pins_and_gets_them_back_as_they_end() {
    let mut catalog = Catalog::default();
    let handle = |number| Handle { hash: numbered(number), ..HANDLE };
    let pin = |number, user: &str| {
        let pin = Pin {
            handle: handle(number),
            left_ms: Some(5),
            packs: vec![],
            shared_bytes: 0,
            note: Default::default(),
        };
        pin_now(pin, Some(user.into()))
    };
    let limit = pins::MAX_USER_PINS;
    for _ in 0..2 {
        assert!((0..limit).all(|it| catalog.apply(pin(it, "mallory")) == Reply::Done));
        assert_eq!(catalog.apply(pin(limit, "mallory")), Reply::Denied);
        assert_eq!(catalog.apply(pin(0, "mallory")), Reply::Done, "it only renews");
        assert_eq!(catalog.apply(pin(limit, "alice")), Reply::Done);
        catalog.apply(Command::Unpin { handle: handle(0), user: None, seen_version: u64::MAX });
        assert_eq!(catalog.apply(pin(limit, "mallory")), Reply::Done);
        (0..2).for_each(|_| _ = advance(&mut catalog));
    }
}

#[test]
fn copies_past_the_third_cost_their_writer_more_and_those_of_repair_do_not() {
    let mut catalog = Catalog::default();
    let mut cost_after = |names: std::ops::Range<u32>, writer: Option<&str>| {
        for name in names {
            let Command::Add(mut added) = add(&[&node(&name.to_string(), "m", 1)]) else {
                panic!()
            };
            (added[0].facts.size_bytes, added[0].facts.writer) = (300, writer.map(Into::into));
            (0..2).for_each(|_| _ = catalog.apply(Command::Add(added.clone())));
        }
        let Answer::Scanned { packs, .. } = catalog.query(Query::Inspect(vec![PACK])) else {
            panic!()
        };
        packs[0].size_bytes
    };
    assert_eq!(cost_after(0..3, Some("mallory")), 300);
    assert_eq!(cost_after(3..6, None), 300);
    assert_eq!(cost_after(6..33, Some("mallory")), 3_000);
}

fn records(numbers: &[u16]) -> RecordSet {
    numbers.iter().copied().collect()
}

fn unused(seen_round: u64, numbers: &[u16]) -> Vec<UnusedParts> {
    let parts = PackParts { records: records(numbers), names: Vec::new() };
    vec![UnusedParts { pack: PACK, seen_round, parts }]
}

/// Returns whether it was held.
fn hold_part(catalog: &mut Catalog, part: PackPart) -> bool {
    let reply = catalog.apply(Command::HoldParts { parts: vec![(PACK, part)], user: None });
    matches!(reply, Reply::Held { missing, .. } if missing.is_empty())
}

fn summary(catalog: &Catalog) -> PackSummary {
    let Answer::Scanned { packs: mut page, .. } = catalog.query(Query::Scan { after: None }) else {
        panic!()
    };
    page.remove(0)
}

#[test]
fn a_hold_before_pruning_wins_and_one_after_it_fails() {
    let mut catalog = Catalog::default();
    catalog.apply(add(&[]));
    catalog.apply(Command::Condemn { unused: unused(0, &[1, 2]), round: 7 });
    assert!(hold_part(&mut catalog, PackPart::Records(records(&[0, 1]))));
    assert_eq!(catalog.apply(Command::Prune(unused(7, &[0, 1, 2]))), Reply::Packs(vec![PACK]));
    assert_eq!(summary(&catalog).dropped(), records(&[2]));
    assert!(hold_part(&mut catalog, PackPart::Records(records(&[0, 1]))));
    assert!(!hold_part(&mut catalog, PackPart::Records(records(&[1, 2]))));
    assert!(!hold_part(&mut catalog, PackPart::All));
}

#[test]
fn no_repeated_or_delayed_command_undoes_a_rescue() {
    let mut catalog = Catalog::default();
    catalog.apply(add(&[]));
    let first = Command::Condemn { unused: unused(0, &[1]), round: 7 };
    catalog.apply(first.clone());
    hold_part(&mut catalog, PackPart::All);
    let (prune, again) = (unused(7, &[1]), Command::Condemn { unused: unused(7, &[1]), round: 8 });
    for command in [first, Command::Prune(prune.clone()), again, Command::Prune(prune)] {
        catalog.apply(command);
    }
    assert!(summary(&catalog).dropped().is_empty());
}

#[test]
fn a_copy_that_lacks_more_than_it_should_is_kept_and_counts_only_if_it_was_listed() {
    let (mut catalog, [listed, other]) =
        (Catalog::default(), ["a", "b"].map(|it| node(it, "m", 1)));
    vouch(&mut catalog, &[&listed]);
    for (holder, dropped) in [(&other, records(&[])), (&listed, records(&[3]))] {
        let Command::Add(mut added) = add(&[holder]) else { panic!() };
        added[0].facts.dropped = records(&[3]);
        let reply = catalog.apply(vouch_for(holder, Command::Add(added), true));
        assert_eq!(reply, Reply::Orders(CopyOrders::default()));
        let summary = summary(&catalog);
        let counted = summary.location.holders.iter().filter(|it| it.is_sound()).map(|it| it.node);
        assert_eq!((summary.dropped(), Vec::from_iter(counted)), (dropped, vec![listed.node]));
    }
}

#[test]
fn a_pack_that_is_restored_from_an_archive_is_listed_although_it_has_just_been_collected() {
    let (mut catalog, a) = (Catalog::default(), node("a", "x", 1));
    vouch(&mut catalog, &[&a]);
    catalog.apply(Command::Collect { packs: vec![PACK], since_ms: u64::MAX });
    for is_restored in [false, true] {
        let mut report = vouch_for(&a, add(&[&a]), true);
        let Command::Report { copies, .. } = &mut report else { panic!() };
        copies[0].is_restored = is_restored;
        catalog.apply(report);
        assert_eq!(catalog.pack_count(), usize::from(is_restored));
    }
}

#[test]
fn a_rescue_that_comes_between_a_scan_and_the_next_condemnation_is_seen_by_one_scan() {
    let mut catalog = Catalog::default();
    catalog.apply(add(&[]));
    catalog.apply(Command::Condemn { unused: unused(0, &[1]), round: 7 });
    catalog
        .apply(Command::HoldParts { parts: vec![(PACK, PackPart::All)], user: Some("eve".into()) });
    for (round, is_seen) in [(8, true), (9, false)] {
        catalog.apply(Command::Condemn { unused: unused(round - 1, &[1]), round });
        assert_eq!(summary(&catalog).pruning.unwrap().rescues().contains_key("eve"), is_seen);
    }
}

#[test]
fn a_machine_that_names_two_racks_is_not_a_second_rack_for_repair() {
    let racked =
        |name, machine, rack: &str| NodeInfo { rack: Some(rack.into()), ..node(name, machine, 1) };
    let [x, m1, m2, z] = [("x", "x", "a"), ("m1", "m", "a"), ("m2", "m", "b"), ("z", "z", "b")]
        .map(|(name, machine, rack)| racked(name, machine, rack));
    let mut catalog = Catalog::default();
    vouch(&mut catalog, &[&x, &m2]);
    assert!(is_short(&catalog, &[&x, &m1, &m2, &z]));
    assert!(!is_short(&catalog, &[&x, &m2, &z]));
}

#[test]
fn another_s_word_lists_a_copy_but_neither_makes_it_count_nor_prunes_the_pack() {
    let (mut catalog, a, b) = (Catalog::default(), node("a", "x", 1), node("b", "y", 1));
    vouch(&mut catalog, &[&a]);
    catalog.apply(add(&[&a, &b]));
    let holders = summary(&catalog).location.holders;
    assert!(holders.len() == 2 && is_short(&catalog, &[&a, &b]));
    assert!(LiveNodes::of([&a, &b]).lapsed(&holders).is_empty(), "it is merely new");
    let Command::Add(mut pruned) = add(&[&b]) else { panic!() };
    pruned[0].facts.dropped = records(&[3]);
    catalog.apply(vouch_for(&b, Command::Add(pruned), true));
    assert!(summary(&catalog).dropped().is_empty() && is_short(&catalog, &[&a, &b]));
}

fn vouch_for_pruned(catalog: &mut Catalog, holder: &NodeInfo) {
    let Command::Add(mut pruned) = add(&[holder]) else { panic!() };
    pruned[0].facts.dropped = records(&[3]);
    catalog.apply(vouch_for(holder, Command::Add(pruned), true));
}

#[test]
fn a_pruned_copy_on_an_old_disk_has_no_other_holder_prune_its_own() {
    let (mut catalog, a, b) = (Catalog::default(), node("a", "x", 1), node("b", "y", 1));
    let a_on_old_disk = node("a", "x", 2);
    vouch(&mut catalog, &[&a, &b]);
    // A copy that is unreadable for now may be the one that has those records.
    for is_sound in [true, false, true] {
        vouch_for_pruned(&mut catalog, &a_on_old_disk);
        let reply = catalog.apply(vouch_for(&b, add(&[&b]), is_sound));
        assert_eq!(reply, Reply::Orders(CopyOrders::default()));
    }
    assert!(is_short(&catalog, &[&a_on_old_disk, &b]));
    // Once it has been repaired, what it lacked no longer counts against the pack.
    vouch(&mut catalog, &[&node("a", "x", 3)]);
    vouch_for_pruned(&mut catalog, &node("b", "y", 2));
    assert!(summary(&catalog).dropped().is_empty());
}

#[test]
fn a_pruning_that_the_catalog_forgot_is_recorded_once_no_holder_has_more() {
    let (mut catalog, a, b) = (Catalog::default(), node("a", "x", 1), node("b", "y", 1));
    vouch(&mut catalog, &[&a, &b]);
    vouch_for_pruned(&mut catalog, &a);
    let Command::Add(mut more_pruned) = add(&[&b]) else { panic!() };
    more_pruned[0].facts.dropped = records(&[3, 4]);
    catalog.apply(vouch_for(&b, Command::Add(more_pruned), true));
    assert!(summary(&catalog).dropped() == records(&[3]), "a still has the other");
    [&b, &a].into_iter().for_each(|it| vouch_for_pruned(&mut catalog, it));
    assert!(summary(&catalog).dropped() == records(&[3]) && !is_short(&catalog, &[&a, &b]));
}

#[test]
fn a_copy_that_lacks_too_much_is_listed_so_that_its_node_can_be_drained() {
    let (mut catalog, a, b) = (Catalog::default(), node("a", "x", 1), node("b", "y", 1));
    vouch(&mut catalog, &[&a]);
    vouch_for_pruned(&mut catalog, &b);
    assert!(
        summary(&catalog).location.holders.iter().any(|it| it.node == b.node && !it.is_sound())
    );
}

#[test]
fn a_command_that_is_older_than_the_unpins_that_are_remembered_is_refused() {
    let mut catalog = Catalog::default();
    let unpin = |handle, seen_version| Command::Unpin { handle, user: None, seen_version };
    for number in 0..=pins::MAX_UNPINS {
        catalog.apply(unpin(Handle { hash: numbered(number), ..HANDLE }, u64::MAX));
    }
    let handle = Handle { hash: numbered(0), ..HANDLE };
    let pin =
        Pin { handle, left_ms: None, packs: vec![], shared_bytes: 0, note: Default::default() };
    let late = Command::Pin { pin, user: Some("eve".into()), seen_version: 0, claim: None };
    assert_eq!(
        [late, unpin(handle, 0)].map(|it| catalog.apply(it)),
        [Reply::Outdated, Reply::Outdated]
    );
}

#[test]
fn a_name_is_refused_once_the_epoch_of_its_holds_has_been_closed() {
    let (mut catalog, [old, new]) = (Catalog::default(), [1, 2].map(kiln_types::HoldEpoch));
    catalog.apply(add(&[]));
    catalog.apply(Command::CloseEpochsBefore(new));
    // A late copy of an earlier command opens nothing again.
    catalog.apply(Command::CloseEpochsBefore(old));
    assert_eq!(catalog.apply(Command::Name(vec![(HANDLE, PACK)], old)), Reply::Lapsed);
    assert!(catalog.names.is_empty());
    catalog.apply(Command::Name(vec![(HANDLE, PACK)], new));
    assert!(!catalog.names.is_empty());
}

#[test]
fn a_report_names_nothing_that_may_have_lost_a_part() {
    let Command::Add(reports) = add(&[]) else { panic!() };
    let whole = PackReport { names: vec![HANDLE], ..reports[0].clone() };
    let (mut borrowing, mut pruned) = (whole.clone(), whole.clone());
    borrowing.facts.refs.push(PackId([2; 16]));
    pruned.facts.dropped.insert(0);
    for (report, is_named) in [(whole, true), (borrowing, false), (pruned, false)] {
        let mut catalog = Catalog::default();
        catalog.apply(Command::Add(vec![report]));
        assert_eq!(!catalog.names.is_empty(), is_named);
    }
}

#[test]
fn a_report_that_outlives_the_memory_of_its_packs_collection_names_nothing() {
    let Command::Add(reports) = add(&[]) else { panic!() };
    let report = PackReport {
        names: vec![HANDLE],
        held: Some(kiln_types::HoldEpoch(1)),
        ..reports[0].clone()
    };
    let copies = vec![CopyReport { report: report.clone(), is_sound: true, is_restored: false }];
    let own = Command::Report { holder: node("a", "x", 1).node, number: 1, copies };
    for late in [Command::Add(vec![report.clone()]), own] {
        let mut catalog = Catalog::default();
        catalog.apply(Command::Add(vec![report.clone()]));
        assert!(!catalog.names.is_empty());
        catalog.apply(Command::CloseEpochsBefore(kiln_types::HoldEpoch(2)));
        catalog.apply(Command::Collect { packs: vec![PACK], since_ms: u64::MAX });
        (0..=COLLECTED_PERIODS).for_each(|_| _ = advance(&mut catalog));
        catalog.apply(late);
        assert!(catalog.collected.is_empty() && catalog.names.is_empty());
    }
}

#[test]
fn many_recent_copies_on_the_same_nodes_do_not_hide_an_older_one_elsewhere() {
    let (mut catalog, a, b) = (Catalog::default(), node("a", "x", 1), node("b", "y", 1));
    for number in 0..20 {
        let Command::Add(mut reports) = add(&[if number == 0 { &a } else { &b }]) else { panic!() };
        (reports[0].facts.id, reports[0].names) = (PackId([number; 16]), vec![HANDLE]);
        catalog.apply(Command::Add(reports));
        advance(&mut catalog);
    }
    let Answer::Locations(found) = catalog.query(Query::Named(HANDLE)) else { panic!() };
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.pack.0[0])), [19, 18, 17, 16, 0]);
}

#[test]
fn a_pack_is_readable_while_a_holder_that_has_yet_to_report_it_is_up() {
    let (mut catalog, a, b) = (Catalog::default(), node("a", "x", 1), node("b", "y", 1));
    catalog.apply(vouch_for(&a, add(&[&a, &b]), true));
    for (up, unreadable) in [(b, 0), (node("b", "y", 2), 1), (node("c", "z", 1), 1)] {
        let [live_nodes, readable] = [(); 2].map(|()| LiveNodes::of([&up]).into());
        let answer = catalog.query(Query::CountShort { live_nodes, readable, after: None });
        let Answer::Counts { counts, .. } = answer else { panic!() };
        assert_eq!(counts.unreadable, unreadable, "{up:?}");
    }
}
