//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use std::{thread::sleep, time::Duration};

use kiln_protocol::watch::{JobsCursor, ListJobs};
use kiln_types::JobId;

use crate::harness::{Cluster, PROBES, text};

#[test]
#[should_panic = "unknown_object"]
fn any_text_can_be_given_inside_an_argument() {
    let cluster = Cluster::start_with("--nodes 1");
    let text = format!("blob-{}-3", "ab".repeat(32));
    let (succeeded, stdout) =
        cluster.run(&format!(r#"buffered {{"kind":"Note","text":"{text}"}}"#)).finish();
    assert!(succeeded, "{stdout}");
}

#[test]
#[should_panic = "all were accepted"]
fn live_jobs_take_no_more_than_a_tenth_of_the_disk_budget() {
    let cluster = Cluster::unmade();
    cluster.kiln(&["cluster", "up", "--nodes=1", "--slots=1", "--disk-budget=20MiB"]).ok();
    cluster.write("in/ms", "600000");
    let (module, tree) = (cluster.put(&PROBES), cluster.put(&cluster.path("in")));
    let submit = |number: u32| {
        let text = format!("{number}").repeat(30_000);
        cluster.kiln(&["submit", &module, "sleep_for", &text, "ms", &tree])
    };
    let accepts_four = |first: u32| {
        [0, 10, 20, 30].map(|it| submit(first + it)).map(|mut it| it.finish().0) == [true; 4]
    };
    assert!(!(10..20).all(accepts_four), "all were accepted");
}

/// Whether `holds` comes true within three seconds.
fn soon(holds: impl Fn() -> bool) -> bool {
    (0..15).any(|_| {
        sleep(Duration::from_millis(200));
        holds()
    })
}

#[test]
#[should_panic = "it is still in the ledger"]
fn a_finished_job_leaves_the_ledger_though_only_two_nodes_have_room() {
    let cluster = Cluster::start_with("--set n2:disk_bytes=1 --set history.archive_every_ms=300");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    let job: JobId = text(&cluster.run("add 1 2").ok()["job"]).parse().unwrap();
    let from = Some(JobsCursor::Archived(u32::MAX, 0));
    let archived = ListJobs { shard: job.shard(2), user: None, from };
    let is_archived = || {
        let page = runtime.block_on(client.leaders().call(&archived)).unwrap();
        page.jobs.iter().any(|it| it.id == job)
    };
    assert!(soon(is_archived), "it is still in the ledger");
}
