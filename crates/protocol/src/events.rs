//! Attempt events: what a running attempt asks the ledger to record, such as a spawn or its result.
//!
//! A node sends these to the job's leader, which writes them to the shard's log unchanged. So they are
//! part of the disk format as well as the wire format.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kiln_types::{
    AttemptId, Equivalent, Failure, FailureKind, Hint, HoldEpoch, NamesDigest, Near, Object,
    Outcome, Phases, Publication, Receipt, Span, Spec, TaskId, WriterId,
};
use serde::{Deserialize, Serialize};

use crate::{
    session::{MAX_LOGGED_BYTES, too_large_to_log},
    watch::PhaseMarks,
};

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
    /// Takes the place of a spawn whose arguments are still being stored, so that nothing that the attempt
    /// does next waits for them. The child exists from now on, and can start once its spawn has followed.
    Reserve {
        /// The child.
        child: TaskId,
        /// What to call it meanwhile.
        entrypoint: String,
        /// The attempt's commands, up to the child's spawn.
        commands: Commands,
    },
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
        /// The tasks from its arguments that it waits for.
        others: Vec<TaskId>,
        /// When its first timer is due, by the shard's clock.
        deadline: Option<Duration>,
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
    /// Asks to be told once the shard's clock has reached this time, in place of any earlier such request.
    SetAlarm(Duration),
    /// Adds markers to the task's event history. They come before any command that follows from them.
    Record(Markers),
    /// Gives up the attempt, which has asked for something other than what its event history has next.
    Diverge,
}

/// Stands for the spawns and cancels that a try has made so far.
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

    /// The least that the parent's clock may say once the shard's has reached `shard_clock`.
    pub fn least_at(self, shard_clock: Duration) -> Duration {
        let least_ns = (shard_clock.as_nanos() as i64).saturating_sub(self.most_lead_ns);
        self.reached.max(Duration::from_nanos(least_ns.max(0) as u64))
    }
}

impl Action {
    /// Replaces an event that the log could not take by the failure of its task, and says whether it has.
    /// Otherwise it would make each leader in turn step down, as it was sent again. `commands` are those that
    /// the attempt has sent before.
    pub fn fail_if_too_large(&mut self, commands: Commands) -> bool {
        let Some(size_bytes) = too_large_to_log(self) else { return false };
        let (what, advice) = match self {
            Self::Finish(_) => ("the result and the published names", "put the objects in a tree"),
            _ => ("the records of one of the task's calls", "divide its work among more tasks"),
        };
        let message =
            format!("{what} take {size_bytes} bytes and the limit is {MAX_LOGGED_BYTES}; {advice}");
        let outcome = Outcome::from(Failure::new(FailureKind::Misuse, message));
        *self = Self::Finish(AttemptReport { is_tainted: true, commands, ..outcome.into() });
        true
    }

    /// If it is a command, the attempt's commands up to this one.
    pub fn commands(&self) -> Option<Commands> {
        match self {
            Self::Spawn(Spawn { commands, .. })
            | Self::Reserve { commands, .. }
            | Self::Cancel { commands, .. } => Some(*commands),
            _ => None,
        }
    }

    /// The proof that its objects are durable.
    pub fn receipts(&self) -> &[Receipt] {
        match self {
            Self::Spawn(Spawn { receipts, .. }) | Self::Finish(AttemptReport { receipts, .. }) => {
                receipts
            }
            _ => &[],
        }
    }

    /// The epoch of the holds that keep its objects until it commits.
    pub fn held(&self) -> Option<HoldEpoch> {
        match self {
            Self::Spawn(Spawn { held, .. }) | Self::Finish(AttemptReport { held, .. }) => *held,
            _ => None,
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
    /// Whether its node waits for [`Order::Accepted`](crate::session::Order::Accepted).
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
