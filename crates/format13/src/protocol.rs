//! The parts of messages that a shard logs or stores.

use std::{num::NonZeroU32, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{net::*, types::*};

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

/// What the registry knows of one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The person, node or pool.
    pub subject: Principal,
    /// Their credentials of earlier generations are revoked.
    pub generation: u32,
    /// `None` if they have had no credential since they were last revoked.
    pub role: Option<Role>,
}

/// What a shard believes of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Liveness {
    /// It has joined, and has not been suspected since.
    Up,
    /// It stopped answering. It may be paused or cut off.
    Silent,
    /// Its process is gone, and perhaps its disk too.
    Crashed,
}

/// One action of one attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptEvent {
    /// The attempt that acts. The ledger ignores the event unless this attempt is live.
    pub attempt: AttemptId,
    /// What it does.
    pub action: Action,
}

/// What an attempt can do. `Ledger::apply_event` in `ledger/attempts.rs` applies each one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// Makes a child, or reattaches to it if an earlier attempt made it.
    Spawn(Spawn),
    /// Cancels one of its children.
    Cancel {
        /// The child.
        child: TaskId,
        /// The attempt's commands, up to this one.
        commands: Commands,
    },
    /// Ends the task.
    Finish(AttemptReport),
    /// Gives up the attempt, to free its memory, until something that it waits for ends.
    Park {
        /// How many of its children the attempt has not seen end.
        open_children: u32,
        /// The other tasks that it waits for, and its timers.
        others: Vec<TaskId>,
    },
    /// Gives up the attempt to free its memory. The next will wait until it can have as much.
    Evict {
        /// How much memory its guest was using.
        memory_bytes: u64,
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
    /// Says that a suspect does not have its node to itself, so that no crash can fail it.
    HasCompany,
    /// A root's guest has returned, and its node is about to confirm the copies of the job's names.
    /// From now on, a child that would add to those is cancelled instead, as the root's end would do.
    Return,
    /// Starts a timer, which the ledger ends once `duration` has passed on the shard's clock.
    StartTimer {
        /// How long it runs.
        duration: Duration,
        /// The attempt's commands, up to this one. Their count names the timer.
        commands: Commands,
    },
    /// Forgets a timer whose end the guest has not heard of, and no longer wants to.
    StopTimer {
        /// The timer.
        timer: TaskId,
        /// The attempt's commands, up to this one.
        commands: Commands,
    },
    /// Adds markers to the task's event history. They come before any command that follows from them.
    Record(Markers),
    /// Gives up the attempt, which has asked for something other than what its event history has next.
    Diverge,
}

/// Stands for the spawns, cancels, and starts and stops of timers that a try has made so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commands {
    /// How many there have been.
    pub count: u64,
    /// A running hash of them.
    pub hash: u64,
}

/// What some of a parent's waits and clocks told it, which its later attempts are told again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Markers {
    /// How many bytes of markers come before these.
    pub offset: u64,
    /// As `worker/history/marker.rs` encodes them.
    pub bytes: Bytes,
    /// Where its monotonic clock stands.
    pub clock: ClockAnchor,
}

/// Ties a parent's monotonic clock to its shard's, so that an attempt on another node can resume it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockAnchor {
    /// The parent's clock has got at least this far.
    pub reached: Duration,
    /// The shard's clock is ahead of the parent's by no more than this. It is negative if the shard's clock has
    /// lost more time than it had counted when the parent began.
    pub most_lead_ns: i64,
}

impl ClockAnchor {
    /// The parent's clock said `reached` no later than when the shard's said `shard_clock`.
    pub fn at(reached: Duration, shard_clock: Duration) -> Self {
        Self { reached, most_lead_ns: shard_clock.as_nanos() as i64 - reached.as_nanos() as i64 }
    }

    /// All that two anchors of one try prove together.
    pub fn and(self, other: Self) -> Self {
        Self {
            reached: self.reached.max(other.reached),
            most_lead_ns: self.most_lead_ns.min(other.most_lead_ns),
        }
    }
}

