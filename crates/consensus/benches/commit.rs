//! Commit latency, throughput and failover of one shard: three replicas in this process, each with
//! its own thread, over mutual TLS on loopback, with real fsyncs in the temporary folder.
#![allow(clippy::unwrap_used, reason = "a benchmark may panic")]

use std::{
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kiln_consensus::{ConsensusConfig, FolderDisk, Leadership, ReplicaEvent, Replicas, bootstrap};
use kiln_net::{Authority, Listener, Role, Router, Runtimes, Tls};
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef, ShardId};
use parking_lot::Mutex;
use tokio::sync::mpsc::Receiver;

const COMMAND: Bytes = Bytes::from_static(&[7; 128]);
type Events = Receiver<ReplicaEvent<Bytes>>;

/// When the first leader stopped. It is `None` until then.
type Death = Arc<Mutex<Option<Instant>>>;

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

/// The next count of committed commands, or the next leadership.
async fn next(events: &mut Events) -> Result<usize, Leadership<Bytes>> {
    loop {
        match events.recv().await.unwrap() {
            ReplicaEvent::Committed(commands) => return Ok(commands.len()),
            ReplicaEvent::Lead(leadership) => return Err(leadership),
            ReplicaEvent::Snapshot(reply) => _ = reply.send(Bytes::new().into()),
            ReplicaEvent::Restore(_) | ReplicaEvent::Follow => {}
        }
    }
}

async fn latency(name: &str, mut step: impl AsyncFnMut()) {
    let mut times = Vec::new();
    for _ in 0..3000 {
        let began = Instant::now();
        step().await;
        times.push(began.elapsed());
    }
    times.sort();
    println!("{name}: median {:.0?}, p99 {:.0?}", times[1500], times[2970]);
}

async fn throughput(leadership: &Leadership<Bytes>, events: &mut Events, outstanding: usize) {
    let (began, mut done) = (Instant::now(), 0);
    (0..outstanding).for_each(|_| leadership.propose(COMMAND));
    let mut left = outstanding;
    while left > 0 {
        let count = next(events).await.ok().unwrap();
        done += count;
        match began.elapsed() < Duration::from_secs(2) {
            true => (0..count).for_each(|_| leadership.propose(COMMAND)),
            false => left -= count,
        }
    }
    let rate = done as f64 / began.elapsed().as_secs_f64();
    println!("{outstanding} outstanding: {rate:.0} commands/s");
}

async fn node(name: String, listener: Listener, authority: &Authority, dir: &Path, death: &Death) {
    let credential = authority.issue(&name, Role::Node).unwrap();
    let (id, address) = (NodeId::from_name(&name), listener.address());
    let info = NodeInfo {
        node: NodeRef { id, incarnation: Incarnation(1), address },
        machine: name.clone(),
        rack: None,
        is_transient: false,
        name,
        slots: 0,
        memory_bytes: 0,
        disk_bytes: 0,
        labels: Default::default(),
    };
    let (network, disk) = (Tls::network(&credential, Runtimes::current()), dir.join(&info.name));
    let opened = Replicas::open(FolderDisk::new(disk), &info, network, ConsensusConfig::default());
    let (replicas, mut started) = opened.await.unwrap();
    let mut router = Router::new();
    replicas.serve(&mut router);
    let _server = listener.serve(&credential, router, Runtimes::current()).unwrap();

    let events = &mut started.recv().await.unwrap().events;
    let leadership = loop {
        if let Err(leadership) = next(events).await {
            break leadership;
        }
    };
    leadership.describe_farm([], Default::default());
    let mut commit = async || {
        leadership.propose(COMMAND);
        next(events).await.ok().unwrap();
    };
    let died = *death.lock();
    if let Some(died) = died {
        commit().await;
        return println!("leader stopped, to next commit: {:.0?}", died.elapsed());
    }
    latency("commit", commit).await;
    latency("confirm", async || leadership.confirm().await.unwrap()).await;
    for outstanding in [128, 2048, 32768] {
        throughput(&leadership, events, outstanding).await;
    }
    *death.lock() = Some(Instant::now());
}

fn main() {
    let (authority, death) = (Arc::new(Authority::generate().unwrap()), Death::default());
    let dir = tempfile::tempdir().unwrap();
    let (finish, finished) = std::sync::mpsc::channel();
    let start = |name: &str| {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, name, dir) = (listener.address(), name.to_owned(), dir.path().to_owned());
        let (authority, death, finish) = (authority.clone(), death.clone(), finish.clone());
        thread::spawn(move || {
            runtime().block_on(node(name, listener, &authority, &dir, &death));
            finish.send(())
        });
        address
    };
    let members = ["a", "b", "c"].map(start);
    runtime().block_on(async {
        let operator = authority.issue("operator", Role::Operator).unwrap();
        bootstrap(&Tls::network(&operator, Runtimes::current()), ShardId(0), 1, &members)
            .await
            .unwrap();
    });
    finished.iter().take(2).count();
}
