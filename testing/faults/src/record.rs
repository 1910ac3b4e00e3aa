//! The record: what clients sent and got back, and the faults, as one line of JSON each.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::Write,
    ops::Range,
    path::Path,
    sync::Arc,
    time::SystemTime,
};

use anyhow::{Context, Result};
use kiln_audit_plan::{Complaint, Content, Signs};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

pub const FILE: &str = "record.jsonl";

/// Seconds on the machine's boot clock, which the nodes' traces also use.
pub fn now_s() -> f64 {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as f64 + now.tv_nsec as f64 / 1e9
}

/// Something that took from `from_s` until `until_s`: for a call, from sending to the answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    pub from_s: f64,
    pub until_s: f64,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The first line. `unix_s` is the wall clock at `until_s`.
    Began {
        unix_s: f64,
        shards: u16,
    },
    /// `floods` marks a job that is meant to want more slots than there are, and `doomed` one that must fail.
    Submit {
        job: String,
        floods: bool,
        #[serde(default)]
        doomed: bool,
        answer: Answer<()>,
    },
    Join {
        task: String,
        answer: Answer<Ended>,
    },
    Cancel {
        task: String,
        answer: Answer<()>,
    },
    Put {
        answer: Answer<String>,
    },
    /// A put or a pin or, unless it `keeps`, an unpin. One user makes all of an object's, one at a time.
    /// One that failed or was abandoned may take effect, but only until the next is confirmed.
    Pin {
        handle: String,
        keeps: bool,
        answer: Answer<()>,
    },
    /// The handles in a list of everyone's pins.
    Pins {
        answer: Answer<BTreeSet<String>>,
    },
    /// A read of an object that a join or a put had confirmed. The answer is the bytes' digest.
    Read {
        what: String,
        content: Content,
        range: Range<u64>,
        answer: Answer<String>,
    },
    /// The log that came with a join.
    Log {
        task: String,
        answer: Answer<String>,
    },
    /// The ledger's own answer to which of a task's attempts it accepted.
    Accepted {
        task: String,
        number: u32,
    },
    /// A shard called the node up after `from_s`, and lost before `until_s`.
    Suspected {
        shard: u16,
        node: String,
    },
    /// The node came to lead the shard, after `from_s` and before `until_s`.
    Led {
        shard: u16,
        node: String,
    },
    /// A shard was seen to have put the node in quarantine.
    Quarantined {
        shard: u16,
        node: String,
    },
    /// A small job of an ordinary user, whose input's upload began at `from_s`, and must end promptly.
    Small {
        job: String,
    },
    /// A greedy or a hostile user's jobs, from their submits until they had all ended or been
    /// cancelled. Nothing is promised of how they fare, so the checkers leave their attempts out.
    Attack {
        name: String,
        jobs: Vec<String>,
        /// Whether they want more slots than there are.
        floods: bool,
    },
    /// One tree, built with reuse and then without. Other checkers leave these jobs' attempts out.
    Rebuild {
        jobs: [String; 2],
        with_reuse: Answer<Built>,
        without: Answer<Built>,
    },
    /// The node's records of reusable results were corrupted, or replaced by an older copy.
    ReuseStoreHarmed {
        node: String,
        is_rolled_back: bool,
    },
    /// The same, for its cache of chunks.
    CacheHarmed {
        node: String,
        is_rolled_back: bool,
    },
    /// A question whose right answer the client worked out for itself.
    Asked {
        question: Question,
        about: String,
        expected: String,
        answer: Answer<String>,
    },
    /// One try at reading a joined result failed, and the client will try again.
    ReadFailed {
        what: String,
        problem: Problem,
    },
    /// The job was listed among those that have moved from the ledger to the store.
    Archived {
        job: String,
    },
    /// A job whose result is one new blob, for a user who has a quota and runs one job at a time.
    QuotaWrite {
        job: String,
        user: String,
        len_bytes: u64,
        quota_bytes: u64,
        answer: Answer<()>,
    },
    /// That user is about to delete all their jobs.
    QuotaFreed {
        user: String,
    },
    /// The most memory that the node's process has held, and what it was given for guests.
    PeakMemory {
        node: String,
        peak_bytes: u64,
        guests_bytes: u64,
    },
    Fault(Fault),
    /// A node's process ended, and not at the harness's hand.
    Died {
        node: String,
        status: String,
    },
    /// The kernel took that long to end a killed node, and so to close its sockets.
    Lingered {
        node: String,
    },
    /// This machine took that long to wake a task, or to sync a byte. It explains a missed deadline,
    /// and never excuses one.
    Stalled {
        on_disk: bool,
    },
    /// Repair has left these packs short of copies, when the nodes' stores had this much room.
    Short {
        packs: Vec<ShortPack>,
        spare_bytes: BTreeMap<String, u64>,
    },
    /// Something took too long. That fails the run, which goes on so that the rest is still checked.
    GaveUp {
        why: String,
    },
    /// Of a sample of packs, so many were collected, and so many lost a surplus copy.
    Tidied {
        collected: usize,
        trimmed: usize,
    },
    /// So many more packs were seen to have had records pruned.
    Pruned {
        count: usize,
    },
    /// Every fault is over and the cluster says that it is well. Nothing may fail after this.
    Settled,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// What does a WASI command print and write?
    Command,
    /// The same, when the answer was an earlier run's.
    ReusedCommand,
    /// What does a native command print and write?
    NativeCommand,
    /// The same, when the answer was an earlier run's.
    ReusedNativeCommand,
    /// Which job does an archived job's key name?
    ArchivedKey,
    /// How does a join fail, once its job has been archived and deleted?
    DeletedJob,
    /// After a restart on a good disk, is what was read before still cached?
    CacheSurvives,
    /// And is a result still reused for a tree that differs in what was not read?
    RecordSurvives,
}

