//! Nodes that may have missed a revocation, and the `revoke` that cannot reach them.

use std::{fs, time::Duration};

use kiln_net::{CredentialError, Identity, Lane, NetError, Runtimes, Tls};
use kiln_protocol::trust::{CompareRevoked, DOUBT_AFTER_PAUSE, ListMethods, Renew};
use kiln_types::{NodeId, ShardId};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use super::{faraway::two_shards_apart, *};
use crate::harness::Running;

pub(super) fn signal(cluster: &Cluster, names: &[String], signal: Signal) {
    for name in names {
        let pid = Pid::from_raw(cluster.node(name).pid.unwrap() as i32).unwrap();
        kill_process(pid, signal).unwrap();
    }
}

fn start(cluster: &Cluster, name: &str) -> Running {
    // A process that was killed keeps its files until its last thread has gone.
    let node = cluster.node(name);
    crate::harness::wait_until("its port is free", || {
        std::net::TcpListener::bind(&node.address).is_ok()
    });
    cluster.kiln(&["node", "--config", node.config.to_str().unwrap()])
}

fn forget_revocations(cluster: &Cluster, name: &str) {
    fs::remove_file(cluster.node(name).dir.unwrap().join("revocations.json")).ok();
    crate::team::backup::forget_lists(cluster, name);
}

/// Whether the node keeps `who` from `method` because they may be revoked.
async fn is_in_doubt(who: &Credential, to: SocketAddr, method: &str) -> bool {
    let answer = raw::call(who, to, Lane::Control, method, &ShardId(1)).await;
    answer == postcard::to_stdvec(&NetError::Starting).unwrap()
}

