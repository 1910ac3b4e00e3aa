//! The session that every node keeps with every shard's leader.
//!
//! This stream carries tasks and their results, in order both ways. Leases and stops travel beside it,
//! on the session's [`control`](crate::control) connection.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use kiln_net::{Access, Revoked, Stream};
use kiln_types::{
    AttemptId, Hint, NodeInfo, Object, Outcome, ShardId, Spec, TaskId, TryId, WriterId,
};
use serde::{Deserialize, Serialize};

use crate::events::{AttemptEvent, ClockAnchor, Commands};
pub use crate::load::{Ask, FairShareRank, Length, NodeLoad, Place};

/// How often a node asks for a grant. It asks half as often if the shard has no work for it, or has
/// thousands of nodes.
pub const RENEW_EVERY: Duration = Duration::from_millis(500);
/// A session that [rests](crate::control::ControlRequest::Rest) asks at least this often, and so keeps its lease.
pub const LONGEST_REST: Duration = Duration::from_secs(6);
/// A guest may start until this long after its node *asked* for its latest grant.
pub const START_PERMIT: Duration = Duration::from_millis(1_500);
/// A guest may run until this long after its node *asked* for its latest grant.
pub const RUN_LEASE: Duration = Duration::from_secs(8);
/// A leader replaces the attempts of a node that has been silent for this long, and a node looks
/// for another leader.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(3);
/// How long a node has to answer another that probes it.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The size limit for an attempt event, a submit or a write to the catalog. A larger one would not
/// fit in the log, and would make each leader in turn step down as it was sent again.
///
/// A root's report may have to name again all the 8 MiB of names that its job may publish.
pub const MAX_LOGGED_BYTES: usize = 9 << 20;

/// A report up to this size never waits for room on its way to the ledger.
pub const SMALL_REPORT_BYTES: usize = 16 << 10;
/// An outcome up to this size is always sent with [`Order::Ended`], because it adds little to that
/// message.
pub const SMALL_OUTCOME_BYTES: usize = 256;

/// The stream. Each frame carries a batch.
pub struct SessionStream;

impl Stream for SessionStream {
    const METHOD: &'static str = "shard.session";
    const ACCESS: Access = Access::Node;
    type Up = Vec<NodeRequest>;
    type Down = Vec<Order>;
}

/// Tells a node's sessions apart, so that nothing from one is taken for the next one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionId {
    /// Its leader's term.
    pub term: u64,
    /// How many sessions that leader had opened.
    pub number: u64,
}

/// From a node to a leader. `Leader::on_requests` in `shard/leader/on_node.rs` routes each one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum NodeRequest {
    /// Opens the session. The node sends nothing more until it is welcomed or challenged.
    Hello(Box<Hello>),
    /// Attempt events for the ledger. A node numbers its events consecutively, and `through` is the
    /// number of the last one here. `Leader::propose_events` in `shard/leader/tasks.rs` proposes them.
    Events { events: Vec<AttemptEvent>, through: u64 },
    /// Asks to be told when these tasks end. A spawn needs no watch. `through` is echoed.
    Watch { tasks: Vec<TaskId>, through: u64 },
    /// Lists this node's parent tasks that are computing rather than waiting for children. They
    /// count towards their users' shares.
    Computing(Vec<AttemptId>),
    /// The checks of its own health that the node fails, which must be known before its first load
    /// report. Any list on the control connection overrides this.
    FailedChecks(Vec<HealthCheck>),
    /// How much more work the node wants.
    Load(LoadReport),
    /// All of the node's current problems. It is sent whenever they change.
    Problems(Vec<String>),
    /// These attempts have begun, and have since waited for a slot for so long that they should move.
    /// It is repeated with each renewal.
    Stranded(Vec<AttemptId>),
}

/// A node's load, with a sequence number. Reports travel on both of a session's connections, so one
/// may overtake another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LoadReport {
    /// Greater for each later report of the session.
    pub number: u64,
    /// The load.
    pub load: NodeLoad,
}

/// Something that a node needs in order to be of use, and tests for itself. No test involves a
/// user's task or data, so that no user can make a healthy node fail one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HealthCheck {
    /// Other nodes answer it.
    Peers,
    /// Its store's disk takes writes.
    Disk,
    /// It can start a compiler, and keep what that makes. If it takes native commands, it can start those.
    Compiler,
    /// It can open more files and connections.
    Descriptors,
    /// Its machine gives it the memory that its guests are allowed.
    Memory,
    /// Its link carries full packets.
    LargePackets,
    /// It reaches the leader that it reports to without another node's help.
    Leader,
}

/// Who a node is, and what it is doing for the shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The shard.
    pub shard: ShardId,
    /// How many shards the node believes there are.
    pub shard_count: u16,
    /// The node.
    pub info: NodeInfo,
    /// How long its process has run.
    pub uptime: Duration,
    /// The attempts that it is running, and any ended ones whose last event has not been
    /// acknowledged.
    pub attempts: Vec<AttemptId>,
    /// How long its configuration says to keep finished jobs.
    pub retention: Retention,
    /// The rest of what its configuration must have in common with every other node's.
    pub settings: SharedSettings,
    /// Whether its folder is new, or an operator has just moved it. No other node may change its address.
    pub is_arriving: bool,
    /// Which folder it runs on.
    pub folder: FolderStamp,
}

