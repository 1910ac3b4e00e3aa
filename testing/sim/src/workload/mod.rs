//! The jobs, and the client that submits, joins and cancels them.

pub(crate) mod client;
pub(crate) mod counter;
pub(crate) mod guest;
mod pipelines;
mod starving;
pub(crate) mod studio;

use std::time::Duration;

use kiln_protocol::Submit;
use kiln_shard::{
    BlobStore, HistorySettings, MemoryBlobs, MemoryResults, NotAdmitted, ResultStore, ShardServices,
};
use kiln_types::{
    Caps, Handle, Home, JobSecret, Object, ObjectKind, Options, Payload, Spec, TaskId,
};
use serde::{Deserialize, Serialize};

use crate::{late::Lateness, now, outages};

const COMMON_PLANS: u64 = 12;
const ANY_HANDLE: Handle = Handle { kind: ObjectKind::Blob, len_bytes: 0, hash: [0; 32] };

/// A task's arguments. All that its guest does follows from these and the numbers of its try and its attempt.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Plan {
    seed: u64,
    /// How many levels of tasks may lie below it.
    height: u8,
}

impl Plan {
    /// One of a few tasks that many jobs share, and whose result may be reused.
    fn common(seed: u64) -> Self {
        Self { seed: seed % COMMON_PLANS, height: 0 }
    }

    fn of(args: &Payload) -> Self {
        postcard::from_bytes(&args.value).expect("the arguments are a plan")
    }

    fn is_common(self) -> bool {
        self.seed < COMMON_PLANS
    }

    /// With a task that it must join.
    fn args(self, sibling: Option<TaskId>) -> Payload {
        let value = postcard::to_stdvec(&self).expect("plain data always encodes").into();
        Payload { value, objects: Vec::new(), tasks: sibling.into_iter().collect() }
    }
}

fn spec(args: Payload) -> Spec {
    let plan = Plan::of(&args);
    let options =
        Options { retries: (plan.seed % 2) as u32, cache: plan.is_common(), ..Options::default() };
    let (module, entrypoint, caps) = (ANY_HANDLE.into(), String::new(), Caps::all());
    let nans = kiln_types::Nans::Canonical;
    Spec {
        module,
        entrypoint,
        args,
        caps,
        grants: caps,
        options,
        nans,
        platforms: Vec::new(),
        reads: Vec::new(),
        paths: Vec::new(),
    }
}

fn object_holding(text: String) -> Object {
    Object { handle: ANY_HANDLE, home: Home::Inline(text.into()) }
}

fn text_in(object: &Object) -> String {
    let Home::Inline(bytes) = &object.home else { return String::new() };
    String::from_utf8_lossy(bytes).into()
}

/// There is no module to check, and no store.
pub(crate) struct AdmitAll(pub MemoryResults, pub MemoryBlobs, pub Lateness);

#[async_trait::async_trait]
impl ShardServices for AdmitAll {
    async fn admit(&self, _user: &str, submit: &Submit) -> Result<Spec, NotAdmitted> {
        Ok(Spec { entrypoint: submit.entrypoint.clone(), ..spec(submit.args.clone()) })
    }

    /// The seed must decide every byte.
    fn new_secret(&self) -> JobSecret {
        JobSecret([1; 32])
    }

    fn results(&self) -> &dyn ResultStore {
        &self.0
    }

    fn blobs(&self) -> &dyn BlobStore {
        &self.1
    }

    /// Jobs are archived soon, so that their later joins and the faults meet the archive.
    fn history(&self) -> HistorySettings {
        HistorySettings { archive_every_ms: 6_000, ..HistorySettings::default() }
    }

    async fn wake_delay(&self) -> Duration {
        let (began, mut longest) = (tokio::time::Instant::now(), Duration::ZERO);
        for due in (1..=4).map(|number| began + Duration::from_millis(62) * number) {
            tokio::time::sleep_until(due).await;
            longest = longest.max(due.elapsed());
        }
        longest
    }

    async fn between_rounds(&self) {
        self.2.wait().await;
    }

    fn run_in_background(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn wall_clock(&self) -> Duration {
        now() + outages::wall_clock_error(now().as_secs())
    }
}
