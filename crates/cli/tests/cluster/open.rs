//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use crate::harness::{Cluster, PROBES};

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