/// Tells a node's folder from the one that it left behind when it was moved. Both may be arriving.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderStamp {
    /// Drawn when the folder is first used, and the same in every copy of it.
    pub id: u64,
    /// How many times it has been given a new address.
    pub move_count: u32,
}

impl FolderStamp {
    /// The same folder, after one more move.
    pub fn moved(self) -> Self {
        Self { move_count: self.move_count.saturating_add(1), ..self }
    }

    /// Whether this folder was left behind by a move that `other` has made.
    pub fn is_left_behind_by(self, other: Self) -> bool {
        self.id == other.id && self.move_count < other.move_count
    }
}

/// A digest of each setting that must be the same on every node, by its name.
pub type SharedSettings = BTreeMap<String, u64>;

/// How long finished jobs are kept. A shard goes by the longest that any of its nodes asks for, so
/// that one node's file cannot make them expire early.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// For their records, results and logs.
    pub jobs: Duration,
    /// For the objects in their tasks' arguments and inner results.
    pub inner_objects: Duration,
}

impl Retention {
    /// The shortest that satisfies both.
    pub fn longest(self, other: Self) -> Self {
        Self {
            jobs: self.jobs.max(other.jobs),
            inner_objects: self.inner_objects.max(other.inner_objects),
        }
    }
}

/// From a leader to a node. `OpenSession::handle_orders` in `worker/session/mod.rs` carries each one out.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation for every attempt")]
pub enum Order {
    /// Asks for the hello again, before a welcome. The leader knows another incarnation of the node,
    /// and an answer shows that this one has outlived it, rather than being a dead one's late message.
    Challenge,
    /// Refuses the session, since another process has joined under this node's name since this one did, or
    /// since the shard knows the node at another address.
    Replaced {
        /// Where that listens, unless it is down. This one must then start again, to join as a new one.
        by: Option<SocketAddr>,
    },
    /// Accepts the session. A node ignores a leader if it has heard of a later term.
    Welcome(SessionId),
    /// Ends the session, since its leadership has ended, and leaves the connections open. If the same
    /// replica leads again, the node says hello on them, and needs no handshake.
    Lapsed,
    /// The shard's replicas, and the cluster's relays. It is sent only if there are any of those.
    Bulletin(Arc<crate::Bulletin>),
    /// Runs an attempt. It is made by `Scheduler::start` in `scheduler/tasks.rs`.
    Start(Start),
    /// Repeats a stop of the control connection, so that no later order here can overtake it. A parent
    /// that was cancelled with its children would otherwise run on, and see that they were.
    Stop(AttemptId),
    /// Acknowledges that the node's events up to this number are in the ledger.
    Applied(u64),
    /// Like [`Order::Applied`], but it was delayed to share a frame with another order. The node
    /// must not use it to measure the round trip.
    AppliedEarlier(u64),
    /// Acknowledges a watch. It follows an [`Order::Ended`] for each watched task that had ended
    /// already.
    Watched(u64),
    /// The ledger's clock has reached this time, so no task can end any earlier. It is sent with a welcome, and
    /// when an attempt's alarm rings.
    Clock(Duration),
    /// A task that the node waits for has ended, as the `number`th of its job, when the shard's clock said
    /// `clock`. If its outcome is left out, the node fetches that with
    /// [`GetOutcomes`](crate::outcomes::GetOutcomes) once a guest is ready to take it.
    /// `Leader::on_effect` in `shard/leader/tasks.rs` has it sent.
    Ended { task: TaskId, number: u64, clock: Duration, outcome: Option<Outcome>, is_tainted: bool },
    /// The ledger has accepted this attempt's result. It is sent only if the report asked, and
    /// before the [`Order::Applied`] that covers the report.
    Accepted(AttemptId),
    /// This attempt's cancel of its child is acknowledged.
    Cancelled { parent: AttemptId, child: TaskId },
    /// Live nodes to keep second copies on. Only shard 0 sends these.
    Partners(kiln_types::Partners),
    /// The node to send the small reads of large blobs through. Only shard 0 sends these.
    Proxy(Option<SocketAddr>),
    /// The nodes that are down, which are best asked last. Only shard 0 sends these.
    Down(Arc<BTreeSet<SocketAddr>>),
    /// Whether the node is draining, and so must take no more copies. Only shard 0 sends these.
    Draining(bool),
    /// More credentials to turn away. A shard's first has all that it knows of, and shard 0 knows all.
    Revoked(Revoked),
}

/// What decides how an attempt's writes count against its user's storage quota.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct QuotaTerms {
    /// The user's default quota when the job was accepted.
    pub default_bytes: u64,
    /// Whether it starts beside another live attempt.
    pub is_speculative: bool,
}

