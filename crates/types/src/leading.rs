//! Matches shards to machines, so that each machine leads as few as its replicas allow.
//!
//! A shard can be led only where it has a replica. So a machine that leads two may have none that it
//! can pass straight to a machine that leads none, and a chain of moves is needed. The last link of a
//! shortest chain moves first. That leaves a shorter chain, so the moves end, and never overload a
//! machine on the way. When no chain is left, the spread is as even as it can be.

use std::collections::{BTreeMap, BTreeSet};

/// The machines of one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leading<'a> {
    /// Where it is led.
    pub leader: &'a str,
    /// Where it could be led.
    pub replicas: Vec<&'a str>,
}

/// Each move that would bring an even spread nearer, as a shard's index and a machine. Make one,
/// and then ask again.
pub fn moves_to_even_out<'a>(shards: &[Leading<'a>]) -> Vec<(usize, &'a str)> {
    let mut counts = BTreeMap::<_, usize>::new();
    shards.iter().for_each(|it| *counts.entry(it.leader).or_default() += 1);
    let count = |machine: &str| counts.get(machine).copied().unwrap_or(0);
    let moves = shards.iter().enumerate();
    let moves = Vec::from_iter(
        moves.flat_map(|(index, it)| it.replicas.iter().map(move |&to| (index, to))),
    );
    let is_from = |machines: &BTreeSet<&str>, index: usize| machines.contains(shards[index].leader);
    let shortest_chains_ends = |light: usize| {
        let mut reached =
            BTreeSet::from_iter(counts.keys().copied().filter(|it| count(it) >= light + 2));
        // Each pass lengthens the chains by one move.
        for length in 1.. {
            let next = Vec::from_iter(moves.iter().copied().filter(|it| is_from(&reached, it.0)));
            let ends = Vec::from_iter(next.iter().copied().filter(|it| count(it.1) <= light));
            let reached_count = reached.len();
            reached.extend(next.iter().map(|it| it.1));
            if !ends.is_empty() || reached.len() == reached_count {
                return (!ends.is_empty()).then_some((length, ends));
            }
        }
        None
    };
    let lights = BTreeSet::from_iter(moves.iter().map(|it| count(it.1)));
    let chains = Vec::from_iter(lights.into_iter().filter_map(shortest_chains_ends));
    let shortest = chains.iter().map(|it| it.0).min();
    chains.into_iter().filter(|it| Some(it.0) == shortest).flat_map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MACHINES: [&str; 4] = ["a", "b", "c", "d"];

    fn unevenness(leaders: impl Iterator<Item = &'static str> + Clone) -> usize {
        MACHINES
            .map(|it| leaders.clone().filter(|&leader| leader == it).count().pow(2))
            .iter()
            .sum()
    }

    /// Every way in which five shards can each have a leader and one more replica on four machines.
    #[test]
    fn any_order_of_moves_ends_in_the_most_even_spread() {
        let pairs = MACHINES.iter().flat_map(|&one| MACHINES.map(|other| [one, other]));
        let pairs = Vec::from_iter(pairs.filter(|[one, other]| one != other));
        for number in 0..pairs.len().pow(4) {
            let pair = |place| pairs[number / pairs.len().pow(place) % pairs.len()];
            let pairs = [0, 1, 2, 3, 4].map(pair);
            let choice = |bits: usize| (0..5).map(move |index| pairs[index][bits >> index & 1]);
            let best = (0..32).map(|bits| unevenness(choice(bits))).min();
            let mut shards = pairs.map(|it| Leading { leader: it[0], replicas: it.into() });
            for turn in 0.. {
                let moves = moves_to_even_out(&shards);
                let Some(&(index, to)) = moves.get((number + turn) % moves.len().max(1)) else {
                    break;
                };
                shards[index].leader = to;
                assert!(turn < 10, "the moves do not end: {pairs:?}");
            }
            assert_eq!(Some(unevenness(shards.iter().map(|it| it.leader))), best, "{pairs:?}");
        }
    }
}
