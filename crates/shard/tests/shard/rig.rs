//! One shard, or a few, in memory and on paused time.

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use kiln_consensus::{MemoryDisk, Replica, ReplicaEvent, Replicas};
use kiln_net::{
    Receiver, Role, Router, Sender,
    testing::{Endpoint, Hub},
};
use kiln_protocol::{
    Ended, GetRoster, Join, JoinReply, Leaders, ShardCall, Submit,
    control::{ControlOrder, ControlRequest, ControlStream, Frames},
    events::{Action, AttemptEvent, Spawn},
    outcomes::GetOutcomes,
    session::{
        Hello, LoadReport, NodeLoad, NodeRequest, Order, RENEW_EVERY, RUN_LEASE, SessionStream,
    },
};
use kiln_scheduler::Policy;
use kiln_shard::{
    BlobStore, LocalShards, MemoryBlobs, MemoryResults, NotAdmitted, ResultStore, ShardEntry,
    ShardServices,
};
use kiln_types::*;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, timeout, timeout_at},
};

pub const SHARD: ShardId = ShardId(0);
/// Counts by which no frame is on its way.
const FRAMES_DELIVERED: Frames = Frames { sent: 0, received: u64::MAX };
const ANY_HANDLE: Handle = Handle { kind: ObjectKind::Blob, len_bytes: 0, hash: [0; 32] };

/// It is marked `cache`, or may run native commands, if its name says so.
pub fn spec(entrypoint: &str) -> Spec {
    let options = Options { cache: entrypoint.starts_with("cached"), ..Options::default() };
    Entrypoint {
        name: entrypoint.into(),
        params: Vec::new(),
        caps: if entrypoint.starts_with("timed") { Caps::all() } else { Caps::default() },
        grants: (entrypoint == "native").then_some(Cap::Native).into_iter().collect(),
        options,
    }
    .spec(ANY_HANDLE.into(), Payload::default())
}

pub fn submit(job: u8, entrypoint: &str) -> Submit {
    let (job, entrypoint) = (JobId([job; 16]).marked_for("ada"), entrypoint.into());
    Submit {
        job,
        key: None,
        user: None,
        module: ANY_HANDLE,
        entrypoint,
        args: Default::default(),
        paths: Vec::new(),
        allow: Default::default(),
        overrides: Default::default(),
        reuse: true,
        waited: Duration::ZERO,
        options: Default::default(),
        credential_expires_unix_s: None,
    }
}

pub fn value(text: &'static str) -> Outcome {
    Outcome::Succeeded(Arc::new(Payload { value: text.into(), ..Payload::default() }))
}

/// How long a leader waits for its thread after each round.
pub type Lateness = Arc<Mutex<Duration>>;

struct AdmitAll(MemoryResults, MemoryBlobs, Lateness, WakeDelays, SocketAddr);

#[async_trait::async_trait]
impl ShardServices for AdmitAll {
    fn wall_clock(&self) -> Duration {
        // It stands still, since nothing but histories may depend on it.
        Duration::ZERO
    }

    async fn admit(&self, _user: &str, submit: &Submit) -> Result<Spec, NotAdmitted> {
        let mut spec = Spec { args: submit.args.clone(), ..spec(&submit.entrypoint) };
        submit.overrides.clone().apply(&mut spec.options);
        Ok(spec)
    }

    fn results(&self) -> &dyn ResultStore {
        &self.0
    }

    fn blobs(&self) -> &dyn BlobStore {
        &self.1
    }

    async fn between_rounds(&self) {
        let lateness = *self.2.lock();
        match lateness {
            Duration::ZERO => tokio::task::yield_now().await,
            _ => tokio::time::sleep(lateness).await,
        }
    }

    async fn wake_delay(&self) -> Duration {
        self.3.lock().get(&self.4).copied().unwrap_or_default()
    }

