//! Modules inside modules, on a cluster that has been given only the outermost.

use std::fs;

use kiln_client::JobRequest;
use serde_json::json;
use wasm_encoder::{ComponentSection, CustomSection};

use crate::harness::{Cluster, PROBES, wait_until};

/// The probes, with `inner` embedded in them.
fn carrying(name: &str, inner: &[u8]) -> Vec<u8> {
    let mut wasm = fs::read(&*PROBES).unwrap();
    let name = format!("kiln.module.{name}").into();
    CustomSection { name, data: inner.into() }.append_to_component(&mut wasm);
    wasm
}

#[tokio::test(flavor = "multi_thread")]
async fn many_parents_copy_a_module_out_while_a_node_dies() {
    const WIDTH: u64 = 40;
    let cluster = Cluster::start_with("--nodes 4 --slots 2");
    let client = cluster.client().await;
    let leaf = fs::read(&*PROBES).unwrap();
    let middle = carrying("leaf", &leaf);
    let outer = client.put_bytes(carrying("middle", &middle)).await.unwrap().handle();
    let leaf = kiln_format::blob_handle(&leaf).unwrap();
    assert!(client.resolve(leaf).await.is_err());

    let job = || JobRequest::new(outer, "descend", &(["middle", "leaf"], WIDTH, 1)).unwrap();
    let mut jobs = Vec::new();
    for _ in 0..3 {
        jobs.push(client.submit(&job()).await.unwrap().root().to_string());
    }
    wait_until("tasks are running", || cluster.running() > 3);
    cluster.kill("n1");
    for job in jobs {
        let sum: u64 = (1..=WIDTH * WIDTH).sum();
        assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], sum);
    }
    assert!(
        client.read(&client.resolve(leaf).await.unwrap()).await.unwrap()
            == fs::read(&*PROBES).unwrap()
    );
}

#[test]
fn a_bad_or_missing_inner_module_is_an_error_of_the_spawn() {
    let cluster = Cluster::start();
    let path = cluster.write("outer.wasm", carrying("junk", b"not WebAssembly"));
    let error = |module: &str| {
        let modules = json!([module]).to_string();
        cluster.kiln(&["run", &path, "descend", &modules, "1", "0"]).fails("error").to_string()
    };
    assert!(error("junk").contains("it is not WebAssembly"));
    assert!(error("absent").contains("no entrypoint `absent::descend`"));
    assert_eq!(cluster.kiln(&["run", &path, "add", "1", "2"]).ok()["result"], 3);
}
