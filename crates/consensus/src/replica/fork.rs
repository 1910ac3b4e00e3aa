//! Keeps a shard whose history has forked from erasing either branch.
//!
//! One bad disk cannot cause a fork, but several at once can, as when most nodes are restored from old
//! copies. A log refuses to drop what it knows to have committed, and a leader has a replica erased only
//! if it has that replica's commits. A leader that lacks one stops, since its answers would be wrong.

use std::net::SocketAddr;

use openraft::raft::AppendEntriesRequest;

use super::RunningReplica;
use crate::{peers::wire::KnownCommit, raft::Types, storage::Outline};

impl RunningReplica {
    /// Whether `append` comes from the leader of another branch, and must be ignored. Raft does not
    /// compare entries that have committed. With that leader's heartbeats ignored too, this replica
    /// soon probes it, which stops it.
    pub fn is_from_fork(
        &self,
        append: &AppendEntriesRequest<Types>,
        outline: Option<&Outline>,
    ) -> bool {
        let (term, mut forked_term) = (append.vote.leader_id.term, self.forked_term.lock());
        if self.log.contradicts(append, outline) && term >= self.metric(|it| it.current_term) {
            *forked_term = Some(term);
        }
        *forked_term == Some(term)
    }

    /// Whether its log has `commit`, which the replica at `holder` knows of. It does not wait for a
    /// quorum, since that may need the replica which is waiting for this answer.
    pub fn check_history(&self, commit: Option<KnownCommit>, holder: Option<SocketAddr>) -> bool {
        let commit = commit.filter(|it| it.lineage == self.lineage.key());
        let missing = commit.map(|it| it.entry).filter(|&it| !self.log.has_commit(it));
        missing
            .inspect(|&entry| _ = self.missing_commit.send_replace(Some((entry, holder))))
            .is_none()
    }

    /// Says why it must stop for good, once it lacks a commit although a quorum confirms that it leads.
    pub(super) async fn until_forked(&self) -> String {
        let mut reports = self.missing_commit.subscribe();
        loop {
            _ = reports.changed().await;
            let Some((entry, holder)) = *reports.borrow_and_update() else { continue };
            let is_confirmed = self.raft.is_leader() && self.confirmed_term().await.is_some();
            if is_confirmed && !self.log.has_commit(entry) {
                let holder =
                    holder.map_or("a moved replica".into(), |it| format!("the replica at {it}"));
                return format!(
                    "it lacks commits that {holder} has, so several of the shard's disks must be old copies. \
                     Stop the nodes that were restored, and run `kiln cluster force-recover` with the others"
                );
            }
        }
    }
}
