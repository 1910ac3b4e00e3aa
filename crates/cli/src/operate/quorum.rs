//! Says why a shard has lost its quorum, and how to get it back.

use std::collections::BTreeMap;

use kiln_consensus::ReplicaRole;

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
    /// How many could not vote even if they were forced to.
    gone_count: usize,
}

impl VoterSet {
    fn old_and_new(members: &[ShardMember]) -> [Self; 2] {
        [false, true].map(|is_new| {
            let mut set = Self { size: 0, able_count: 0, gone_count: 0 };
            for it in members.iter().filter(|it| if is_new { it.stays() } else { it.was_voter() }) {
                // On a node that has lost its voter, it is the new one that answers.
                let answers = is_new || !it.is_joining;
                set.size += 1;
                set.able_count += usize::from(answers && it.counts_in_quorum());
                set.gone_count += usize::from(!answers || !it.has_survived());
            }
            set
        })
    }

    fn needed_count(&self) -> usize {
        self.size / 2 + 1
    }

    /// How many of those that are gone must return, before every commit is on one that is in reach.
    fn missing_count(&self) -> usize {
        self.gone_count.saturating_sub(self.size / 2)
    }
}

fn waits_for_peer(member: &ShardMember) -> bool {
    matches!(member.answer, ReplicaAnswer::Replica(it) if it.awaits_answer())
}

fn misses_lost_peer(member: &ShardMember) -> bool {
    matches!(member.answer, ReplicaAnswer::Replica(it) if it.misses_lost_replica())
}

fn force(names: Vec<String>) -> String {
    format!(
        "an operator can run `kiln cluster force-recover {}`. That is safe only if no disk of {} was restored from a copy.",
        names.join(" "),
        names.join(", "),
    )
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
    let silent = voters(|it| matches!(it.answer, ReplicaAnswer::Silent)).join(", ");
    let failed = voters(|it| it.role() == Some(ReplicaRole::Failed)).join(", ");
    let gone = voters(|it| !it.has_survived()).join(", ");
    let waiting = voters(|it| it.is_waiting());

    let mut sentences = vec![format!(
        "{able_count} of {voter_count} replicas can vote, and {needed_count} are needed."
    )];
    if !failed.is_empty() {
        sentences.push(format!("Check the disk of {failed}."));
    }
    if !silent.is_empty() {
        sentences.push(format!("Start or reconnect {silent}."));
    }
    // Forcing leaves replicas behind for good, and these may well count again in a moment.
    let running = voters(|it| it.is_cut_off || matches!(it.answer, ReplicaAnswer::Slow)).join(", ");
    if !running.is_empty() {
        sentences.push(format!(
            "The node of {running} is running, and may only be slow. Wait, or check its load and its \
             links. If it does not recover, stop it and ask again."
        ));
        return Some(sentences.join(" "));
    }
    let moved = voters(|it| it.role() == Some(ReplicaRole::Shelved)).join(", ");
    sentences.push(match worst.missing_count() {
        count @ 1.. => format!("At least {count} must return with the disk that it had."),
        _ if silent.is_empty() && moved.is_empty() && members.iter().any(misses_lost_peer) => format!(
            "{gone} has lost its replica. Start every node, since one may have a later replica. If the \
             shard stays down, {}",
            force(voters(|it| it.has_survived()))
        ),
        _ if !gone.is_empty() => {
            let is_half = 2 * worst.gone_count == worst.size || waiting.is_empty();
            let names = if is_half { voters(|it| it.has_survived()) } else { waiting };
            format!(
                "If {gone} will never return, {} Keep {gone} stopped from then on.",
                force(names)
            )
        }
        _ if !moved.is_empty() => {
            format!("To carry on with {moved} at a new address, {}", force(waiting))
        }
        _ if members.iter().any(waits_for_peer) => format!(
            "Check the links from {} to the other replicas. If one cannot be mended, {}",
            waiting.join(", "),
            force(waiting.clone()),
        ),
        _ if members.len() == 1 => format!("It has no other replica to ask, so {}", force(waiting)),
        _ => format!("Wait for {} to catch up.", waiting.join(", ")),
    });
    Some(sentences.join(" "))
}

#[test]
fn replicas_that_cannot_reach_each_other_are_not_said_to_be_catching_up() {
    use kiln_types::NodeId;

    let status = |role, trouble: Option<&str>| kiln_consensus::ReplicaStatus {
        shard: kiln_types::ShardId(0),
        node: NodeId::from_name("any"),
        role,
        term: 0,
        leader: None,
        members: Vec::new(),
        members_as_of: None,
        is_changing_members: false,
        generation: 0,
        least_voter_count: 3,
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
fn the_old_and_the_new_voters_of_an_unfinished_change_are_judged_each_by_themselves() {
    let advice = |old: &str, new: &str, left: &str| {
        let names = ["a", "b", "c", "d", "e"].into_iter();
        let members = names.filter(|it| old.contains(it) || new.contains(it)).map(|name| {
            let answer =
                if left.contains(name) { ReplicaAnswer::Starting } else { ReplicaAnswer::Silent };
            ShardMember {
                node: kiln_types::NodeId([name.as_bytes()[0]; 8]),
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
        advise(&Vec::from_iter(members)).unwrap().contains("force-recover")
    };
    assert!(advice("abcd", "abde", "abc"));
    assert!(advice("abc", "abcd", "ab"));
    assert!(advice("abc", "abd", "acd"));
    // Those that are gone may have committed on their own.
    assert!(!advice("abcd", "abde", "ac"));
    assert!(!advice("abcd", "abde", "ae"));
    assert!(!advice("abc", "abcd", "ad"));
    assert!(!advice("abc", "abd", "ac"));
}