    fn run_in_background(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

pub fn info(name: &str, endpoint: &Endpoint) -> NodeInfo {
    let (id, address) = (NodeId::from_name(name), endpoint.address());
    NodeInfo {
        node: NodeRef { id, incarnation: Incarnation(1), address },
        name: name.into(),
        machine: name.into(),
        rack: None,
        is_transient: false,
        slots: 100,
        memory_bytes: 1 << 30,
        disk_bytes: 1 << 30,
        labels: Default::default(),
    }
}

/// What each replica's node says when it is asked how late its threads wake.
pub type WakeDelays = Arc<Mutex<BTreeMap<SocketAddr, Duration>>>;

/// What all the replicas' nodes have in common.
#[derive(Default)]
struct Common {
    policy: Policy,
    lateness: Lateness,
    results: MemoryResults,
    blobs: MemoryBlobs,
    wake_delays: WakeDelays,
    stopped_leader: watch::Sender<Option<SocketAddr>>,
}

/// Passes on the events of each replica, until the leader at `address` is `stopped`. That leader's
/// loop then does no more work, while Raft goes on leading.
fn stoppable(
    mut replicas: mpsc::Receiver<Replica<ShardEntry>>,
    address: SocketAddr,
    stopped: watch::Receiver<Option<SocketAddr>>,
) -> mpsc::Receiver<Replica<ShardEntry>> {
    let (started, passed) = mpsc::channel(1);
    tokio::spawn(async move {
        while let Some(mut replica) = replicas.recv().await {
            let ((sink, events), mut stopped) = (mpsc::channel(64), stopped.clone());
            let mut source = std::mem::replace(&mut replica.events, events);
            tokio::spawn(async move {
                let pass = async {
                    while let Some(event) = source.recv().await {
                        _ = sink.send(event).await;
                    }
                };
                let stop = async { stopped.wait_for(|it| *it == Some(address)).await.is_ok() };
                tokio::select! {
                    () = pass => return,
                    true = stop => drop(sink.send(ReplicaEvent::Follow).await),
                }
                std::future::pending().await
            });
            _ = started.send(replica).await;
        }
    });
    passed
}

async fn serve(
    name: &str,
    host: &Endpoint,
    disk: MemoryDisk,
    leaders: &Leaders,
    Common { policy, lateness, results, blobs, wake_delays, stopped_leader }: &Common,
) -> Replicas<ShardEntry> {
    let info = info(name, host);
    let shard_count = leaders.shard_count();
    let config = kiln_consensus::ConsensusConfig { shard_count, ..Default::default() };
    let opened = Replicas::open(disk, &info, host.network(), config);
    let (replicas, started) = opened.await.unwrap();
    let shards = LocalShards::new(host.address(), leaders.clone(), policy.clone());

    let mut router = Router::new();
    leaders.serve(&mut router);
    replicas.serve(&mut router);
    shards.serve(&mut router);
    host.serve(router);
    let services = AdmitAll(
        results.clone(),
        blobs.clone(),
        lateness.clone(),
        wake_delays.clone(),
        host.address(),
    );
    shards
        .start(stoppable(started, host.address(), stopped_leader.subscribe()), Arc::new(services));
    replicas
}

pub struct Rig {
    /// As the holder of a user's credential.
    pub user: Leaders,
    /// As a node.
    pub peer: Leaders,
    pub lateness: Lateness,
    pub results: MemoryResults,
    pub blobs: MemoryBlobs,
    pub wake_delays: WakeDelays,
    /// See [`stoppable`].
    pub stopped_leader: watch::Sender<Option<SocketAddr>>,
    pub host: Endpoint,
    /// The host's.
    pub disk: MemoryDisk,
    pub worker: Endpoint,
    hub: Hub,
    pub followers: Vec<Endpoint>,
    /// How far each follower's process is behind.
    pub follower_backlogs: Vec<kiln_net::Backlog>,
    /// What each knows of the cluster.
    pub follower_views: Vec<Leaders>,
    _replicas: Vec<Replicas<ShardEntry>>,
}

impl Rig {
    pub async fn start() -> Self {
        Self::with_followers(&[]).await
    }

    pub async fn with_followers(names: &[&str]) -> Self {
        Self::new(names, 1, Policy::new(), u32::MAX).await
    }

    /// The same, but the shard chooses relays as a real one does.
    pub async fn with_relays(names: &[&str]) -> Self {
        Self::new(names, 1, Policy::new(), kiln_protocol::RELAY_ABOVE_NODES).await
    }

    /// The host has the only replica of each shard.
    pub async fn with_shards(shard_count: u16, policy: Policy) -> Self {
        Self::new(&[], shard_count, policy, u32::MAX).await
    }

    async fn new(names: &[&str], shard_count: u16, policy: Policy, relay_above_nodes: u32) -> Self {
        let hub = Hub::new();
        let [host, worker] = ["host", "worker"].map(|name| hub.endpoint(name, Role::Node));
        let followers = Vec::from_iter(names.iter().map(|name| hub.endpoint(name, Role::Node)));
        let leaders_for = |from: &Endpoint| {
            Leaders::new(from.network(), vec![host.address()], shard_count)
                .with_address(from.address())
                .with_relays(from.prover(), relay_above_nodes, 0)
        };
        let (peer, user) = (
            leaders_for(&host),
            Leaders::new(
                hub.endpoint("ada", Role::User).network(),
                vec![host.address()],
                shard_count,
            ),
        );
        let common = Common { policy, ..Common::default() };
        let disk = MemoryDisk::default();
        let mut replicas = vec![serve("host", &host, disk.clone(), &peer, &common).await];
        let (mut follower_backlogs, mut follower_views) = (Vec::new(), Vec::new());
        for (name, follower) in names.iter().zip(&followers) {
            let (disk, leaders) = (MemoryDisk::default(), leaders_for(follower));
            follower_backlogs.push(leaders.network().backlog().clone());
            replicas.push(serve(name, follower, disk, &leaders, &common).await);
            follower_views.push(leaders);
        }
        worker.serve(Router::new());
        let members = Vec::from_iter([&host].into_iter().chain(&followers).map(Endpoint::address));
        for shard in ShardId::all(shard_count) {
            kiln_consensus::bootstrap(&host.network(), shard, shard_count, &members).await.unwrap();
        }
        let Common { lateness, results, blobs, wake_delays, stopped_leader, .. } = common;
        let rig = Self {
            lateness,
            results,
            blobs,
            wake_delays,
            stopped_leader,
            user,
            peer,
            host,
            disk,
            worker,
            hub,
            followers,
            follower_backlogs,
            follower_views,
            _replicas: replicas,
        };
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

    pub async fn submit_as(&self, user: &str, job: u8, entrypoint: &str) -> TaskId {
        let submit = Submit { user: Some(user.into()), ..submit(job, entrypoint) };
        self.peer.call(&submit).await.unwrap().unwrap();
        submit.job.root()
    }

    /// Submits the user's only job in `shard`.
    pub async fn submit_to(&self, shard: u16, user: &str, entrypoint: &str) {
        let mut jobs = (0_u128..).map(|number| JobId((number << 96).to_be_bytes()));
        let job = jobs.find(|job| job.shard(self.peer.shard_count()) == ShardId(shard)).unwrap();
        let submit =
            Submit { job: job.marked_for(user), user: Some(user.into()), ..submit(0, entrypoint) };
        self.peer.call(&submit).await.unwrap().unwrap();
    }

    /// Waits for the end, for longer than any test's job should take.
    pub async fn finish(&self, task: TaskId) -> Ended {
        let began = Instant::now();
        loop {
            if let JoinReply::Ended(ended) = self.peer.call(&Join { task }).await.unwrap() {
                return ended;
            }
            assert!(began.elapsed() < Duration::from_secs(300), "{task} never ends");
        }
    }

    pub async fn join(&self, task: TaskId) -> Ended {
        match self.call(&Join { task }).await {
            JoinReply::Ended(ended) => ended,
            other => panic!("{task} has not ended: {other:?}"),
        }
    }

    /// Each leadership has its own.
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
        node.attach().await;
        node
    }

    pub fn operator(&self) -> Leaders {
        let network = self.hub.endpoint("operator", Role::Operator).network();
        Leaders::new(network, vec![self.host.address()], self.peer.shard_count())
    }

    pub fn new_node(&self, name: &str) -> Endpoint {
        self.hub.endpoint(name, Role::Node)
    }

    async fn hello_from(&self, name: &str, from: &Endpoint, attempts: &[AttemptId]) -> Worker {
        self.hello_as(info(name, from), from, attempts).await
    }

    /// Sends the hello of another run of the worker's process, and does not wait for the answer.
    pub async fn hello_of_incarnation(&self, incarnation: u64) -> Worker {
        let mut info = info("worker", &self.worker);
        info.node.incarnation = Incarnation(incarnation);
        self.hello_as(info, &self.worker, &[]).await
    }

    /// A session of a new run of the worker's process.
    pub async fn restart_worker(&self, incarnation: u64) -> Worker {
        let mut worker = self.hello_of_incarnation(incarnation).await;
        worker.next(|order| matches!(order, Order::Challenge).then_some(())).await;
        worker.say_hello();
        worker.attach().await;
        worker
    }

    /// A session of a new run of the node `name`, whose last run is out of reach.
    pub async fn restart_node(&self, name: &str) -> Worker {
        let endpoint = self.new_node(name);
        let mut info = info(name, &endpoint);
        info.node.incarnation = Incarnation(2);
        let mut worker = self.hello_as(info, &endpoint, &[]).await;
        worker.next(|order| matches!(order, Order::Challenge).then_some(())).await;
        worker.say_hello();
        worker.attach().await;
        worker
    }

    async fn hello_as(&self, info: NodeInfo, from: &Endpoint, attempts: &[AttemptId]) -> Worker {
        Worker::connect(info, from, self.host.address(), attempts).await
    }

    /// A session of the worker, which has slots to spare.
    pub async fn worker(&self) -> Worker {
        let mut worker = self.hello(&[]).await;
        worker.attach().await;
        worker.offer_slots(100);
        worker
    }
}

pub struct Worker {
    pub hello: Hello,
    requests: Sender<Vec<NodeRequest>>,
    orders: Receiver<Vec<Order>>,
    control: (Sender<Vec<ControlRequest>>, Receiver<Vec<ControlOrder>>),
    unread: VecDeque<Order>,
    events: u64,
    /// How many children each attempt has spawned.
    spawn_counts: std::collections::BTreeMap<AttemptId, u64>,
}

impl Worker {
    /// Sends a hello to `leader`, and does not wait for the answer.
    pub async fn connect(
        info: NodeInfo,
        from: &Endpoint,
        leader: SocketAddr,
        attempts: &[AttemptId],
    ) -> Self {
        let worker = Self::open(info, from, leader, attempts).await;
        worker.say_hello();
        worker
    }

    pub async fn open(
        info: NodeInfo,
        from: &Endpoint,
        leader: SocketAddr,
        attempts: &[AttemptId],
    ) -> Self {
        let (requests, orders) = from.network().open::<SessionStream>(leader).await.unwrap();
        let (uptime, attempts) = (Duration::ZERO, attempts.into());
        let hello = Hello {
            shard: SHARD,
            shard_count: 1,
            info,
            uptime,
            attempts,
            retention: Default::default(),
            settings: Default::default(),
            is_arriving: true,
            folder: Default::default(),
        };
        let control = from.network().open::<ControlStream>(leader).await.unwrap();
        Self {
            hello,
            requests,
            orders,
            control,
            unread: VecDeque::new(),
            events: 0,
            spawn_counts: Default::default(),
        }
    }

    pub fn say_hello(&self) {
        self.send(NodeRequest::Hello(Box::new(self.hello.clone())));
    }

    pub fn send(&self, request: NodeRequest) {
        self.requests.send(&vec![request]).unwrap();
    }

    pub fn send_control(&self, request: ControlRequest) {
        self.control.0.send(&vec![request]).unwrap();
    }

    pub fn offer_slots(&self, free: i32) {
        self.send(NodeRequest::Load(LoadReport {
            number: 0,
            load: NodeLoad { free, ..NodeLoad::default() },
        }));
    }

    /// Follows [`Self::offer_slots`], and counts the slots that have been taken since.
    pub fn offer_more_slots(&self, free: i32) {
        let load = NodeLoad { free, ..NodeLoad::default() };
        self.send(NodeRequest::Load(LoadReport { number: 1, load }));
    }

    /// Keeps the session alive for `duration`, and returns the attempts that it was given meanwhile.
    pub async fn stay_up(&mut self, duration: Duration) -> Vec<AttemptId> {
        let (end, mut given) = (Instant::now() + duration, Vec::new());
        while Instant::now() < end {
            self.renew(FRAMES_DELIVERED);
            let next_renewal = Instant::now() + RENEW_EVERY;
            while let Ok(Some(orders)) = timeout_at(next_renewal, self.orders.recv()).await {
                self.unread.extend(orders);
            }
            while self.control.1.try_recv().is_some() {}
            let start = |order| if let Order::Start(it) = order { Some(it.attempt) } else { None };
            given.extend(self.unread.drain(..).filter_map(start));
        }
        given
    }

    pub async fn stay_up_until_closed(&self) {
        let (sent, frames) = (Duration::ZERO, FRAMES_DELIVERED);
        let renewal = vec![ControlRequest::Renew { sent, frames, received_bytes: 0 }];
        while self.control.0.send(&renewal).is_ok() {
            tokio::time::sleep(RENEW_EVERY).await;
        }
    }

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

    /// Waits to be welcomed, and then attaches the control connection.
    pub async fn attach(&mut self) {
        let session = self.next(|it| if let Order::Welcome(id) = it { Some(id) } else { None });
        let attach = ControlRequest::Attach { shard: SHARD, session: session.await };
        self.control.0.send(&vec![attach]).unwrap();
    }

    /// Whether a wanted control order comes before the session ends or a lease would.
    pub async fn is_ordered(&mut self, wanted: impl Fn(&ControlOrder) -> bool) -> bool {
        while let Ok(Some(orders)) = timeout(RUN_LEASE, self.control.1.recv()).await {
            if orders.iter().any(&wanted) {
                return true;
            }
        }
        false
    }

    /// Waits until the leader asks the worker to confirm its fences, and does so.
    pub async fn confirm(&mut self) {
        loop {
            for order in self.control.1.recv().await.unwrap() {
                if let ControlOrder::Confirm(number) = order {
                    return self.control.0.send(&vec![ControlRequest::Confirmed(number)]).unwrap();
                }
            }
        }
    }

    fn renew(&self, frames: Frames) {
        self.control
            .0
            .send(&vec![ControlRequest::Renew { sent: Duration::ZERO, frames, received_bytes: 0 }])
            .unwrap();
    }

    /// Asks for a grant, and says whether one comes.
    pub async fn is_granted(&mut self) -> bool {
        self.is_granted_with(FRAMES_DELIVERED).await
    }

    /// The same, with these counts of the other connection's frames.
    pub async fn is_granted_with(&mut self, frames: Frames) -> bool {
        self.renew(frames);
        self.is_ordered(|order| matches!(order, ControlOrder::Grant { .. })).await
    }

    /// The next outcome in `job` that the worker hears of. A large one must be fetched.
    pub async fn next_outcome(&mut self, rig: &Rig, job: JobId) -> Outcome {
        let ended = |order| match order {
            Order::Ended { task, outcome, .. } if task.job == job => Some((task, outcome)),
            _ => None,
        };
        match self.next(ended).await {
            (_, Some(outcome)) => outcome,
            (task, None) => {
                let call = GetOutcomes { job, tasks: vec![task] };
                rig.peer.call(&call).await.unwrap().remove(0)
            }
        }
    }

    pub async fn next_start(&mut self) -> AttemptId {
        self.next(|order| if let Order::Start(start) = order { Some(start.attempt) } else { None })
            .await
    }

    pub fn send_event(&mut self, attempt: AttemptId, action: Action) {
        self.send_events(vec![AttemptEvent { attempt, action }]);
    }

    fn send_events(&mut self, mut events: Vec<AttemptEvent>) {
        for AttemptEvent { attempt, action } in &mut events {
            let count = self.spawn_counts.entry(*attempt).or_default();
            *count += u64::from(matches!(action, Action::Spawn(_)));
            match action {
                Action::Spawn(spawn) => spawn.commands.count = *count,
                Action::Finish(report) => report.commands.count = *count,
                _ => {}
            }
        }
        self.events += events.len() as u64;
        self.requests.send(&vec![NodeRequest::Events { events, through: self.events }]).unwrap();
    }

    pub fn spawn(&mut self, attempt: AttemptId, spec: Spec) {
        self.spawn_many(attempt, spec, 1);
    }

    /// Spawns `count` equal children, in one message.
    pub fn spawn_many(&mut self, attempt: AttemptId, spec: Spec, count: u32) {
        let spec = Arc::new(spec);
        let spawn = |number| {
            let (child, spec) = (attempt.task.child(spec.hash(), number), spec.clone());
            let spawn = Spawn { near: Vec::new(), receipts: Vec::new(), ..Spawn::of(child, spec) };
            AttemptEvent { attempt, action: Action::Spawn(spawn) }
        };
        self.send_events((0..count).map(spawn).collect());
    }

    /// Finishes the next attempt that the worker is given.
    pub async fn run_next(&mut self, outcome: Outcome) {
        let attempt = self.next_start().await;
        self.send_event(attempt, Action::Finish(outcome.into()));
    }
}
