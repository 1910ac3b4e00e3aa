//! New nodes, their tokens, and credentials that run out.

use std::{fs, net::TcpListener, process::Command};

use base64::{Engine, prelude::BASE64_STANDARD};
use kiln_client::JoinToken;
use kiln_net::{Lane, NetError, Runtimes, Tls};
use kiln_protocol::{pools::InvitePool, trust::Invite};
use rustix::process::Signal;

use super::*;
use crate::harness::{Running, text, wait_until};

/// Gives the token. The address is the test's own, so that no other test can take the port.
fn invite(cluster: &Cluster, name: &str, flags: &str) -> String {
    let host = format!("127.{}.{}.9", rand::random_range(1..255), rand::random::<u8>());
    let at = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
    let command = format!("cluster invite {name}={at} --set listen={at} {flags}");
    text(&cluster.kiln(&words(&command)).ok()["token"])
}

/// As on a new machine, which has no cluster folder.
fn join(cluster: &Cluster, token: &str, dir: &str) -> Running {
    let mut command = cluster.command(&["cluster", "join", "-o", &cluster.path(dir), "--json"]);
    Running::start(command.env("KILN_JOIN_TOKEN", token).env("KILN_CLUSTER", "/nowhere"))
}

#[test]
fn a_token_lets_one_node_join_a_running_cluster_once() {
    let cluster = Cluster::start();
    let token = invite(&cluster, "n3", r#"--set labels=["gpu"]"#);
    let config = text(&join(&cluster, &token, "n3").ok()["config"]);
    join(&cluster, &token, "thief").fails("token_used");
    assert!(!Path::new(&cluster.path("thief/node.toml")).exists());

    let _node = cluster.kiln(&["node", "--config", &config]);
    wait_until("n3 has joined", || cluster.status().nodes.get(3).is_some_and(|node| node.ready));
    assert_eq!(cluster.result("add_on gpu 1 2"), 3);
    join(&cluster, &token, "thief").fails("token_used");
    cluster.kiln(&words("cluster invite n3=localhost:1")).fails("name_in_use");

    cluster.kiln(&["cluster", "renew"]).ok();
    let renewed = fs::read_to_string(cluster.path("n3/credential.pem")).unwrap();
    assert_eq!(renewed.matches("BEGIN CERTIFICATE").count(), 2, "it still leans on its invitation");
}

#[test]
fn a_token_that_is_expired_replaced_withdrawn_or_mangled_is_refused_and_says_which() {
    let cluster = Cluster::start();
    let token = invite(&cluster, "late", "--valid-for 1s");
    let pass = token.parse::<JoinToken>().unwrap().invitation.pass().unwrap();
    wait_until("it expires", || pass.identity().time_left().is_zero());
    join(&cluster, &token, "late").fails("token_expired");

    let [first, second] = [(); 2].map(|()| invite(&cluster, "n3", ""));
    join(&cluster, &first, "n3").fails("token_withdrawn");
    join(&cluster, &second[..second.len() / 2], "n3").fails("bad_credential");
    cluster.kiln(&words("cluster revoke n3 --node")).ok();
    join(&cluster, &second, "n3").fails("token_withdrawn");
    join(&cluster, &invite(&cluster, "n3", ""), "n3").ok();
}

#[test]
fn a_token_outlives_a_rolling_restart_but_not_a_stop_in_which_disks_could_be_restored() {
    let cluster = Cluster::start();
    let [kept, voided] = ["n3", "n4"].map(|name| invite(&cluster, name, ""));
    for name in NODES {
        cluster.kill(name);
        cluster.up();
        cluster.kiln(&words("cluster wait")).ok();
    }
    join(&cluster, &kept, "n3").ok();
    cluster.kiln(&["cluster", "down"]).ok();
    cluster.up();
    join(&cluster, &voided, "n4").fails("token_withdrawn");
}

#[test]
fn a_used_token_is_refused_after_every_disk_is_restored_from_before_its_use() {
    let cluster = Cluster::start();
    let (token, names) = (invite(&cluster, "n3", ""), NODES.map(String::from));
    let (disks, backup) = (cluster.dir.join("nodes"), cluster.path("backup"));
    doubts::signal(&cluster, &names, Signal::STOP);
    let copied = Command::new("cp").arg("-a").arg(&disks).arg(&backup).status();
    doubts::signal(&cluster, &names, Signal::CONT);
    assert!(copied.unwrap().success());
    join(&cluster, &token, "n3").ok();
    cluster.kiln(&["cluster", "down"]).ok();
    fs::remove_dir_all(&disks).and_then(|()| fs::rename(backup, disks)).unwrap();
    cluster.up();
    join(&cluster, &token, "thief").fails("token_withdrawn");
}

/// Whether any replica's files have the secret of `share`. They must have its token's `id`.
fn is_on_a_disk(cluster: &Cluster, id: [u8; 16], mut share: kiln_net::InvitationShare) -> bool {
    let ledgers = NODES.map(|it| cluster.node(it).dir.unwrap().join("ledger"));
    let files = ledgers.iter().flat_map(|it| fs::read_dir(it).unwrap());
    let files = Vec::from_iter(files.filter_map(|it| fs::read(it.unwrap().path()).ok()));
    let has = |part: &[u8]| files.iter().any(|it| it.windows(part.len()).any(|it| it == part));
    assert!(has(&id));
    has(&share.take_secret())
}

fn authority_of(cluster: &Cluster) -> kiln_net::Authority {
    kiln_net::Authority::from_pem(&fs::read_to_string(cluster.dir.join("authority.pem")).unwrap())
        .unwrap()
}

#[tokio::test]
async fn no_disk_has_what_would_make_a_nodes_token_work_again() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    let node = client.enrol("n3", kiln_net::Role::Node).await.unwrap();
    let (invitation, share) = authority_of(&cluster).invite(&node, node.time_left()).unwrap();
    let invite = Invite { name: "n3".into(), id: invitation.id, share: share.clone() };
    client.leaders().call(&invite).await.unwrap();
    assert!(!is_on_a_disk(&cluster, invitation.id, share));
}