/// What a rebuild gave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Built {
    /// Of the bytes of all its objects.
    pub digest: String,
    pub reused: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShortPack {
    pub pack: String,
    /// How many it asks for.
    pub copies: u8,
    /// The nodes whose copies count.
    pub holders: BTreeSet<String>,
}

pub type Answer<T> = Result<T, Problem>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Problem {
    pub code: String,
    pub message: String,
}

impl From<kiln_client::Error> for Problem {
    fn from(error: kiln_client::Error) -> Self {
        Self { code: error.code().into(), message: error.to_string() }
    }
}

impl Problem {
    /// Whether the cluster only said that it could not answer now.
    pub fn is_outage(&self) -> bool {
        ["no_quorum", "unreachable", "store_unavailable"].contains(&self.code.as_str())
    }
}

/// What a join gave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ended {
    pub outcome: Outcome,
    /// Each name's handle.
    pub published: BTreeMap<String, String>,
    pub reused: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Succeeded {
        outputs: Vec<Made>,
        bundle: Option<String>,
        #[serde(default)]
        failures: Vec<u64>,
        complaints: Vec<Complaint>,
    },
    Failed(String),
    Cancelled,
}

/// One task's output, as its job's result reports it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Made {
    pub path: String,
    pub nonce: u64,
    pub signs: Signs,
    pub handle: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: Kind,
    /// The nodes that it stops, damages, or may keep from a shard's leader.
    pub nodes: Vec<String>,
    /// The nodes that those are cut from. They too are kept from a leader, if one of those leads.
    #[serde(default)]
    pub cut_from: Vec<String>,
    /// Whether it was seen to take effect: bytes held back, flipped or deleted, a process stopped.
    pub bit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Kill,
    KillAll,
    Pause,
    /// Cut off from all the other nodes, both ways.
    Isolate,
    /// The same for a shard's leader, which clients still reach.
    IsolateLeader,
    /// Nothing that it sends arrives.
    Mute,
    /// Nothing that is sent to it arrives.
    Deafen,
    /// It reaches all but one shard's replicas.
    CutFromLedger,
    /// The cluster in two halves.
    Split,
    Wipe,
    RollBack,
    CorruptStore,
    CorruptLedger,
    Fill,
    /// Its fsyncs give an error. This and the next need `failing_disk.c`.
    FailDisk,
    /// Its fsyncs do not return.
    HangDisk,
    /// SIGTERM, and a restart.
    Stop,
    /// The same for a shard's leader, which hands the shard over.
    StopLeader,
    /// Nodes are emptied by `kiln cluster drain`.
    Drain,
    /// Nodes that have been drained are wiped together, and start again. That must cost nothing.
    Retire,
    /// It is killed and restarted over and over. Each kill is recorded as well.
    CrashLoop,
    /// It reaches the shards' leaders, and no other node.
    CutFromPeers,
    /// Each of its fsyncs takes 300 ms longer.
    SlowDisk,
    /// Each of its connections to other nodes carries 64 KiB in 50 ms, and that is also their delay.
    SlowLink,
    /// Two nodes reach all others, and not each other.
    CutLink,
    /// The clients' open connections stall at some request, which arrives when this ends. New ones work.
    LateRequests,
    /// Each of its connections to other nodes stalls at the first large packet, as with a wrong MTU.
    LoseLargePackets,
    /// Connections to it that are open go on, and new ones get no answer, even for clients.
    DropNewConnections,
}

