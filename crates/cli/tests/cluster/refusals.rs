//! Each refusal has a code, and says what to change.

use kiln_client::{Error, JobRequest};

use crate::harness::{Cluster, PROBES, text};

#[test]
fn a_submit_is_refused_with_what_to_change() {
    let cluster = Cluster::start();
    let absent = format!("blob-{}-100000", "ab".repeat(32));
    for (call, code, advice) in [
        (&*format!("echo {}", "x".repeat(70_000)), "oversized_arguments", "write them to a blob"),
        ("write_text hello --allow read", "missing_capability", "`write`"),
        ("missing", "unknown_entrypoint", "use one of"),
        ("nothing --label gpu", "no_eligible_node", "drop a label"),
        ("nothing --memory 2GiB", "no_eligible_node", "lower its memory limit"),
        (&format!("read_text {absent}"), "unknown_object", "kiln put"),
        ("add 1", "bad_arguments", "a: u64, b: u64"),
        ("add 1 two", "bad_arguments", "`b` must be a u64"),
    ] {
        let message = text(&cluster.run(call).fails(code)["error"]["message"]);
        assert!(message.contains(advice), "{message}");
    }
    assert_eq!(cluster.running(), 0);
}

#[test]
fn a_guest_is_told_why_its_spawn_was_refused() {
    let cluster = Cluster::start();
    for (way, code) in [
        ("oversized_arguments", "oversized_arguments"),
        ("missing_capability", "missing_capability"),
        ("unknown_entrypoint", "unknown_entrypoint"),
        ("label", "no_eligible_node"),
        ("memory", "no_eligible_node"),
    ] {
        assert_eq!(cluster.result(&format!("refused {way}"))[0], code);
    }
    assert_eq!(cluster.result("refused_module"), "bad_module");
}

/// The command looks at a module before it submits; the library leaves that to the cluster.
#[tokio::test(flavor = "multi_thread")]
async fn bad_modules_are_refused_by_the_command_and_by_the_cluster() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    let probes = std::fs::read(&*PROBES).unwrap();
    let importing = |interface: &str, call: &str| {
        let import = format!(r#"(import "{interface}" (instance (export "{call}" (func))))"#);
        wat::parse_str(format!("(component {import})")).unwrap()
    };
    for (wasm, reason) in [
        (b"not a module".to_vec(), ""),
        (probes[..probes.len() / 2].to_vec(), ""),
        (importing("wasi:sockets/tcp@0.2.0", "connect"), "wasi:sockets"),
        (importing("kiln:task/host@9.0.0", "log"), "9.0.0"),
    ] {
        let path = cluster.write("bad.wasm", &wasm);
        cluster.kiln(&["submit", &path, "nothing"]).fails("bad_module");
        let module = client.put_bytes(wasm).await.unwrap().handle();
        let error =
            client.submit(&JobRequest::new(module, "nothing", &()).unwrap()).await.unwrap_err();
        assert!(error.code() == "bad_module" && error.to_string().contains(reason), "{error}");
    }
    let module = client.put_bytes(probes).await.unwrap().handle();
    let job = JobRequest::new(module, "missing", &()).unwrap();
    let id = client.new_id(&job);
    assert_eq!(client.submit_as(&job, id).await.unwrap_err().code(), "unknown_entrypoint");
    assert!(matches!(client.join(id.root()).await, Err(Error::UnknownTask(_))));
}

#[test]
fn a_busy_cluster_queues_work() {
    let cluster = Cluster::start_with("--nodes 3 --slots 0 --set n2:slots=1");
    let jobs: Vec<_> = (0..12).map(|_| cluster.run("sleep 50")).collect();
    jobs.into_iter().for_each(|job| drop(job.ok()));
}

#[test]
fn a_task_runs_only_where_its_label_is() {
    let cluster = Cluster::start_with(r#"--nodes 3 --slots 2 --set n1:labels=["gpu"]"#);
    assert_eq!(cluster.result("add_on gpu 1 2"), 3);
    for _ in 0..2 {
        cluster.submit("timer 1000000 --label gpu");
    }
    crate::harness::wait_until("both run on n1", || cluster.status().nodes[1].running == 2);
    assert_eq!(cluster.running(), 2);
}
