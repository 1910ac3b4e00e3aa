//! The messages and credentials that entries and the state embed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::types::*;

/// Something that is worth recording. An ordinary user can cause none of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AuditAction {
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
}

/// A group of actions. Each group has its own share of the log, so that routine events never push
/// out rare ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Category {
    /// Changes to credentials, quotas and nodes.
    Administration,
    /// Changes to other users' jobs and pins.
    Intervention,
    /// Reading other users' jobs, and submitting in their names.
    Access,
}

impl AuditAction {
    /// Which share of the log it is kept in.
    pub(crate) fn category(self) -> Category {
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
            Self::SubmitAs => ("submit_as", Access),
            Self::ReadJobs => ("read_jobs", Access),
        }
    }
}

/// Who did what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AuditEvent {
    /// The name on the caller's credential.
    pub(crate) actor: String,
    /// What they did.
    pub(crate) action: AuditAction,
    /// The person or the node that they did it to.
    pub(crate) target: String,
    /// Each action says what this is. It may be empty.
    pub(crate) detail: String,
    /// Tells requests apart that are otherwise equal, where a second one does more than a retry would.
    pub(crate) request: u64,
}

/// One line of a shard's audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AuditRecord {
    /// Its place in its shard's audit log.
    pub(crate) sequence: u64,
    /// When, by the wall clock of the shard's leader.
    pub(crate) unix_us: u64,
    /// What happened.
    pub(crate) event: AuditEvent,
}

/// What a shard believes of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Liveness {
    /// It has joined, and has not been suspected since.
    Up,
    /// It stopped answering. It may be paused or cut off.
    Silent,
    /// Its process is gone, and perhaps its disk too.
    Crashed,
}

/// One action of one attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AttemptEvent {
    /// The attempt that acts. The ledger ignores the event unless this attempt is live.
    pub(crate) attempt: AttemptId,
    /// What it does.
    pub(crate) action: Action,
}

/// What an attempt can do. `Ledger::apply_event` in `ledger/attempts.rs` applies each one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Action {
    /// Makes a child, or reattaches to it if an earlier attempt made it.
    Spawn(Spawn),
    /// Cancels one of its children.
    Cancel(TaskId),
    /// Ends the task.
    Finish(AttemptReport),
    /// Gives up the attempt, to free its memory, until something that it waits for ends.
    Park {
        /// How many of its children the attempt has not seen end.
        open_children: u32,
        /// The other tasks that it waits for.
        others: Vec<TaskId>,
        /// Whether it could have stayed, but for other users' attempts.
        is_crowded_out: bool,
    },
    /// Gives up the attempt to free its memory. The next will wait until it can have as much.
    Evict {
        /// How much memory its guest was using.
        memory_bytes: u64,
        /// Whether it could have stayed, but for other users' attempts.
        is_crowded_out: bool,
    },
    /// Says that the attempt's turn at its node's memory was too short, so the task's next must be longer.
    OutlastedTurn,
    /// Gives up the attempt. The task waits for another.
    Release,
    /// Like [`Action::Release`], but its guest had started, so the task is *displaced*.
    Interrupt,
    /// Says that the displaced task has taken memory from its user's other tasks, and is displaced no more.
    Reinstated,
    /// Says that the attempt is about to be evicted for a reinstated one, and gives its task's displacement.
    Displaced(u8),
    /// Gives up the attempt because it could not find some data. The ledger counts these, so that
    /// the loss is reported only after several.
    DataNotFound,
    /// Gives up the attempt because the compiler died of its module, on a node that compiles others.
    CompilerDied {
        /// How long the attempt has taken.
        spent: Duration,
    },
    /// Says whether a suspect stands by, as it does at first. Meanwhile a crash is not its fault.
    StandBy(bool),
    /// Says what else could crash the node of a suspect that is on its last trial.
    Beside(Company),
    /// A root's guest has returned, and its node is about to confirm the copies of the job's names.
    /// From now on, a child that would add to those is cancelled instead, as the root's end would do.
    Return,
}

/// What runs on a suspect's node besides it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Company {
    /// Nothing.
    #[default]
    Alone,
    /// Other tasks, of which none is on trial.
    Bystanders,
    /// Another suspect on trial.
    Suspects,
}

