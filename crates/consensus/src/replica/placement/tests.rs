//! Runs placement to its end on every small farm.

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Dead(usize),
    Drained(usize),
}

fn member(node: usize) -> RaftMember {
    let (address, machine) = (([10, 0, 0, node as u8], 1).into(), format!("m{node}"));
    RaftMember { node: NodeId((node as u64).to_le_bytes()), address, machine }
}

/// The racks of the voters that a shard ends with, if it begins on the first `count` of `racks`.
/// It checks that no change gives a rack a majority.
fn settle(racks: &str, count: usize, size: SizeRange, fault: Fault) -> String {
    let (mut voters, mut leader) = (Vec::from_iter(0..count), 0);
    let staying = (0..racks.len()).filter(|&it| fault != Fault::Drained(it));
    let is_divided = BTreeSet::from_iter(staying.clone().map(|it| &racks[it..=it])).len() > 1;
    let voter = |&node: &usize| Voter {
        id: node as u64,
        member: member(node),
        is_sound: fault != Fault::Dead(node),
        is_overdue: fault == Fault::Dead(node),
        vacancy: None,
        is_leaving: fault == Fault::Drained(node),
    };
    let mut was_spread = false;
    for _ in 0..20 {
        let placement = Placement {
            voters: voters.iter().map(voter).collect(),
            leader: leader as u64,
            hosts: staying.clone().filter(|&it| fault != Fault::Dead(it)).map(member).collect(),
            domains: racks.chars().enumerate().map(|it| (member(it.0).node, it.1.into())).collect(),
            is_divided,
            size,
            first_host: 0,
            failures: 0,
            may_grow: true,
        };
        let mut layout = Vec::from_iter(voters.iter().map(|&it| &racks[it..=it]));
        layout.sort();
        let is_spread = !is_divided || majority_domain(&layout).is_none();
        assert!(is_spread || !was_spread, "{count} of {racks} with {fault:?} came to {layout:?}");
        was_spread = is_spread;
        match placement.next_change() {
            Some(change) => {
                let before = voters.len();
                voters.retain(|&it| !change.leavers.contains(&(it as u64)));
                assert!(voters.len() >= 2 || before == 2, "{change:?} has too few witnesses");
                voters.extend(change.hosts.iter().map(|it| usize::from(it.node.0[0])));
            }
            None if placement.must_hand_over() && voters.len() > 1 => leader = voters[1],
            None => return layout.concat(),
        }
    }
    panic!("{count} of {racks} with {fault:?} keep changing");
}

#[test]
fn no_change_gives_a_rack_a_majority_and_any_majority_is_broken() {
    for node_count in 2..=7 {
        for number in 0..3usize.pow(node_count as u32 - 1) {
            let rack = |node: usize| ['a', 'b', 'c'][number * 3 / 3usize.pow(node as u32) % 3];
            let racks = String::from_iter((0..node_count).map(rack));
            for (count, adds) in (2..=node_count.min(6)).flat_map(|it| [(it, false), (it, true)]) {
                let size = SizeRange::new(count, adds);
                let layout = Vec::from_iter(settle(&racks, count, size, Fault::None).chars());
                assert!(number == 0 || majority_domain(&layout).is_none(), "{racks}: {layout:?}");
                for fault in [Fault::Dead(1), Fault::Drained(0), Fault::Drained(1)] {
                    settle(&racks, count, size, fault);
                }
            }
        }
    }
}

#[test]
fn two_racks_have_two_voters_each_or_else_one() {
    let size = SizeRange::new(3, true);
    for (racks, count, fault, expected) in [
        ("aab", 3, Fault::None, "ab"),
        ("aabb", 3, Fault::None, "aabb"),
        ("aaab", 3, Fault::None, "ab"),
        ("aabbb", 4, Fault::Dead(3), "aabb"),
        ("aabba", 4, Fault::Drained(3), "ab"),
        ("abcab", 3, Fault::Dead(2), "aabb"),
        ("abca", 3, Fault::Dead(2), "abc"),
        ("abca", 3, Fault::Drained(2), "ab"),
        ("aabbc", 4, Fault::None, "abc"),
        ("abaa", 2, Fault::Drained(1), "aaa"),
    ] {
        assert_eq!(settle(racks, count, size, fault), expected, "{racks} with {fault:?}");
    }
}
