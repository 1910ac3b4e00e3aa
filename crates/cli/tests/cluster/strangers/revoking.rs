//! Revocation reaches every node, ends open connections and lasts.

use std::{fs, time::Duration};

use kiln_net::{Lane, NetError, Principal, Role};
use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::harness::wait_until;

async fn until_revoked_at(cluster: &Cluster, node: &str, who: &Credential) {
    let verdict = Err(NetError::Revoked(who.holder().name.clone()));
    raw::until_verdict(who, address(cluster, node), verdict).await;
}

#[tokio::test]
async fn revoking_a_user_ends_their_connections_and_touches_nobody_else() {
    let cluster = Cluster::start();
    let [ada, bob] = ["ada", "bob"].map(|name| add_user(&cluster, name));
    let waiting = cluster.run(&format!("timer 1000000 --cluster {}", ada.dir));
    wait_until("her job runs", || cluster.running() == 1);
    let mut pipes = Vec::new();
    for (node, lane) in NODES.into_iter().zip([Lane::Control, Lane::Bulk, Lane::Control]) {
        pipes.push(raw::connect(&ada.credential, address(&cluster, node), lane).await.unwrap());
    }

    cluster.kiln(&words("cluster revoke ada")).ok();
    for pipe in &mut pipes {
        raw::until_closed(pipe).await;
    }
    waiting.fails("revoked");
    assert_eq!(cluster.result(&format!("add 1 2 --cluster {}", bob.dir)), 3);
    let users = cluster.kiln(&["cluster", "users"]).ok();
    assert_eq!(users["users"][1], serde_json::json!({ "name": "ada", "role": "revoked" }));

    let again = add_user(&cluster, "ada");
    assert_eq!(cluster.result(&format!("add 1 2 --cluster {}", again.dir)), 3);
    cluster.kiln(&["status", "--cluster", &ada.dir]).fails("revoked");
    cluster.kiln(&words("cluster revoke operator")).fails("forbidden");
    cluster.kiln(&words("cluster revoke nobody")).fails("other");
}

#[tokio::test]
async fn nodes_that_were_cut_off_or_down_and_emptied_hear_when_they_return() {
    let cluster = Cluster::start_with("--nodes 4 --slots 1");
    let ada = add_user(&cluster, "ada").credential;
    let mut pipe = raw::connect(&ada, address(&cluster, "n3"), Lane::Control).await.unwrap();
    let paused = Pid::from_raw(cluster.node("n3").pid.unwrap() as i32).unwrap();
    kill_process(paused, Signal::STOP).unwrap();
    wait_until("n3 has lost its session", || !cluster.status().nodes[3].up);
    cluster.kiln(&words("cluster revoke ada")).ok();
    kill_process(paused, Signal::CONT).unwrap();
    raw::until_closed(&mut pipe).await;
    until_revoked_at(&cluster, "n3", &ada).await;

    let bob = add_user(&cluster, "bob").credential;
    cluster.kill("n2");
    fs::remove_dir_all(cluster.node("n2").dir.unwrap()).unwrap();
    crate::team::backup::forget_lists(&cluster, "n2");
    cluster.kiln(&words("cluster revoke bob")).ok();
    cluster.up();
    for who in [&ada, &bob] {
        until_revoked_at(&cluster, "n2", who).await;
    }
}

#[tokio::test]
async fn a_node_that_restarts_out_of_shard_zeros_reach_remembers_and_admits_no_user() {
    let cluster = Cluster::start();
    let [boss, ada] = ["boss --operator", "ada"].map(|it| add_user(&cluster, it).credential);
    cluster.kiln(&words("cluster revoke boss")).ok();
    let (node, to) = (cluster.node("n1"), address(&cluster, "n1"));
    wait_until("n1 has saved it", || node.dir.as_ref().unwrap().join("revocations.json").exists());
    cluster.kiln(&["cluster", "down"]).ok();

    let _alone = cluster.kiln(&["node", "--config", node.config.to_str().unwrap()]);
    raw::until_verdict(&ada, to, Err(NetError::Starting)).await;
    until_revoked_at(&cluster, "n1", &boss).await;
    fs::remove_file(cluster.node("n0").dir.unwrap().join("revocations.json")).ok();
    crate::team::backup::forget_lists(&cluster, "n0");
    cluster.up();
    raw::until_verdict(&ada, to, Ok(())).await;
    until_revoked_at(&cluster, "n0", &boss).await;
}

