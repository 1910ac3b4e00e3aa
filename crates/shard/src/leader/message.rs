//! All that can be sent to a leader.

use std::{sync::Arc, time::Duration};

use kiln_ledger::{Archival, ArchiveSegment, Job, LedgerCommand, Submission};
use kiln_net::Peer;
use kiln_protocol::{
    DrainNode, GetProgress, Gossip, KeyClaim, Recompute, Recovery, SubmitError, TaskProgress,
    audit::AuditEvent,
    control::ControlRequest,
    open_jobs::AwaitEnds,
    session::{Hello, NodeRequest, SessionId},
    settings::{SeatReport, SeatTally},
};
use kiln_scheduler::SearchResult;
use kiln_types::{HoldEpoch, Incarnation, JobId, NodeId, NodeInfo, NodeRef, TaskId};
use tokio::{sync::oneshot, time::Instant};

use super::{
    Leader,
    admission::{AdmissionTicket, Applicant},
    detector::ProbeResult,
    sessions::Orders,
};
use crate::{log_budget::Reservation, registry, settings::SettingsCommand, state::ShardState};

/// If the replica does not lead, or stops leading, this is dropped unanswered.
pub(crate) type ReplySender<T> = oneshot::Sender<T>;

/// Returns an event for the audit log, if an operator has read what is another user's.
pub(crate) type LeaderQuery = Box<dyn FnOnce(&Leader, &ShardState) -> Option<AuditEvent> + Send>;

pub(crate) enum Message {
    Node(FromNode),
    Call(LeaderCall),
    /// Reads the leader and the replicated state. It can change neither.
    Query(LeaderQuery),
    /// Background work has finished, which the leader of this term started.
    Finished {
        term: u64,
        work: Finished,
    },
}

/// Something that has happened on one of a node's two connections.
pub(crate) enum FromNode {
    /// The node asks to open a session. `outlived` is an earlier incarnation of the node, which the
    /// sender has shown that it came after.
    Hello {
        hello: Box<Hello>,
        outlived: Option<Incarnation>,
        orders: Orders,
        reply: ReplySender<SessionId>,
    },
    /// A frame has come on the data connection. `room` is reserved in the log for its commands.
    Requests { node: NodeId, session: SessionId, requests: Vec<NodeRequest>, room: Reservation },
    /// A frame has come on the control connection, and was `received` then. Any renewal in it is being granted.
    ControlRequests {
        node: NodeId,
        session: SessionId,
        requests: Vec<ControlRequest>,
        received: Instant,
    },
    /// Either connection has closed.
    HangUp { node: NodeId, session: SessionId },
}

/// A call from a client, an operator or another node, that changes something. An `event` is
/// recorded in the audit log just ahead of the change.
pub(crate) enum LeaderCall {
    /// Replies with a ticket once the job may be submitted, or with none if that takes too long.
    Admit { applicant: Applicant, reply: ReplySender<Option<AdmissionTicket>> },
    /// Replies once the job has committed, or has been refused. If the epoch in which its objects
    /// were `held` is closed there is no reply, so the client sends it again.
    Submit {
        job: Box<Submission>,
        held: HoldEpoch,
        event: Option<AuditEvent>,
        room: Reservation,
        reply: ReplySender<SubmitReply>,
    },
    /// Replies once the task has ended, or at once if `asker` can see no such task.
    AwaitEnd { task: TaskId, asker: Arc<Peer>, reply: ReplySender<()> },
    /// Replies once more of an open job's tasks have ended than the caller knows of, or the job has.
    AwaitEnds { call: AwaitEnds, asker: Arc<Peer>, reply: ReplySender<()> },
    /// Replies once a command of an open job's client has committed. As for a submit, there is no reply if the
    /// epoch in which its objects were `held` is closed.
    Feed {
        command: Box<LedgerCommand>,
        held: Option<HoldEpoch>,
        room: Reservation,
        reply: ReplySender<()>,
    },
    /// Replies once no node can start the task or anything below it.
    Cancel { task: TaskId, reply: ReplySender<()> },
    /// Replies once the command has committed.
    Commit { command: Box<LedgerCommand>, reply: ReplySender<()> },
    /// Replies once the archival has committed, or has been dropped because its hold has lapsed.
    Archive { archival: Box<Archival>, held: HoldEpoch, reply: ReplySender<()> },
    /// Replies once the step has committed.
    Drain { call: DrainNode, asker: Arc<Peer>, reply: ReplySender<()> },
    /// Replies with the catalog's answer, once the command has committed.
    WriteCatalog {
        command: kiln_catalog::Command,
        asker: Arc<Peer>,
        room: Reservation,
        reply: ReplySender<kiln_catalog::Reply>,
    },
    /// Replies once the command has committed.
    WriteRegistry {
        command: Box<registry::RegistryCommand>,
        event: Option<AuditEvent>,
        reply: ReplySender<()>,
    },
    /// Replies once the command has committed.
    WriteSettings { command: SettingsCommand, event: Option<AuditEvent>, reply: ReplySender<()> },
    /// Replies once the audit log has recorded the event.
    Audit { event: AuditEvent, reply: ReplySender<()> },
    /// Replies at once with the owner of each reuse key.
    ClaimKeys { claims: Vec<KeyClaim>, reply: ReplySender<Vec<TaskId>> },
    /// Recalls the tasks that it is asked to, and replies at once with how far each task has got.
    GetProgress { call: GetProgress, reply: ReplySender<Vec<TaskProgress>> },
    /// Replies at once with what is being done about each lost result.
    Recompute { call: Recompute, reply: ReplySender<Vec<Recovery>> },
    /// Replies at once.
    Gossip { gossip: Gossip, reply: ReplySender<()> },
}

