//! Credentials and settings on nodes that shard 0 cannot reach, or that differ from the rest.

use std::{fs, time::Duration};

use kiln_client::ClusterFile;
use kiln_net::{Authority, Lane, NetError};

use super::*;
use crate::harness::{text, wait_until};

/// Each of its two shards has three nodes to itself.
pub(super) fn two_shards_apart() -> (Cluster, [Vec<String>; 2]) {
    let cluster = Cluster::start_with("--nodes 6 --slots 1");
    let dir = cluster.node("n0").config.ancestors().nth(3).unwrap().to_owned();
    let shards = ClusterFile::read(&dir).unwrap().shards.try_into().unwrap();
    (cluster, shards)
}

#[tokio::test]
async fn a_shard_keeps_a_revoked_operator_out_with_no_help_from_shard_zero() {
    let (cluster, [_, one]) = two_shards_apart();
    let eve = add_user(&cluster, "eve --operator").credential;
    cluster.kiln(&words("cluster revoke eve")).ok();
    cluster.kiln(&["cluster", "down"]).ok();
    let start = |name: &String| {
        let node = cluster.node(name);
        // As if the node had been down while the rest of its shard recorded the revocation.
        fs::remove_file(node.dir.unwrap().join("revocations.json")).ok();
        crate::team::backup::forget_lists(&cluster, name);
        cluster.kiln(&["node", "--config", node.config.to_str().unwrap()])
    };
    let _running = Vec::from_iter(one.iter().map(start));
    for name in &one {
        raw::until_verdict(&eve, address(&cluster, name), Err(NetError::Revoked("eve".into())))
            .await;
    }
}

#[tokio::test]
async fn a_node_that_hears_from_no_shard_lets_nobody_read_its_objects() {
    let cluster = Cluster::start();
    let (ada, to) = (add_user(&cluster, "ada").credential, address(&cluster, "n0"));
    raw::until_verdict(&ada, to, Ok(())).await;
    cluster.kill("n1");
    cluster.kill("n2");
    let refusal = postcard::to_stdvec(&NetError::Starting).unwrap();
    let refused = async {
        while raw::call(&ada, to, Lane::Bulk, "store.fetch", &()).await != refusal {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), refused).await.unwrap();
}

#[test]
fn each_credential_and_each_renewal_has_an_audit_record_of_its_own() {
    let cluster = Cluster::start();
    for _ in 0..2 {
        add_user(&cluster, "ada");
        cluster.kiln(&["cluster", "renew"]).ok();
    }
    let audit = cluster.kiln(&["audit"]).ok();
    let actions = audit["records"].as_array().unwrap().iter().map(|it| text(&it["action"]));
    assert_eq!(Vec::from_iter(actions), ["renew", "add_credential", "renew", "add_credential"]);
}

#[test]
fn nodes_say_that_their_credentials_have_expired_and_are_renewed_as_they_run() {
    let cluster = Cluster::start();
    let count = |word| {
        let nodes = cluster.status().nodes;
        nodes.iter().filter(|node| node.problems.iter().any(|it| it.contains(word))).count()
    };
    cluster.kiln(&words("cluster renew --valid-for 10d")).ok();
    wait_until("every node warns", || count("expires within") == 3);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let dir = cluster.node("n0").config.ancestors().nth(3).unwrap().to_owned();
    let authority = Authority::from_pem(&fs::read_to_string(dir.join("authority.pem")).unwrap());
    let (authority, client) = (authority.unwrap(), runtime.block_on(cluster.client()));
    for node in NODES {
        let expire = client.renew_node(&authority, address(&cluster, node), Some(Duration::ZERO));
        runtime.block_on(expire).unwrap();
    }
    cluster.kiln(&["cluster", "renew"]).ok();
    wait_until("no node warns", || count("expire") == 0);
    assert_eq!(cluster.result("add 1 2"), 3);
}

