//! Who may see a job, and who may submit under which name and id.

use std::sync::Arc;

use kiln_ledger::Job;
use kiln_net::{Peer, Role};
use kiln_types::JobId;

/// Whether `peer` may see and change `user`'s jobs. Operators and nodes may do so for anyone.
pub(crate) fn may_act_for(peer: &Peer, user: &str) -> bool {
    peer.role != Role::User || peer.name == user
}

/// Whether `peer` may submit a job under this id. A user may use only ids that are marked for them.
pub(crate) fn may_take_id(peer: &Peer, job: JobId) -> bool {
    peer.role != Role::User || job == job.marked_for(&peer.name)
}

/// Whether `peer` may see a job of `user`'s. Anyone who knows a result's handles can read it, so a job
/// is private unless its owner has said otherwise.
pub(crate) fn may_read(peer: &Peer, user: &str, is_public: bool) -> bool {
    is_public || may_act_for(peer, user)
}

/// Whether `peer` must not see the job.
pub(crate) fn is_hidden(job: &Job, peer: &Peer) -> bool {
    !may_read(peer, &job.user, job.options.is_public)
}

/// Someone who asks for a job. Unless they are a [reader](Self::reader), it must be theirs to change.
#[derive(Clone)]
pub(crate) struct Asker {
    pub(crate) peer: Arc<Peer>,
    only_reads: bool,
}

impl Asker {
    /// For a call that changes nothing, and tells nothing of the owner's other jobs.
    pub(crate) fn reader(peer: Arc<Peer>) -> Self {
        Self { peer, only_reads: true }
    }

    pub(crate) fn may_have(&self, user: &str, is_public: bool) -> bool {
        may_read(&self.peer, user, is_public && self.only_reads)
    }
}

impl From<Arc<Peer>> for Asker {
    fn from(peer: Arc<Peer>) -> Self {
        Self { peer, only_reads: false }
    }
}
