//! Fuzzes a real shard's handlers with what a node or a user may send. Nothing may panic.
//!
//! An input is one byte that picks a kind of message, and then the message. The shard has a job whose
//! root runs on the sender and has a child, and attempt events are sent in that root's name.

use std::time::Duration;

use futures::{FutureExt, future::LocalBoxFuture};
use kiln_net::Call;
use kiln_protocol::{
    control::ControlRequest,
    events::{Action, Spawn},
    session::NodeRequest,
    *,
};
use kiln_types::AttemptId;
use rand::{SeedableRng, rngs::StdRng};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    runtime::{Builder, UnhandledPanic},
    time::timeout,
};

use crate::rig::{Rig, SHARD, Worker, spec};

const SEEDS_PER_KIND: u64 = 100;
/// Several of a leader's ticks.
const SETTLE_FOR: Duration = Duration::from_millis(300);

struct Scene {
    rig: Rig,
    worker: Worker,
    root: AttemptId,
}

struct Kind {
    make: fn(&mut StdRng) -> Vec<u8>,
    /// Gives `None` if the message does not decode.
    send: for<'a> fn(&'a mut Scene, &'a [u8]) -> LocalBoxFuture<'a, Option<()>>,
}

fn make<T: Serialize + DeserializeOwned>(rng: &mut StdRng) -> Vec<u8> {
    postcard::to_stdvec(&kiln_fuzz::wild::<T>(rng)).unwrap()
}

fn call<C: Call>() -> Kind {
    Kind {
        make: make::<C>,
        send: |Scene { rig, .. }, message| {
            let send = async move {
                let request: C = postcard::from_bytes(message).ok()?;
                for leaders in [&rig.user, &rig.peer] {
                    let call = leaders.network().call(rig.host.address(), &request);
                    _ = timeout(SETTLE_FOR, call).await;
                }
                Some(())
            };
            send.boxed_local()
        },
    }
}

impl Scene {
    async fn start() -> Self {
        let rig = Rig::start().await;
        let mut worker = rig.worker().await;
        rig.submit(1, "root").await;
        let root = worker.next_start().await;
        worker.spawn(root, spec("child"));
        Self { rig, worker, root }
    }

    async fn act(&mut self, message: &[u8]) -> Option<()> {
        let action = match postcard::from_bytes(message).ok()? {
            // A child of another job, or one with copies on unknown nodes, would get no further than that check.
            Action::Spawn(spawn) => {
                let child = self.root.task.child(spawn.spec.hash(), 0);
                Action::Spawn(Spawn { child, receipts: Vec::new(), held: None, ..spawn })
            }
            Action::Finish(report) => {
                Action::Finish(events::AttemptReport { receipts: Vec::new(), held: None, ..report })
            }
            other => other,
        };
        self.worker.send_event(self.root, action);
        Some(())
    }
}

fn kinds() -> Vec<Kind> {
    vec![
        Kind { make: make::<Action>, send: |scene, message| scene.act(message).boxed_local() },
        Kind {
            make: make::<NodeRequest>,
            send: |scene, message| {
                async { postcard::from_bytes(message).map(|it| scene.worker.send(it)).ok() }
                    .boxed_local()
            },
        },
        Kind {
            make: make::<ControlRequest>,
            send: |scene, message| {
                async { postcard::from_bytes(message).map(|it| scene.worker.send_control(it)).ok() }
                    .boxed_local()
            },
        },
        call::<Submit>(),
        call::<Join>(),
        call::<Cancel>(),
        call::<Delete>(),
        call::<DrainNode>(),
        call::<Gossip>(),
        call::<CatalogWrite>(),
        call::<CatalogRead>(),
        call::<LiveObjects>(),
        call::<Recompute>(),
        call::<ClaimKeys>(),
        call::<GetProgress>(),
        call::<ExplainMisses>(),
        call::<watch::GetTasks>(),
        call::<watch::ListJobs>(),
        call::<watch::FindJobs>(),
        call::<watch::WhyQueued>(),
        call::<watch::PeekVia>(),
        call::<watch::Rerun>(),
        call::<watch::NameInJob>(),
        call::<watch::NameObject>(),
        call::<outcomes::JobObjects>(),
        call::<outcomes::GetOutcomes>(),
        call::<outcomes::GetStagedNames>(),
        call::<outcomes::GetArgumentPacks>(),
        call::<outcomes::GetMarkers>(),
        call::<outcomes::IsLive>(),
        call::<audit::ReadAudit>(),
        call::<audit::ReportAction>(),
        call::<Announce>(),
        call::<kiln_protocol::search::SearchJobs>(),
        call::<kiln_protocol::job_pins::PinJob>(),
        call::<kiln_protocol::settings::ChangeSetting>(),
        call::<kiln_protocol::settings::GetSettings>(),
        call::<kiln_protocol::settings::TradeSeats>(),
        call::<kiln_protocol::settings::SetPriority>(),
    ]
}

#[test]
fn fuzz_shard_handlers() {
    let kinds = kinds();
    let seeds = kinds.iter().zip(0..).flat_map(|(kind, tag)| {
        let message = |seed| (kind.make)(&mut StdRng::seed_from_u64(seed));
        (0..SEEDS_PER_KIND).map(move |seed| [vec![tag], message(seed)].concat())
    });
    kiln_fuzz::fuzz("shard_handlers", seeds, &["handled"], |input| {
        let Some((&tag, message)) = input.split_first() else { return "unknown" };
        let Some(kind) = kinds.get(usize::from(tag)) else { return "unknown" };
        let mut runtime = Builder::new_current_thread();
        runtime.enable_time().start_paused(true).unhandled_panic(UnhandledPanic::ShutdownRuntime);
        runtime.build().unwrap().block_on(async {
            let mut scene = Scene::start().await;
            let Some(()) = (kind.send)(&mut scene, message).await else { return "rejected" };
            tokio::time::sleep(SETTLE_FOR).await;
            scene.rig.call(&GetRoster { shard: SHARD }).await;
            "handled"
        })
    });
}
