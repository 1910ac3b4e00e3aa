//! Says why a shard has lost its quorum, and how to get it back.

use std::collections::BTreeMap;

use kiln_consensus::ReplicaRole;
use kiln_types::NodeId;

use super::replicas::{ReplicaAnswer, ReplicaSurvey, ShardMember};

const ONLY_OPERATORS: &str = "the nodes in reach have restarted, and answer only operators until shard 0 \
    has a leader. An operator's `kiln status` says how to recover.";

/// A paragraph for each shard that has no quorum, which ends with how to recover. Shards that are
/// in the same state share a paragraph.
pub fn lost_quorums(survey: &ReplicaSurvey) -> Vec<String> {
    let mut shards_by_advice = BTreeMap::<_, Vec<_>>::new();
    for shard in survey.shards() {
        let advice = match &survey.members(shard)[..] {
            [] if survey.has_starting_nodes() => Some(ONLY_OPERATORS.into()),
            members => advise(members),
        };
        if let Some(advice) = advice {
            shards_by_advice.entry(advice).or_default().push(shard.to_string());
        }
    }
    let paragraph = |(advice, shards): (String, Vec<String>)| match &shards[..] {
        [shard] => format!("shard {shard} has NO QUORUM: {advice}"),
        shards => format!("shards {} have NO QUORUM: {advice}", shards.join(", ")),
    };
    shards_by_advice.into_iter().map(paragraph).collect()
}

/// The voters from before an unfinished change, or those from after it. A shard needs a majority of
/// each. With no such change, the two are the same.
struct VoterSet {
    size: usize,
    able_count: usize,
    /// The nodes whose voter could not vote even if it were forced to.
    gone: Vec<NodeId>,
}

impl VoterSet {
    fn old_and_new(members: &[ShardMember]) -> [Self; 2] {
        [false, true].map(|is_new| {
            let mut set = Self { size: 0, able_count: 0, gone: Vec::new() };
            for it in members.iter().filter(|it| if is_new { it.stays() } else { it.was_voter() }) {
                // On a node that has lost its voter, it is the new one that answers.
                let answers = is_new || !it.is_joining;
                set.size += 1;
                set.able_count += usize::from(answers && it.counts_in_quorum());
                set.gone.extend((!answers || !it.has_survived()).then_some(it.node));
            }
            set
        })
    }

    fn needed_count(&self) -> usize {
        self.size / 2 + 1
    }

    /// How many of those that are gone it needs.
    fn missing_count(&self) -> usize {
        (self.needed_count() + self.gone.len()).saturating_sub(self.size)
    }

    /// Whether it has a majority once the voter on `node` is given up, which only a set of four or
    /// six allows.
    fn recovers_without(&self, node: NodeId) -> bool {
        match self.gone.contains(&node) {
            true => self.size >= 4 && self.size.is_multiple_of(2) && self.missing_count() <= 1,
            false => self.missing_count() == 0,
        }
    }
}

/// The node whose voter a forced recovery gives up, if just half of a shard's four or six are left.
pub fn voter_to_abandon(members: &[ShardMember]) -> Option<NodeId> {
    let sets = VoterSet::old_and_new(members);
    let candidates = members.iter().filter(|it| {
        it.is_voter
            && sets.iter().any(|set| set.missing_count() > 0)
            && sets.iter().all(|set| set.recovers_without(it.node))
    });
    // Only one that is in both sets is a voter to every replica, however far it has followed the
    // change. A node that is up can be given a new replica at once.
    let rank = |it: &&ShardMember| {
        (it.is_leaving || it.is_joining, !matches!(it.answer, ReplicaAnswer::Silent), it.node)
    };
    candidates.min_by_key(rank).map(|it| it.node)
}

fn waits_for_peer(member: &ShardMember) -> bool {
    matches!(member.answer, ReplicaAnswer::Replica(it) if it.awaits_answer())
}

/// Explains how to restore a shard's quorum, or returns `None` if a majority of its voters can
/// vote.
fn advise(members: &[ShardMember]) -> Option<String> {
    if members.is_empty() {
        return Some("no replica is in reach. Start the nodes, or check the network.".into());
    }
    let voters = |is_wanted: fn(&ShardMember) -> bool| {
        let wanted = members.iter().filter(|member| member.is_voter && is_wanted(member));
        Vec::from_iter(wanted.map(ShardMember::label))
    };
    let worst = VoterSet::old_and_new(members)
        .into_iter()
        .max_by_key(|it| (it.missing_count(), it.needed_count().saturating_sub(it.able_count)))?;
    let (able_count, voter_count, needed_count) =
        (worst.able_count, worst.size, worst.needed_count());
    if able_count >= needed_count {
        return None;
    }
    let silent =
        voters(|it| it.is_cut_off || matches!(it.answer, ReplicaAnswer::Silent)).join(", ");
    let failed = voters(|it| it.role() == Some(ReplicaRole::Failed)).join(", ");
    let recovering = voters(|it| it.role() == Some(ReplicaRole::Recovering));

    let gone =
        Vec::from_iter([&*silent, &*failed].into_iter().filter(|it| !it.is_empty())).join(", ");

    let mut sentences = vec![format!(
        "{able_count} of {voter_count} replicas can vote, and {needed_count} are needed."
    )];
    if !failed.is_empty() {
        sentences.push(format!("Check the disk of {failed}."));
    }
    if !silent.is_empty() {
        sentences.push(format!("Start or reconnect {silent}."));
    }
    let missing_count = worst.missing_count();
    if voter_to_abandon(members).is_some() {
        let (left, gone) =
            (voters(|it| it.has_survived()), voters(|it| !it.has_survived()).join(", "));
        sentences.push(format!(
            "If {gone} will never return with their disks, an operator can run `kiln cluster force-recover {}`. \
             That is safe only if no disk of {} was restored from a copy, and the others are never forced.",
            left.join(" "),
            left.join(", "),
        ));
    } else if missing_count > 0 {
        sentences.push(format!("At least {missing_count} must return with the disk that it had."));
    } else if gone.is_empty() && members.iter().any(waits_for_peer) {
        sentences.push(format!(
            "Check the links from {1} to the other replicas. If one cannot be mended, an operator can run \
             `kiln cluster force-recover {0}`. That is safe only if no disk of {1} was restored from a copy.",
            recovering.join(" "),
            recovering.join(", "),
        ));
    } else if gone.is_empty() {
        sentences.push(format!("Wait for {} to catch up.", recovering.join(", ")));
    } else {
        sentences.push(format!(
            "If {gone} will never return, an operator can run `kiln cluster force-recover {}`. \
             That is safe only if no disk of {} was restored from a copy.",
            recovering.join(" "),
            recovering.join(", "),
        ));
    }
    Some(sentences.join(" "))
}

