//! A step on this machine runs as it does under Ninja.

use rustix::process::{Pid, Signal, kill_process};

use super::Folder;
use crate::harness::{is_alive, wait_until};

#[test]
fn a_step_gets_the_users_limits_variables_and_signals() {
    let line = "(ulimit -Sn; ulimit -Ss; umask; echo $$0 $$# $$MINE; grep ^Sig[BI] /proc/self/status; cat) >seen";
    let edges = format!("build seen: do\n  line = {line}");
    let [kiln, ninja] = [Folder::for_kiln(&edges), Folder::for_ninja(&edges)].map(|folder| {
        let line = "ulimit -Sn 777; ulimit -Ss 4321; umask 027; echo typed | MINE=1 \"$@\"";
        assert!(folder.shell(line).output().unwrap().status.success());
        folder.read("seen")
    });
    assert!(kiln.starts_with("777\n4321\n0027\n"), "{kiln}");
    assert_eq!(kiln, ninja);
}

#[test]
fn colours_reach_a_pipe_only_if_they_are_forced() {
    let folder = Folder::for_kiln(
        r"build a: do
  line = printf '\033[31mred\033[0m \351\n' >&2",
    );
    assert_eq!(folder.output("").stdout, b"red \xe9\n");
    let forced = folder.shell("CLICOLOR_FORCE=1 \"$@\"").output().unwrap();
    assert_eq!(forced.stdout, b"\x1b[31mred\x1b[0m \xe9\n");
}

#[test]
fn the_build_exits_with_the_code_of_the_step_that_failed() {
    assert_eq!(Folder::for_kiln("build a: do\n  line = exit 3").output("").status.code(), Some(3));
}

#[test]
fn a_pool_runs_as_many_steps_at_once_as_its_depth_and_no_more() {
    // The first two can end only together. Each step fails if it finds two others running.
    let line = "touch $$$$.in $$$$.been; test $$(ls *.in | wc -l) -le 2 || exit 1; \
        until [ $$(ls *.been | wc -l) -ge 2 ]; do sleep 0.01; done; rm $$$$.in";
    let edges = (0..8).map(|it| format!("build {it}: do\n  line = {line}\n  pool = two\n"));
    let folder = Folder::for_kiln(&format!("pool two\n  depth = 2\n{}", String::from_iter(edges)));
    assert!(folder.start("-j 8").finish().0);
}

#[test]
fn a_step_starts_as_soon_as_its_own_inputs_are_made() {
    let folder = Folder::for_kiln(
        "build slow: do\n  line = until [ -e second ]; do sleep 0.01; done\n\
        build first: do\n  line = touch first\nbuild second: do first\n  line = touch second",
    );
    assert!(folder.start("-j 2").finish().0);
}

#[test]
fn messages_wait_while_a_step_has_the_console() {
    let folder = Folder::for_kiln(
        "build console: do\n  pool = console\n  \
        line = touch begun; until [ -e after ]; do sleep 0.01; done; echo console\n\
        build other: do\n  line = until [ -e begun ]; do sleep 0.01; done; echo other\n\
        build after: do other\n  line = touch after",
    );
    assert_eq!(folder.start("-j 2").finish(), (true, "console\nother\n".into()));
}

#[test]
fn ctrl_c_lets_a_wrapped_step_tidy_up_and_removes_what_it_half_wrote() {
    let folder = Folder::for_kiln("build out: do\n  line = flock lock sh tidy.sh");
    let tidy = "until [ -e go ]; do sleep 0.01; done; touch tidied; exit 1";
    folder
        .write("tidy.sh", &format!("trap '{tidy}' INT\ntouch out\nwhile :; do sleep 0.01; done\n"));
    let mut running = folder.start("");
    wait_until("the step has begun", || folder.has("out"));
    running.signal(Signal::INT);
    assert!(!running.finish().0 && !folder.has("out"));
    folder.write("go", "");
    wait_until("the step has tidied up", || folder.has("tidied"));
}

#[test]
fn ctrl_c_waits_for_a_steps_shell_and_not_for_its_background_jobs() {
    let folder = Folder::for_kiln(
        "build out: do\n  line = trap 'sleep 0.2; touch tidied; exit 1' INT; \
        setsid sh -c 'echo $$$$ >new; mv new job; exec sleep 600' & wait",
    );
    let mut running = folder.start("");
    wait_until("the job has begun", || folder.has("job"));
    let job = folder.read("job").trim().parse().unwrap();
    running.signal(Signal::INT);
    assert!(!running.finish().0 && folder.has("tidied") && is_alive(job));
    kill_process(Pid::from_raw(job as i32).unwrap(), Signal::KILL).unwrap();
}

#[test]
fn a_step_that_is_terminated_stops_the_build_and_keeps_its_files() {
    let folder = Folder::for_kiln("build a: do\n  line = touch a; kill $$$$");
    assert_eq!(folder.output("-k 0").status.code(), Some(130));
    assert!(folder.has("a"));
}

#[test]
fn steps_take_the_slots_of_makes_jobserver_and_give_them_back() {
    // The first two wait for each other, and the third would find both still running.
    let pair = |own, other| {
        format!(
            "build {own}: do\n  line = touch {own}; until [ -e {other} ]; do sleep 0.01; done; sleep 0.3; touch ended\n"
        )
    };
    let folder = Folder::for_kiln(
        &(pair("a", "b") + &pair("b", "a") + "build c: do\n  line = [ -e ended ]"),
    );
    let script = "mkfifo slots; exec 3<>slots; printf + >&3; MAKEFLAGS=--jobserver-auth=fifo:slots \"$@\" >&2 &&
        echo . >&3 && head -n1 <&3";
    let ran = folder.shell(script).output().unwrap();
    assert_eq!(ran.stdout, b"+.\n", "{ran:?}");
}
