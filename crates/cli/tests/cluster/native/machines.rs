//! A command is not blamed for what its machine lacks. These tests need cgroup v1's controllers.

use std::{fs, path::PathBuf, process::Command};

use super::Farm;
use crate::harness::wait_until;

/// A cgroup below this process's own.
struct Cgroup(PathBuf);

impl Cgroup {
    fn new(controller: &str) -> Self {
        let all = fs::read_to_string("/proc/self/cgroup").unwrap();
        let own = all.lines().find_map(|it| it.split_once(&format!(":{controller}:"))).unwrap().1;
        let folder = if controller.is_empty() { "unified" } else { controller };
        let path = format!("/sys/fs/cgroup/{folder}{own}/kiln-test-{}", std::process::id());
        fs::create_dir(&path).unwrap();
        Self(path.into())
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        let remove =
            "for _ in `seq 100`; do find $0 -depth -type d -delete && break; sleep .1; done";
        _ = Command::new("sh").args(["-c", remove]).arg(&self.0).output();
    }
}

/// Gives the only node with a label `room` more than it uses, and runs `script` there.
fn check([controller, usage, limit]: [&str; 3], room: u64, script: &str, advice: &str) {
    let cgroup = Cgroup::new(controller);
    let mut farm = Farm::start(r#"--nodes 3 --slots 2 --set n2:labels=["short"]"#);
    kiln_test_modules::write_image(farm.cluster.path("image").as_ref(), &["dd"]).unwrap();
    farm.image = farm.cluster.put(&farm.cluster.path("image"));
    farm.cluster.kill("n2");
    let up = farm.cluster.command(&["cluster", "up"]);
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"echo $$ >$0/cgroup.procs && exec "$@""#]).arg(&cgroup.0);
    shell.arg(up.get_program()).args(up.get_args());
    shell.envs(up.get_envs().filter_map(|it| Some(it.0).zip(it.1)));
    assert!(shell.output().unwrap().status.success());
    farm.printed(&["--label=short"], "true");
    let used = fs::read_to_string(cgroup.0.join(usage)).map_or(0, |it| it.trim().parse().unwrap());
    let allow = |room: u64| fs::write(cgroup.0.join(limit), (used + room).to_string()).unwrap();
    allow(room);

    let mut running = farm.sh(&["--label=short", "--memory=1GiB"], script);
    wait_until("`status` and `why` say what is lacking", || {
        assert!(!running.has_ended(), "{}", running.stderr());
        let node = farm.cluster.status().nodes.remove(2);
        node.quarantined
            && node.problems.concat().contains(advice)
            && farm.cluster.kiln(&["why"]).finish().1.contains(advice)
    });
    farm.printed(&[], script);
    allow(20 * room.max(1));
    assert!(running.finish().0, "{}", running.stderr());
}

#[test]
fn a_command_outlasts_its_machines_shortage_of_memory() {
    let files = ["memory", "memory.usage_in_bytes", "memory.limit_in_bytes"];
    let script =
        "echo 1000 >/proc/self/oom_score_adj; dd if=/dev/zero of=/dev/null bs=400M count=1";
    check(files, 150 << 20, script, "MemoryMax");
}

#[test]
fn a_command_outlasts_its_machines_shortage_of_processes() {
    let script = "i=0; while [ $i -lt 200 ]; do sleep 99 >&- 2>&- & i=$((i+1)); done";
    check(["pids", "pids.current", "pids.max"], 100, script, "TasksMax");
}

#[test]
fn a_command_outlasts_a_broken_sandbox() {
    check(["", "none", "cgroup.max.depth"], 0, "true", "making a cgroup");
}
