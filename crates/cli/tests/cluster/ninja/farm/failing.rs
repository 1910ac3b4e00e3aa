//! Whatever goes wrong with the farm, the steps run here and the build ends.

use super::{RULES, build, site_on, tally};
use crate::harness::wait_until;

#[test]
fn a_node_with_one_gibibyte_builds_and_a_step_that_fits_no_node_runs_here() {
    let site = site_on("--nodes 1 --set memory_bytes=1073741824");
    site.write("src/a.c", "echo >$1");
    site.describe(&format!(
        "{RULES}build a.o: cc ../src/a.c\n\
        build large: do\n  line = dd if=/dev/zero of=/dev/null bs=1200M count=1 && touch large"
    ));
    assert_eq!(build(&site, &[]), [1, 0, 1]);
    site.assert_settled();
}

#[test]
fn a_farm_that_dies_under_a_step_or_is_down_already_only_costs_time() {
    let site = site_on("--nodes 1 --set memory_bytes=17179869184");
    // Only the sandbox sets this variable.
    site.describe("build out: do\n  line = [ -z \"$$KILN_MAX_SOCKETS\" ] || sleep 1000; touch out");
    let running = site.start_kiln(&["--timeout", "10s"]);
    wait_until("the job has begun", || site.cluster.running() > 0);
    site.cluster.kill("n0");
    assert_eq!(running.ok()["fell_back"], 1);
    super::remove(&site, "build/out");
    assert_eq!(tally(&site.start_kiln(&["--timeout", "10s"]).ok()), [0, 0, 1]);
    site.assert_settled();
}

#[test]
fn a_step_fails_rather_than_start_late_and_delete_what_was_moved_into_its_way() {
    let site = site_on("--nodes 1 --set memory_bytes=17179869184");
    site.write("site/old.h", "");
    site.write("drafts/thesis", "my only copy");
    site.describe("build out: do ../site/old.h\n  line = rm -r ../site; sleep 5; touch out");
    let mut running = site.start_kiln(&[]);
    wait_until("the job has begun", || site.cluster.running() > 0);
    std::fs::rename(site.path("drafts"), site.path("site/drafts")).unwrap();
    assert!(!running.finish().0 && running.stderr().contains("thesis has changed"));
    assert_eq!(site.read("site/drafts/thesis"), "my only copy");
}

#[test]
fn what_a_late_step_deletes_is_saved_if_it_was_moved_there_and_no_try_could_show_that() {
    let site = site_on("--nodes 1 --set memory_bytes=17179869184");
    site.write("src/a.c", "");
    site.write("site/old.h", "");
    site.write("drafts/thesis", "my only copy");
    // Only the sandbox sets this variable.
    site.describe(&format!(
        "{RULES}build a.o: cc ../src/a.c\n\
         build out: do\n  line = [ -z \"$$KILN_MAX_SOCKETS\" ] || sleep 1000; rm -r ../site; touch out"
    ));
    let mut running = site.start_kiln(&["--timeout", "10s", "out"]);
    wait_until("the job has begun", || site.cluster.running() > 0);
    std::fs::rename(site.path("drafts"), site.path("site/drafts")).unwrap();
    site.write("src/new.c", "");
    site.cluster.kill("n0");
    assert!(running.finish().0, "{}", running.stderr());
    let said = running.stderr();
    let saved = said.split("what you had is saved in ").nth(1).and_then(|it| it.lines().next());
    let copy = |name| format!("{}{}", saved.expect(&said), site.path(name));
    assert_eq!(std::fs::read_to_string(copy("site/drafts/thesis")).unwrap(), "my only copy");
    assert!(!std::fs::exists(copy("src/new.c")).unwrap());
    assert!(saved.is_some_and(|it| it.contains("kiln/edits/")), "a step could find them: {said}");
}

#[test]
fn a_step_that_is_refused_a_socket_runs_here_whether_it_would_back_off_or_go_on() {
    let site = site_on("--nodes 1 --set memory_bytes=17179869184");
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let dial = format!("bash -c ': </dev/tcp/127.0.0.1/{}'", server.local_addr().unwrap().port());
    site.describe(&format!(
        "build patient: do\n  line = until {dial}; do sleep 1000; done; touch patient\n\
        build careless: do\n  line = {dial}; echo $$? >careless"
    ));
    let mut running = site.start_kiln(&[]);
    assert!(running.finish().0, "{}", running.stderr());
    assert_eq!(running.stderr().matches("it uses the network").count(), 2, "{}", running.stderr());
    assert_eq!(site.read("build/careless"), "0\n");
    site.assert_settled();
}
