//! One shard in memory and on paused time.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kiln_consensus::{MemoryDisk, Replicas};
use kiln_ledger::{Act, Action};
use kiln_net::{
    Receiver, Role, Router, Sender,
    testing::{Endpoint, Hub},
};
use kiln_protocol::{
    Ended, GetRoster, Join, JoinReply, Leaders, ShardCall, Submit,
    session::{Hello, Load, Order, RUN_LEASE, Request, Session},
};
use kiln_shard::{Entry, NotAdmitted, Outside, Shards};
use kiln_types::*;
use tokio::time::timeout;

pub const SHARD: ShardId = ShardId(0);
const ANY_HANDLE: Handle = Handle { kind: Kind::Blob, len_bytes: 0, hash: [0; 32] };

/// It is marked `cache` if its name says so.
pub fn spec(entrypoint: &str) -> Spec {
    let options = Options { cache: entrypoint.starts_with("cached"), ..Options::default() };
    let (params, caps, grants) = Default::default();
    Entrypoint { name: entrypoint.into(), params, caps, grants, options }
        .spec(ANY_HANDLE.into(), Payload::default())
}

pub fn submit(job: u8, entrypoint: &str) -> Submit {
    let (user, args, allow, overrides) = Default::default();
    let (job, entrypoint) = (JobId([job; 16]).marked_for("ada"), entrypoint.into());
    Submit { job, user, module: ANY_HANDLE, entrypoint, args, allow, overrides, reuse: true }
}

pub fn value(text: &'static str) -> Outcome {
    Outcome::Succeeded(Arc::new(Payload { value: text.into(), ..Payload::default() }))
}

struct AdmitAll;

#[async_trait::async_trait]
impl Outside for AdmitAll {
    async fn admit(&self, submit: &Submit) -> Result<Spec, NotAdmitted> {
        let mut spec = Spec { args: submit.args.clone(), ..spec(&submit.entrypoint) };
        submit.overrides.clone().apply(&mut spec.options);
        Ok(spec)
    }

    async fn make_outputs(&self, objects: &[Object]) -> Option<Vec<Object>> {
        Some(objects.into())
    }

    fn set_aside(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    async fn take_up(&self, objects: &[Object]) -> Vec<Option<Object>> {
        objects.iter().cloned().map(Some).collect()
    }
}

fn info(name: &str, endpoint: &Endpoint) -> NodeInfo {
    let (id, address) = (NodeId::from_name(name), endpoint.address());
    NodeInfo {
        node: NodeRef { id, incarnation: Incarnation(1), address },
        name: name.into(),
        machine: name.into(),
        slots: 100,
        memory_bytes: 1 << 30,
        labels: Default::default(),
    }
}

async fn serve(name: &str, host: &Endpoint, leaders: &Leaders) -> Replicas<Entry> {
    let (disk, info) = (MemoryDisk::default(), info(name, host));
    let opened = Replicas::open(disk, &info, host.network(), Default::default());
    let (replicas, started) = opened.await.unwrap();
    let shards = Shards::new(host.address(), leaders.clone(), Default::default());

    let mut router = Router::new();
    leaders.serve(&mut router);
    replicas.serve(&mut router);
    shards.serve(&mut router);
    host.serve(router);
    shards.start(started, Arc::new(AdmitAll));
    replicas
}

pub struct Rig {
    /// As the holder of a user's credential.
    pub user: Leaders,
    /// As a node.
    pub peer: Leaders,
    host: Endpoint,
    worker: Endpoint,
    hub: Hub,
    pub followers: Vec<Endpoint>,
    _replicas: Vec<Replicas<Entry>>,
}

impl Rig {
    pub async fn start() -> Self {
        Self::with_followers(&[]).await
    }

    pub async fn with_followers(names: &[&str]) -> Self {
        let hub = Hub::new();
        let [host, worker] = ["host", "worker"].map(|name| hub.endpoint(name, Role::Node));
        let followers = Vec::from_iter(names.iter().map(|name| hub.endpoint(name, Role::Node)));
        let leaders_for = |from: &Endpoint| Leaders::new(from.network(), vec![host.address()], 1);
        let (peer, user) = (leaders_for(&host), leaders_for(&hub.endpoint("ada", Role::User)));
        let mut replicas = vec![serve("host", &host, &peer).await];
        for (name, follower) in names.iter().zip(&followers) {
            replicas.push(serve(name, follower, &leaders_for(follower)).await);
        }
        worker.serve(Router::new());
        let members = Vec::from_iter([&host].into_iter().chain(&followers).map(Endpoint::address));
        kiln_consensus::found(&host.network(), SHARD, &members).await.unwrap();
        let rig = Self { user, peer, host, worker, hub, followers, _replicas: replicas };
        rig.call(&GetRoster { shard: SHARD }).await;
        rig
    }

