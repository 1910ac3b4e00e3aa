//! The real worker with scripted guests, at the far end of a link that can be slowed.

use std::{
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use kiln_net::{NetError, Network, Pipe, Router, Transport, testing::Endpoint};
use kiln_protocol::{GetRoster, Leaders, WhoLeads, events::Spawn};
use kiln_types::{NodeInfo, Outcome, Payload, Spec, Stopped, TaskId};
use kiln_worker::{Attempt, LeaseClock, Runner, Worker, WorkerConfig};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split},
    time::{Instant, sleep},
};

use crate::rig::{Rig, SHARD, info, spec};

const PACKET_BYTES: usize = 16 << 10;
/// A slowed link carries a megabyte a second.
const TIME_PER_BYTE: Duration = Duration::from_micros(1);

pub type Guest = for<'a> fn(&'a Attempt) -> BoxFuture<'a, Result<Outcome, Stopped>>;

#[derive(Clone)]
pub struct Node {
    pub uplink: Arc<Wire>,
    pub downlink: Arc<Wire>,
    endpoint: Endpoint,
    guest: Guest,
    is_mute: Arc<AtomicBool>,
    unreachable: Arc<Mutex<Option<SocketAddr>>>,
    leaders: Arc<OnceLock<Leaders>>,
    runs: Arc<Mutex<Vec<Run>>>,
}

/// An attempt whose guest has started.
#[derive(Clone, Debug)]
pub struct Run {
    pub entrypoint: String,
    pub started: Instant,
    pub ended: Option<Instant>,
}

impl Node {
    pub async fn start(rig: &Rig, guest: Guest) -> Self {
        Self::with_slots(rig, guest, 100).await
    }

    /// It has 1 GiB for guests.
    pub async fn with_slots(rig: &Rig, guest: Guest, slots: u32) -> Self {
        Self::on("worker", rig.worker.clone(), rig, guest, slots).await
    }

    /// One of several nodes.
    pub async fn named(name: &str, rig: &Rig, guest: Guest, slots: u32) -> Self {
        Self::on(name, rig.new_node(name), rig, guest, slots).await
    }

    /// One that says that it stores packs, and runs nothing.
    pub async fn storing(name: &str, rig: &Rig, guest: Guest) -> Self {
        Self::on(name, rig.new_node(name), rig, guest, 0).await
    }

    async fn on(name: &str, endpoint: Endpoint, rig: &Rig, guest: Guest, slots: u32) -> Self {
        let info = NodeInfo { slots, ..info(name, &endpoint) };
        let node = Self {
            uplink: Default::default(),
            downlink: Default::default(),
            endpoint,
            guest,
            is_mute: Default::default(),
            unreachable: Default::default(),
            leaders: Default::default(),
            runs: Default::default(),
        };
        let network = Network::new(Arc::new(node.clone()));
        let config = WorkerConfig {
            retention: Default::default(),
            settings: Default::default(),
            info,
            max_waiting_guests: 1_000,
            clock: Box::new(PausedClock(Instant::now())),
        };
        let leaders = Leaders::new(network, vec![rig.host.address()], rig.peer.shard_count());
        let leaders = node.leaders.get_or_init(|| leaders).clone();
        let (worker, mut router) = (Worker::new(config, leaders), Router::new());
        worker.serve(&mut router);
        let peeked = worker.clone();
        router.on_call(move |_, kiln_protocol::watch::Peek(attempts)| {
            std::future::ready(attempts.iter().map(|it| peeked.snapshot(it.0)).collect())
        });
        node.endpoint.serve(router);
        worker.start(Arc::new(node.clone()));
        while rig
            .call(&GetRoster { shard: SHARD })
            .await
            .nodes
            .iter()
            .all(|it| it.info.name != name)
        {
            sleep(Duration::from_millis(10)).await;
        }
        node
    }

    pub fn cut(&self) {
        self.endpoint.cut();
    }

    /// From now on it answers pings, and no other call. Nodes whose peers do not are soon quarantined.
    pub fn answer_pings(&self) {
        let mut router = Router::new();
        router.on_call(|_, WhoLeads| std::future::ready(Vec::new()));
        self.endpoint.serve(router);
    }

    /// Its connections stay open, and carry nothing.
    pub fn freeze(&self) {
        self.endpoint.stall();
    }

    /// Loses its connections, and can then dial every address but `peer`.
    pub fn cut_from(&self, peer: SocketAddr) {
        *self.unreachable.lock() = Some(peer);
        self.endpoint.cut();
        self.endpoint.heal();
    }

    /// Tells it of the followers, and them who leads. Real nodes learn both from their sessions.
    pub fn introduce(&self, rig: &Rig) {
        let addresses = Vec::from_iter(rig.followers.iter().map(Endpoint::address));
        let leader = rig.peer.watch(SHARD).borrow().unwrap();
        addresses.iter().for_each(|&follower| rig.peer.announce(follower, SHARD, leader));
        self.leaders.get().unwrap().set_acquaintances(addresses);
    }

