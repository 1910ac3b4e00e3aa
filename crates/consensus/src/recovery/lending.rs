//! A replica that can read its log, but not write it, lends the end of it to its peers.
//!
//! If its log is the longest, that is their floor, and only a leader would otherwise bring them up to
//! it. But it cannot lead, and they cannot do without entries that may have committed.

use futures::future::join_all;
use openraft::raft::AppendEntriesRequest;

use super::ProbeRound;
use crate::{
    config::STUCK_AFTER,
    peers::{
        self, PROBE_TIMEOUT,
        wire::{Append, ReplicaProgress},
    },
    raft::{Types, Vote},
    replica::ReplicaHandle,
    storage::LogContents,
};

/// Entries from a peer that does not lead. They travel as an append of term zero, which a node that
/// knows nothing of loans refuses as out of date.
pub(crate) type Loan = AppendEntriesRequest<Types>;

pub(crate) fn is_loan(request: &AppendEntriesRequest<Types>) -> bool {
    request.vote.leader_id.term == 0
}

/// Sends each peer that is below its floor some of what it lacks of `log`, unless the shard has a leader
/// or can do without this replica's answer.
pub(crate) async fn lend(handle: &ReplicaHandle, own: &ReplicaProgress, log: &LogContents) {
    let round = ProbeRound::ask(handle, own, &[], PROBE_TIMEOUT, ProbeRound::is_led).await;
    if round.is_led() || round.has_floor_without(own, handle.peers.me.node) {
        return;
    }
    let needy = round.replicas().filter(|it| !it.is_recovered);
    let calls = needy.filter(|it| it.last < own.last).filter_map(|peer| {
        let address = own.members.get_node(&peer.id)?.address;
        let (prev_log_id, entries) = log.continuation_of(peer.last);
        let vote = Vote::new_committed(0, own.id);
        let request = Loan { vote, prev_log_id, entries, leader_commit: None };
        let envelope = handle.peers.envelope(handle.shard(), own.lineage.key(), peer.id);
        let append = Append { envelope, request, outline: None };
        Some(async move { peers::call(&handle.peers.network, address, &append, STUCK_AFTER).await })
    });
    join_all(Vec::from_iter(calls)).await;
}
