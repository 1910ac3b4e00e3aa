//! The catalog's rules, one at a time.

use kiln_types::{Handle, Incarnation, Kind, NodeId, NodeInfo, NodeRef, PackId};

use crate::*;

const PACK: PackId = PackId([1; 16]);
const HANDLE: Handle = Handle { kind: Kind::Blob, len_bytes: 9, hash: [9; 32] };

fn node(name: &str, machine: &str, incarnation: u64) -> NodeInfo {
    let (id, address) = (NodeId::from_name(name), ([127, 0, 0, 1], 1).into());
    NodeInfo {
        node: NodeRef { id, incarnation: Incarnation(incarnation), address },
        name: name.into(),
        machine: machine.into(),
        slots: 1,
        memory_bytes: 0,
        labels: Default::default(),
    }
}

fn add(holders: &[&NodeInfo]) -> Command {
    let facts = PackFacts { id: PACK, digest: [0; 16], copies: 2, refs: vec![], hooks: vec![7] };
    let holders = holders.iter().map(|info| info.node).collect();
    Command::Add(vec![Added { facts, holders, names: vec![] }])
}

fn is_short(catalog: &Catalog, up: &[&NodeInfo]) -> bool {
    let query = Query::Short { census: Census::of(up.iter().copied()), after: None };
    matches!(catalog.query(query), Answer::Short { packs, .. } if !packs.is_empty())
}

fn collect_at_next_round(catalog: &mut Catalog, between: Command) -> Reply {
    let Reply::Clock(since_ms) = catalog.apply(Command::Advance { period_ms: 10 }) else {
        panic!()
    };
    catalog.apply(between);
    catalog.apply(Command::Collect { packs: vec![PACK], since_ms })
}

#[test]
fn a_hold_before_collection_wins_and_one_after_it_fails() {
    let mut catalog = Catalog::default();
    catalog.apply(add(&[]));
    catalog.apply(Command::Name(vec![(HANDLE, PACK)]));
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
fn a_restarted_or_damaged_holder_counts_only_once_it_vouches_again() {
    let (a, b, b_again) = (node("a", "x", 1), node("b", "y", 1), node("b", "y", 2));
    let mut catalog = Catalog::default();
    catalog.apply(add(&[&a, &b]));
    assert!(!is_short(&catalog, &[&a, &b]));
    assert!(is_short(&catalog, &[&a, &b_again]));
    catalog.apply(add(&[&b_again]));
    catalog.apply(add(&[&b]));
    assert!(!is_short(&catalog, &[&a, &b_again]));
    catalog.apply(Command::Withdraw { pack: PACK, holder: a.node });
    assert!(is_short(&catalog, &[&a, &b_again]));
}

#[test]
fn copies_on_one_machine_are_enough_only_while_there_is_no_other() {
    let (a, b, c) = (node("a", "x", 1), node("b", "x", 1), node("c", "y", 1));
    let mut catalog = Catalog::default();
    catalog.apply(add(&[&a, &b]));
    assert!(!is_short(&catalog, &[&a, &b]));
    assert!(is_short(&catalog, &[&a, &b, &c]));
}

#[test]
fn a_timed_pin_lapses_but_never_shortens_a_lasting_one() {
    let mut catalog = Catalog::default();
    let lasting = Pin { handle: HANDLE, left_ms: None, packs: vec![] };
    let other = Handle { len_bytes: 1, ..HANDLE };
    catalog.apply(Command::Pin { pin: lasting.clone(), user: None });
    for handle in [HANDLE, other] {
        let pin = Pin { handle, left_ms: Some(5), packs: vec![] };
        catalog.apply(Command::Pin { pin, user: None });
    }
    catalog.apply(Command::Advance { period_ms: 10 });
    assert_eq!(catalog.query(Query::Pins { after: None }), Answer::Pins(vec![lasting]));
}

#[test]
fn a_holder_of_other_bytes_under_a_pack_s_id_is_told_to_delete_them_and_does_not_count() {
    let (a, b) = (node("a", "x", 1), node("b", "y", 1));
    let mut catalog = Catalog::default();
    catalog.apply(add(&[&a]));
    let Command::Add(mut impostor) = add(&[&b]) else { panic!() };
    impostor[0].facts.digest[0] = 1;
    assert_eq!(catalog.apply(Command::Add(impostor)), Reply::Packs(vec![PACK]));
    assert!(is_short(&catalog, &[&a, &b]));
}

#[test]
fn a_copy_is_released_only_once_holds_have_lapsed_and_never_by_counting_on_a_released_one() {
    let (a, b, c) = (node("a", "x", 1), node("b", "y", 1), node("c", "z", 1));
    let mut catalog = Catalog::default();
    let release = |catalog: &mut Catalog, holder: &NodeInfo, keepers: &[&NodeInfo]| {
        let (holder, keepers) = (holder.node.id, keepers.iter().map(|it| it.node).collect());
        catalog.apply(Command::Release { pack: PACK, holder, keepers }) == Reply::Packs(vec![PACK])
    };
    catalog.apply(add(&[&a, &b, &c]));
    for _ in 0..2 {
        assert!(!release(&mut catalog, &a, &[&b, &c]));
        catalog.apply(Command::Advance { period_ms: 10 });
    }
    assert!(!release(&mut catalog, &a, &[&b]) && !release(&mut catalog, &a, &[&a, &b]));
    assert!(release(&mut catalog, &a, &[&b, &c]));
    assert!(!release(&mut catalog, &b, &[&a, &c]));
    assert!(!is_short(&catalog, &[&a, &b, &c]));
}