/// An open bug, which `docs/known-issues.md` describes.
#[tokio::test]
#[should_panic = "it is on a disk"]
async fn no_disk_has_what_would_let_a_pools_token_sign_by_itself() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    let own = kiln_net::Credential::load(&cluster.dir.join("operator.pem")).unwrap();
    let (invitation, share) =
        authority_of(&cluster).invite_pool(&own, "spot", 0, own.identity().time_left()).unwrap();
    let invite =
        Invite { name: kiln_net::pool_prefix("spot"), id: invitation.id, share: share.clone() };
    let terms =
        InvitePool { invite, limit: 1, expires_s: u64::MAX, sponsor: own.holder().name.clone() };
    client.leaders().call(&terms).await.unwrap();
    assert!(!is_on_a_disk(&cluster, invitation.id, share), "it is on a disk");
}

#[test]
fn a_node_that_no_longer_has_a_replica_keeps_no_token_alive() {
    let cluster = Cluster::start_with("--nodes 4 --replicas 3 --slots 0");
    let token = invite(&cluster, "n4", "");
    cluster.kiln(&words("cluster drain n0")).ok();
    ["n1", "n2", "n3"].into_iter().for_each(|name| cluster.kill(name));
    cluster.up();
    join(&cluster, &token, "n4").fails("token_withdrawn");
}

#[test]
fn a_new_node_trusts_only_the_cluster_that_invited_it() {
    let [cluster, impostor] = [(); 2].map(|()| Cluster::start_with("--nodes 2 --slots 0"));
    let mut token: JoinToken = invite(&cluster, "n3", "").parse().unwrap();
    token.contacts = vec![impostor.node("n0").address];
    let report = join(&cluster, &token.to_string(), "n3").fails("untrusted");
    assert!(text(&report["error"]["message"]).contains("invalid peer certificate"), "{report}");
}

