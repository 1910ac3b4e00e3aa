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
    // Nobody else is an operator now, so the next restore is sure.
    empty(&cluster);
    run(&operator, &["restore backup"]);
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
    run(&operator, &["force-recover n0 --accept-loss n1,n2", "up"]);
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