impl Action {
    /// The proof that its objects are durable.
    pub(crate) fn receipts(&self) -> &[Receipt] {
        match self {
            Self::Spawn(Spawn { receipts, .. }) | Self::Finish(AttemptReport { receipts, .. }) => {
                receipts
            }
            _ => &[],
        }
    }
}

/// A child to make.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Spawn {
    /// From [`TaskId::child`].
    pub(crate) child: TaskId,
    /// What it runs.
    pub(crate) spec: Arc<Spec>,
    /// The nodes that hold its inputs.
    pub(crate) near: Vec<Near>,
    /// Predictions about it from an earlier job.
    pub(crate) hint: Hint,
    /// An earlier task whose result is valid for the child, because everything
    /// that the earlier task observed is the same in the child's arguments. It is not part of the
    /// spec, because a guest must not be able to set it.
    pub(crate) equivalent: Option<Equivalent>,
    /// Proof that the objects which this attempt wrote for the spec are on two nodes.
    pub(crate) receipts: Vec<Receipt>,
    /// Dates the holds on the spec's objects, if the job does not keep them all already.
    pub(crate) held: Option<HoldEpoch>,
    /// How long before this spawn the parent was last woken by the end of another task.
    pub(crate) awake: Option<Span>,
}

impl Spawn {
    /// A child with no hints, whose arguments are durable already.
    pub(crate) fn of(child: TaskId, spec: Arc<Spec>) -> Self {
        Self {
            child,
            spec,
            near: Vec::new(),
            hint: Hint::default(),
            equivalent: None,
            receipts: Vec::new(),
            held: None,
            awake: None,
        }
    }
}

/// An attempt's result, with its published names, log and timings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AttemptReport {
    /// Its result.
    pub(crate) outcome: Outcome,
    /// Whether it met a refusal, a store error, a fired timeout or a tainted task's outcome.
    pub(crate) is_tainted: bool,
    /// Whether its node waits for `Order::Accepted`.
    pub(crate) awaits_acceptance: bool,
    /// The names that it staged.
    pub(crate) published: Vec<Publication>,
    /// Its log lines, if it wrote any.
    pub(crate) log: Option<Object>,
    /// Proof that the objects in the outcome, the published names and the log are on two nodes.
    pub(crate) receipts: Vec<Receipt>,
    /// Dates the holds on those objects, if any of them is stored.
    pub(crate) held: Option<HoldEpoch>,
    /// The names that a root's descendants have staged, whose copies the receipts also prove. It is
    /// `None` if they can have staged none.
    pub(crate) confirmed_names: Option<NamesDigest>,
    /// The common prefix of the ids of the packs that it wrote, if its result may be in any of
    /// them.
    pub(crate) writer: Option<WriterId>,
    /// Where it sealed those packs early, which a recomputation must do too. There is at most one
    /// for each child.
    pub(crate) cuts: Vec<u64>,
    /// Where its time went.
    pub(crate) phases: Phases,
    /// How long before this report the attempt was last woken by the end of another task. The
    /// critical path is worked out from these times.
    pub(crate) awake: Option<Span>,
}

impl AttemptReport {
    /// Roughly what it takes up in memory.
    pub(crate) fn size_bytes(&self) -> usize {
        self.outcome.size_bytes()
            + size_of_val(&self.cuts[..])
            + self.log.as_ref().map_or(0, Object::size_bytes)
            + self.published.iter().map(Publication::size_bytes).sum::<usize>()
    }
}

/// What has happened to one task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TaskHistory {
    /// The version of its job when this last changed. See `GetTasks::since`.
    pub(crate) version: u32,
    /// What it is doing now.
    pub(crate) status: TaskStatus,
    /// When it was accepted.
    pub(crate) spawned: Span,
    /// When it got its outcome, if it has one.
    pub(crate) ended: Span,
    /// When the end of some other task had last woken its parent, before it was spawned.
    pub(crate) parent_woke: Option<Span>,
    /// When the end of some other task last woke its accepted attempt.
    pub(crate) woke: Option<Span>,
    /// Its latest attempts, oldest first.
    pub(crate) attempts: Vec<AttemptRecord>,
}

/// What a task is doing, in the terms that people are shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TaskStatus {
    /// It needs a node.
    #[default]
    Queued,
    /// It has a live attempt, and no child to wait for.
    Running {
        /// When that became so.
        since: Span,
    },
    /// It has children that have not ended, or is parked.
    Waiting,
    /// It ran, and returned a value.
    Succeeded,
    /// It took the result of an equal task.
    Reused,
    /// It has failed.
    Failed,
    /// It was cancelled.
    Cancelled,
}