#[test]
fn a_node_whose_settings_differ_from_the_others_is_named() {
    let cluster = Cluster::start_with(
        "--nodes 3 --slots 1 --set n2:users.ada.weight=50 --set n2:canonical_nans=true",
    );
    wait_until("only n2 is named, for each setting", || {
        let nodes = cluster.status().nodes;
        let odd = nodes.iter().map(|node| node.problems.iter().filter(|it| it.contains("differs")));
        odd.map(Iterator::count).eq([0, 0, 2])
    });
}

#[test]
fn an_operators_list_has_the_latest_jobs_though_a_busy_users_were_archived_first() {
    let cluster = Cluster::start();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    let module = cluster.put(&crate::harness::PROBES).parse().unwrap();
    let run = |user: &str, number: u32| {
        let mut job = kiln_client::JobRequest::new(module, "add", &(number, 1)).unwrap();
        job.user = Some(user.into());
        let id = client.new_id_in(user, kiln_types::ShardId(0));
        runtime.block_on(client.submit_as(&job, id)).unwrap();
        runtime.block_on(client.join(id.root())).unwrap();
    };
    (0..60).for_each(|number| run("bob", number));
    (0..70).for_each(|number| run("ada", number));
    // A busy user's jobs are archived within ten seconds, and the others' only after a minute.
    let began = std::time::Instant::now();
    while began.elapsed() < Duration::from_secs(12) {
        let listed = cluster.kiln(&words("jobs -n 10")).ok();
        assert!(listed["jobs"].as_array().unwrap().iter().all(|job| job["user"] == "ada"));
    }
}

#[test]
fn a_plan_never_replaces_the_key_of_a_cluster() {
    let cluster = Cluster::unmade();
    let dir = cluster.path("farm");
    let plan = |flags| {
        let nodes = "a=127.0.0.1:1 b=127.0.0.1:2 c=127.0.0.1:3";
        cluster.kiln(&words(&format!("cluster plan {nodes} --cluster {dir} {flags}")))
    };
    plan("--slots 1 --set b:memory_bytes=0").fails("other");
    plan("--slots 1").ok();
    let key = || fs::read(format!("{dir}/authority.pem")).unwrap();
    let before = key();
    fs::remove_file(format!("{dir}/cluster.json")).unwrap();
    plan("--slots 1").fails("other");
    assert_eq!(key(), before);
}

#[test]
fn a_join_that_is_repeated_leaves_the_nodes_configuration_alone() {
    let cluster = Cluster::start();
    let invite = r#"cluster invite n3=localhost:1 --set credential="keys/n3.pem""#;
    let (token, dir) = (text(&cluster.kiln(&words(invite)).ok()["token"]), cluster.path("n3"));
    let join = || cluster.kiln(&["cluster", "join", &token, "-o", &dir]);
    let config = text(&join().ok()["config"]);
    assert!(Path::new(&dir).join("keys/n3.pem").exists());
    assert!(!join().finish().0);
    assert!(Path::new(&config).exists());
}

#[test]
fn a_node_is_not_said_to_be_renewed_because_another_has_its_address() {
    let cluster = Cluster::start_with("--nodes 4 --slots 1");
    let at = cluster.node("n3").address;
    let invite = format!("cluster invite heir={at} --set listen={at}");
    let token = text(&cluster.kiln(&words(&invite)).ok()["token"]);
    let joined = cluster.kiln(&["cluster", "join", &token, "-o", &cluster.path("heir")]).ok();
    cluster.kill("n3");
    wait_until("its port is free", || std::net::TcpListener::bind(&at).is_ok());
    let mut heir = cluster.kiln(&["node", "--config", &text(&joined["config"])]);
    wait_until("it has joined", || {
        assert!(!heir.has_ended(), "{}", heir.stderr());
        cluster.status().nodes.iter().any(|node| node.name == "heir" && node.ready)
    });
    let report = cluster.kiln(&["cluster", "renew"]).fails("other");
    assert!(text(&report["error"]["message"]).contains("n3: heir"), "{report}");
}

#[test]
fn a_plan_lets_a_shard_of_three_replicas_grow() {
    let cluster = Cluster::start();
    assert!(kiln_node::NodeConfig::read(&cluster.node("n0").config).unwrap().adds_fourth_replica);
}
