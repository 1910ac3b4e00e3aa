//! Which of a build's waiting steps starts first.

use std::path::Path;

use rustix::process::Signal;

use super::Site;
use crate::harness::wait_until;

#[test]
fn a_step_that_others_wait_for_overtakes_those_that_were_ready_before_it() {
    let site = Site::start();
    site.write("src/large", &"x".repeat(100_000));
    let leaf = |it| format!("build leaves/{it}: do\n  line = sleep 1; touch leaves/{it}\n");
    let chain = "build first: do\n  line = touch first\n\
                 build second: do first\n  line = touch second\n\
                 build third: do ../src/large second\n  line = touch third";
    site.describe(&(String::from_iter((0..400).map(leaf)) + chain));
    let mut running = site.start_kiln(&[]);
    wait_until("the second step has ended", || Path::new(&site.path("build/second")).exists());
    let ended_count = Path::new(&site.path("build/leaves")).read_dir().map_or(0, Iterator::count);
    running.signal(Signal::INT);
    running.finish();
    assert!(ended_count < 300, "it waited for {ended_count} steps");
}