    /// It opens no more connections, but still answers calls.
    pub fn refuse_sessions(&self) {
        self.is_mute.store(true, Relaxed);
    }

    pub fn heal(&self) {
        *self.unreachable.lock() = None;
        self.endpoint.heal();
    }

    pub fn problems(&self) -> Vec<String> {
        self.leaders.get().unwrap().network().problems().list()
    }

    pub fn runs(&self, entrypoint: &str) -> Vec<Run> {
        self.runs.lock().iter().filter(|run| run.entrypoint == entrypoint).cloned().collect()
    }

    pub fn run_count(&self) -> usize {
        self.runs.lock().len()
    }

    pub async fn until_started(&self, entrypoint: &str) {
        let began = Instant::now();
        while self.runs(entrypoint).is_empty() {
            assert!(began.elapsed() < Duration::from_secs(60), "{entrypoint} never started");
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn run_guest(self, attempt: Attempt) -> Result<(), Stopped> {
        attempt.start().await?;
        let (entrypoint, index) = (attempt.spec().entrypoint.clone(), self.runs.lock().len());
        self.runs.lock().push(Run { entrypoint, started: Instant::now(), ended: None });
        let outcome = attempt.unless_stopped((self.guest)(&attempt)).await;
        self.runs.lock()[index].ended = Some(Instant::now());
        attempt.done_computing();
        let report = outcome??.into();
        attempt.await_room_to_finish(&report).await?;
        attempt.finish(report);
        Ok(())
    }
}

impl Runner for Node {
    fn run(&self, attempt: Attempt) {
        tokio::spawn(self.clone().run_guest(attempt));
    }
}

#[async_trait::async_trait]
impl Transport for Node {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        if self.is_mute.load(Relaxed) || *self.unreachable.lock() == Some(to) {
            return Err(NetError::Silent);
        }
        let (near, relay) = duplex(PACKET_BYTES);
        let (relay, far) = (split(relay), split(self.endpoint.connect(to).await?));
        tokio::spawn(self.uplink.clone().carry(relay.0, far.1));
        tokio::spawn(self.downlink.clone().carry(far.0, relay.1));
        Ok(Box::new(near))
    }
}

/// One direction of a link. Its connections take turns, a packet at a time.
#[derive(Default)]
pub struct Wire {
    time_per_byte: Mutex<Duration>,
    packet_count: AtomicUsize,
    turn: tokio::sync::Mutex<()>,
}

impl Wire {
    pub fn slow_down(&self) {
        self.slow_down_by(1);
    }

    /// Leaves it a megabyte a second, divided by `factor`.
    pub fn slow_down_by(&self, factor: u32) {
        *self.time_per_byte.lock() = TIME_PER_BYTE * factor;
    }

    pub fn packet_count(&self) -> usize {
        self.packet_count.load(Relaxed)
    }

    async fn carry(
        self: Arc<Self>,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> std::io::Result<()> {
        let mut packet = vec![0; PACKET_BYTES];
        while let len_bytes @ 1.. = from.read(&mut packet).await? {
            self.packet_count.fetch_add(1, Relaxed);
            let time_per_byte = *self.time_per_byte.lock();
            if !time_per_byte.is_zero() {
                let _turn = self.turn.lock().await;
                sleep(time_per_byte * len_bytes as u32).await;
            }
            to.write_all(&packet[..len_bytes]).await?;
        }
        to.shutdown().await
    }
}

pub struct PausedClock(pub Instant);

impl LeaseClock for PausedClock {
    fn now(&self) -> Duration {
        self.0.elapsed()
    }
}

pub fn payload(len_bytes: usize) -> Payload {
    Payload { value: vec![7; len_bytes].into(), ..Payload::default() }
}

pub fn success(len_bytes: usize) -> Outcome {
    Outcome::Succeeded(Arc::new(payload(len_bytes)))
}

pub async fn spawn(
    parent: &Attempt,
    entrypoint: &str,
    args: Payload,
    count: usize,
) -> Result<Vec<TaskId>, Stopped> {
    let (spec, mut children) = (Spec { args, ..spec(entrypoint) }, Vec::new());
    for _ in 0..count {
        let child = next_child(parent, &spec).await?;
        parent.spawn(Spawn::of(child, spec.clone().into()))?;
        children.push(child);
    }
    Ok(children)
}

/// Waits until the parent may spawn, and gives the id of its next child with this spec.
pub async fn next_child(parent: &Attempt, spec: &Spec) -> Result<TaskId, Stopped> {
    parent.await_room_to_spawn().await?;
    Ok(parent.name_child(spec))
}

/// Waits for `count` of the tasks that the attempt has spawned or watched.
pub async fn join(attempt: &Attempt, count: usize) -> Result<Vec<Outcome>, Stopped> {
    let mut outcomes = Vec::new();
    while outcomes.len() < count {
        outcomes.extend(attempt.wait(None).await?.into_iter().map(|ended| ended.1));
    }
    Ok(outcomes)
}