/// One attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AttemptRecord {
    /// Its number.
    pub(crate) number: u32,
    /// Where it ran.
    pub(crate) node: NodeId,
    /// When it was assigned.
    pub(crate) began: Span,
    /// When it stopped being live, if it has.
    pub(crate) ended: Span,
    /// What became of it.
    pub(crate) fate: Fate,
    /// Where its time went. All zero unless it ran to its end.
    pub(crate) phases: Phases,
    /// Its log, if it was [`Fate::Retried`]. An accepted attempt's is in its task.
    pub(crate) log: Option<Box<Object>>,
}

/// What became of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fate {
    /// The ledger still accepts its events.
    Live,
    /// Its result is its task's.
    Accepted,
    /// It failed, and its task had asked to be tried again.
    Retried,
    /// Its node gave it up: to free memory, or for another node to run.
    Released,
    /// Its node was lost, or another live attempt of its task finished or spawned first.
    Fenced,
    /// Its task was ended under it: by a cancel, or by one of the ledger's limits.
    Cancelled,
}

/// A job's totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counts {
    /// Tasks accepted.
    pub(crate) tasks: u64,
    /// Tasks that have an outcome.
    pub(crate) ended: u64,
    /// Attempts assigned.
    pub(crate) attempts: u64,
    /// Tasks that took an earlier result.
    pub(crate) reused: u64,
    /// Tasks that have children and no outcome.
    pub(crate) parents: u64,
}

/// Why a job that had finished cannot be joined or inspected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum JobGone {
    /// It finished longer ago than jobs are kept for.
    #[error("the job has expired; submit it again, or raise `history.keep_ms` for later jobs")]
    Expired,
    /// Its owner or an operator deleted it.
    #[error("the job was deleted; submit it again")]
    Deleted,
    /// It is still kept, but no copy of its segment can be read. The ledger itself never says this.
    #[error("every copy of the job's record is lost; bring their holders back, or submit it again")]
    Unreadable,
}

/// How long finished jobs are kept. A shard goes by the longest that any of its nodes asks for, so
/// that one node's file cannot make them expire early.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// For their records, results and logs.
    pub(crate) jobs: Duration,
    /// For the objects in their tasks' arguments and inner results.
    pub(crate) inner_objects: Duration,
}

/// The lost result that a recomputation must produce again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecomputeTarget {
    /// The task that ended.
    pub(crate) task: TaskId,
    /// Who wrote the lost packs.
    pub(crate) writer: WriterId,
    /// The objects in its result.
    pub(crate) objects: Vec<Object>,
    /// Where it sealed its packs early.
    pub(crate) cuts: Arc<[u64]>,
    /// The children that had been given new ids by the time of its accepted attempt.
    pub(crate) disowned: Disowned,
}

/// Stores the cluster's share of an invitation's secret, in place of any earlier invitation for
/// that node. The token holds the other share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Invite {
    /// The node's name. It has been enrolled.
    pub(crate) name: String,
    /// The invitation's id.
    pub(crate) id: [u8; 16],
    /// The cluster's share of the secret.
    pub(crate) share: InvitationShare,
}

/// Asks for the cluster's half of the caller's invitation. Only the first to ask gets it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Redeem {
    /// The invitation's id.
    pub(crate) id: [u8; 16],
    /// A random value, which tells a retry of this call from a second use of the token.
    pub(crate) claim: [u8; 16],
}

/// What a certificate says that its holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    /// Someone who runs jobs.
    User,
    /// Someone who runs the cluster.
    Operator,
    /// A node. Only nodes may listen.
    Node,
    /// The holder of a join token, which lets a new node enrol.
    Invitee,
}

/// The holder of a credential that can be revoked. Nodes and people have separate namespaces.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Principal {
    /// A user or an operator.
    Person(String),
    /// A node, or one that is invited.
    Node(String),
}

/// For each principal that was ever revoked, the first generation of its credentials that is still
/// valid. The numbers only grow, so lists can be merged in any order and an old one does no harm.
pub(crate) type Revoked = BTreeMap<Principal, u32>;

/// The half that shard 0 keeps. It is of no use without the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InvitationShare {
    bytes: [u8; 32],
    /// The authority's certificate, and the signing key's.
    certificates_pem: [String; 2],
}
