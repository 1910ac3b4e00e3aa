//! The audit log: what it has, who can read it, and what it survives.

use kiln_client::AuditAction;
use kiln_net::Lane;
use kiln_protocol::audit::{ReadAudit, ReportAction};
use kiln_types::ShardId;

use super::*;
use crate::harness::text;

/// Oldest first, each as `ACTOR ACTION TARGET DETAIL`.
fn audit(cluster: &Cluster, flags: &str) -> Vec<String> {
    let audit = cluster.kiln(&words(&format!("audit {flags}"))).ok();
    let line = |record: &serde_json::Value| {
        ["actor", "action", "target", "detail"].map(|it| text(&record[it])).join(" ").trim().into()
    };
    audit["records"].as_array().unwrap().iter().rev().map(line).collect()
}

#[test]
fn what_operators_do_is_recorded_in_order_and_survives_the_loss_of_every_process() {
    let cluster = Cluster::start_with("--nodes 5 --slots 2");
    let [ada, boss] = ["ada", "boss --operator"].map(|it| add_user(&cluster, it).dir);
    let by = |dir: &str, line: &str| cluster.kiln(&words(&format!("{line} --cluster {dir}"))).ok();
    let file = text(&by(&ada, &format!("put {}", cluster.write("file", "bytes")))["handle"]);
    let job = cluster.submit(&format!("timer 1000000 --cluster {ada}"));

    by(&boss, "quota ada 1MB");
    for verb in ["tasks", "cancel", "tasks", "delete"] {
        by(&boss, &format!("{verb} {job}"));
    }
    by(&boss, &format!("unpin {file}"));
    let for_ada = cluster.submit("add 1 2 --user ada");
    by(&boss, "cluster revoke ada");
    let token = text(&cluster.kiln(&words("cluster invite n5=localhost:1")).ok()["token"]);
    cluster.kiln(&["cluster", "join", &token, "-o", &cluster.path("n5")]).ok();
    cluster.kiln(&["cluster", "join", &token, "-o", &cluster.path("again")]).fails("token_used");
    cluster.kiln(&words("cluster renew")).ok();
    cluster.kiln(&words("cluster drain n4")).ok();
    by(&boss, "cluster undrain n4");
    let expected = [
        "operator add_credential ada user",
        "operator add_credential boss operator",
        "boss set_quota ada 1000000 bytes",
        &format!("boss read_jobs ada {job}"),
        &format!("boss cancel_job ada {job}"),
        &format!("boss delete_job ada {job}"),
        &format!("boss unpin ada {file}"),
        &format!("operator submit_as ada {for_ada}"),
        "boss revoke ada person",
        "operator add_credential n5 node",
        "operator invite_node n5",
        "n5 redeem_invitation n5",
        "operator renew operator and every node",
        "operator drain_node n4",
        "boss undrain_node n4",
    ];
    assert_eq!(audit(&cluster, ""), expected);
    assert_eq!(audit(&cluster, &format!("--by boss --about {} -n 2", &job[..8])), expected[4..6]);

    (0..5).for_each(|index| cluster.kill(&format!("n{index}")));
    cluster.up();
    assert_eq!(audit(&cluster, "--since 1d"), expected);
}

#[tokio::test]
async fn a_user_can_neither_read_the_audit_log_nor_add_to_it() {
    let cluster = Cluster::start();
    let [ada, eve] = ["ada", "eve"].map(|name| add_user(&cluster, name));
    let before = audit(&cluster, "");
    let as_eve = |line: &str| cluster.kiln(&words(&format!("{line} --cluster {}", eve.dir)));
    let submit = |dir| cluster.submit(&format!("timer 1000000 --cluster {dir}"));
    let (own, other) = (submit(&eve.dir), submit(&ada.dir));
    let file = text(&as_eve(&format!("put {}", cluster.write("file", "bytes"))).ok()["handle"]);
    as_eve(&format!("unpin {file}")).ok();
    for verb in ["tasks", "cancel", "delete"] {
        as_eve(&format!("{verb} {own}")).ok();
        as_eve(&format!("{verb} {other}")).fails("forbidden");
    }
    for line in ["audit", "quota eve unlimited", "cluster revoke ada"] {
        as_eve(line).fails("forbidden");
    }
    let read = ReadAudit { shard: ShardId(0), before: u64::MAX };
    let forged = ReportAction {
        request: 0,
        shard: ShardId(0),
        action: AuditAction::Revoke,
        target: "ada".into(),
        detail: "".into(),
    };
    for to in NODES.map(|node| address(&cluster, node)) {
        raw::call(&eve.credential, to, Lane::Control, "audit.report", &forged).await;
        let answer = raw::call(&eve.credential, to, Lane::Control, "audit.read", &read).await;
        assert!(!String::from_utf8_lossy(&answer).contains("ada"));
    }
    assert_eq!(audit(&cluster, ""), before);
}
