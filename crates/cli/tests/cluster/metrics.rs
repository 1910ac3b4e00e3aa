//! The page that Prometheus reads, through a parser that is not Kiln's.

use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::TcpStream,
};

use crate::harness::{Cluster, wait_until};

/// Each sample's value, by its name and its labels' values, which are joined by spaces.
struct Samples(BTreeMap<(String, String), f64>);

impl Samples {
    fn parse(page: &str) -> Self {
        let (rest, families) = nom_openmetrics::parser::prometheus(page).unwrap();
        assert_eq!(rest, "");
        assert!(families.iter().all(|family| family.descriptors.len() >= 2), "{page}");
        let mut samples = BTreeMap::new();
        for sample in families.iter().flat_map(|family| &family.samples) {
            let which = Vec::from_iter(sample.labels().iter().map(|it| &*it.value)).join(" ");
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
fn times_and_each_users_use_are_measured_and_a_user_sees_only_their_own() {
    let cluster = Cluster::start();
    let ada = cluster.path("ada");
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &ada]).ok();
    cluster.result("sleep 300");
    let reused = |now: &Samples| now.sum("kiln_user_tasks_reused_total");
    let scrape = |dir| Samples::parse(&cluster.kiln(&["metrics", "--cluster", dir]).finish().1);
    wait_until("one of her tasks is reused", || {
        cluster.result(&format!("assemble 3 10 false --cluster {ada}"));
        reused(&scrape(&ada)) > 0.0
    });
    let (hers, all) = (scrape(&ada), scrape(cluster.dir.to_str().unwrap()));
    let run = all.sum("kiln_user_tasks_run_total");
    assert_eq!(run + reused(&all), all.sum("kiln_tasks_ended_total"));
    assert_eq!(hers.sum("kiln_user_tasks_run_total"), run - 1.0);
    assert!(
        all.sum("kiln_user_slot_seconds_total") > 0.0 && all.sum("kiln_task_seconds_sum") >= 0.3
    );
    for name in ["kiln_task_seconds", "kiln_task_queue_seconds"] {
        let last = ["0 +Inf", "1 +Inf"].map(|it| all.get(&format!("{name}_bucket"), it).unwrap());
        assert_eq!([all.sum(&format!("{name}_count")), last[0] + last[1]], [run; 2]);
    }
    let mean_commit_s = all.sum("kiln_commit_seconds_sum") / all.sum("kiln_commit_seconds_count");
    assert!(mean_commit_s > 0.0 && mean_commit_s < 60.0, "{mean_commit_s}");
}

#[test]
fn the_dashboard_and_the_alerts_use_only_metrics_that_exist() {
    let page = Cluster::start_with("--nodes 1").kiln(&["metrics"]).finish().1;
    let dashboard = include_str!("../../../../docs/monitoring/dashboard.json");
    serde_json::from_str::<serde_json::Value>(dashboard).unwrap();
    for file in [dashboard, include_str!("../../../../docs/monitoring/alerts.yml")] {
        let words = file.split(|c: char| !c.is_ascii_lowercase() && c != '_');
        let names = Vec::from_iter(words.filter(|it| it.starts_with("kiln_")));
        assert!(names.len() > 10);
        for name in names {
            assert!(
                page.contains(&format!("# TYPE {} ", name.trim_end_matches("_bucket"))),
                "{name}"
            );
        }
    }
}

#[test]
fn metrics_are_served_only_to_a_request_that_has_the_token() {
    const TOKEN: &str = "0123456789abcdef0123456789abcdef";
    let cluster = Cluster::start();
    let user = cluster.path("prometheus");
    // This is how some editors on Windows save it.
    let token = cluster.write("token", format!("\u{feff}{TOKEN}\r\n"));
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
