//! Who may see a job, and who may submit under which name and id.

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

/// Whether `peer` must not see the job. Anyone who knows a result's handles can read it, so jobs
/// are private to their owners.
pub(crate) fn is_hidden(job: &Job, peer: &Peer) -> bool {
    !may_act_for(peer, &job.user)
}
