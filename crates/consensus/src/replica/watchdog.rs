//! What a replica does when it stops hearing from its shard: it asks around.
//!
//! Raft's timeouts are long, so that a stalled machine causes no election. A leader that is known
//! to be dead need not be waited for.

use std::time::Duration;

use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep};

use super::{Running, Seat};
use crate::{
    config::{ELECTION_MAX, HEARTBEAT, QUORUM_PATIENCE},
    peers::wire::Standing,
    raft::{Vote, is_voter},
    recovery::{Round, Survey, seek, survey},
};

const SUSPECT_AFTER: Duration = Duration::from_millis(200);
/// By now every peer that it knows may have been replaced too, and only others can say so.
const SEEK_AFTER: Duration = Duration::from_secs(10);
const PROBE_PATIENCE: Duration = Duration::from_millis(500);

/// Returns if the replica turns out to have been replaced.
pub(super) async fn until_dismissed(seat: &Seat, running: &Running) {
    let first_term = running.standing().await.as_ref().map(Standing::term);
    let mut last_calm = Instant::now();
    let mut next_mute = Instant::now();
    loop {
        let leads = running.raft.is_leader();
        let patience = if leads { QUORUM_PATIENCE } else { SUSPECT_AFTER };
        if let Some(left) = running.silence().and_then(|silence| patience.checked_sub(silence)) {
            last_calm = Instant::now();
            sleep(left.clamp(HEARTBEAT / 10, 2 * SUSPECT_AFTER)).await;
            continue;
        }
        // A leader that can send but not hear would hold its followers for ever.
        let deaf = running.silence().is_some() || last_calm.elapsed() > 2 * QUORUM_PATIENCE;
        if leads && deaf && Instant::now() > next_mute {
            seat.mute(Instant::now() + 2 * ELECTION_MAX);
            next_mute = Instant::now() + 3 * ELECTION_MAX;
        }
        if let Some(own) = running.standing().await {
            let mut contacts = running.contacts.clone();
            if last_calm.elapsed() > SEEK_AFTER {
                contacts.extend(seek(seat).await);
            }
            let round = Round::ask(seat, &own, &contacts, PROBE_PATIENCE, |_| false).await;
            if round.dismissed {
                return;
            }
            if !running.is_behind() {
                hasten_election(running, &own, &round, first_term).await;
            } else if let Survey::Floor(floor) = survey(seat, &own, &running.contacts).await {
                running.lower_floor(floor.log);
            }
        }
        sleep((last_calm.elapsed() / 8).clamp(HEARTBEAT / 4, 5 * HEARTBEAT)).await;
    }
}

/// Campaigns at once if nobody leads and this replica is best placed to. It is only a shortcut:
/// the election itself is Raft's.
async fn hasten_election(
    running: &Running,
    own: &Standing,
    round: &Round,
    first_term: Option<u64>,
) {
    let Some(vote) = own.vote else { return };
    let voters: Vec<_> = round.standings().filter(|it| is_voter(&own.members, it.id)).collect();
    if voters.len() * 2 <= own.members.voter_ids().count() || voters.iter().any(|it| it.led) {
        return;
    }
    if !is_best_placed(own, vote, &voters) {
        return;
    }
    let leader = vote.leader_id.voted_for;
    if !vote.committed {
        // Once a campaign is under way, starting another would only cut it short.
        if first_term == Some(own.term()) || is_split(own, &voters) {
            _ = running.raft.trigger().elect(true).await;
        }
    } else if own.members.get_node(&leader).is_some_and(|member| {
        round.refused.contains(&member.node) || round.answers.contains_key(&member.node)
    }) {
        // Acting as the dead leader's heir frees its followers from waiting for it.
        let heir = TransferLeaderRequest::new(vote, own.id, None);
        _ = running.raft.handle_transfer_leader(heir).await;
    }
}

/// The longest log wins. The last leader wins ties, which keeps leaders spread as they were founded.
fn is_best_placed(own: &Standing, vote: Vote, voters: &[&Standing]) -> bool {
    // Its ballot may be just behind its answer.
    let has_begun = |it: &&Standing| it.term() > own.term() && it.last >= own.last;
    let rivals = voters.iter().filter(|it| !vote.committed || it.vote == own.vote);
    let leader = (!is_split(own, voters)).then_some(vote.leader_id.voted_for);
    let best = rivals.max_by_key(|it| (it.last, Some(it.id) == leader, it.id));
    best.is_some_and(|it| it.id == own.id) && !voters.iter().any(has_begun)
}

/// Whether all who answered have voted in this term, and no candidate has a majority of the votes.
fn is_split(own: &Standing, voters: &[&Standing]) -> bool {
    let ballot = |it: &Standing| it.vote.map(|vote| vote.leader_id);
    let support =
        |it: &&Standing| voters.iter().filter(|other| ballot(other) == ballot(it)).count();
    voters
        .iter()
        .all(|it| it.term() == own.term() && support(it) * 2 <= own.members.voter_ids().count())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::{ReplicaId, members_for_tests};

    fn standing(id: ReplicaId, vote: Vote) -> Standing {
        let members = members_for_tests(3);
        Standing { id, vote: Some(vote), last: None, floor: None, members, led: false }
    }

    #[test]
    fn a_replica_does_not_campaign_against_an_heir_that_has_begun() {
        let led = Vote::new_committed(3, 1);
        let own = standing(3, led);
        assert!(is_best_placed(&own, led, &[&own, &standing(2, led)]));
        assert!(!is_best_placed(&own, led, &[&own, &standing(2, Vote::new(4, 2))]));
    }

    #[test]
    fn a_split_vote_is_told_from_a_campaign_that_is_under_way() {
        let own = standing(3, Vote::new(4, 3));
        let other = standing(2, Vote::new(4, 2));
        assert!(is_split(&own, &[&own, &other]));
        assert!(is_best_placed(&own, Vote::new(4, 3), &[&own, &other]));
        assert!(!is_best_placed(&other, Vote::new(4, 2), &[&own, &other]));
        assert!(!is_split(&own, &[&own, &standing(2, Vote::new(4, 3))]));
        assert!(!is_split(&own, &[&own, &standing(2, Vote::new_committed(3, 1))]));
    }
}
