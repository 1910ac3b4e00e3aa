//! The page that Prometheus reads, through a parser that is not Kiln's.

use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::TcpStream,
};

use crate::harness::{Cluster, wait_until};

/// Each sample's value, by its name and its label's value.
struct Samples(BTreeMap<(String, String), f64>);

impl Samples {
    fn parse(page: &str) -> Self {
        let (rest, families) = nom_openmetrics::parser::prometheus(page).unwrap();
        assert_eq!(rest, "");
        assert!(families.iter().all(|family| family.descriptors.len() >= 2), "{page}");
        let mut samples = BTreeMap::new();
        for sample in families.iter().flat_map(|family| &family.samples) {
            let which = sample.labels().first().map_or(String::new(), |it| it.value.clone());
            assert!(samples.insert((sample.name().into(), which), sample.number()).is_none());
        }
        Self(samples)
    }

    fn get(&self, name: &str, which: &str) -> Option<f64> {
        self.0.get(&(name.into(), which.into())).copied()
    }

    fn sum(&self, name: &str) -> f64 {
        self.0.iter().filter(|((it, _), _)| it == name).map(|(_, value)| value).sum()
    }
}

#[test]
fn metrics_parse_and_follow_the_cluster_until_it_is_out_of_reach() {
    // A label that must be escaped.
    let cluster = Cluster::start_with(r#"--nodes 4 --slots 2 --set n3:labels=['a"b\c']"#);
    let scrape = || Samples::parse(&cluster.kiln(&["metrics"]).finish().1);
    assert_eq!(cluster.result("fan 10"), 45);
    cluster.result("write_pattern 100000");
    wait_until("it is healthy", || scrape().get("kiln_health", "healthy") == Some(1.0));
    let now = scrape();
    assert_eq!((now.sum("kiln_tasks_ended_total"), now.sum("kiln_jobs_ended_total")), (12.0, 2.0));
    assert_eq!((now.sum("kiln_slots"), now.sum("kiln_node_up")), (8.0, 4.0));
    assert_eq!(now.get("kiln_shard_voting_replicas", "1"), Some(3.0));
    assert!(now.sum("kiln_store_copies_bytes") > 0.0);

    cluster.kill("n3");
    cluster.submit(r#"add_on a"b\c 1 2"#);
    wait_until("the task waits", || scrape().get("kiln_tasks_waiting", r#"a"b\c"#) == Some(1.0));
    assert_eq!(scrape().get("kiln_node_up", "n3"), Some(0.0));
    assert_eq!(scrape().get("kiln_health", "degraded"), Some(1.0));

    cluster.kiln(&["cluster", "down"]).ok();
    assert_eq!(scrape().get("kiln_up", ""), Some(0.0));
}

#[test]
fn metrics_are_served_only_to_a_request_that_has_the_token() {
    const TOKEN: &str = "0123456789abcdef0123456789abcdef";
    let cluster = Cluster::start();
    let (user, token) = (cluster.path("prometheus"), cluster.write("token", TOKEN));
    cluster.kiln(&["cluster", "add-user", "prometheus", "-o", &user]).ok();
    let web = cluster.kiln(&["web", "--cluster", &user, "--token-file", &token]);
    wait_until("it has printed its link", || web.stdout().ends_with('\n'));
    let get = |token: &str| {
        let mut socket = TcpStream::connect(web.stdout().split('/').nth(2).unwrap()).unwrap();
        write!(socket, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
        let mut reply = String::new();
        socket.read_to_string(&mut reply).unwrap();
        reply
    };
    let refusal = get(&TOKEN.replace('0', "1"));
    assert!(refusal.contains(" 401 ") && !refusal.contains("kiln_"), "{refusal}");
    wait_until("a user's scrape has every node's store", || {
        let samples = Samples::parse(get(TOKEN).split_once("\r\n\r\n").unwrap().1);
        ["n0", "n1", "n2"].iter().all(|it| samples.get("kiln_store_room_bytes", it).is_some())
    });
}
