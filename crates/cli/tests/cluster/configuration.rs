//! What a node says about a configuration or a folder that it cannot use, and what it logs.

use std::fs;

use kiln_upgrade::FORMAT_VERSION;
use serde_json::Value;

use crate::harness::{Cluster, text, wait_until, words};

/// A cluster of which nothing has been started, and the path of one node's configuration.
fn planned() -> (Cluster, String) {
    let cluster = Cluster::unmade();
    cluster.kiln(&words("cluster plan a=localhost:1 b=localhost:2 c=localhost:3 --slots 1")).ok();
    let config = cluster.node("a").config.to_str().unwrap().into();
    (cluster, config)
}

fn complaint(cluster: &Cluster, args: &[&str]) -> String {
    text(&cluster.kiln(&[&["node", "--config"], args].concat()).fails("other")["error"]["message"])
}

#[test]
fn each_mistake_in_a_configuration_is_named_without_starting_the_node() {
    let (cluster, config) = planned();
    let sound = fs::read_to_string(&config).unwrap();
    let cases: [(&str, &str, &[&str]); 12] = [
        ("\nslots = 1", "\nslot = 1", &["line", "unknown field `slot`", "`slots`"]),
        ("\nslots = 1", "", &["missing field `slots`"]),
        ("\nslots = 1", "\nslots = -1", &["slots = -1", "expected u32"]),
        ("\nhold_ms", "\nhold", &["unknown field `hold`"]),
        ("\ndisk_bytes = ", "\ndisk_bytes = \"lots\" # ", &["disk_bytes", "such as \"512MiB\""]),
        ("\nadvertise = ", "\n# ", &["`advertise`: give the HOST:PORT"]),
        ("\nadvertise = ", "\nadvertise = \"0.0.0.0:1\" # ", &["`advertise`: give the HOST:PORT"]),
        ("\nshards = 8\nslots = 1", "\nshards = 0\nslots = 9999", &["`shards`", "`slots`"]),
        ("\"localhost:2\"", "\"localhost\"", &["`contacts`"]),
        ("name = \"a\"", "name = \"b\"", &["is for `a`, not `b`"]),
        ("\"text\"", "\"xml\"", &["`text` or `json`"]),
        ("kiln=info", "kiln=loud", &["`log.filter`"]),
    ];
    for (old, new, expected) in cases {
        assert!(sound.contains(old), "{old}");
        fs::write(&config, sound.replace(old, new)).unwrap();
        let said = complaint(&cluster, &[&config, "--check"]);
        assert!(expected.iter().all(|part| said.contains(part)), "{new}: {said}");
    }
    fs::write(&config, sound.replace("\ndisk_bytes = ", "\ndisk_bytes = \"2TB\" # ")).unwrap();
    assert!(cluster.kiln(&["node", "--config", &config, "--check"]).finish().0);
    assert!(!cluster.dir.join("config/a/data").exists());
}

#[test]
fn two_nodes_cannot_be_planned_at_one_address() {
    let plan = words("cluster plan a=localhost:1 b=localhost:1 c=localhost:3 --slots 1");
    let said = text(&Cluster::unmade().kiln(&plan).fails("other")["error"]["message"]);
    assert!(said.contains("two nodes are at localhost:1"), "{said}");
}

#[test]
fn founding_uses_the_credential_that_it_is_given() {
    let (cluster, _) = planned();
    let mut found = cluster.kiln(&words("cluster bootstrap --credential absent.pem"));
    assert!(!found.finish().0 && found.stderr().contains("absent.pem"), "{}", found.stderr());
}

#[test]
fn a_node_that_is_added_later_logs_and_stores_as_the_planned_ones_do() {
    let cluster = Cluster::unmade();
    let plan = "cluster plan a=localhost:1 b=localhost:2 c=localhost:3 --slots 1 \
        --set log.format=json --set store.repair_delay_ms=30000";
    cluster.kiln(&words(plan)).ok();
    cluster.kiln(&words("cluster add-node d=localhost:4")).ok();
    let [first, added]: [toml::Table; 2] = ["a", "d"]
        .map(|name| fs::read_to_string(cluster.node(name).config).unwrap().parse().unwrap());
    assert_eq!((&added["log"], &added["store"]), (&first["log"], &first["store"]));
}

