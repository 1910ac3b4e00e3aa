//! What an earlier run or job has left behind does not mislead a later one.

use futures::future::join_all;
use kiln_client::JobRequest;
use kiln_test_modules::{FILES_TASKS, FILES_TOOL};

use crate::{
    harness::{Cluster, PROBES, noise, text, wait_until},
    holds::await_epochs,
    observation::await_records,
};

fn durable_bytes(cluster: &Cluster) -> u64 {
    let nodes = cluster.kiln(&["storage"]).ok()["nodes"].take();
    nodes.as_array().unwrap().iter().map(|node| node["durable_bytes"].as_u64().unwrap()).sum()
}

/// Each asset's second build has an even chance of reading another file than its first did.
#[tokio::test]
async fn a_parent_is_not_reused_on_the_record_of_another_run_of_its_child() {
    let cluster = Cluster::start_with("--nodes 3 --slots 2 --set store.hold_ms=4000");
    let put = |name: &str, files: [&str; 2]| {
        std::fs::create_dir(cluster.path(name)).unwrap();
        cluster.write(&format!("{name}/a"), files[0]);
        cluster.write(&format!("{name}/b"), files[1]);
        cluster.put(&cluster.path(name))
    };
    let old = put("old", ["a, old", "b, old"]);
    let edited = [put("new-a", ["a, new", "b, old"]), put("new-b", ["a, old", "b, new"])];
    cluster.put(&PROBES);
    cluster.run("nothing").ok();
    let idle_bytes = durable_bytes(&cluster);
    let build = |asset: u32, sources: &str| {
        let job = cluster.submit(&format!("build_either {asset} {sources}"));
        let result = cluster.get(&cluster.kiln(&["join", &job]).ok()["result"]);
        (job, String::from_utf8_lossy(&result[..6]).into_owned())
    };

    // Records outlive their results' bytes.
    for asset in 0..12 {
        cluster.kiln(&["delete", &build(asset, &old).0]).ok();
    }
    // A client that was made earlier could not finish its handshakes while commands block this thread.
    await_records(&cluster.client().await).await;
    wait_until("the results are collected", || durable_bytes(&cluster) < idle_bytes + 300_000);
    let seconds = Vec::from_iter((0..12).map(|asset| build(asset, &old).1));
    await_records(&cluster.client().await).await;
    for (asset, second) in (0..).zip(seconds) {
        let sources = &edited[usize::from(second.starts_with('b'))];
        assert_ne!(build(asset, sources).1, second, "that file has been edited");
    }
}

#[tokio::test]
async fn the_latest_job_is_found_behind_many_that_ended_after_it() {
    let cluster = Cluster::start_with("--nodes 3 --slots 2");
    let (client, module) = (cluster.client().await, cluster.put(&PROBES).parse().unwrap());
    let submit = async |_| {
        client.submit(&JobRequest::new(module, "timer", &(3_600_000,)).unwrap()).await.unwrap()
    };
    let first = submit(0).await;
    let others = join_all((0..160).map(submit)).await;
    let latest = cluster.submit("nothing");
    cluster.kiln(&["join", &latest]).ok();
    join_all(others.iter().map(async |job| client.cancel(job.root()).await.unwrap())).await;
    // A job's times are kept to a tenth of a millisecond, and a command takes longer to start.
    cluster.kiln(&["cancel", &first.to_string()]).ok();

    assert_eq!(cluster.kiln(&["tasks"]).ok()["tasks"][0]["entrypoint"], "nothing");
    assert_eq!(text(&cluster.kiln(&["jobs"]).ok()["jobs"][0]["job"]), first.to_string());
}

#[test]
fn a_key_finds_its_job_after_the_jobs_arguments_have_been_collected() {
    let cluster = Cluster::start_with(
        "--nodes 3 --slots 2 --set store.hold_ms=4000 --set history.archive_every_ms=1000 \
         --set history.inner_objects_ms=1000",
    );
    let module = cluster.put(&PROBES);
    cluster.run("nothing").ok();
    let idle_bytes = durable_bytes(&cluster);
    let blob = cluster.put(&cluster.write("input", noise(2 << 20)));
    let submit = |key| cluster.kiln(&["submit", "--key", key, &module, "skim", &blob]);
    let job = text(&submit("nightly").ok()["job"]);
    cluster.kiln(&["join", &job]).ok();
    cluster.kiln(&["unpin", &blob]).ok();
    wait_until("the argument is collected", || durable_bytes(&cluster) < idle_bytes + (1 << 20));

    assert_eq!(text(&submit("nightly").ok()["job"]), job);
    submit("another").fails("unknown_object");
    for flag in ["--no-cache", "--allow=none"] {
        let other = ["submit", "--key", "nightly", flag, &module, "skim", &blob];
        cluster.kiln(&other).fails("unknown_object");
    }
}

#[test]
fn a_failed_commands_output_lasts_as_long_as_its_job() {
    let cluster = Cluster::start_with(
        "--nodes 3 --slots 2 --set store.hold_ms=4000 --set history.archive_every_ms=1000 \
         --set history.inner_objects_ms=1000",
    );
    let [module, tool] = [FILES_TASKS, FILES_TOOL].map(|it| cluster.put(it));
    cluster.write("src/large", noise(2 << 20));
    let sources = cluster.put(&cluster.path("src"));
    let print = format!("print {}", "cooked\n".repeat(3000));
    let scripts = serde_json::json!([[print, "warn bad-header", "exit 3"]]).to_string();
    let failed =
        cluster.kiln(&["run", &module, "run_all", &tool, &sources, &scripts]).fails("error");
    let before_bytes = durable_bytes(&cluster);
    cluster.kiln(&["unpin", &sources]).ok();
    wait_until("its input is collected", || durable_bytes(&cluster) < before_bytes - (2 << 20));
    await_epochs(&cluster, 2);

    let (is_whole, logs) = cluster.kiln(&["logs", &text(&failed["job"])]).finish();
    assert!(is_whole && logs.contains("bad-header"), "{logs}");
    assert_eq!(logs.matches("cooked").count(), 3000);
}

#[test]
fn all_that_a_successful_command_printed_lasts_as_long_as_its_job() {
    let cluster = Cluster::start_with(
        "--nodes 1 --slots 2 --set store.hold_ms=2000 --set history.archive_every_ms=600 \
         --set history.inner_objects_ms=1000",
    );
    let [module, tool] = [FILES_TASKS, FILES_TOOL].map(|it| cluster.put(it));
    cluster.write("src/large", noise(2 << 20));
    let printed = String::from_iter((0..15_000).map(|it| format!("{it},")));
    cluster.write("src/text", &printed);
    let sources = cluster.put(&cluster.path("src"));
    let scripts = r#"[["print >", "cat /src/text"]]"#;
    // The command succeeds, and its parent cannot return so much.
    let job = text(
        &cluster.kiln(&["run", &module, "run_all", &tool, &sources, scripts]).fails("misuse")["job"],
    );
    let command = text(&cluster.kiln(&["tasks", &job]).ok()["tasks"][1]["task"]);
    let stdout = text(&cluster.kiln(&["join", &command]).ok()["result"]["stdout"]);
    let before_bytes = durable_bytes(&cluster);
    cluster.kiln(&["unpin", &sources]).ok();
    wait_until("its input is collected", || durable_bytes(&cluster) < before_bytes - (2 << 20));
    await_epochs(&cluster, 3);

    cluster.kiln(&["get", &stdout, "--in", &job, "-o", &cluster.path("log")]).ok();
    assert_eq!(std::fs::read_to_string(cluster.path("log")).unwrap(), format!(">{printed}\n"));
}
