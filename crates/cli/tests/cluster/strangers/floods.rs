//! Oversized frames, floods and idle connections are bounded, and cost no lease.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use kiln_client::JobRequest;
use kiln_net::{Authority, Lane, MAX_FRAME_BYTES, NetError, Role, UserLimitsConfig};
use kiln_protocol::{GetRoster, Join, session::RUN_LEASE};
use kiln_types::{JobId, ShardId};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    task::{JoinSet, block_in_place},
    time::{sleep, timeout},
};

use super::*;
use crate::harness::{PROBES, cores, wait_until};

const CONNECTIONS_PER_NODE: usize = 8;

fn resident_bytes(cluster: &Cluster, node: &str) -> usize {
    let path = format!("/proc/{}/status", cluster.node(node).pid.unwrap());
    let status = fs::read_to_string(path).unwrap();
    words(status.split_once("VmRSS:").unwrap().1)[0].parse::<usize>().unwrap() << 10
}

#[tokio::test]
async fn a_frame_that_is_too_large_ends_its_connection_before_it_is_read() {
    let cluster = Cluster::start();
    for who in [add_user(&cluster, "eve").credential, credential_of(&cluster, "n1")] {
        for lane in [Lane::Control, Lane::Bulk] {
            let mut pipe = raw::connect(&who, address(&cluster, "n0"), lane).await.unwrap();
            pipe.write_all(&raw::header(raw::REQUEST, 1, MAX_FRAME_BYTES + 1)).await.unwrap();
            raw::until_closed(&mut pipe).await;
        }
    }
    assert_eq!(cluster.result("add 1 2"), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_frames_left_unfinished_on_many_connections_take_bounded_memory() {
    let cluster = Cluster::start();
    let (eve, before_bytes) =
        (add_user(&cluster, "eve").credential, resident_bytes(&cluster, "n0"));
    let frame =
        [raw::header(raw::REQUEST, 1, MAX_FRAME_BYTES), vec![7; MAX_FRAME_BYTES - 1]].concat();
    let send = async |_| {
        let mut pipe = raw::connect(&eve, address(&cluster, "n0"), Lane::Bulk).await.unwrap();
        for piece in frame.chunks(1 << 20) {
            if timeout(Duration::from_secs(3), pipe.write_all(piece)).await.is_err() {
                break;
            }
        }
        pipe
    };
    let _pipes = futures::future::join_all((0..48).map(send)).await;
    let grown_bytes = resident_bytes(&cluster, "n0").saturating_sub(before_bytes);
    assert!(grown_bytes < 256 << 20, "768 MiB were offered, and it took in {grown_bytes} bytes");
    assert_eq!(cluster.get(&cluster.result("write_pattern 100000")).len(), 100_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_replies_that_a_user_does_not_read_take_bounded_memory() {
    const JOINS: u64 = 200;
    let cluster = Cluster::start();
    let eve = add_user(&cluster, "eve");
    let job: JobId = cluster.submit("publish_much 2000 --user eve").parse().unwrap();
    let joins =
        Vec::from_iter((0..JOINS).flat_map(|id| raw::request(id, &Join { task: job.root() })));
    let total_bytes = || NODES.map(|node| resident_bytes(&cluster, node)).iter().sum::<usize>();
    let (before_bytes, mut pipes) = (total_bytes(), Vec::new());
    for node in NODES {
        let pipe = raw::connect(&eve.credential, address(&cluster, node), Lane::Control).await;
        let mut pipe = pipe.unwrap();
        pipe.write_all(&joins).await.unwrap();
        pipe.flush().await.unwrap();
        pipes.push(pipe);
    }
    block_in_place(|| cluster.kiln(&["join", &job.to_string()]).ok());
    // The leader answers joins in order, but an operator's needs no turn. Hers get time to follow.
    sleep(Duration::from_secs(2)).await;
    let grown_bytes = total_bytes().saturating_sub(before_bytes);
    assert!(
        grown_bytes < 500 << 20,
        "800 MB were asked for, and nodes grew by {grown_bytes} bytes"
    );
}

#[tokio::test]
async fn one_users_connections_are_counted_and_shut_nobody_else_out() {
    let cluster = Cluster::start_with("--nodes 3 --slots 1 --set limits.user_connections=10");
    let [eve, ada] = ["eve", "ada"].map(|name| add_user(&cluster, name));
    let (to, mut pipes) = (address(&cluster, "n0"), Vec::new());
    for _ in 0..10 {
        pipes.push(raw::connect(&eve.credential, to, Lane::Control).await.unwrap());
    }
    let refused = raw::connect(&eve.credential, to, Lane::Bulk).await.err();
    assert_eq!(refused, Some(NetError::TooManyConnections));
    assert_eq!(cluster.result(&format!("add 1 2 --cluster {}", ada.dir)), 3);
    pipes.pop();
    raw::until_verdict(&eve.credential, to, Ok(())).await;
}

#[tokio::test]
async fn idle_connections_are_closed_even_if_they_ping_but_a_waiting_join_is_not_idle() {
    let cluster = Cluster::start_with("--nodes 3 --slots 1 --set limits.idle_s=2");
    let (ada, to) = (add_user(&cluster, "ada"), address(&cluster, "n0"));
    let job = cluster.run(&format!("timer 6000 --cluster {}", ada.dir));
    let mut stranger = TcpStream::connect(to).await.unwrap();
    let mut silent = raw::connect(&ada.credential, to, Lane::Bulk).await.unwrap();
    let pinging = raw::connect(&ada.credential, to, Lane::Control).await.unwrap();
    let (mut pongs, mut pings) = tokio::io::split(pinging);
    tokio::spawn(async move {
        while pings.write_all(&raw::header(raw::PING, 0, 0)).await.is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
    });
    raw::until_closed(&mut pongs).await;
    raw::until_closed(&mut silent).await;
    raw::until_closed(&mut stranger).await;
    job.ok();
}

/// Keeps `flood` going for longer than a lease lasts, beside a task on every node and another user.
async fn costs_no_lease(cluster: &Cluster, flood: JoinSet<()>) {
    let ada = add_user(cluster, "ada").dir;
    let time_ms = (RUN_LEASE + Duration::from_secs(2)).as_millis();
    let tasks = NODES.map(|_| cluster.run(&format!("timer {time_ms} --cluster {ada}")));
    block_in_place(|| tasks.into_iter().for_each(|task| assert_eq!(task.ok()["attempts"], 1)));
    drop(flood);
    for node in NODES {
        let log = fs::read_to_string(cluster.dir.join(format!("logs/{node}.log"))).unwrap();
        assert!(!log.contains("lost a node"), "{log}");
    }
}

/// Writes calls to every node as fast as it will take them. Counts the replies.
async fn flood_of_calls(
    cluster: &Cluster,
    request: impl Fn(u64) -> Vec<u8> + Clone + Send + Sync + 'static,
) -> (JoinSet<()>, Arc<AtomicU64>) {
    let eve = add_user(cluster, "eve").credential;
    let (mut flood, replies) = (JoinSet::new(), Arc::<AtomicU64>::default());
    for node in NODES.repeat(CONNECTIONS_PER_NODE) {
        let pipe = raw::connect(&eve, address(cluster, node), Lane::Control).await.unwrap();
        let (mut reader, mut writer) = tokio::io::split(pipe);
        let (request, replies) = (request.clone(), replies.clone());
        flood.spawn(async move {
            let batch = || Vec::from_iter((0..64).flat_map(|_| request(rand::random())));
            while writer.write_all(&batch()).await.is_ok() {}
        });
        flood.spawn(async move {
            while let Ok((kind, _)) = raw::read_answer(&mut reader).await {
                replies.fetch_add(u64::from(kind == raw::REPLY), Relaxed);
            }
        });
    }
    (flood, replies)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flood_of_calls_is_read_at_its_users_pace_and_costs_no_lease() {
    let cluster = Cluster::start();
    let (began, call) = (Instant::now(), GetRoster { shard: ShardId(0) });
    let (flood, replies) = flood_of_calls(&cluster, move |id| raw::request(id, &call)).await;
    costs_no_lease(&cluster, flood).await;
    let allowed = 3
        * u64::from(UserLimitsConfig::default().user_calls_per_s)
        * (began.elapsed().as_secs() + 2);
    assert!((1000..allowed).contains(&replies.load(Relaxed)), "{replies:?} of {allowed}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flood_of_submissions_costs_no_lease() {
    let cluster = Cluster::start();
    let job = JobRequest::new(cluster.put(&PROBES).parse().unwrap(), "add", &(1, 2)).unwrap();
    // Submits that shared a key would all find one job.
    let submit = move |id: u64| {
        let job = JobRequest { key: id.to_string(), ..job.clone() };
        raw::request(id, &job.request(JobId::from_key("eve", &job.key)))
    };
    let (flood, replies) = flood_of_calls(&cluster, submit).await;
    block_in_place(|| wait_until("her jobs run", || cluster.running() > 0));
    costs_no_lease(&cluster, flood).await;
    assert!(replies.load(Relaxed) > 1000, "{replies:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn floods_of_handshakes_and_of_mute_connections_cost_no_lease() {
    let cluster = Cluster::start();
    // This stranger trusts the cluster, so each handshake goes on to its last step.
    let stranger = Authority::generate().unwrap().issue("eve", Role::Node).unwrap();
    let (own, end) = (credential_of(&cluster, "n0"), "-----END CERTIFICATE-----");
    let pem = [own.pem().split_once(end).unwrap().0, stranger.pem().split_once(end).unwrap().1];
    let stranger = Credential::from_pem(&pem.join(end)).unwrap();
    let (mut flood, to) = (JoinSet::new(), address(&cluster, "n0"));
    for _ in 0..cores().min(16) * 2 {
        let stranger = stranger.clone();
        flood.spawn(async move {
            loop {
                assert!(raw::connect(&stranger, to, Lane::Control).await.is_err());
            }
        });
    }
    // More than a node keeps waiting. The usual limit on open files would not allow as many.
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let files = rustix::process::Rlimit { current: files.maximum, ..files };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, files).unwrap();
    let mut mute = Vec::new();
    for _ in 0..3000 {
        mute.push(TcpStream::connect(to).await.unwrap());
    }
    let open_files = fs::read_dir(format!("/proc/{}/fd", cluster.node("n0").pid.unwrap()));
    assert!(open_files.unwrap().count() < 2500);
    costs_no_lease(&cluster, flood).await;
}