#[test]
fn a_folder_or_a_store_in_another_format_is_refused_and_left_as_it_is() {
    let cluster = Cluster::start();
    let blob = cluster.result("write_pattern 100000");
    cluster.kiln(&["cluster", "down"]).ok();
    let (node, mark) = (cluster.node("n0"), format!("format-v{FORMAT_VERSION}"));
    let (dir, config) = (node.dir.unwrap(), node.config.to_str().unwrap());
    let packs = fs::read_dir(dir.join("store")).unwrap().map(|it| it.unwrap().path());
    let packs = packs.into_iter().find(|it| it.to_string_lossy().contains("packs-v")).unwrap();
    let cases = [
        (dir.join(mark), dir.join("format-v99"), "is in disk format 99, and this release reads"),
        (packs, dir.join("store/packs-v99"), "packs-v99 is in another format"),
    ];
    for (ours, theirs, expected) in cases {
        fs::rename(&ours, &theirs).unwrap();
        let mut node = cluster.kiln(&["node", "--config", config]);
        assert!(!node.finish().0 && node.stderr().contains(expected), "{}", node.stderr());
        assert!(!ours.exists());
        fs::rename(&theirs, &ours).unwrap();
    }
    cluster.up();
    assert_eq!(cluster.get(&blob).len(), 100_000);
}

#[test]
fn a_node_with_the_wrong_number_of_shards_says_so_and_takes_no_work() {
    let cluster = Cluster::start_with("--nodes 7 --slots 1");
    cluster.kill("n6");
    wait_until("n6 is seen to be down", || !cluster.status().nodes[6].up);
    let config = cluster.node("n6").config;
    let mut fields: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    fields["shards"] = 3.into();
    fs::write(&config, fields.to_string()).unwrap();
    let node = cluster.kiln(&["node", "--config", config.to_str().unwrap()]);
    wait_until("it complains", || {
        node.stderr().contains("has 2 shards, and this side's `shards` is 3")
    });
    assert!(!cluster.status().nodes[6].up);
}

#[test]
fn two_nodes_cannot_share_a_folder() {
    let cluster = Cluster::start();
    let config = cluster.node("n0").config;
    let copy = config.with_file_name("copy.toml");
    fs::copy(&config, &copy).unwrap();
    assert!(complaint(&cluster, &[copy.to_str().unwrap()]).contains("another node is running in"));
}

#[test]
fn a_json_log_has_one_object_on_every_line() {
    let cluster = Cluster::start_with("--nodes 3 --slots 1 --set log.format=json");
    cluster.kiln(&["cluster", "down"]).ok();
    let log = fs::read_to_string(cluster.dir.join("logs/n0.log")).unwrap();
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().all(|it| it["timestamp"].is_string() && it["level"].is_string()));
    assert!(events.iter().any(|it| it["message"] == "started" && it["name"] == "n0"), "{log}");
}

#[test]
fn a_cluster_that_exists_says_that_it_takes_no_new_settings() {
    let cluster = Cluster::start_with("--nodes 1");
    for (command, is_noted) in [("cluster up --set native=true", true), ("cluster up", false)] {
        let mut up = cluster.kiln(&words(command));
        assert!(up.finish().0);
        assert_eq!(up.stderr().contains("keeps its settings"), is_noted, "{}", up.stderr());
    }
}

#[test]
fn a_node_stops_when_another_folder_takes_the_place_of_its_own() {
    let cluster = Cluster::start_with("--nodes 1");
    let node = cluster.node("n0");
    let dir = node.dir.unwrap();
    fs::rename(&dir, cluster.path("moved")).and_then(|()| fs::create_dir_all(&dir)).unwrap();
    let runs = || fs::read(format!("/proc/{}/cmdline", node.pid.unwrap()));
    wait_until("the node has stopped", || runs().unwrap_or_default().is_empty());
    assert!(!dir.join("ledger").exists());
}

#[test]
fn the_cache_of_modules_evicts_none_of_the_files_that_were_in_its_folder() {
    let cluster = Cluster::start_with("--nodes 1");
    let files =
        Vec::from_iter((0..1100).map(|it| cluster.dir.join(format!("modules/{it}.module"))));
    fs::create_dir_all(cluster.dir.join("modules")).unwrap();
    files.iter().for_each(|it| fs::write(it, "mine").unwrap());
    cluster.kiln(&["run", "--no-fetch", kiln_test_modules::FILES_TASKS, "parse", "7"]).ok();
    assert!(files.iter().all(|it| it.exists()));
}

#[test]
fn a_setting_overrides_what_the_plan_would_choose() {
    let cluster = Cluster::unmade();
    let nodes = "a=localhost:1 b=localhost:2 c=localhost:3";
    let plan = format!("cluster plan {nodes} --slots 1 --set a:shares_machine=false");
    cluster.kiln(&words(&plan)).ok();
    let shares_machine = |name| {
        fs::read_to_string(cluster.node(name).config).unwrap().contains("shares_machine = true")
    };
    assert_eq!(["a", "b"].map(shares_machine), [false, true]);
}
