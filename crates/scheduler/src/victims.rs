//! Says whether a task could preempt on any node, without looking at each.
//!
//! A large job that has the whole farm asks this in every round of placement, and the answer is no.

use std::{cmp::Reverse, collections::BTreeMap};

use kiln_protocol::session::FairShareRank;
use kiln_types::{NodeId, Priority};

/// The job that each node would preempt first, by that job's user.
#[derive(Default)]
pub(crate) struct Victims(BTreeMap<u64, UserVictims>);

/// Each map ends with the job that is easiest to preempt, in the order of [`FairShareRank::preempts`].
#[derive(Default)]
struct UserVictims {
    for_own_jobs: BTreeMap<(Reverse<Priority>, u32, NodeId), FairShareRank>,
    for_other_users: BTreeMap<(Reverse<i32>, u64, u32, NodeId), FairShareRank>,
}

impl Victims {
    /// Notes that the job which `node` would preempt has changed.
    pub(crate) fn change(
        &mut self,
        node: NodeId,
        before: Option<FairShareRank>,
        after: Option<FairShareRank>,
    ) {
        if before == after {
            return;
        }
        let own_key = |it: FairShareRank| (Reverse(it.job_priority), it.job_load, node);
        let other_key = |it: FairShareRank| (Reverse(it.priority), it.user_load, it.job_load, node);
        if let Some(rank) = before
            && let Some(user) = self.0.get_mut(&rank.user)
        {
            user.for_own_jobs.remove(&own_key(rank));
            user.for_other_users.remove(&other_key(rank));
            if user.for_own_jobs.is_empty() {
                self.0.remove(&rank.user);
            }
        }
        if let Some(rank) = after {
            let user = self.0.entry(rank.user).or_default();
            user.for_own_jobs.insert(own_key(rank), rank);
            user.for_other_users.insert(other_key(rank), rank);
        }
    }

    pub(crate) fn has_any_for(&self, rank: &FairShareRank) -> bool {
        let mut easiest = self.0.iter().filter_map(|(&user, victims)| match user == rank.user {
            true => victims.for_own_jobs.values().next_back(),
            false => victims.for_other_users.values().next_back(),
        });
        easiest.any(|victim| rank.preempts(victim))
    }
}

#[test]
fn it_gives_the_same_answer_as_a_look_at_every_node() {
    let rank = |number: u64| FairShareRank {
        user: number % 2,
        priority: (number / 2 % 2) as i32,
        user_load: number / 4 % 2,
        job_load: (number / 8 % 2) as u32,
        job_priority: [Priority::Low, Priority::Normal][(number / 16 % 2) as usize],
        entitled: true,
        ..FairShareRank::default()
    };
    let choices = || (0..32).map(|number| Some(rank(number))).chain([None]);
    let (mut victims, mut nodes) = (Victims::default(), [None; 2]);
    for (first, second) in choices().flat_map(|it| choices().map(move |other| (it, other))) {
        for (index, after) in [first, second].into_iter().enumerate() {
            let before = std::mem::replace(&mut nodes[index], after);
            victims.change(NodeId([index as u8; 8]), before, after);
        }
        for claim in choices().flatten() {
            let expected = nodes.iter().flatten().any(|victim| claim.preempts(victim));
            assert_eq!(victims.has_any_for(&claim), expected, "{claim:?} on {nodes:?}");
        }
    }
}