impl Kind {
    pub fn kills(self) -> bool {
        matches!(
            self,
            Self::Kill
                | Self::KillAll
                | Self::Wipe
                | Self::RollBack
                | Self::CorruptLedger
                | Self::Stop
                | Self::StopLeader
                | Self::Retire
        )
    }

    /// Whether the node keeps coming back for work that it cannot do, and must be quarantined.
    pub fn sickens(self) -> bool {
        matches!(self, Self::CrashLoop | Self::CutFromPeers | Self::LoseLargePackets)
    }

    /// Whether the node still does all that it should, only late. That excuses no failed read or late stop.
    pub fn slows(self) -> bool {
        matches!(self, Self::SlowDisk | Self::SlowLink)
    }

    /// Whether clients can still reach every node, and each node does all that it is asked.
    pub fn spares_reads(self) -> bool {
        self.slows() || matches!(self, Self::Retire | Self::CutLink | Self::LateRequests)
    }

    /// Whether a shard may write a node off for it, and with it the copies of a result that is on its way.
    pub fn may_lose_a_node(self) -> bool {
        !self.slows() && !matches!(self, Self::CorruptStore | Self::LateRequests)
    }

    /// Whether the node may have lost what it had confirmed.
    pub fn destroys(self) -> bool {
        matches!(self, Self::Wipe | Self::RollBack | Self::CorruptStore | Self::CorruptLedger)
    }

    /// Whether the node stops answering, and nobody is told.
    pub fn silences(self) -> bool {
        matches!(
            self,
            Self::Pause | Self::Isolate | Self::IsolateLeader | Self::Mute | Self::Deafen
        )
    }
}

#[derive(Clone)]
pub struct Recorder(Arc<File>);

impl Recorder {
    pub fn create(dir: &Path, shards: u16) -> Result<Self> {
        std::fs::create_dir_all(dir)?;
        let file = File::options().create_new(true).append(true).open(dir.join(FILE));
        let file = file.with_context(|| format!("cannot start a record in {}", dir.display()))?;
        let recorder = Self(Arc::new(file));
        let unix_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
        recorder.note(now_s(), Event::Began { unix_s, shards });
        Ok(recorder)
    }

    /// Records something that began at `from_s`, and is over now.
    pub fn note(&self, from_s: f64, event: Event) {
        let line = serde_json::to_string(&Line { from_s, until_s: now_s(), event });
        let line = line.expect("events are plain data") + "\n";
        (&*self.0).write_all(line.as_bytes()).expect("a run without its record proves nothing");
    }
}
