//! No spec or report puts megabytes through a shard's log, where others' commands would wait for it.

use kiln_client::JobRequest;
use kiln_types::{Home, Object, Payload};
use tokio::task::block_in_place;

use crate::harness::{Cluster, PROBES, noise, text};

#[test]
fn many_small_blobs_in_a_result_or_in_arguments_go_into_packs() {
    let cluster = Cluster::start_with("--nodes 3 --slots 2 --set store.compress=false");
    let durable_bytes = || {
        let nodes = cluster.kiln(&["storage"]).ok()["nodes"].take();
        let nodes = nodes.as_array().unwrap().iter();
        nodes.map(|node| node["durable_bytes"].as_u64().unwrap()).sum::<u64>()
    };
    assert_eq!(cluster.result("pass_small_blobs 8"), 16);
    let before_bytes = durable_bytes();
    assert_eq!(cluster.result("pass_small_blobs 500"), 1_000);
    let grown_bytes = durable_bytes() - before_bytes;
    assert!(grown_bytes > 2 * 1_000 * 4_096, "the disks took only {grown_bytes} bytes");
}

#[test]
fn one_tasks_published_names_are_bounded_in_bytes() {
    let cluster = Cluster::start();
    cluster.result("publish_long_names 0 64");
    let refused = cluster.run("publish_long_names 0 66").fails("error");
    assert!(text(&refused["error"]["message"]).contains("publish a tree"), "{refused}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_submit_whose_inline_blobs_or_labels_take_megabytes_is_refused() {
    let cluster = Cluster::start();
    let bytes = noise(4_096);
    let paths = [PROBES.clone(), cluster.write("small", &bytes)];
    let [module, handle] = paths.map(|it| block_in_place(|| cluster.put(&it)).parse().unwrap());
    let small = Object { handle, home: Home::Inline(bytes.into()) };
    let job = |objects| {
        JobRequest::with_payload(module, "nothing", Payload { objects, ..Payload::default() })
    };
    let mut labelled = job(Vec::new());
    labelled.overrides.labels.insert("x".repeat(2 << 20));
    let client = cluster.client().await;
    for job in [job(vec![small; 1_000]), labelled] {
        assert_eq!(client.submit(&job).await.unwrap_err().code(), "oversized_arguments");
    }
}