/// An attempt for a node to run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    /// The attempt's id.
    pub attempt: AttemptId,
    /// Its job's owner, who is charged for what it writes.
    pub owner: Arc<str>,
    /// What it runs.
    pub spec: Arc<Spec>,
    /// The task that it runs again, if its only purpose is to bring back a lost result.
    pub recomputes: Option<Arc<RecomputeTarget>>,
    /// Whether its job's tasks may reuse earlier results, and leave theirs for later ones.
    pub job_reuses: bool,
    /// The rules under which its job began, which decide its random bytes.
    pub job_rules: kiln_types::Rules,
    /// What makes its random bytes unpredictable.
    pub job_secret: kiln_types::JobSecret,
    /// How its writes count against its owner's quota.
    pub quota: QuotaTerms,
    /// The event history that it is to replay.
    pub replay: Replay,
    /// What makes its random bytes differ from those of earlier tries.
    pub salt: u32,
    /// How many earlier attempts could not find some data, since the task last made progress.
    pub misses: u32,
    /// The memory that the node must reserve before it starts the attempt. It is zero unless an
    /// earlier attempt was evicted.
    pub reserved_memory_bytes: u64,
    /// Set if its task is suspected of killing nodes. The attempt then stands by until its node says otherwise.
    pub suspicion: Option<Suspicion>,
    /// Whether earlier attempts left children that have not ended.
    pub has_open_children: bool,
    /// Whether it has waited so long that it was sent whether or not the node has room. The node must
    /// not hand it back for want of a slot.
    pub is_overdue: bool,
    /// How many attempts in a row have been evicted or handed back, since a child last ended.
    pub times_put_out: u8,
    /// How many turns at a node's memory have been too short for it.
    pub turns_outlasted: u8,
    /// One if an earlier attempt had started, and was lost for some other reason than memory. If it was
    /// evicted for a displaced task, one more than that task's. Otherwise zero.
    pub displacement: u8,
    /// How long ago its job was submitted.
    pub job_age: Duration,
    /// The task that spawned it.
    pub parent: Option<TaskId>,
    /// How many ancestors it has.
    pub depth: u32,
    /// Its job's fair-share rank, which decides who gets a slot first on the node.
    pub share_rank: FairShareRank,
    /// Predictions about it from an earlier job.
    pub hint: Hint,
}

/// What a try's earlier attempts were told and did. The ends that they heard of are sent as the attempt
/// spawns or watches those tasks again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replay {
    /// The try. For a recomputation it may be that of the task which it repeats.
    pub of: TryId,
    /// The commands that the attempt must repeat before it makes a new one.
    pub commands: Commands,
    /// The first page of the try's markers. [`GetMarkers`](crate::outcomes::GetMarkers) gives the others.
    pub markers: bytes::Bytes,
    /// The length of all its markers.
    pub markers_len_bytes: u64,
    /// Where its monotonic clock stands, if it has recorded anything.
    pub clock: Option<ClockAnchor>,
}

impl Replay {
    /// For a task's first attempt.
    pub fn empty(task: TaskId) -> Self {
        let (of, markers) = (TryId { task, number: 0 }, bytes::Bytes::new());
        Self { of, commands: Commands::default(), markers, markers_len_bytes: 0, clock: None }
    }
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

    /// How long a node must have been up to try it.
    pub fn least_uptime(self) -> Duration {
        let spare_count = (Self::FATAL_CRASH - 1).saturating_sub(self.crashes);
        Duration::from_secs(600) / 4_u32.saturating_pow(spare_count)
    }

    /// If the next crash could fail it, for how long its node keeps other tasks out. That is no time at
    /// first. It then grows with each crash, so that even a task that is slow to kill comes to do so alone.
    pub fn time_alone(self) -> Option<Duration> {
        Some(match self.crashes.checked_sub(Self::FATAL_CRASH - 1)? {
            0 => Duration::ZERO,
            crashes => Duration::from_secs(10) * 4_u32.pow(crashes.min(12) - 1),
        })
    }
}

/// Returns the encoded size of `message`, if that is over [`MAX_LOGGED_BYTES`].
pub fn too_large_to_log(message: &impl Serialize) -> Option<usize> {
    postcard::experimental::serialized_size(message).ok().filter(|&size| size > MAX_LOGGED_BYTES)
}

/// Takes as many messages off the front of `queue` as make one frame of a reasonable size.
pub fn next_frame<T: Serialize>(queue: &mut VecDeque<T>) -> Option<Vec<T>> {
    let count = fit_in_frame(queue.iter());
    (count > 0).then(|| queue.drain(..count).collect())
}

/// How many of `messages` make one frame of a reasonable size. At least one, if there is one.
pub fn fit_in_frame<T: Serialize>(messages: impl Iterator<Item = T>) -> usize {
    const FRAME_BYTES: usize = 256 << 10;
    let mut taken_bytes = 0;
    let fits = |message: &T| {
        let has_room = taken_bytes < FRAME_BYTES;
        taken_bytes += postcard::experimental::serialized_size(message).unwrap_or(FRAME_BYTES);
        has_room
    };
    messages.take_while(fits).count()
}
