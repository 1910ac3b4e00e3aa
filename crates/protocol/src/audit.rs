//! The audit log: who did what to credentials, quotas, nodes and other users' jobs.
//!
//! Each shard records what it is asked to do, in its own replicated log and ahead of doing it.

use kiln_types::ShardId;
use serde::{Deserialize, Serialize};

/// A longer target or detail is cut.
const MAX_TEXT_BYTES: usize = 128;

/// Something that is worth recording. An ordinary user can cause none of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditAction {
    /// A credential is to be issued. The target is its name, and the detail its role.
    AddCredential,
    /// All of a name's credentials are ended.
    Revoke,
    /// Credentials are given a later expiry.
    Renew,
    /// A token is made for a new node.
    InviteNode,
    /// A new node uses its token.
    RedeemInvitation,
    /// The target is a user, and the detail their new quota.
    SetQuota,
    /// A node is taken out of service.
    DrainNode,
    /// A draining node's attempts are started again elsewhere.
    EvictAttempts,
    /// A node is put back in service.
    UndrainNode,
    /// A node is taken off the roster.
    RemoveNode,
    /// A node's replica is allowed to vote although its disk may be out of date.
    ForceRecover,
    /// A job is cancelled. For this action and all later ones, the target is the owner of the job
    /// or pin, and the detail names that job or pin.
    CancelJob,
    /// A finished job is deleted.
    DeleteJob,
    /// A task is run again, in a job of the actor's.
    RerunTask,
    /// A pin is ended.
    Unpin,
    /// Jobs are submitted in the target's name. The detail is the first in an hour.
    SubmitAs,
    /// The target's jobs' tasks, logs or results are read. The detail is the first in an hour.
    ReadJobs,
    /// A job is pinned.
    PinJob,
    /// A job's priority is changed. The detail has the job and the new priority.
    SetPriority,
    /// The target is a user, and the detail their new weight and priority.
    SetShare,
    /// The target is a limit, and the detail its new number of seats.
    SetLimit,
    /// A backup begins. The target is its folder.
    Backup,
    /// A restore begins, and the target is the backup's folder. Or it brings back the target's name, and
    /// the detail is their role.
    Restore,
    /// A restore pins a job or an object of the target's.
    RestorePin,
}

/// A group of actions. Each group has its own share of the log, so that routine events never push
/// out rare ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Category {
    /// Changes to credentials, quotas and nodes.
    Administration,
    /// Changes to other users' jobs and pins.
    Intervention,
    /// Reading other users' jobs, and submitting in their names.
    Access,
}

impl AuditAction {
    /// A stable name, for scripts.
    pub fn code(self) -> &'static str {
        self.traits().0
    }

    /// Which share of the log it is kept in.
    pub fn category(self) -> Category {
        self.traits().1
    }

    fn traits(self) -> (&'static str, Category) {
        use Category::{Access, Administration, Intervention};
        match self {
            Self::AddCredential => ("add_credential", Administration),
            Self::Revoke => ("revoke", Administration),
            Self::Renew => ("renew", Administration),
            Self::InviteNode => ("invite_node", Administration),
            Self::RedeemInvitation => ("redeem_invitation", Administration),
            Self::SetQuota => ("set_quota", Administration),
            Self::DrainNode => ("drain_node", Administration),
            Self::EvictAttempts => ("evict_attempts", Administration),
            Self::UndrainNode => ("undrain_node", Administration),
            Self::RemoveNode => ("remove_node", Administration),
            Self::ForceRecover => ("force_recover", Administration),
            Self::CancelJob => ("cancel_job", Intervention),
            Self::DeleteJob => ("delete_job", Intervention),
            Self::RerunTask => ("rerun_task", Intervention),
            Self::Unpin => ("unpin", Intervention),
            Self::PinJob => ("pin_job", Intervention),
            Self::SetPriority => ("set_priority", Intervention),
            Self::SetShare => ("set_share", Administration),
            Self::SetLimit => ("set_limit", Administration),
            Self::Backup => ("backup", Administration),
            Self::Restore => ("restore", Administration),
            Self::RestorePin => ("restore_pin", Intervention),
            Self::SubmitAs => ("submit_as", Access),
            Self::ReadJobs => ("read_jobs", Access),
        }
    }
}

/// Who did what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEvent {
    /// The name on the caller's credential.
    pub actor: String,
    /// What they did.
    pub action: AuditAction,
    /// The person or the node that they did it to.
    pub target: String,
    /// Each action says what this is. It may be empty.
    pub detail: String,
    /// Tells requests apart that are otherwise equal, where a second one does more than a retry would.
    pub request: u64,
}

impl AuditEvent {
    /// An event of bounded size.
    pub fn new(actor: &str, action: AuditAction, target: &str, detail: impl ToString) -> Self {
        let cut = |text: &str| text[..text.floor_char_boundary(MAX_TEXT_BYTES)].to_owned();
        let (target, detail) = (cut(target), cut(&detail.to_string()));
        Self { actor: actor.into(), action, target, detail, request: 0 }
    }

    /// The same, for one particular request.
    pub fn in_request(self, request: u64) -> Self {
        Self { request, ..self }
    }
}

/// One line of a shard's audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// Its place in its shard's audit log.
    pub sequence: u64,
    /// When, by the wall clock of the shard's leader.
    pub unix_us: u64,
    /// What happened.
    pub event: AuditEvent,
}

/// Reads a page of a shard's audit log, newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAudit {
    /// The shard.
    pub shard: ShardId,
    /// The sequence number of the last page's last record, or `u64::MAX` to begin.
    pub before: u64,
}
shard_call!(ReadAudit, "audit.read", OperatorOnly, AuditPage, |this, _| this.shard);

/// The answer to [`ReadAudit`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditPage {
    /// Empty at the end.
    pub records: Vec<AuditRecord>,
    /// How many records the shard has ever dropped to make room.
    pub dropped: u64,
}

/// Records, under the caller's name, something that they did without going through a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportAction {
    /// The shard that is to keep the record.
    pub shard: ShardId,
    /// What the caller did.
    pub action: AuditAction,
    /// The person or the node that they did it to.
    pub target: String,
    /// Each action says what this is. It may be empty.
    pub detail: String,
    /// A random value, which tells a retry of this call from a further action.
    pub request: u64,
}
shard_call!(ReportAction, "audit.report", OperatorOnly, (), |this, _| this.shard);
