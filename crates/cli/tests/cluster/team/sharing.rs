//! A public job can be read by all and changed by none but its owner. A private one stays hidden beside it.

use std::fs;

use super::{QUICK, User};
use crate::{
    harness::{Cluster, text},
    history::wait_until_archived,
};

#[test]
fn a_colleague_reads_a_public_job_changes_nothing_and_learns_nothing_of_a_private_one() {
    let cluster = Cluster::start_with(QUICK);
    let [ci, bob] = ["ci", "bob"].map(|name| User::add(&cluster, name));
    let public = ci.run("publish_text bin/game gold --name nightly --public");
    let chatty = ci.run("say [\"hello\"] --name chatty --public");
    let private = ci.run("publish_text plot.txt twist --name nightly --tag secret");
    let live = ci.submit("timer 10000000 --name soak --public");
    let check = |round: &str| {
        assert_eq!(Vec::from_iter(&bob.jobs("")), [&live, &chatty, &public]);
        assert_eq!(bob.jobs("--user ci --name nightly"), [public.as_str()]);
        assert!(bob.jobs("--tag secret").is_empty() && bob.jobs("--mine").is_empty());
        for job in ["ci:nightly", &public, &public[..8]] {
            assert_eq!(bob.kiln(&format!("join {job}")).ok()["job"], public);
        }
        bob.kiln(&format!("get ci:nightly:bin/game -o {round}")).ok();
        assert_eq!(fs::read_to_string(cluster.path(round)).unwrap(), "gold");
        assert_eq!(bob.kiln("logs ci:chatty").ok()["line"], "hello");
        bob.kiln("why ci:nightly").ok();
        for line in ["cancel ci:soak", "delete ci:nightly", "pin ci:nightly", "unpin ci:nightly"] {
            bob.kiln(line).fails("forbidden");
        }
        for verb in ["join", "tasks", "logs", "why", "ls", "rerun", "pin", "get -o x"] {
            bob.kiln(&format!("{verb} {private}")).fails("forbidden");
        }
        for unseen in ["nightly", &private[..8]] {
            bob.kiln(&format!("join {unseen}")).fails("unknown_task");
        }
    };
    check("recent");
    wait_until_archived(&cluster, 3);
    check("archived");

    let again = text(&bob.kiln("rerun ci:nightly").ok()["job"]);
    ci.kiln(&format!("join {again}")).fails("forbidden");
    assert_eq!(ci.kiln("join nightly").ok()["job"], private);
    assert_eq!(ci.jobs("--state queued,running"), [live]);
}
