//! No restore or forced recovery brings a revoked credential back.

use std::fs;

use super::{
    QUICK, User,
    backup::{empty, forget_lists, list_of},
    restores::lose_all_but_n0,
};
use crate::harness::{Cluster, Running, places, text, wait_until};

fn run(user: &User, lines: &[&str]) {
    lines.iter().for_each(|it| _ = user.kiln(&format!("cluster {it}")).ok());
}

#[track_caller]
fn check(operator: &User, let_in: &[&str], kept_out: &[&str]) {
    let jobs = |folder| operator.kiln(&format!("jobs --cluster {folder}"));
    let_in.iter().for_each(|it| _ = jobs(it).ok());
    kept_out.iter().for_each(|it| _ = jobs(it).fails("revoked"));
}

#[test]
fn a_restore_ends_every_credential_if_another_operator_may_have_revoked_one() {
    let cluster = Cluster::start_with(QUICK);
    let operator = User::operator(&cluster);
    run(
        &operator,
        &["add-user ada -o ada", "add-user eve -o eve", "add-user boss -o boss --operator"],
    );
    run(&operator, &["backup -o backup", "revoke eve --cluster boss"]);
    let users = ["ada", "eve", "boss"];
    empty(&cluster);
    forget_lists(&cluster, "n0");
    assert_eq!(operator.kiln("cluster restore backup").ok()["credentials_work"], false);
    check(&operator, &[], &users);

    run(&operator, &["add-user ada -o new-ada", "restore backup"]);
    check(&operator, &["new-ada"], &users);
    empty(&cluster);
    run(&operator, &["restore backup --keep-credentials"]);
    check(&operator, &["new-ada"], &users);
    run(&operator, &["revoke ada"]);
    check(&operator, &[], &["new-ada"]);
}

#[test]
fn a_restore_from_an_old_copy_of_the_folder_ends_every_credential() {
    let cluster = Cluster::start_with(QUICK);
    let operator = User::operator(&cluster);
    run(&operator, &["add-user ada -o ada", "backup -o backup"]);
    let changes = cluster.dir.join("name-changes.jsonl");
    fs::copy(&changes, cluster.path("copy")).unwrap();
    run(&operator, &["revoke ada", "add-user eve -o eve", "revoke eve"]);
    empty(&cluster);
    forget_lists(&cluster, "n0");
    fs::rename(cluster.path("copy"), changes).unwrap();
    run(&operator, &["restore backup"]);
    check(&operator, &[], &["ada", "eve"]);
}

/// Copies the cluster's folder, but for its nodes, and returns the copy's name.
fn copy_of_folder(cluster: &Cluster) -> &'static str {
    fs::create_dir_all(cluster.path("copy/config/n0")).unwrap();
    for name in ["cluster.json", "operator.pem", "authority.pem", "config/n0/node.toml"] {
        fs::copy(cluster.dir.join(name), cluster.path(&format!("copy/{name}"))).unwrap();
    }
    "copy"
}

/// Whether a node that was added from that copy is answered by the cluster's first.
#[tokio::main]
async fn is_node_let_in(cluster: &Cluster, node: &str) -> bool {
    let path = cluster.path(&format!("copy/config/{node}/credential.pem"));
    let credential = kiln_net::Credential::load(path.as_ref()).unwrap();
    let network = kiln_net::Tls::network(&credential, kiln_net::Runtimes::current());
    match network.call(cluster.node("n0").address.parse().unwrap(), &kiln_protocol::Identify).await
    {
        Err(kiln_net::NetError::Revoked(_)) => false,
        answer => answer.map(|_| true).unwrap(),
    }
}

#[test]
fn a_restore_keeps_out_the_people_and_nodes_of_whom_nothing_that_is_left_has_heard() {
    let (cluster, [thief, later]) = (Cluster::start(), places(["d", "e"]));
    let (operator, copy) = (User::operator(&cluster), copy_of_folder(&cluster));
    run(&operator, &["add-user eve -o eve", "backup -o backup"]);
    run(&operator, &[&format!("add-node {thief} --cluster {copy}")]);
    assert!(is_node_let_in(&cluster, "d"));
    run(
        &operator,
        &["revoke eve", "revoke d --node"]
            .map(|it| format!("{it} --cluster {copy}"))
            .each_ref()
            .map(|it| &**it),
    );
    for _ in 0..2 {
        empty(&cluster);
        ["n0", "n1", "n2"].into_iter().for_each(|it| forget_lists(&cluster, it));
        run(&operator, &["restore backup"]);
        check(&operator, &[], &["eve"]);
        assert!(!is_node_let_in(&cluster, "d"));
    }
    copy_of_folder(&cluster);
    run(&operator, &[&format!("add-node {later} --cluster {copy}"), "down", "up"]);
    assert!(is_node_let_in(&cluster, "e"));
    operator.run("add 1 2");
}

#[test]
fn a_restore_keeps_the_planned_nodes_that_have_no_replica() {
    let cluster = Cluster::start_with("--nodes 4 --slots 1 --transient 1");
    let operator = User::operator(&cluster);
    run(&operator, &["backup -o backup"]);
    empty(&cluster);
    run(&operator, &["restore backup", "down", "up"]);
    let status = cluster.kiln(&["status"]).ok();
    let nodes = status["nodes"].as_array().unwrap();
    assert_eq!(nodes.iter().filter(|it| it["up"] == true).count(), 4, "{status}");
}