/// What became of a submit.
pub(crate) enum SubmitReply {
    Decided(Result<JobId, SubmitError>),
    /// Its id or key leads to this archived job, which has to be read to tell whether it is the same.
    Archived(JobId, Arc<ArchiveSegment>, Box<Submission>),
}

impl SubmitReply {
    /// What to tell a client whose submit has found the job `id`.
    pub(crate) fn on_finding(
        id: JobId,
        found: &Job,
        job: &Submission,
    ) -> Result<JobId, SubmitError> {
        let is_same = found.user == job.user
            && found.reuse == job.reuse
            && found.options.is_found_by(&job.options)
            && found.tasks[0].spec.hash() == job.spec.hash();
        if is_same { Ok(id) } else { Err(SubmitError::KeyInUse) }
    }
}

/// The result of work that the leader started with [`LeaderIo::spawn`](super::LeaderIo::spawn).
pub(crate) enum Finished {
    /// The leader has tried to call a node, in a probe that `began` then.
    NodeProbe { node: NodeRef, began: Instant, result: ProbeResult },
    /// The leader has tried to connect to each of these machines, and says whether it was out of reach.
    MachineProbes(Vec<(Arc<str>, bool)>),
    /// It has called some healthy nodes, behind the calls to silent ones that `began` then.
    Witnesses { began: Instant, took: Duration },
    /// A holder that the ledger does not count has been asked who it is, while `outlived` was its
    /// latest incarnation there.
    Introduction { node: NodeRef, info: Option<Box<NodeInfo>>, outlived: Option<Incarnation> },
    /// These transient nodes are the last of their kinds, but no shard has a live job.
    UnneededNodes(Vec<NodeRef>),
    /// A quorum has been asked to confirm this leader, for some returning nodes.
    Returns { is_confirmed: bool },
    /// A search for reusable results has ended. `room` is reserved in the log for those that it found.
    Search {
        user: Arc<str>,
        found: Vec<(KeyClaim, SearchResult)>,
        held: HoldEpoch,
        room: Reservation,
    },
    /// The results of these tasks have been sent to the reuse store.
    Recording { user: Arc<str>, tasks: Vec<TaskId> },
    /// Shard 0 has answered these reports of seats, unless it could not be reached.
    Seats(Vec<SeatReport>, Option<Vec<Option<SeatTally>>>),
    /// A parent's timer is due.
    Alarm,
    /// Other work has had a turn, so more of the previous leader's tasks can be adopted.
    AdoptionPause,
}

impl From<FromNode> for Message {
    fn from(message: FromNode) -> Self {
        Self::Node(message)
    }
}

impl From<LeaderCall> for Message {
    fn from(call: LeaderCall) -> Self {
        Self::Call(call)
    }
}
