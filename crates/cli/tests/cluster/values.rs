//! What a job is given and what it prints are not changed on the way.

use std::fs::File;

use crate::harness::{Cluster, PROBES, Running, text};

#[test]
fn text_reaches_a_task_and_a_pipe_unchanged() {
    let cluster = Cluster::start();
    for text in [r#""C:\temp\new""#, "a,b\r\n1,2"] {
        let mut run = Running::start(&mut cluster.command(&["run", &PROBES, "echo", text]));
        assert_eq!(run.finish(), (true, format!("{text}\n")));
    }
}

#[test]
fn logs_that_cannot_be_written_fail_the_command() {
    let cluster = Cluster::start();
    let job = text(&cluster.run("say_and_fail hello").fails("error")["job"]);
    let mut logs = cluster.command(&["logs", &job]);
    assert!(logs.output().unwrap().status.success());
    let full = File::options().write(true).open("/dev/full").unwrap();
    assert!(!logs.stdout(full).status().unwrap().success());
}
