//! What nodes fetch for a parent that has given no hints.

use crate::harness::{Cluster, wait_until};

/// The total of one of the stores' metrics.
pub fn total(cluster: &Cluster, metric: &str) -> u64 {
    let page = cluster.kiln(&["metrics"]).finish().1;
    let samples = page.lines().filter(|line| line.starts_with(&format!("kiln_store_{metric}{{")));
    samples.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

#[test]
fn a_wide_parent_s_results_are_fetched_before_it_reads_any_until_it_is_known_to_pass_them_on() {
    let cluster = Cluster::start_with("--nodes 6 --slots 2");
    let waiting = cluster.submit("join_results 300 200000 3600000 false");
    wait_until("results are fetched", || total(&cluster, "unread_bytes") > 16 << 20);
    cluster.kiln(&["cancel", &waiting]).ok();

    let mut len_bytes = 200_000;
    wait_until("a parent that passes results on fetches none", || {
        // New results, which no node has cached.
        len_bytes += 300;
        let before_bytes = total(&cluster, "prefetched_bytes_total");
        assert_eq!(cluster.result(&format!("join_results 300 {len_bytes} 0 false")), 0);
        total(&cluster, "prefetched_bytes_total") == before_bytes
    });

    let counts =
        || ["prefetched_bytes_total", "unread_bytes"].map(|metric| total(&cluster, metric));
    let [fetched_before_bytes, unread_before_bytes] = counts();
    assert_eq!(cluster.result("join_results 300 100000 0 true"), (100_000..100_300).sum::<u64>());
    let [fetched_bytes, unread_bytes] = counts();
    assert!(fetched_bytes > fetched_before_bytes);
    assert_eq!(unread_bytes, unread_before_bytes);
}
