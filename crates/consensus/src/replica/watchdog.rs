//! Probes the other replicas when this one stops hearing from its shard, and starts an early
//! election if the leader is gone.
//!
//! Raft's timeouts are long, so that a stalled machine causes no election. A leader that is known
//! to be dead, or whose machine is out of reach, need not be waited for.

use std::{
    collections::BTreeSet, convert::Infallible, sync::atomic::Ordering::Relaxed, time::Duration,
};

use kiln_types::NodeId;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep};

use super::{ReplicaHandle, RunningReplica};
use crate::{
    config::{ELECTION_MAX, HEARTBEAT, QUORUM_TIMEOUT},
    lineage::MembersNote,
    peers::{
        ask_around,
        wire::{Probe, ReplicaProgress},
    },
    raft::{Vote, is_voter},
    recovery::{FloorSearch, ProbeRound, probe_contacts, rule::must_resign, search_for_floor},
};

const SUSPECT_AFTER: Duration = Duration::from_millis(200);
/// After this long, every peer that it knows may have been replaced, so it also probes the
/// configured contacts.
const PROBE_CONTACTS_AFTER: Duration = Duration::from_secs(10);
/// After this long with no leader, a replica that is below its floor tries to do without one answer.
const STUCK_AFTER: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// Every node dials a new leader, which may overflow its machine's accept queue. So an unanswered
/// probe of the machine counts only against a leader whose term is at least this old.
const SETTLED_TERM: Duration = Duration::from_secs(5);
const LOOK_FOR_FORCINGS_EVERY: Duration = Duration::from_secs(5);

/// Has a leader ask every node that it knows to have had a replica whether the shard has been forced.
/// A majority that has replaced the forced survivors sends them nothing else, and would never stop.
pub(super) async fn look_for_forcings(
    handle: &ReplicaHandle,
    running: &RunningReplica,
) -> Infallible {
    let mut known = BTreeSet::from_iter(running.contacts.iter().map(|it| it.address));
    known.extend(&handle.config.contacts);
    loop {
        known.extend(running.members().nodes().map(|(_, it)| it.address));
        sleep(LOOK_FOR_FORCINGS_EVERY).await;
        if running.raft.is_leader() {
            let (probe, known) = (Probe::anonymous(handle.shard()), Vec::from_iter(known.clone()));
            for reply in ask_around(&handle.peers.network, &probe, known).await {
                handle.look_for_descendant(&reply, &running.lineage);
            }
        }
    }
}

/// Returns once this replica is a leader that [must resign](must_resign), which it does by starting again.
pub(super) async fn until_stalled_in_change(running: &RunningReplica) {
    let mut stalled_count = 0;
    while stalled_count < 2 {
        sleep(QUORUM_TIMEOUT / 2).await;
        let is_stalled = running.raft.is_leader()
            && running.silence().is_none_or(|it| it > QUORUM_TIMEOUT)
            && must_resign(running.members().get_joint_config());
        stalled_count = if is_stalled { stalled_count + 1 } else { 0 };
    }
}

/// Returns the shard's members if the replica turns out to have been replaced.
pub(super) async fn until_removed(handle: &ReplicaHandle, running: &RunningReplica) -> MembersNote {
    let first_term = running.progress().await.as_ref().map(ReplicaProgress::term);
    let mut last_contact = Instant::now();
    let mut next_mute = Instant::now();
    let (mut term, mut term_began) = (0, Instant::now());
    loop {
        let latest_term = running.metric(|it| it.current_term);
        if std::mem::replace(&mut term, latest_term) != latest_term {
            term_began = Instant::now();
        }
        let leads = running.raft.is_leader();
        let time_limit = if leads { QUORUM_TIMEOUT } else { SUSPECT_AFTER };
        if let Some(left) = running.silence().and_then(|silence| time_limit.checked_sub(silence)) {
            last_contact = Instant::now();
            running.is_alone.store(false, Relaxed);
            sleep(left.clamp(HEARTBEAT / 10, 2 * SUSPECT_AFTER)).await;
            continue;
        }
        // A leader that can send but not receive would keep its followers from ever electing
        // another, so it mutes itself.
        let cannot_receive =
            running.silence().is_some() || last_contact.elapsed() > 2 * QUORUM_TIMEOUT;
        if leads && cannot_receive && Instant::now() > next_mute {
            handle.mute(Instant::now() + 2 * ELECTION_MAX);
            next_mute = Instant::now() + 3 * ELECTION_MAX;
        }
        let is_settled = !leads && term_began.elapsed() > SETTLED_TERM;
        let cut_off = if is_settled { leader_out_of_reach(handle, running).await } else { None };
        if let Some(own) = running.progress().await {
            let mut contacts = running.contacts.clone();
            if last_contact.elapsed() > PROBE_CONTACTS_AFTER {
                contacts.extend(probe_contacts(handle).await);
            }
            let enough = |round: &ProbeRound| cut_off.is_some_and(|it| round.lacks_only(&own, it));
            let round = ProbeRound::ask(handle, &own, &contacts, PROBE_TIMEOUT, enough).await;
            if let Some(note) = round.removal {
                return note;
            }
            running.is_alone.store(round.is_alone(), Relaxed);
            if !running.is_behind() {
                hasten_election(running, &own, &round, first_term, cut_off).await;
            } else {
                lower_floor(handle, running, &own, None).await;
                // The floor may be an entry that only one replica has. If that could lead, it would by now.
                let is_stuck = last_contact.elapsed() > STUCK_AFTER;
                if let Some(furthest) = round.furthest_ahead_of(&own).filter(|_| is_stuck) {
                    lower_floor(handle, running, &own, Some(furthest)).await;
                }
            }
        }
        sleep((last_contact.elapsed() / 8).clamp(HEARTBEAT / 4, 5 * HEARTBEAT)).await;
    }
}