async fn until_doubt_is(is_wanted: bool, who: &Credential, to: SocketAddr, method: &str) {
    let wait = async {
        while is_in_doubt(who, to, method).await != is_wanted {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(raw::DEADLINE, wait).await.unwrap();
}

#[tokio::test]
async fn a_revoke_is_not_confirmed_for_a_shard_that_refuses_connections_or_seems_dead() {
    let (cluster, [zero, one]) = two_shards_apart();
    let eve = add_user(&cluster, "eve --operator").credential;
    let own = cluster.client().await.credential().clone();
    one.iter().for_each(|name| cluster.kill(name));
    // A firewall that rejects connections to a shard that is serving looks just the same.
    cluster.kiln(&words("cluster revoke eve --timeout 15s")).fails("no_quorum");
    zero.iter().for_each(|name| cluster.kill(name));

    let _running = Vec::from_iter(one.iter().map(|name| start(&cluster, name)));
    for to in one.iter().map(|name| address(&cluster, name)) {
        raw::until_verdict(&own, to, Ok(())).await;
        assert!(is_in_doubt(&eve, to, "job.list").await);
        assert!(!is_in_doubt(&own, to, "job.list").await);
    }
}

#[tokio::test]
async fn a_revoke_is_not_confirmed_for_a_silent_shard_which_on_waking_serves_no_user_by_itself() {
    let (cluster, [zero, one]) = two_shards_apart();
    let [ada, bob] = ["ada", "bob"].map(|it| add_user(&cluster, it).credential);
    let client = cluster.client().await;
    signal(&cluster, &one, Signal::STOP);
    // Or the revocation would be waiting for them in their sessions' buffers.
    let is_connected =
        |it: &kiln_protocol::RosterEntry| it.connected && one.contains(&it.info.name);
    let roster = kiln_protocol::GetRoster { shard: ShardId(0) };
    while client.leaders().call(&roster).await.unwrap().nodes.iter().any(is_connected) {
        sleep(Duration::from_millis(100)).await;
    }
    cluster.kiln(&words("cluster revoke ada --timeout 15s")).fails("no_quorum");
    zero.iter().for_each(|name| cluster.kill(name));
    signal(&cluster, &one, Signal::CONT);
    for to in one.iter().map(|name| address(&cluster, name)) {
        raw::until_verdict(&bob, to, Ok(())).await;
        assert!(is_in_doubt(&bob, to, "job.list").await);
    }

    cluster.up();
    for to in one.iter().map(|name| address(&cluster, name)) {
        until_doubt_is(false, &bob, to, "job.list").await;
        let verdict = raw::connect(&ada, to, Lane::Control).await.err();
        assert_eq!(verdict, Some(NetError::Revoked("ada".into())));
    }
}

#[tokio::test]
async fn a_revocation_is_not_confirmed_while_a_shard_lacks_it_and_a_node_may_be_serving() {
    let (cluster, [_, one]) = two_shards_apart();
    add_user(&cluster, "ada");
    one.iter().for_each(|name| cluster.kill(name));
    // A port whose queue is full drops what is sent to it, as a cut link does.
    let to = address(&cluster, &one[0]);
    let bind = || {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(to)?;
        socket.listen(0)
    };
    let mut port = None;
    crate::harness::wait_until("its port is free", || {
        port = bind().ok();
        port.is_some()
    });
    let _queued = timeout(Duration::from_secs(1), tokio::net::TcpStream::connect(to)).await;
    cluster.kiln(&words("cluster revoke ada --timeout 20s")).fails("no_quorum");
    drop(port);
    cluster.up();
    cluster.kiln(&words("cluster revoke ada")).ok();
}

#[test]
fn a_revoke_is_confirmed_without_a_shards_quorum_if_every_node_answers() {
    let (cluster, [_, one]) = two_shards_apart();
    add_user(&cluster, "ada");
    one.iter().for_each(|name| cluster.kill(name));
    for node in one[1..].iter().map(|name| cluster.node(name)) {
        crate::harness::wait_until("it has gone", || {
            std::net::TcpListener::bind(&node.address).is_ok()
        });
        fs::remove_dir_all(node.dir.unwrap().join("ledger")).unwrap();
    }
    let _running = Vec::from_iter(one.iter().map(|name| start(&cluster, name)));
    cluster.kiln(&words("cluster revoke ada")).ok();
}

#[test]
fn a_nodes_revocation_is_not_confirmed_while_any_shard_lacks_it() {
    let (cluster, [_, one]) = two_shards_apart();
    one.iter().for_each(|name| cluster.kill(name));
    cluster.kiln(&["cluster", "revoke", &one[0], "--node", "--timeout", "8s"]).fails("no_quorum");
}

#[tokio::test]
async fn a_node_that_wakes_with_shard_zero_away_takes_the_word_of_one_that_stayed_up() {
    let (cluster, [zero, one]) = two_shards_apart();
    let bob = add_user(&cluster, "bob").credential;
    zero.iter().for_each(|name| cluster.kill(name));
    signal(&cluster, &one[..1], Signal::STOP);
    sleep(DOUBT_AFTER_PAUSE).await;
    signal(&cluster, &one[..1], Signal::CONT);
    until_doubt_is(false, &bob, address(&cluster, &one[0]), "job.list").await;
}

#[tokio::test]
async fn a_node_that_may_have_been_removed_or_forgotten_vouches_for_no_list() {
    let cluster = Cluster::start_with("--nodes 4 --transient 1 --slots 1");
    let ada = add_user(&cluster, "ada --operator").credential;
    let [steady, transient] = ["n0", "n3"].map(|name| address(&cluster, name));
    let network = Tls::network(&credential_of(&cluster, "n1"), Runtimes::current());
    let vouches = async |to| network.call(to, &CompareRevoked { digest: 0 }).await.unwrap().is_sure;
    let until_it_vouches = async {
        while !vouches(steady).await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(raw::DEADLINE, until_it_vouches).await.unwrap();
    until_doubt_is(false, &ada, transient, "trust.methods").await;
    assert!(!vouches(transient).await);

    cluster.kill("n1");
    cluster.kill("n2");
    // It refuses this once its leases have ended.
    until_doubt_is(true, &ada, steady, "consensus.force_recover").await;
    assert!(!vouches(steady).await);
    until_doubt_is(true, &ada, transient, "trust.methods").await;
}

/// Consensus keeps its requests' types to itself, so these are tuples that encode as they do.
async fn assert_replica_cannot_be_replaced(who: &Credential, to: SocketAddr) {
    let (shard, none, empty) = (ShardId(0), None::<u64>, Vec::<()>::new());
    let refusal = |reason| postcard::to_stdvec(&Err::<(), &str>(reason)).unwrap();
    let note = ((0_u64, &empty), (&empty, &empty), none);
    for (note, reason) in [
        (Some(note), "only a shard's leader adds a replica to it"),
        (None, "the shard is bootstrapped already"),
    ] {
        let create = (shard, 2_u16, none, 3_usize, note, none, &empty);
        let answer = raw::call(who, to, Lane::Control, "consensus.create_replica", &create).await;
        assert_eq!(answer, refusal(reason), "{}", String::from_utf8_lossy(&answer));
    }
    let envelope = (shard, 1_u64, 1_u64, (NodeId::from_name("n1"), to, "machine"), none);
    let initialize = (envelope, (&empty, &empty));
    let answer = raw::call(who, to, Lane::Control, "consensus.initialize", &initialize).await;
    assert_eq!(
        answer,
        refusal("its new replica has stopped"),
        "{}",
        String::from_utf8_lossy(&answer)
    );
}

/// A credential's certificates, with one letter changed in the signature of its holder's.
fn with_false_signature(pem: &str) -> String {
    let end = "-----END CERTIFICATE-----\n";
    let mut parts = Vec::from_iter(pem.split_inclusive(end).map(|it| it.as_bytes().to_vec()));
    parts.retain(|it| it.ends_with(end.as_bytes()));
    let mut letters =
        parts[1].iter_mut().rev().skip(end.len()).filter(|it| it.is_ascii_alphanumeric());
    let letter = letters.nth(10).unwrap();
    *letter = if *letter == b'A' { b'B' } else { b'A' };
    String::from_utf8(parts.concat()).unwrap()
}

#[tokio::test]
async fn a_node_that_has_reached_no_shard_keeps_a_revoked_operator_out() {
    let cluster = Cluster::start();
    let [eve, ada] = ["eve --operator", "ada"].map(|it| add_user(&cluster, it).credential);
    let (client, to) = (cluster.client().await, address(&cluster, "n1"));
    let methods = client.leaders().network().call(to, &ListMethods).await.unwrap();
    let own = cluster.node("n1").config.with_file_name("credential.pem");
    let own_pem = fs::read_to_string(&own).unwrap();
    cluster.kiln(&words("cluster revoke eve")).ok();
    cluster.kiln(&["cluster", "down"]).ok();
    forget_revocations(&cluster, "n1");
    let _alone = start(&cluster, "n1");
    raw::until_verdict(&ada, to, Err(NetError::Starting)).await;

    let is_refusal = |error: &_| matches!(error, NetError::Denied(_) | NetError::Starting);
    let open = methods::not_refused(&eve, to, &methods, is_refusal).await;
    // None of these reads a user's data, or changes a node without proof.
    let harmless = "consensus.probe consensus.status \
        leaders.who node.identify node.stats shard.roster trust.keeps_revocation trust.renew";
    assert_eq!(Vec::from_iter(open), Vec::from_iter(harmless.split_whitespace()));
    // Not even the authority's own operator, who may bootstrap, can replace a replica.
    assert_replica_cannot_be_replaced(client.credential(), to).await;
    let renew = Renew { certificates_pem: with_false_signature(&own_pem) };
    let refusal = Tls::network(&eve, Runtimes::current()).call(to, &renew).await.unwrap();
    assert_eq!(refusal, Err(CredentialError::NotSigned.to_string()));
    assert_eq!(fs::read_to_string(&own).unwrap(), own_pem);

    let recover = "consensus.force_recover";
    assert!(is_in_doubt(&credential_of(&cluster, "n2"), to, recover).await);
    assert!(!is_in_doubt(&credential_of(&cluster, "n1"), to, recover).await);
    assert!(!is_in_doubt(client.credential(), to, recover).await);
}

#[tokio::test]
async fn a_node_that_has_lost_every_shard_is_recovered_with_its_own_credential_and_that_is_audited()
{
    let cluster = Cluster::start();
    let (eve, to) = (add_user(&cluster, "eve --operator"), address(&cluster, "n0"));
    cluster.kill("n1");
    cluster.kill("n2");
    until_doubt_is(true, &eve.credential, to, "consensus.force_recover").await;

    let _restarted = start(&cluster, "n1");
    let recover = words("cluster force-recover n1");
    crate::harness::wait_until("eve is told why not", || {
        let mut by_eve = cluster.kiln(&[&recover[..], &["--cluster", &eve.dir]].concat());
        let (has_succeeded, output) = by_eve.finish();
        assert!(!has_succeeded);
        output.contains("cannot tell whether you are revoked")
    });
    let own = cluster.node("n1").config.with_file_name("credential.pem");
    let flags = ["--cluster", &eve.dir, "--credential", own.to_str().unwrap()];
    let mut recovery = cluster.kiln(&[&recover[..], &flags].concat());
    assert!(recovery.finish().0, "{}", recovery.stderr());
    let audit = cluster.kiln(&["audit"]).ok();
    let is_recorded = audit["records"].as_array().unwrap().iter().any(|it| it["actor"] == "eve");
    assert!(is_recorded, "{}", recovery.stderr());
}

#[tokio::test]
async fn a_node_with_no_lease_passes_no_call_on_to_a_leader() {
    let cluster = Cluster::start();
    let (node, to) = (credential_of(&cluster, "n1"), address(&cluster, "n0"));
    let ada = add_user(&cluster, "ada").credential;
    until_doubt_is(false, &node, to, "net.forward").await;
    cluster.kill("n1");
    cluster.kill("n2");
    until_doubt_is(true, &node, to, "net.forward").await;
    let refusal = postcard::to_stdvec(&NetError::Starting).unwrap();
    for method in ["store.commit", "store.pin"] {
        assert_eq!(raw::call(&ada, to, Lane::Bulk, method, &()).await, refusal);
    }
}

#[tokio::test]
async fn a_node_on_an_old_disk_hears_of_a_revoked_node_from_a_peer_though_no_shard_has_a_leader() {
    let cluster = Cluster::start_with("--nodes 5 --slots 1");
    cluster.kiln(&words("cluster revoke n4 --node")).ok();
    let revoked = credential_of(&cluster, "n4");
    let verdict = || Err(NetError::Revoked("n4".into()));
    raw::until_verdict(&revoked, address(&cluster, "n0"), verdict()).await;
    for name in ["n1", "n2", "n3", "n4"] {
        cluster.kill(name);
    }
    fs::remove_dir_all(cluster.node("n3").dir.unwrap()).unwrap();
    forget_revocations(&cluster, "n3");
    let _emptied = start(&cluster, "n3");
    raw::until_verdict(&credential_of(&cluster, "n0"), address(&cluster, "n3"), Ok(())).await;
    raw::until_verdict(&revoked, address(&cluster, "n3"), verdict()).await;
}

#[tokio::test]
async fn the_first_operators_credential_is_renewed_for_as_long_as_the_nodes() {
    let cluster = Cluster::start();
    cluster.kiln(&["cluster", "renew"]).ok();
    let left = cluster.client().await.credential().identity().time_left();
    assert!(left > Identity::NODE_LASTS - Identity::PERSON_LASTS);
}

#[test]
fn a_credential_is_renewed_through_a_symlink() {
    let cluster = Cluster::start_with("--nodes 1");
    let (file, link) = (cluster.dir.join("operator.pem"), cluster.path("link.pem"));
    std::os::unix::fs::symlink(&file, &link).unwrap();
    let old = fs::read(&file).unwrap();
    cluster.kiln(&["cluster", "renew", "--valid-for", "10d", &link]).ok();
    assert!(fs::read_link(link).is_ok() && fs::read(file).unwrap() != old);
}

#[tokio::test]
async fn a_node_with_an_empty_folder_is_not_bootstrapped_by_a_revoked_operator() {
    let cluster = Cluster::start_with("--nodes 1");
    let (eve, to) = (add_user(&cluster, "eve --operator"), address(&cluster, "n0"));
    cluster.kiln(&words("cluster revoke eve")).ok();
    cluster.kiln(&["cluster", "down"]).ok();
    fs::remove_dir_all(cluster.node("n0").dir.unwrap()).unwrap();
    forget_revocations(&cluster, "n0");
    let _emptied = start(&cluster, "n0");
    raw::until_verdict(&eve.credential, to, Ok(())).await;
    let network = Tls::network(&eve.credential, Runtimes::current());
    let outcome = kiln_consensus::bootstrap(&network, ShardId(0), 2, &[to]).await;
    assert!(matches!(outcome, Err(kiln_consensus::OperatorError::Starting(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_revoke_outlasts_the_leases_of_a_node_that_it_cannot_reach() {
    let cluster = Cluster::start_with("--nodes 4 --transient 1 --slots 1");
    add_user(&cluster, "ada");
    cluster.kill("n3");
    let began = tokio::time::Instant::now();
    cluster.kiln(&words("cluster revoke ada")).ok();
    assert!(began.elapsed() >= kiln_protocol::session::RUN_LEASE);
}

#[tokio::test]
async fn a_node_that_is_alone_on_an_old_disk_gives_a_revoked_node_no_data() {
    let cluster = Cluster::start();
    let (client, to) = (cluster.client().await, address(&cluster, "n1"));
    let mut methods = client.leaders().network().call(to, &ListMethods).await.unwrap();
    let tried = ["store.", "kv.", "node.peek", "consensus.vote"];
    methods.retain(|(name, _)| tried.iter().any(|it| name.starts_with(it)));
    cluster.kiln(&words("cluster revoke n2 --node")).ok();
    NODES.iter().for_each(|name| cluster.kill(name));
    forget_revocations(&cluster, "n1");
    let _alone = start(&cluster, "n1");
    raw::until_verdict(client.credential(), to, Ok(())).await;
    let is_refusal = |error: &_| matches!(error, NetError::Denied(_) | NetError::Starting);
    let open = methods::not_refused(&credential_of(&cluster, "n2"), to, &methods, is_refusal).await;
    assert_eq!(Vec::from_iter(open), ["consensus.vote"]);
}

/// An open bug: see `journal/bugs/k24-revoked-credentials-served.md`.
#[tokio::test]
#[should_panic = "a revoked node is let in"]
async fn a_node_that_is_alone_on_an_old_disk_keeps_a_revoked_node_out() {
    let cluster = Cluster::start();
    let (own, to) = (cluster.client().await.credential().clone(), address(&cluster, "n1"));
    cluster.kiln(&words("cluster revoke n2 --node")).ok();
    NODES.iter().for_each(|name| cluster.kill(name));
    forget_revocations(&cluster, "n1");
    let _alone = start(&cluster, "n1");
    raw::until_verdict(&own, to, Ok(())).await;
    let verdict = raw::connect(&credential_of(&cluster, "n2"), to, Lane::Control).await;
    assert!(verdict.is_err(), "a revoked node is let in");
}

#[tokio::test]
async fn a_client_does_not_talk_to_a_revoked_node_that_is_its_first_contact() {
    let cluster = Cluster::start();
    let ada = add_user(&cluster, "ada");
    cluster.kiln(&words("cluster revoke n0 --node")).ok();
    for to in ["n1", "n2"].map(|name| address(&cluster, name)) {
        let verdict = Err(NetError::Revoked("n0".into()));
        raw::until_verdict(&credential_of(&cluster, "n0"), to, verdict).await;
    }
    // A client waits only briefly for its contacts, which a busy machine can outlast.
    let until_it_is_refused = async {
        loop {
            let network = ada.connect().await.leaders().network().with_own_connections();
            let answer = network.call(address(&cluster, "n0"), &ListMethods).await;
            if matches!(answer, Err(NetError::Untrusted(why)) if why.contains("revoked")) {
                break;
            }
        }
    };
    timeout(raw::DEADLINE, until_it_is_refused).await.unwrap();
    assert_eq!(cluster.result("add 1 2"), 3);
}