impl Action {
    /// The proof that its objects are durable.
    pub fn receipts(&self) -> &[Receipt] {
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
pub struct Spawn {
    /// From [`TaskId::child`].
    pub child: TaskId,
    /// What it runs.
    pub spec: Arc<Spec>,
    /// The nodes that hold its inputs.
    pub near: Vec<Near>,
    /// Predictions about it from an earlier job.
    pub hint: Hint,
    /// An earlier task whose result is valid for the child, because everything
    /// that the earlier task observed is the same in the child's arguments. It is not part of the
    /// spec, because a guest must not be able to set it.
    pub equivalent: Option<Equivalent>,
    /// Proof that the objects which this attempt wrote for the spec are on two nodes.
    pub receipts: Vec<Receipt>,
    /// Dates the holds on the spec's objects, if the job does not keep them all already.
    pub held: Option<HoldEpoch>,
    /// How long before this spawn the parent was last woken by the end of another task.
    pub awake: Option<Span>,
    /// Where the parent's time has gone.
    pub phases: Option<PhaseMarks>,
    /// The writers of this attempt's packs, which the spec's objects may need.
    #[serde(default)]
    pub writers: Vec<WriterId>,
    /// The writer of what the guest itself has written, if that has stored a pack, and where it has sealed packs
    /// early since the last spawn. A recomputation needs those if this attempt is lost.
    #[serde(default)]
    pub new_cuts: Option<(WriterId, Vec<u64>)>,
    /// The attempt's commands, up to this one.
    #[serde(default)]
    pub commands: Commands,
}

impl Spawn {
    /// A child with no hints, whose arguments are durable already.
    pub fn of(child: TaskId, spec: Arc<Spec>) -> Self {
        Self {
            child,
            spec,
            near: Vec::new(),
            hint: Hint::default(),
            equivalent: None,
            receipts: Vec::new(),
            held: None,
            awake: None,
            phases: None,
            writers: Vec::new(),
            new_cuts: None,
            commands: Commands::default(),
        }
    }
}

/// An attempt's result, with its published names, log and timings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptReport {
    /// Its result.
    pub outcome: Outcome,
    /// Whether it met a refusal, a store error, a fired timeout or a tainted task's outcome.
    pub is_tainted: bool,
    /// Whether its result may hold random bytes, so that only its own user may reuse it.
    #[serde(default)]
    pub is_private: bool,
    /// All the commands that it has made.
    #[serde(default)]
    pub commands: Commands,
    /// Whether its node waits for `Order::Accepted`.
    pub awaits_acceptance: bool,
    /// The names that it staged.
    pub published: Vec<Publication>,
    /// Its log lines, if it wrote any.
    pub log: Option<Object>,
    /// Proof that the objects in the outcome, the published names and the log are on two nodes.
    pub receipts: Vec<Receipt>,
    /// Dates the holds on those objects, if any of them is stored.
    pub held: Option<HoldEpoch>,
    /// The names that a root's descendants have staged, whose copies the receipts also prove. It is
    /// `None` if they can have staged none.
    pub confirmed_names: Option<NamesDigest>,
    /// The common prefix of the ids of the packs that it wrote, if its result may be in any of
    /// them.
    pub writer: Option<WriterId>,
    /// Where it sealed those packs early, which a recomputation must do too. There is at most one
    /// for each child.
    pub cuts: Vec<u64>,
    /// Where its time went.
    pub phases: Phases,
    /// How long before this report the attempt was last woken by the end of another task. The
    /// critical path is worked out from these times.
    pub awake: Option<Span>,
    /// Where its time had gone by then.
    pub phases_at_wake: Option<Phases>,
}

impl AttemptReport {
    /// Roughly what it takes up in memory.
    pub fn size_bytes(&self) -> usize {
        self.outcome.size_bytes()
            + size_of_val(&self.cuts[..])
            + self.log.as_ref().map_or(0, Object::size_bytes)
            + self.published.iter().map(Publication::size_bytes).sum::<usize>()
    }
}

impl From<Outcome> for AttemptReport {
    fn from(outcome: Outcome) -> Self {
        Self {
            outcome,
            is_tainted: false,
            is_private: false,
            commands: Commands::default(),
            awaits_acceptance: false,
            writer: None,
            cuts: Vec::new(),
            published: Vec::new(),
            log: None,
            receipts: Vec::new(),
            held: None,
            confirmed_names: None,
            phases: Phases::default(),
            awake: None,
            phases_at_wake: None,
        }
    }
}

/// What has happened to one task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskHistory {
    /// The version of its job when this last changed. See `GetTasks::since`.
    pub version: u32,
    /// What it is doing now.
    pub status: TaskStatus,
    /// When it was accepted.
    pub spawned: Span,
    /// When it got its outcome, if it has one.
    pub ended: Span,
    /// When the end of some other task had last woken its parent, before it was spawned.
    pub parent_woke: Option<Span>,
    /// When the end of some other task last woke its accepted attempt.
    pub woke: Option<Span>,
    /// Where its parent's time had gone, when it was spawned.
    #[serde(default)]
    pub parent_phases: Option<PhaseMarks>,
    /// Where its accepted attempt's time had gone by [`Self::woke`].
    #[serde(default)]
    pub phases_at_wake: Option<Phases>,
    /// Its latest attempts, oldest first.
    pub attempts: Vec<AttemptRecord>,
}

