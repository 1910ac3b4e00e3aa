//! Divides a local cluster's disk budget among all that its nodes write.

use kiln_node::NodeConfig;

/// No more is of use to compiled modules.
const MAX_MODULES_BYTES: u64 = 1 << 30;
const MAX_LOG_BYTES: u64 = 64 << 20;
/// For the file system's own blocks, configurations, and files that are being replaced.
const SLACK_PERCENT: u64 = 3;

/// Sets the sizes in the configuration of each of `count` nodes, of which up to `host_count` hold
/// replicas. Only those have ledgers and reuse stores.
pub fn divide(budget_bytes: u64, (count, host_count): (u64, u64), node: &mut NodeConfig) {
    let percent = |percent| budget_bytes / 100 * percent;
    let modules_bytes = percent(12).min(MAX_MODULES_BYTES);
    let log_bytes = (percent(1) / count).min(MAX_LOG_BYTES);
    // This is only set aside. A ledger takes what live work needs.
    let ledger_bytes = percent(10) / host_count;
    // A small store gives more than a tenth, since one build's records take about 200 MB.
    let reuse_bytes = (percent(15) / host_count).min(2 << 30).max(percent(10) / host_count);
    let others_bytes =
        modules_bytes + log_bytes * count + (ledger_bytes + reuse_bytes) * host_count;
    node.disk_bytes = (percent(100 - SLACK_PERCENT) - others_bytes) / count;
    node.log.max_bytes = Some(log_bytes);
    node.module_cache_bytes = Some(modules_bytes);
    node.reuse_bytes = Some(reuse_bytes);
}

#[test]
fn the_shares_add_up_to_no_more_than_the_budget() {
    for budget_bytes in [0, 180 << 20, 2 << 30, 1 << 50] {
        for (count, host_count) in [(1, 1), (3, 3), (1000, 16)] {
            let mut node = super::config::template(1, 0, 0).unwrap();
            divide(budget_bytes, (count, host_count), &mut node);
            let of_node = node.disk_bytes + node.log.max_bytes.unwrap();
            let of_host = node.reuse_bytes();
            let shared = node.module_cache_bytes.unwrap();
            assert!(of_node * count + of_host * host_count + shared <= budget_bytes / 10 * 9);
            assert!(node.disk_bytes * count >= budget_bytes / 5 * 2);
        }
    }
}