#[tokio::test]
async fn an_expired_credential_loses_its_connections_and_is_refused_until_it_is_renewed() {
    let cluster = Cluster::start();
    let Person { dir, credential } = add_user(&cluster, "ada --valid-for 5s");
    // On a very slow machine it has expired already.
    match raw::connect(&credential, address(&cluster, "n0"), Lane::Control).await {
        Ok(mut pipe) => raw::until_closed(&mut pipe).await,
        Err(error) => assert_eq!(error, NetError::Expired("ada".into())),
    }
    cluster.kiln(&["status", "--cluster", &dir]).fails("expired");
    cluster.kiln(&["cluster", "renew", &format!("{dir}/credential.pem")]).ok();
    cluster.kiln(&["status", "--cluster", &dir]).ok();
}

#[tokio::test]
async fn running_nodes_are_renewed_in_place_and_keep_their_keys() {
    let cluster = Cluster::start();
    let key =
        || credential_of(&cluster, "n1").pem().split("PRIVATE KEY").nth(1).unwrap().to_owned();
    let (old_key, old) = (key(), credential_of(&cluster, "n1").identity().clone());
    let report = cluster.kiln(&words("cluster renew --valid-for 3650d")).ok();
    assert_eq!(report["renewed"], serde_json::json!(["operator", "n0", "n1", "n2"]));

    let dialler = Tls::new(&credential_of(&cluster, "n0"), Runtimes::current());
    let shown = dialler.certified_at(address(&cluster, "n1")).await.unwrap().identity;
    assert!(shown.expires_s > old.expires_s && key() == old_key);
    assert_eq!(&shown, credential_of(&cluster, "n1").identity());
    assert_eq!(cluster.result("add 1 2"), 3);
}

/// The same credential, with one piece of its holder's certificate overwritten.
fn edited(pem: &str, old: &str, new: &str) -> String {
    let mut parts = Vec::from_iter(pem.split("-----").map(String::from));
    let mut der = BASE64_STANDARD.decode(parts[6].replace(['\n', '\r'], "")).unwrap();
    let at = der.windows(old.len()).position(|it| it == old.as_bytes()).unwrap();
    der[at..at + old.len()].copy_from_slice(new.as_bytes());
    parts[6] = format!("\n{}\n", BASE64_STANDARD.encode(der));
    parts.join("-----")
}

#[test]
fn a_credential_that_was_edited_is_neither_renewed_nor_taken_for_a_nodes() {
    let cluster = Cluster::start();
    let ada = add_user(&cluster, "adalove").credential;
    let forged = edited(ada.pem(), "kiln:user:adalove:0", "kiln:operator:ada:9");
    let path = cluster.write("forged.pem", &forged);
    cluster.kiln(&["cluster", "renew", &path]).fails("other");
    assert_eq!(std::fs::read_to_string(path).unwrap(), forged);

    let config = cluster.node("n1").config;
    let forged = edited(credential_of(&cluster, "n1").pem(), "node:n1:0", "node:n1:9");
    std::fs::write(config.with_file_name("credential.pem"), forged).unwrap();
    let mut check = cluster.kiln(&["node", "--check", "--config", config.to_str().unwrap()]);
    assert!(!check.finish().0);
}

#[test]
fn of_users_that_are_added_to_one_folder_at_once_only_one_succeeds() {
    let (cluster, users) = (Cluster::start(), ["ada", "bob", "eve", "joe"]);
    let dir = cluster.path("shared");
    let adds = users.map(|name| cluster.kiln(&["cluster", "add-user", name, "-o", &dir]));
    let outcomes = users.into_iter().zip(adds.map(|mut add| add.finish().0));
    let added = Vec::from_iter(outcomes.filter_map(|(name, is_added)| is_added.then_some(name)));
    let credential = Settings::read(Path::new(&dir), None).unwrap().credential;
    assert_eq!(added, [&credential.holder().name]);
}
