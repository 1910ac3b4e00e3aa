//! Transient nodes, and pools of them.

use serde_json::{Value, json};

use crate::harness::{Cluster, Running, noise, places, text, wait_until, words};

#[test]
fn all_transient_nodes_may_vanish_at_once_and_are_forgotten() {
    let cluster = Cluster::start_with(concat!(
        r#"--nodes 7 --transient 4 --slots 1 --set labels=["x"] --set n3:machine=rented "#,
        "--set n0:labels=[] --set n1:labels=[] --set n2:labels=[]",
    ));
    let upload = cluster.put(&cluster.write("file", noise(3_000_000)));
    let result = cluster.result("write_pattern 100000 --label x");
    let stores = cluster.kiln(&["storage"]).ok()["nodes"].take();
    assert!((3..7).all(|node| stores[node]["packs"] == 0), "{stores}");

    (3..7).for_each(|node| cluster.kill(&format!("n{node}")));
    assert!(cluster.get(&upload.into()) == noise(3_000_000));
    assert_eq!(cluster.get(&result).len(), 100_000);
    cluster.kiln(&words("cluster wait")).ok();
    wait_until("they are forgotten", || {
        let status = cluster.kiln(&["status"]).ok();
        let problems = status["problems"].to_string();
        assert!((3..7).all(|node| !problems.contains(&format!("n{node}"))), "{problems}");
        status["nodes"][3].is_null() && status["health"] == "healthy"
    });
    cluster.up();
    assert_eq!(cluster.result("add_on x 1 2"), 3);
}

#[test]
fn transient_nodes_take_no_steady_nodes_place() {
    let cluster = Cluster::start_with("--nodes 4 --transient 1 --slots 1");
    let refusal = cluster.kiln(&words("cluster drain n0")).fails("other");
    assert!(refusal.to_string().contains("would leave 2 nodes"), "{refusal}");
    cluster.kiln(&words("cluster drain n3")).ok();

    let config = cluster.node("n0").config;
    let edited = format!("transient = true\n{}", std::fs::read_to_string(&config).unwrap());
    std::fs::write(&config, edited).unwrap();
    let mut check = cluster.kiln(&["node", "--check", "--config", config.to_str().unwrap()]);
    let (is_accepted, said) = check.finish();
    assert!(!is_accepted && (said + &check.stderr()).contains("drain it"));
}

/// Declares the pool `spot` in the name of the operator `ada`, and gives its token.
fn add_pool(cluster: &Cluster, flags: &str) -> String {
    let ada = cluster.path("ada");
    if !std::fs::exists(&ada).unwrap() {
        cluster.kiln(&["cluster", "add-user", "ada", "--operator", "-o", &ada]).ok();
    }
    let command = format!(
        r#"cluster add-pool spot --credential {ada}/credential.pem --slots 1 --memory 1GiB
           --disk 100MiB {flags} --set labels=["gpu"] --set module_cache={}/modules"#,
        env!("CARGO_TARGET_TMPDIR")
    );
    text(&cluster.kiln(&words(&command)).ok()["token"])
}

fn join(cluster: &Cluster, token: &str) -> Running {
    let [place] = places([""]);
    let (address, dir) = (&place[1..], cluster.path(&rand::random::<u64>().to_string()));
    cluster.kiln(&["cluster", "join", token, "-o", &dir, "--address", address])
}

fn start_member(cluster: &Cluster, token: &str) -> Running {
    cluster.kiln(&["node", "--config", &text(&join(cluster, token).ok()["config"])])
}

fn pool(cluster: &Cluster) -> Value {
    cluster.kiln(&words("cluster pools")).ok()["pools"][0].take()
}

#[test]
fn tasks_wait_for_an_empty_pool_which_one_token_fills_up_to_its_limit() {
    let cluster = Cluster::start();
    let token = add_pool(&cluster, "--limit 2");
    let refusal = cluster.run("add 1 2 --label tpu").finish();
    assert!(!refusal.0 && refusal.1.contains("tpu"), "{refusal:?}");
    let jobs = [1, 2, 3].map(|it| cluster.submit(&format!("write_pattern {it}00000 --label gpu")));
    wait_until("the pool is wanted", || pool(&cluster)["wanted_nodes"] == 3);
    wait_until("it is healthy", || cluster.kiln(&["status"]).ok()["health"] == "healthy");

    // The token and the pool outlive a power cut.
    ["n0", "n1", "n2"].into_iter().for_each(|name| cluster.kill(name));
    cluster.up();
    let _nodes = [(); 2].map(|()| start_member(&cluster, &token));
    join(&cluster, &token).fails("token_used");
    for (job, len_bytes) in jobs.iter().zip([100_000, 200_000, 300_000]) {
        assert_eq!(cluster.get(&cluster.kiln(&["join", job]).ok()["result"]).len(), len_bytes);
    }
    wait_until("both have joined", || pool(&cluster)["nodes"] == 2);
    let pool = pool(&cluster);
    assert_eq!(json!([pool["wanted_nodes"], pool["token"]["joins_left"]]), json!([0, 0]));
    cluster.kiln(&words("cluster renew")).ok();
}

