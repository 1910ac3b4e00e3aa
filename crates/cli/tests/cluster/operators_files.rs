//! No `kiln cluster` command destroys a file that it did not write.

use std::fs;

use crate::harness::{Cluster, text, wait_until, words};

const PLAN: &str = "cluster plan a=localhost:1 b=localhost:2 c=localhost:3 --slots 1";

#[test]
fn a_new_cluster_or_node_replaces_no_file() {
    let cluster = Cluster::unmade();
    let check = |command: &str, name: &str| {
        let path = cluster.dir.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "mine").unwrap();
        let refusal = cluster.kiln(&words(command)).fails("other");
        assert!(text(&refusal["error"]["message"]).contains(name), "{refusal}");
        assert_eq!(fs::read_to_string(&path).unwrap(), "mine");
        fs::remove_file(path).unwrap();
    };
    for name in ["operator.pem", "config/b/credential.pem", "config/c/node.toml"] {
        check(PLAN, name);
    }
    check("cluster up", "logs/n1.log");
    cluster.kiln(&words(PLAN)).ok();
    check("cluster add-node d=localhost:4", "config/d/credential.pem");
    cluster.kiln(&words("cluster add-node d=localhost:4")).ok();
}

#[test]
fn a_new_user_replaces_no_key() {
    let cluster = Cluster::start_with("--nodes 1");
    let key = cluster.write("keys/credential.pem", "mine");
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &cluster.path("keys")]).fails("other");
    assert_eq!(fs::read_to_string(key).unwrap(), "mine");
}

#[test]
fn removing_a_node_frees_its_name_and_keeps_what_the_operator_wrote() {
    let cluster = Cluster::start_with("--nodes 4 --replicas 3 --slots 1");
    let [staying, going] = ["n0", "n3"].map(|name| cluster.node(name).config);
    for path in [&staying, &going] {
        let edited = format!("\u{feff}# Mine, é.\n{}", fs::read_to_string(path).unwrap());
        fs::write(path, edited).unwrap();
    }
    let notes = going.with_file_name("notes.txt");
    fs::write(&notes, "# Mine").unwrap();
    cluster.kiln(&words("cluster drain n3")).ok();
    cluster.kill("n3");
    wait_until("it is down", || cluster.status().nodes.iter().any(|it| !it.up));
    cluster.kiln(&words("cluster remove n3")).ok();
    for path in [&notes, &staying, &cluster.dir.join("removed/n3.1/node.toml")] {
        assert!(fs::read_to_string(path).unwrap().contains("# Mine"), "{path:?}");
    }
    assert_eq!(kiln_node::NodeConfig::read(&staying).unwrap().contacts.len(), 3);
    cluster.kiln(&words("cluster add-node n3=localhost:1")).ok();
}

#[test]
fn files_and_arguments_may_begin_with_a_byte_order_mark_and_utf16_is_refused_by_name() {
    let cluster = Cluster::start_with("--nodes 1");
    for path in ["cluster.json", "operator.pem", "authority.pem"].map(|it| cluster.dir.join(it)) {
        let text = format!("\u{feff}{}", fs::read_to_string(&path).unwrap().replace('\n', "\r\n"));
        let add_user = || cluster.kiln(&["cluster", "add-user", "ada", "-o", &cluster.path("ada")]);
        fs::write(&path, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
        let said = add_user().finish().1;
        fs::write(&path, text).unwrap();
        assert!(said.contains("UTF-16"), "{said}");
        add_user().ok();
        assert_eq!(
            cluster.result(&format!("add \u{feff}1 2 --cluster {}", cluster.path("ada"))),
            3
        );
        fs::remove_dir_all(cluster.path("ada")).unwrap();
    }
    cluster.kiln(&["cluster", "renew"]).ok();
}
