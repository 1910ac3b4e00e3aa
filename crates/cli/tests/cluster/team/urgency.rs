//! Jobs' priorities, users' shares and limits on seats, all changed while the cluster runs.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::User;
use crate::{
    harness::{Cluster, text, wait_until},
    trace::{events, is_of, owned, starts, traced},
};

/// Waits until `job` has had the last twenty of the leaves that ended. Equals would take turns.
fn wait_until_it_has_the_farm(cluster: &Cluster, job: &str) {
    let (jobs, earlier_count) = ([job.into()], events(cluster, "stop", "tree").len());
    wait_until("one job has the farm", || {
        let ended = events(cluster, "stop", "tree").split_off(earlier_count);
        ended.last_chunk::<20>().is_some_and(|last| last.iter().all(|line| is_of(line, &jobs)))
    });
}

#[test]
fn the_most_urgent_of_a_users_jobs_has_their_slots_in_any_shard_and_shares_change_live() {
    let cluster = traced("--nodes 1 --slots 2");
    let (ada, operator) = (User::add(&cluster, "ada"), User::operator(&cluster));
    let submit = |user, shard, flags| {
        cluster.submit(&format!("tree 1 1500 250 {} {flags}", owned(user, shard)))
    };
    let first = submit("ada", 0, "--name first");
    let second = submit("ada", 1, "--name second --priority high");
    wait_until_it_has_the_farm(&cluster, &second);
    ada.kiln("priority second low").ok();
    wait_until_it_has_the_farm(&cluster, &first);
    assert_eq!(ada.kiln("tasks second -n 0").ok()["job"]["priority"], "low");

    let bobs = submit("bob", 1, "--priority low --public");
    ada.kiln(&format!("priority {bobs} high")).fails("forbidden");
    ada.kiln("fair-share ada --priority 1").fails("forbidden");
    operator.kiln("priority ada:first high").ok();
    operator.kiln("fair-share bob --priority 1").ok();
    wait_until_it_has_the_farm(&cluster, &bobs);

    let shares = |user: &User, line| user.kiln(line).ok()["shares"].take();
    let bobs_share = json!([{ "user": "bob", "weight": 3, "priority": 1 }]);
    assert_eq!(shares(&operator, "fair-share bob --weight 3"), bobs_share);
    assert_eq!(shares(&ada, "fair-share"), json!([]));
    operator.kiln("fair-share bob --reset").ok();
    assert_eq!(shares(&operator, "fair-share"), json!([]));
    let audit = operator.kiln("audit").ok().to_string();
    assert!(audit.contains("set_share") && audit.contains("set_priority"), "{audit}");
    ada.kiln("cancel second").ok();
    ada.kiln("priority second high").fails("job_has_ended");
}

fn bake(cluster: &Cluster) -> Value {
    cluster.kiln(&["limit", "bake"]).ok()["limits"][0].take()
}

#[test]
fn a_limit_holds_across_shards_and_every_seat_comes_back() {
    let cluster = traced("--nodes 2 --slots 4");
    let (ada, operator) = (User::add(&cluster, "ada"), User::operator(&cluster));
    cluster.run("add 1 2 --needs bake").fails("bad_limit");
    ada.kiln("limit bake 2").fails("forbidden");
    operator.kiln("limit bake 0").ok();
    let submit = |shard| cluster.submit(&format!("sleep 100 --needs bake {}", owned("ada", shard)));
    let jobs = [0, 1, 0, 1, 0, 1, 0, 1].map(submit);
    wait_until("all wait", || bake(&cluster)["waiting"] == 8);
    assert_eq!(ada.kiln(&format!("why {}", jobs[0])).ok()["chain"][0]["waits_for"], "seat");
    ada.kiln(&format!("cancel {}", jobs[0])).ok();

    operator.kiln("limit bake 2").ok();
    jobs[1..].iter().for_each(|job| drop(ada.kiln(&format!("join {job}")).ok()));
    let [began, ended] = ["start", "stop"].map(|event| {
        let lines = events(&cluster, event, "sleep");
        Vec::from_iter(lines.iter().map(|line| line["boot_ns"].as_u64().unwrap()))
    });
    for &moment in &began {
        let by_then = |times: &[u64]| times.iter().filter(|&&it| it <= moment).count();
        assert!(by_then(&began) <= by_then(&ended) + 2, "{began:?} {ended:?}");
    }
    assert_eq!(cluster.result("add_on needs:bake 1 2"), 3);
    let idle = json!({ "name": "bake", "seats": 2, "taken": 0, "waiting": 0 });
    wait_until("no seat is taken", || bake(&cluster) == idle);
}

#[test]
fn an_attempt_on_a_node_that_is_out_of_reach_keeps_its_seat_until_its_lease_has_ended() {
    let cluster = traced("--nodes 3 --slots 1");
    cluster.kiln(&["limit", "bake", "1"]).ok();
    cluster.submit("sleep 10000000 --needs bake");
    wait_until("it runs", || starts(&cluster, "sleep") == 1);
    let node = cluster.node(&text(&events(&cluster, "start", "sleep")[0]["node"]));
    let pid = Pid::from_raw(node.pid.unwrap() as i32).unwrap();
    let paused_at = std::time::Instant::now();
    kill_process(pid, Signal::STOP).unwrap();
    let _wakes = Wakes(pid);
    wait_until("it runs elsewhere", || starts(&cluster, "sleep") > 1);
    // The lease may have been renewed a while before the pause, but two more seconds are allowed after it.
    let waited = paused_at.elapsed();
    let least = kiln_protocol::session::RUN_LEASE - 2 * kiln_protocol::session::RENEW_EVERY;
    assert!(waited > least, "it began again after {waited:?}");
}

/// Resumes a paused node, so that the cluster can be stopped.
struct Wakes(Pid);

impl Drop for Wakes {
    fn drop(&mut self) {
        _ = kill_process(self.0, Signal::CONT);
    }
}