#[tokio::test]
async fn a_revoked_node_is_out_though_it_runs_on_and_led_shard_zero() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    let nodes = client.status().await.unwrap().nodes;
    let leader = client.leaders().watch(kiln_types::ShardId(0)).borrow().unwrap().address;
    let index = nodes.iter().position(|node| node.address == leader).unwrap();
    let (name, other) = (NODES[index], NODES[(index + 1) % 3]);
    // A second process with this credential dials the revoked node, as the cluster's nodes do.
    let dialler = credential_of(&cluster, other);
    let mut dialled = raw::connect(&dialler, leader, Lane::Control).await.unwrap();

    cluster.kiln(&["cluster", "revoke", name, "--node"]).ok();
    until_revoked_at(&cluster, other, &credential_of(&cluster, name)).await;
    wait_until("it is seen to be down", || !cluster.status().nodes[index].up);
    assert_eq!(cluster.result("fan 20"), 190);

    dialler.revocations().merge(&[(Principal::Node(name.into()), 1)].into());
    raw::until_closed(&mut dialled).await;
    let refused = raw::connect(&dialler, leader, Lane::Control).await.err();
    assert!(matches!(refused, Some(NetError::Untrusted(_))), "{refused:?}");
}

#[test]
fn a_revoke_that_fails_records_nothing_and_fails_again() {
    let cluster = Cluster::start();
    let users = cluster.kiln(&["cluster", "users"]).ok();
    for _ in 0..2 {
        cluster.kiln(&words("cluster revoke n1")).fails("other");
        cluster.kiln(&words("cluster revoke operator --node")).fails("other");
    }
    assert_eq!(cluster.kiln(&["cluster", "users"]).ok(), users);
}

#[test]
fn the_authoritys_key_makes_an_operator_when_the_folders_own_is_revoked_or_lost() {
    let cluster = Cluster::start();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let revoke = |by: &Person, name: &str| {
        let subject = Principal::Person(name.into());
        runtime.block_on(async { by.connect().await.revoke(subject).await }).unwrap();
    };
    revoke(&add_user(&cluster, "bob --operator"), "operator");
    revoke(&add_user(&cluster, "root --operator"), "bob");
    fs::remove_file(cluster.dir.join("operator.pem")).unwrap();
    revoke(&add_user(&cluster, "toor --operator"), "root");
}

#[test]
fn an_operator_who_replaces_the_folders_own_renews_and_is_endorsed() {
    let cluster = Cluster::start();
    let root = add_user(&cluster, "root --operator");
    let own = cluster.dir.join("operator.pem");
    let kept = fs::read(&own).unwrap();
    fs::remove_file(&own).unwrap();
    let path = cluster.write("root.pem", root.credential.pem());
    let (is_renewed, said) = cluster.kiln(&["cluster", "renew", "--credential", &path]).finish();
    let shown = Settings::read(&cluster.dir, Some(Path::new(&path))).unwrap().credential;
    fs::write(own, kept).unwrap();
    assert!(is_renewed, "{said}");
    // Endorsing signs the certificate again.
    assert_ne!(shown.pem(), Credential::load(Path::new(&path)).unwrap().pem());
}

#[test]
fn no_user_can_take_the_first_operators_name() {
    let cluster = Cluster::start();
    let add = format!("cluster add-user operator -o {}", cluster.path("namesake"));
    cluster.kiln(&words(&add)).fails("name_in_use");
}

#[tokio::test]
async fn a_credential_that_is_added_beside_a_revoke_is_ended_by_the_next() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    for round in 0..100 {
        let name = format!("user{round}");
        let revoke = || client.revoke(Principal::Person(name.clone()));
        let soon = async {
            tokio::time::sleep(Duration::from_millis(round % 4)).await;
            revoke().await
        };
        let (added, revoked) = tokio::join!(client.enrol(&name, Role::User), soon);
        revoked.unwrap();
        revoke().await.unwrap();
        let first_valid = client.enrol(&name, Role::User).await.unwrap().generation;
        assert!(added.unwrap().generation < first_valid, "{name} cannot be revoked");
    }
}

#[tokio::test]
async fn a_name_that_is_added_in_two_roles_at_once_gets_only_one() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    for name in (0..20).map(|round| format!("person{round}")) {
        let (user, operator) =
            tokio::join!(client.enrol(&name, Role::User), client.enrol(&name, Role::Operator));
        assert_ne!(user.is_ok(), operator.is_ok());
    }
}