#[test]
fn replicas_that_cannot_reach_each_other_are_not_said_to_be_catching_up() {
    let status = |role, trouble: Option<&str>| kiln_consensus::ReplicaStatus {
        shard: kiln_types::ShardId(0),
        node: NodeId::from_name("any"),
        role,
        term: 0,
        leader: None,
        members: Vec::new(),
        members_as_of: None,
        is_changing_members: false,
        has_spare_replica: false,
        is_alone: false,
        trouble: trouble.map(Into::into),
    };
    let voter = status(ReplicaRole::Voter, None);
    let waiting =
        status(ReplicaRole::Recovering, Some("it must hear from the replica at 10.0.0.2:1"));
    let members =
        [("a", &voter), ("b", &waiting), ("c", &waiting)].map(|(name, status)| ShardMember {
            node: NodeId::from_name(name),
            address: ([10, 0, 0, 1], 1).into(),
            name: Some(name),
            is_voter: true,
            is_joining: false,
            is_leaving: false,
            answer: ReplicaAnswer::Replica(status),
            seen_by_leader: None,
            is_cut_off: false,
        });
    let advice = advise(&members).unwrap();
    assert!(advice.contains("links") && advice.contains("force-recover b c"), "{advice}");
}

#[test]
fn the_voter_that_is_given_up_lets_an_unfinished_change_finish() {
    let abandoned = |left: &str, leaving: char, joining: Option<char>| {
        let member = |name: char| ShardMember {
            node: NodeId([name as u8; 8]),
            address: ([10, 0, 0, 1], 1).into(),
            name: None,
            is_voter: true,
            is_joining: Some(name) == joining,
            is_leaving: name == leaving,
            answer: match left.contains(name) {
                true => ReplicaAnswer::Starting,
                false => ReplicaAnswer::Silent,
            },
            seen_by_leader: None,
            is_cut_off: false,
        };
        let members =
            Vec::from_iter("abcd".chars().chain(joining.filter(|&it| it > 'd')).map(member));
        voter_to_abandon(&members).map(|it| char::from(it.0[0]))
    };
    assert_eq!(abandoned("ab", 'd', None), Some('d'));
    assert_eq!(abandoned("cd", 'd', None), None);
    assert_eq!(abandoned("abe", 'c', Some('e')), Some('d'));
    assert_eq!(abandoned("abc", 'c', Some('c')), Some('d'));
}

#[test]
fn the_old_and_the_new_voters_of_an_unfinished_change_are_judged_each_by_themselves() {
    let advice = |old: &str, new: &str, left: &str| {
        let names = ["a", "b", "c", "d", "e"].into_iter();
        let members = names.filter(|it| old.contains(it) || new.contains(it)).map(|name| {
            let answer =
                if left.contains(name) { ReplicaAnswer::Starting } else { ReplicaAnswer::Silent };
            ShardMember {
                node: NodeId([name.as_bytes()[0]; 8]),
                address: ([10, 0, 0, 1], 1).into(),
                name: Some(name),
                is_voter: true,
                is_joining: !old.contains(name),
                is_leaving: !new.contains(name),
                answer,
                seen_by_leader: None,
                is_cut_off: false,
            }
        });
        let members = Vec::from_iter(members);
        let abandoned = voter_to_abandon(&members).map(|it| char::from(it.0[0]));
        (abandoned, advise(&members).unwrap().contains("force-recover"))
    };
    assert_eq!(advice("abcd", "abde", "abc"), (Some('d'), true));
    assert_eq!(advice("abc", "abcd", "ab"), (Some('d'), true));
    assert_eq!(advice("abc", "abd", "acd"), (None, true));
    // Those that are gone may have committed on their own.
    assert_eq!(advice("abcd", "abde", "ac"), (None, false));
    assert_eq!(advice("abcd", "abde", "ae"), (None, false));
    assert_eq!(advice("abc", "abcd", "ad"), (None, false));
    assert_eq!(advice("abc", "abd", "ac"), (None, false));
}