#[test]
fn a_pools_token_and_nodes_end_with_the_pool_or_with_its_operator() {
    let cluster = Cluster::start();
    let replaced = add_pool(&cluster, "");
    for revoked in ["spot --pool", "ada"] {
        let token = add_pool(&cluster, "");
        join(&cluster, &replaced).fails("token_withdrawn");
        let _node = start_member(&cluster, &token);
        wait_until("it has joined", || pool(&cluster)["nodes"] == 1);
        let has_token_metrics = || cluster.kiln(&["metrics"]).finish().1.contains("_joins_left{");
        wait_until("its token has metrics", has_token_metrics);
        cluster.kiln(&words(&format!("cluster revoke {revoked}"))).ok();
        wait_until("it is shut out", || pool(&cluster)["nodes"] == 0);
        join(&cluster, &token).fails("token_withdrawn");
        assert!(pool(&cluster)["token"].is_null());
        assert!(!has_token_metrics(), "an alert would say that the token is ending");
    }
    let job = cluster.submit("add 1 2 --label gpu");
    cluster.kiln(&words("cluster remove-pool spot")).ok();
    let (has_succeeded, report) = cluster.kiln(&["join", &job]).finish();
    assert!(!has_succeeded && report.contains("gpu"), "{report}");
}

#[test]
fn no_node_of_a_larger_cluster_may_confirm_data_alone() {
    let cluster = Cluster::start();
    let token = add_pool(&cluster, "");
    let dir = cluster.path("member");
    let mut refused = cluster.kiln(&["cluster", "join", &token, "-o", &dir, "--set=alone=true"]);
    assert!(!refused.finish().0 && refused.stderr().contains("one copy"), "{}", refused.stderr());

    let member = text(&join(&cluster, &token).ok()["config"]);
    for config in [&member, cluster.node("n0").config.to_str().unwrap()] {
        let others = std::fs::read_to_string(config).unwrap().replace("alone = false\n", "");
        std::fs::write(config, format!("alone = true\n{others}")).unwrap();
        let mut check = cluster.kiln(&["node", "--check", "--config", config]);
        let (is_accepted, said) = check.finish();
        std::fs::write(config, others).unwrap();
        assert!(!is_accepted && (said + &check.stderr()).contains("one copy"));
    }
}