/// An attempt's totals at two moments. Only the time between them can be on a critical path that comes
/// through the task that woke it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PhaseMarks {
    /// When the end of another task last woke it. They are all zero if none has.
    pub at_wake: Phases,
    /// When it spawned a child, or finished.
    pub total: Phases,
}

/// What a task is doing, in the terms that people are shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskStatus {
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
pub struct AttemptRecord {
    /// Its number.
    pub number: u32,
    /// Where it ran.
    pub node: NodeId,
    /// When it was assigned.
    pub began: Span,
    /// When it stopped being live, if it has.
    pub ended: Span,
    /// What became of it.
    pub fate: Fate,
    /// Where its time went. All zero unless it ran to its end.
    pub phases: Phases,
    /// Its log, if it was [`Fate::Retried`]. An accepted attempt's is in its task.
    pub log: Option<Box<Object>>,
}

/// What became of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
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

/// The most jobs that one user may have pinned in one shard.
pub const MAX_PINNED_JOBS: u32 = 10_000;

/// What keeps a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPin {
    /// It changes whenever the job is pinned again, and is never zero.
    pub number: u64,
    /// How much longer it lasts, unless that is until it is ended.
    pub left: Option<Duration>,
}

/// A job's totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Tasks accepted.
    pub tasks: u64,
    /// Tasks that have an outcome.
    pub ended: u64,
    /// Attempts assigned.
    pub attempts: u64,
    /// Tasks that took an earlier result.
    pub reused: u64,
    /// Tasks that have children and no outcome.
    pub parents: u64,
}

/// Why a job that had finished cannot be joined or inspected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum JobGone {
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

/// The id of the child that an open job's client has given this number.
pub fn numbered_child(job: JobId, number: u32) -> TaskId {
    job.root().child(SpecHash([0; 32]), number)
}

/// Renews an open job's lease, and says what its client has done since the last report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The job.
    pub job: JobId,
    /// At most `MAX_REPORTED_TASKS`. They are kept only for people to see.
    pub tasks: Vec<ClientTask>,
    /// This ends the job, and cancels whatever is unfinished in it.
    pub verdict: Option<Verdict>,
}

/// Something that a client has run on its own machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientTask {
    /// See [`numbered_child`].
    pub number: u32,
    /// What people are shown for it.
    pub name: String,
    /// How long it ran.
    pub duration: Span,
    /// How long before the report it ended. The client's clock may differ from the leader's.
    pub since_end: Span,
    /// Why it failed, if it did.
    pub error: Option<String>,
}

/// How a client says that its job has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// All went well.
    Succeeded,
    /// For this reason.
    Failed(String),
    /// Its user stopped it.
    Cancelled,
    /// Its deadline passed on the client's clock first.
    Late,
}

/// The highest limit of a pool's token. Shard 0 remembers each node that it has made.
pub const MAX_POOL_JOINS: u32 = 100_000;

/// Stores the cluster's share of a pool's token, in place of any earlier token of that pool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvitePool {
    /// Its name is the pool's prefix.
    pub invite: Invite,
    /// How many nodes may join with it.
    pub limit: u32,
    /// When it expires, in seconds since 1970. This is only shown: the token's own pass enforces it.
    pub expires_s: u64,
    /// The operator with whose credential it ends.
    pub sponsor: String,
}

