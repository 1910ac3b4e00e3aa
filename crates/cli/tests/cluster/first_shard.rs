//! Other shards' jobs do not wait for shard 0.

use std::{fs, time::Duration};

use futures::future::join_all;
use kiln_client::{Blob, Client, ClusterFile, JobRequest};
use kiln_types::{Handle, Home, ShardId};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, PROBES};

const OTHER: ShardId = ShardId(1);
const PERIOD: Duration = Duration::from_secs(2);
/// A write waits for shard 0 for twice as long before its task runs again.
const ENDS_WITHIN: Duration = Duration::from_secs(30);

/// An upload may be listed in any shard, and a job needs the shards that list its inputs.
async fn module_in_other_shard(client: &Client) -> Handle {
    for number in 0_u8.. {
        let custom_section = [0, 3, 1, b'n', number];
        let bytes = [&fs::read(&*PROBES).unwrap()[..], &custom_section].concat();
        let module = client.put_bytes(bytes).await.unwrap();
        if matches!(module.object().home, Home::Pack { pack, .. } if pack.shard(2) == OTHER) {
            return module.object().handle;
        }
    }
    unreachable!()
}

async fn run_as<T: serde::de::DeserializeOwned>(client: &Client, user: &str, job: JobRequest) -> T {
    let mut job = JobRequest { user: Some(user.into()), ..job };
    while client.new_id(&job).shard(2) != OTHER {
        job.key.push('x');
    }
    client.run(&job).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn new_users_jobs_store_their_results_while_shard_0_stands_still() {
    let first = ["n0", "n1", "n2"];
    let idle = first.map(|it| format!("--set {it}:slots=0 --set {it}:disk_bytes=0")).join(" ");
    let period_ms = PERIOD.as_millis();
    let cluster =
        Cluster::start_with(&format!("--nodes 6 --slots 1 --set store.hold_ms={period_ms} {idle}"));
    let dir = cluster.node("n0").config.ancestors().nth(3).unwrap().to_owned();
    assert_eq!(ClusterFile::read(&dir).unwrap().shards[0], first);
    let client = cluster.client().await;
    let module = module_in_other_shard(&client).await;
    let tree = || JobRequest::new(module, "tree", &(1_u32, 6_u32, 200_u64)).unwrap();
    assert_eq!(run_as::<u64>(&client, "ada", tree()).await, 6);
    // Every node reads the allowances once a period.
    sleep(PERIOD).await;

    let pids = first.map(|it| Pid::from_raw(cluster.node(it).pid.unwrap() as i32).unwrap());
    pids.iter().for_each(|&pid| kill_process(pid, Signal::STOP).unwrap());
    let work = async |number: u64| {
        let (user, name) = (format!("new{number}"), ["write_noise", "reusable_noise"]);
        let write = JobRequest::new(module, name[number as usize % 2], &(number, 200_000)).unwrap();
        let blob: Blob = run_as(&client, &user, write).await;
        assert_eq!(client.read(blob.object()).await.unwrap().len(), 200_000);
        assert_eq!(run_as::<u64>(&client, &user, tree()).await, 6);
    };
    let ended = timeout(ENDS_WITHIN, join_all((0..12).map(work))).await;
    pids.iter().for_each(|&pid| kill_process(pid, Signal::CONT).unwrap());
    ended.expect("a job waits for shard 0");
}