/// Searches for a floor again, without the node `ignored`.
async fn lower_floor(
    handle: &ReplicaHandle,
    running: &RunningReplica,
    own: &ReplicaProgress,
    ignored: Option<NodeId>,
) {
    if let FloorSearch::Floor(floor) =
        search_for_floor(handle, own, &running.contacts, ignored).await
    {
        running.lower_floor(floor.log);
    }
}

/// The node of the last leader, if its machine is out of reach.
async fn leader_out_of_reach(handle: &ReplicaHandle, running: &RunningReplica) -> Option<NodeId> {
    let leader =
        running.metric(|it| it.membership_config.get_node(&it.current_leader?).cloned())?;
    handle.peers.network.is_out_of_reach(leader.address).await.then_some(leader.node)
}

/// Campaigns at once if nobody leads and this replica is best placed to. It is only a shortcut:
/// the election itself is Raft's.
async fn hasten_election(
    running: &RunningReplica,
    own: &ReplicaProgress,
    round: &ProbeRound,
    first_term: Option<u64>,
    cut_off: Option<NodeId>,
) {
    let Some(vote) = own.vote.filter(|_| !running.abstains.load(Relaxed)) else { return };
    let voters: Vec<_> = round.replicas().filter(|it| is_voter(&own.members, it.id)).collect();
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
    } else if own
        .members
        .get_node(&leader)
        .is_some_and(|member| cut_off == Some(member.node) || round.is_accounted_for(member))
    {
        // Simulate a leadership transfer from the dead leader, so that its followers vote without
        // waiting for their timeout.
        let target = TransferLeaderRequest::new(vote, own.id, None);
        _ = running.raft.handle_transfer_leader(target).await;
    }
}

/// Whether this replica is the best candidate. The longest log wins, and the last leader wins ties,
/// which keeps leaders spread over nodes as they were at bootstrap.
fn is_best_placed(own: &ReplicaProgress, vote: Vote, voters: &[&ReplicaProgress]) -> bool {
    // A voter in a later term may have begun to campaign, and its vote request may arrive just
    // after its answer.
    let has_begun = |it: &&ReplicaProgress| it.term() > own.term() && it.last >= own.last;
    let rivals = voters.iter().filter(|it| !vote.committed || it.vote == own.vote);
    let leader = (!is_split(own, voters)).then_some(vote.leader_id.voted_for);
    let best = rivals.max_by_key(|it| (it.last, Some(it.id) == leader, it.id));
    best.is_some_and(|it| it.id == own.id) && !voters.iter().any(has_begun)
}

/// Whether all who answered have voted in this term, and no candidate has a majority of the votes.
fn is_split(own: &ReplicaProgress, voters: &[&ReplicaProgress]) -> bool {
    let ballot = |it: &ReplicaProgress| it.vote.map(|vote| vote.leader_id);
    let support =
        |it: &&ReplicaProgress| voters.iter().filter(|other| ballot(other) == ballot(it)).count();
    voters
        .iter()
        .all(|it| it.term() == own.term() && support(it) * 2 <= own.members.voter_ids().count())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::{ReplicaId, members_for_tests};

    fn progress(id: ReplicaId, vote: Vote) -> ReplicaProgress {
        let members = members_for_tests(3);
        ReplicaProgress { id, vote: Some(vote), members, ..ReplicaProgress::default() }
    }

    #[test]
    fn a_replica_does_not_campaign_against_a_transfer_target_that_has_begun() {
        let led = Vote::new_committed(3, 1);
        let own = progress(3, led);
        assert!(is_best_placed(&own, led, &[&own, &progress(2, led)]));
        assert!(!is_best_placed(&own, led, &[&own, &progress(2, Vote::new(4, 2))]));
    }

    #[test]
    fn a_split_vote_is_told_from_a_campaign_that_is_under_way() {
        let own = progress(3, Vote::new(4, 3));
        let other = progress(2, Vote::new(4, 2));
        assert!(is_split(&own, &[&own, &other]));
        assert!(is_best_placed(&own, Vote::new(4, 3), &[&own, &other]));
        assert!(!is_best_placed(&other, Vote::new(4, 2), &[&own, &other]));
        assert!(!is_split(&own, &[&own, &progress(2, Vote::new(4, 3))]));
        assert!(!is_split(&own, &[&own, &progress(2, Vote::new_committed(3, 1))]));
    }
}