/// Tells a node's folder from the one that it left behind when it was moved. Both may be arriving.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderStamp {
    /// Drawn when the folder is first used, and the same in every copy of it.
    pub id: u64,
    /// How many times it has been given a new address.
    pub move_count: u32,
}

/// How long finished jobs are kept. A shard goes by the longest that any of its nodes asks for, so
/// that one node's file cannot make them expire early.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// For their records, results and logs.
    pub jobs: Duration,
    /// For the objects in their tasks' arguments and inner results.
    pub inner_objects: Duration,
}

/// The lost result that a recomputation must produce again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecomputeTarget {
    /// The task that ended.
    pub task: TaskId,
    /// Who wrote the lost packs.
    pub writer: WriterId,
    /// The objects in its result.
    pub objects: Vec<Object>,
    /// Where it sealed its packs early.
    pub cuts: Arc<[u64]>,
    /// The writers of the task's attempts before this one, to whose packs it could link.
    #[serde(default)]
    pub earlier: Vec<WriterId>,
    /// Whether this attempt was lost, so that only the packs of its children's arguments matter.
    #[serde(default)]
    pub is_superseded: bool,
    /// Whether it ran in format 7, where a cached task drew other random bytes.
    #[serde(default)]
    pub ran_in_format_7: bool,
}

/// How strongly a task is suspected of killing nodes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Suspicion {
    /// How many nodes in a row have died under it.
    pub crashes: u32,
}

impl Suspicion {
    /// From this crash on, a task fails if it had the node to itself.
    pub const FATAL_CRASH: u32 = 10;
}

/// The most limits that a cluster can have, and the most users whose shares can be set.
pub const MAX_LIMITS: usize = 1_000;

/// See [`MAX_LIMITS`].
pub const MAX_SHARES: usize = 10_000;

/// One user's claim on the farm, as an operator sets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UserShare {
    /// Among users of equal priority, slots are shared in proportion to this.
    pub weight: NonZeroU32,
    /// A user of higher priority is served first.
    pub priority: i32,
}

impl Default for UserShare {
    fn default() -> Self {
        Self { weight: NonZeroU32::MIN, priority: 0 }
    }
}

/// One thing that an operator sets.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Setting {
    /// Every shard keeps this. With no share, the user has the one in the nodes' configuration again.
    Share { user: String, share: Option<UserShare> },
    /// Only `SEATS_SHARD` keeps this. With no number, there are seats for all.
    Limit { name: String, seats: Option<u32> },
}

/// How many seats of one limit have ever been granted to one shard, and how many it has given back.
/// Neither figure ever falls, so a message that has them may be late or repeated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatTally {
    /// Seats granted.
    pub granted: u64,
    /// Seats given back.
    pub returned: u64,
}

impl SeatTally {
    /// How many the shard has now.
    pub fn held(self) -> u64 {
        self.granted.saturating_sub(self.returned)
    }

    /// What is known once `other` is too.
    pub fn merged(self, other: Self) -> Self {
        Self {
            granted: self.granted.max(other.granted),
            returned: self.returned.max(other.returned),
        }
    }
}

/// What a shard says of one limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatReport {
    /// The limit.
    pub name: String,
    /// What the shard knows.
    pub tally: SeatTally,
    /// How many of its tasks wait for a seat.
    pub waiting: u64,
}

/// Stores the cluster's share of an invitation's secret, in place of any earlier invitation for
/// that node. The token holds the other share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invite {
    /// The node's name. It has been enrolled.
    pub name: String,
    /// The invitation's id.
    pub id: [u8; 16],
    /// The cluster's share of the secret.
    pub share: InvitationShare,
}

/// Asks for the cluster's half of the caller's invitation. Only the first to ask gets it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Redeem {
    /// The invitation's id.
    pub id: [u8; 16],
    /// A random value, which tells a retry of this call from a second use of the token.
    pub claim: [u8; 16],
}

/// A change to a job's pin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum PinChange {
    /// Keeps the job for at least this long, or until it is unpinned. It does nothing if its user has
    /// [`MAX_PINNED_JOBS`] others.
    Keep(Option<Duration>),
    /// Ends the pin that has this [number](JobPin::number), so a late copy of the call ends no later pin.
    End(u64),
}