#[test]
fn nobody_is_told_to_bring_back_a_node_of_a_removed_pool() {
    let cluster = Cluster::start();
    let _node = start_member(&cluster, &add_pool(&cluster, ""));
    wait_until("it has joined", || pool(&cluster)["nodes"] == 1);
    cluster.kiln(&words(r#"cluster add-pool next --slots 1 --set labels=["gpu"]"#)).ok();
    let job = cluster.submit("spin --label gpu");
    wait_until("it runs", || cluster.kiln(&["tasks", &job]).ok()["job"]["running"] == 1);
    cluster.kiln(&words("cluster remove-pool spot")).ok();
    wait_until("it waits for a node", || {
        let why = cluster.kiln(&["why", &job]).ok().to_string();
        assert!(!why.contains("bring back"), "{why}");
        why.contains("start one")
    });
}

#[test]
fn a_pools_token_expires_and_a_user_cannot_make_one() {
    let cluster = Cluster::start();
    let token = add_pool(&cluster, "--valid-for 1s");
    let pass = token.parse::<kiln_client::JoinToken>().unwrap().invitation.pass().unwrap();
    wait_until("it expires", || pass.identity().time_left().is_zero());
    join(&cluster, &token).fails("token_expired");
    let bob = cluster.path("bob");
    cluster.kiln(&["cluster", "add-user", "bob", "-o", &bob]).ok();
    cluster.kiln(&words(&format!("cluster add-pool own --slots 1 --dir {bob}"))).fails("forbidden");
}

#[test]
fn a_pool_needs_the_authoritys_key_and_each_join_is_audited() {
    let cluster = Cluster::start();
    let token = add_pool(&cluster, "");
    let alone = format!("cluster add-pool spot --slots 2 --dir {}", cluster.path("ada"));
    let refusal = cluster.kiln(&words(&alone)).fails("io");
    assert!(refusal.to_string().contains("authority.pem"), "{refusal}");
    assert_eq!(pool(&cluster)["node_slots"], 1);
    let node = text(&join(&cluster, &token).ok()["node"]);
    let records = cluster.kiln(&["audit", "--about", &node]).ok()["records"].take();
    let seen = json!([records[0]["actor"], records[0]["action"], records[1]]);
    assert_eq!(seen, json!(["spot+", "redeem_invitation", null]));
}

#[test]
fn a_pools_node_is_shut_out_when_its_operator_expires() {
    let cluster = Cluster::start();
    let add = format!("cluster add-user ada --operator --valid-for 25s -o {}", cluster.path("ada"));
    cluster.kiln(&words(&add)).ok();
    let _node = start_member(&cluster, &add_pool(&cluster, ""));
    wait_until("it has joined", || pool(&cluster)["nodes"] == 1);
    let ada = kiln_net::Credential::load(cluster.path("ada/credential.pem").as_ref()).unwrap();
    wait_until("she expires", || ada.identity().time_left().is_zero());
    cluster.submit("add 1 2 --label gpu");
    wait_until("it is shut out, and the task still waits", || {
        let pool = pool(&cluster);
        pool["nodes"] == 0 && pool["waiting"] == 1
    });
}

#[test]
fn one_node_of_a_pool_can_be_revoked_while_it_is_away() {
    let cluster = Cluster::start();
    let joined = join(&cluster, &add_pool(&cluster, "")).ok();
    cluster.kiln(&["cluster", "revoke", &text(&joined["node"]), "--node"]).ok();
    let credential = text(&joined["config"]).replace("node.toml", "credential.pem");
    wait_until("it is turned away", || {
        cluster.kiln(&["status", "--credential", &credential]).finish().1.contains(r#""revoked""#)
    });
}

#[test]
fn a_cluster_of_one_node_can_have_no_transient_ones() {
    Cluster::unmade().kiln(&words("cluster up --nodes 3 --transient 2")).fails("other");
    let alone = Cluster::start_with("--nodes 1");
    alone.kiln(&words("cluster add-pool spot --slots 1")).fails("other");
}

#[test]
fn a_node_that_is_made_transient_after_the_plan_is_not_bootstrapped() {
    let cluster = Cluster::unmade();
    let nodes = places(["a", "b"]).join(" ");
    cluster.kiln(&words(&format!("cluster plan {nodes} --slots 0 --disk 100MiB"))).ok();
    let config = |name| format!("{}/config/{name}/node.toml", cluster.dir.display());
    let edited = format!("transient = true\n{}", std::fs::read_to_string(config("b")).unwrap());
    std::fs::write(config("b"), edited).unwrap();
    let _nodes = ["a", "b"].map(|name| cluster.kiln(&["node", "--config", &config(name)]));
    wait_until("it says why not", || {
        let (has_succeeded, said) = cluster.kiln(&words("cluster bootstrap --timeout 2s")).finish();
        assert!(!has_succeeded);
        said.contains("can have no replica")
    });
}

#[test]
fn a_pools_nodes_can_be_drained_and_removed_when_forgotten_or_while_a_steady_node_is_down() {
    let cluster = Cluster::start();
    let token = add_pool(&cluster, "");
    let [away, running] = [(); 2].map(|()| join(&cluster, &token).ok());
    let _node = cluster.kiln(&["node", "--config", &text(&running["config"])]);
    let names = [&away, &running].map(|it| text(&it["node"]));
    cluster.kiln(&["cluster", "wait", &names[1]]).ok();
    cluster.kill("n2");
    wait_until("n2 is down", || cluster.kiln(&["status"]).ok()["nodes"][2]["up"] == false);
    cluster.kiln(&["cluster", "drain", &names[0], &names[1]]).ok();
    cluster.kiln(&["cluster", "remove", &names[0]]).ok();
    cluster.kiln(&words("cluster drain night+1")).fails("other");
    for misspelt in [&names[1][..names[1].len() - 1], &names[1][..names[1].len() - 12]] {
        cluster.kiln(&["cluster", "revoke", misspelt, "--node"]).fails("other");
        cluster.kiln(&["cluster", "remove", misspelt]).fails("other");
    }
    let credential = text(&away["config"]).replace("node.toml", "credential.pem");
    wait_until("it is turned away", || {
        cluster.kiln(&["status", "--credential", &credential]).finish().1.contains(r#""revoked""#)
    });
}

#[test]
fn a_transient_node_that_has_been_forgotten_can_be_removed() {
    let cluster = Cluster::start();
    let [desk] = places(["desk"]);
    let invite = cluster.kiln(&["cluster", "invite", &desk, "--set=transient=true"]).ok();
    let join = ["cluster", "join", &text(&invite["token"]), "-o", &cluster.path("desk")];
    let desk = cluster.kiln(&["node", "--config", &text(&cluster.kiln(&join).ok()["config"])]);
    wait_until("it has joined", || cluster.status().nodes.len() == 4);
    drop(desk);
    wait_until("it is forgotten", || cluster.status().nodes.len() == 3);
    cluster.kiln(&words("cluster remove dusk")).fails("other");
    cluster.kiln(&words("cluster remove desk")).ok();
    let own = cluster.path("desk/credential.pem");
    wait_until("it is kept out", || {
        cluster.kiln(&["status", "--credential", &own]).finish().1.contains("has been revoked")
    });
}

#[test]
fn bootstrap_does_not_wait_for_a_node_that_has_been_revoked() {
    let cluster = Cluster::start_with("--nodes 4 --transient 1 --slots 1");
    cluster.kill("n3");
    cluster.kiln(&words("cluster revoke n3 --node")).ok();
    cluster.kiln(&words("cluster bootstrap")).ok();
}

#[test]
fn a_plan_puts_no_replica_on_a_transient_node_that_it_names_first() {
    let cluster = Cluster::unmade();
    let plan = "cluster plan desk=localhost:4 a=localhost:1 b=localhost:2 c=localhost:3 \
        --slots 1 --set desk:transient=true";
    cluster.kiln(&words(plan)).ok();
    let shards = kiln_client::ClusterFile::read(&cluster.dir).unwrap().shards;
    assert!(!shards.concat().contains(&"desk".into()), "{shards:?}");
}

#[test]
fn a_pools_token_whose_contacts_have_gone_can_be_given_others() {
    let cluster = Cluster::start();
    let mut token = add_pool(&cluster, "").parse::<kiln_client::JoinToken>().unwrap();
    let [gone, own] = places(["", ""]);
    let contacts = std::mem::replace(&mut token.contacts, vec![gone[1..].into()]);
    contacts.iter().for_each(|it| token.config = token.config.replace(it, &gone[1..]));
    let (dir, set) = (cluster.path("member"), format!("contacts={contacts:?}"));
    let join = ["cluster", "join", &token.to_string(), "-o", &dir, "--address", &own[1..]];
    cluster.kiln(&[&join[..], &["--set", &set]].concat()).ok();
}

#[test]
fn a_name_that_a_pool_never_gave_is_not_called_revoked() {
    let cluster = Cluster::start();
    let real = text(&join(&cluster, &add_pool(&cluster, "")).ok()["node"]);
    let name = format!("{}000000000000", &real[..real.len() - 12]);
    // The first try bars the name, which must not pass for a record of such a node.
    for command in ["revoke --node", "revoke --node", "remove", "drain"] {
        let refusal = cluster.kiln(&words(&format!("cluster {command} {name}"))).fails("other");
        assert!(refusal.to_string().contains("no record"), "{refusal}");
    }
    // This one has never run, and its token has been replaced.
    add_pool(&cluster, "");
    for command in ["drain", "revoke --node", "revoke --node", "remove"] {
        cluster.kiln(&words(&format!("cluster {command} {real}"))).ok();
    }
}

#[test]
fn removing_a_pools_prefix_as_a_node_leaves_the_pool_alone() {
    let cluster = Cluster::start();
    let token = add_pool(&cluster, "");
    let (has_succeeded, _) = cluster.kiln(&words("cluster remove spot+")).finish();
    join(&cluster, &token).ok();
    assert!(!has_succeeded);
}

#[test]
fn nobody_is_told_to_bring_back_a_node_that_has_been_revoked() {
    let cluster = Cluster::start_with(r#"--nodes 4 --slots 1 --set n3:labels=["gpu"]"#);
    let _node = start_member(&cluster, &add_pool(&cluster, ""));
    wait_until("it has joined", || pool(&cluster)["nodes"] == 1);
    let jobs = [(); 2].map(|()| cluster.submit("spin --label gpu"));
    for job in &jobs {
        wait_until("it runs", || cluster.kiln(&["tasks", job]).ok()["job"]["running"] == 1);
    }
    cluster.kiln(&words("cluster revoke n3 --node")).ok();
    cluster.kiln(&words("cluster revoke ada")).ok();
    for job in &jobs {
        wait_until("it waits for a node", || {
            let why = cluster.kiln(&["why", job]).ok().to_string();
            assert!(!why.contains("bring back"), "{why}");
            why.contains("start one")
        });
    }
}