#[test]
fn a_forced_recovery_keeps_out_a_person_who_was_revoked_from_a_copy_of_the_folder() {
    let cluster = Cluster::start();
    let (operator, copy) = (User::operator(&cluster), copy_of_folder(&cluster));
    run(&operator, &["add-user eve -o eve"]);
    cluster.kill("n0");
    run(&operator, &[&format!("revoke eve --cluster {copy}")]);
    lose_all_but_n0(&cluster);
    run(&operator, &["force-recover n0 --accept-loss n1,n2", "up"]);
    check(&operator, &[], &["eve"]);
}

/// An open bug, which `docs/known-issues.md` describes.
#[test]
#[should_panic = "the node is back in"]
fn a_forced_recovery_keeps_out_a_node_that_was_revoked_from_another_folder() {
    let (cluster, [thief]) = (Cluster::start(), places(["d"]));
    let (operator, copy) = (User::operator(&cluster), copy_of_folder(&cluster));
    run(&operator, &[&format!("add-node {thief} --cluster {copy}")]);
    cluster.kill("n0");
    run(&operator, &[&format!("revoke d --node --cluster {copy}")]);
    lose_all_but_n0(&cluster);
    run(&operator, &["force-recover n0 --accept-loss n1,n2", "up"]);
    assert!(!is_node_let_in(&cluster, "d"), "the node is back in");
}

#[test]
fn credentials_that_an_operator_keeps_do_not_include_those_that_a_node_knows_to_be_revoked() {
    let cluster = Cluster::start_with(QUICK);
    let operator = User::operator(&cluster);
    run(
        &operator,
        &["add-user ada -o ada", "add-user boss -o boss --operator", "backup -o backup"],
    );
    run(
        &operator,
        &["add-user eve -o eve", "revoke eve --cluster boss", "revoke operator --cluster boss"],
    );
    let saved = || fs::read_to_string(list_of(&cluster, "n0")).unwrap_or_default();
    wait_until("the node has saved that", || saved().contains("operator"));
    empty(&cluster);
    operator.kiln("cluster restore backup --keep-credentials").fails("revoked");
    run(&operator, &["down", "restore backup --keep-credentials --credential boss/credential.pem"]);
    check(&operator, &["ada", "boss"], &["eve"]);
    operator.kiln("jobs").fails("revoked");
}

#[test]
fn a_restore_goes_by_the_credential_that_a_node_runs_with() {
    let (cluster, [place]) = (Cluster::unmade(), places(["a"]));
    let operator = User::operator(&cluster);
    run(&operator, &[&format!("plan {place} --slots 1 --disk 1GiB")]);
    let start = |config: &str| Running::start(&mut cluster.command(&["node", "--config", config]));
    let planned = cluster.node("a").config;
    let node = start(planned.to_str().unwrap());
    run(&operator, &["bootstrap", "backup -o backup"]);
    drop(node);

    // As if it had been revoked and invited again, which leaves the planned credential in the folder.
    let authority = kiln_net::Authority::from_pem(
        &fs::read_to_string(cluster.dir.join("authority.pem")).unwrap(),
    )
    .unwrap();
    let again = kiln_net::Identity {
        generation: 7,
        ..kiln_net::Identity::new("a", kiln_net::Role::Node).unwrap()
    };
    let credential = authority.issue_for(&again).unwrap();
    let revoked = kiln_protocol::backup::Enrolment {
        subject: (&again.holder).into(),
        generation: 7,
        role: None,
    };
    kiln_backup::NameChanges::of(&cluster.dir).add(credential.cluster_id(), [revoked]).unwrap();
    fs::remove_dir_all(planned.with_file_name("data")).unwrap();
    let node = start(planned.to_str().unwrap());
    let refusal = operator.kiln("cluster restore backup").fails("revoked");
    assert!(text(&refusal["error"]["message"]).contains("`a`"), "{refusal}");
    drop(node);

    cluster.write("a/credential.pem", credential.pem());
    let _node = start(&cluster.write("a/node.toml", fs::read(planned).unwrap()));
    run(&operator, &["restore backup"]);
}

#[test]
fn a_forced_recovery_keeps_the_revocations_that_it_loses_and_later_ones_work() {
    let cluster = Cluster::start();
    let operator = User::operator(&cluster);
    run(&operator, &["add-user ada -o ada", "add-user eve -o old-eve"]);
    cluster.kill("n0");
    run(&operator, &["revoke eve", "add-user eve -o eve"]);
    lose_all_but_n0(&cluster);
    run(&operator, &["force-recover n0 --accept-loss n1,n2 --keep-credentials", "up"]);
    check(&operator, &["ada", "eve"], &["old-eve"]);
    run(&operator, &["revoke eve"]);
    check(&operator, &["ada"], &["eve"]);
}

#[test]
fn a_forced_recovery_ends_every_credential_if_another_operator_may_have_revoked_one() {
    let cluster = Cluster::start();
    let operator = User::operator(&cluster);
    run(&operator, &["add-user eve -o eve", "add-user boss -o boss --operator"]);
    cluster.kill("n0");
    run(&operator, &["revoke eve --cluster boss"]);
    lose_all_but_n0(&cluster);
    run(
        &operator,
        &["force-recover n0 --accept-loss n1,n2", "up", "add-user boss -o new-boss --operator"],
    );
    check(&operator, &["new-boss"], &["eve", "boss"]);
}