    pub async fn call<C: ShardCall>(&self, call: &C) -> C::Answer {
        self.user.call(call).await.unwrap()
    }

    pub async fn submit(&self, job: u8, entrypoint: &str) -> TaskId {
        self.call(&submit(job, entrypoint)).await.unwrap();
        JobId([job; 16]).marked_for("ada").root()
    }

    pub async fn join(&self, task: TaskId) -> Ended {
        match self.call(&Join { task }).await {
            JoinReply::Ended(ended) => ended,
            other => panic!("{task} has not ended: {other:?}"),
        }
    }

    /// Each reign has its own.
    pub fn term(&self) -> u64 {
        self.peer.watch(SHARD).borrow().unwrap().term
    }

    /// Sends the worker's hello, and does not wait for the answer.
    pub async fn hello(&self, attempts: &[AttemptId]) -> Worker {
        self.hello_from("worker", &self.worker, attempts).await
    }

    /// The session of another node, which asks for no work.
    pub async fn bystander(&self) -> Worker {
        let endpoint = self.hub.endpoint("bystander", Role::Node);
        let mut node = self.hello_from("bystander", &endpoint, &[]).await;
        node.next(|order| matches!(order, Order::Welcome { .. }).then_some(())).await;
        node
    }

    async fn hello_from(&self, name: &str, from: &Endpoint, attempts: &[AttemptId]) -> Worker {
        let opened = from.network().open::<Session>(self.host.address()).await;
        let (requests, orders) = opened.unwrap();
        let hello = Hello {
            shard: SHARD,
            shard_count: 1,
            info: info(name, from),
            attempts: attempts.into(),
        };
        requests.send(&vec![Request::Hello(Box::new(hello))]).unwrap();
        Worker { requests, orders, unread: VecDeque::new(), acts: 0 }
    }

    /// A session of the worker, which has slots to spare.
    pub async fn worker(&self) -> Worker {
        let mut worker = self.hello(&[]).await;
        worker.next(|order| matches!(order, Order::Welcome { .. }).then_some(())).await;
        worker.requests.send(&vec![Request::Load(Load { free: 100, ..Load::default() })]).unwrap();
        worker
    }
}

pub struct Worker {
    requests: Sender<Vec<Request>>,
    orders: Receiver<Vec<Order>>,
    unread: VecDeque<Order>,
    acts: u64,
}

impl Worker {
    /// Skips orders until one is wanted.
    pub async fn next<T>(&mut self, wanted: impl Fn(Order) -> Option<T>) -> T {
        loop {
            if let Some(found) = std::iter::from_fn(|| self.unread.pop_front()).find_map(&wanted) {
                return found;
            }
            let orders = timeout(Duration::from_secs(60), self.orders.recv()).await;
            self.unread.extend(orders.ok().flatten().expect("the order never came"));
        }
    }

    /// Asks for a grant, and says whether one comes before the session ends or a lease would.
    pub async fn is_granted(&mut self) -> bool {
        self.requests.send(&vec![Request::Renew { sent: Duration::ZERO }]).unwrap();
        while let Ok(Some(orders)) = timeout(RUN_LEASE, self.orders.recv()).await {
            if orders.iter().any(|order| matches!(order, Order::Grant { .. })) {
                return true;
            }
        }
        false
    }

    pub async fn next_start(&mut self) -> AttemptId {
        self.next(|order| if let Order::Start(start) = order { Some(start.attempt) } else { None })
            .await
    }

    pub fn act(&mut self, attempt: AttemptId, action: Action) {
        self.acts += 1;
        let acts = vec![Act { attempt, action }];
        self.requests.send(&vec![Request::Acts { acts, through: self.acts }]).unwrap();
    }

    pub fn spawn(&mut self, attempt: AttemptId, spec: Spec) {
        let (child, (near, receipts)) = (attempt.task.child(spec.hash(), 0), Default::default());
        let spawn = kiln_ledger::Spawn { child, spec: Arc::new(spec), near, receipts, awake: None };
        self.act(attempt, Action::Spawn(spawn));
    }

    /// Finishes the next attempt that the worker is given.
    pub async fn run_next(&mut self, outcome: Outcome) {
        let attempt = self.next_start().await;
        self.act(attempt, Action::Finish(outcome.into()));
    }
}
