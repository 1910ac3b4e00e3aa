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

#[test]
fn an_argument_is_read_by_its_type_and_not_by_how_that_is_spelt() {
    let cluster = Cluster::start();
    let images = format!("[{:?}]", cluster.write("image", "four"));
    let run = cluster.kiln(&["run", &PROBES, "misspelt", r#"{"height": 3}"#, &images, "12"]);
    assert_eq!(run.ok()["result"], "3 4 12");
}

#[test]
fn an_empty_state_home_is_not_the_working_folder() {
    let place = Cluster::unmade();
    place.write("work/kiln/local/cluster.json", "not this one");
    let mut status = place.command(&["status"]);
    status.env_remove("KILN_CLUSTER").env("XDG_STATE_HOME", "").env("HOME", place.path("home"));
    let said = status.current_dir(place.path("work")).output().unwrap().stderr;
    let said = String::from_utf8_lossy(&said);
    assert!(!said.contains(" kiln/local"), "{said}");
}

#[test]
fn a_handle_in_a_tagged_enum_is_its_text_to_an_untyped_value() {
    let cluster = Cluster::start();
    let blob = cluster.put(&cluster.write("file", "text"));
    assert_eq!(cluster.result(&format!(r#"buffered {{"kind":"Note","text":"{blob}"}}"#)), *blob);
}

#[test]
fn equal_outputs_are_stored_as_equal_trees_wherever_they_were_written() {
    let cluster = Cluster::start();
    let [here, there] = ["here", "there"].map(|name| {
        let out = cluster.path(name);
        cluster.kiln(&["run", "-o", &out, &PROBES, "make_tree", r#"[["a", "text"]]"#]).ok();
        cluster.put(&out)
    });
    assert_eq!(here, there);
}

#[test]
fn a_file_called_dash_is_a_file() {
    let cluster = Cluster::start();
    cluster.write("work/-", "text");
    let mut run = cluster.command(&["run", &PROBES, "read_text", "-"]);
    let mut run =
        Running::start(run.current_dir(cluster.path("work")).stdin(std::process::Stdio::null()));
    assert_eq!(run.finish(), (true, "text\n".into()));
}

#[test]
fn any_negative_number_is_an_argument_and_options_may_follow_it() {
    let cluster = Cluster::start();
    for number in ["-1e-5", "-inf"] {
        assert_eq!(
            cluster.kiln(&["run", &PROBES, "echo", number, "--no-cache"]).ok()["result"],
            number
        );
    }
    let as_label = cluster.command(&["run", &PROBES, "echo", "-inf", "--label", "-inf"]).output();
    assert_eq!(as_label.unwrap().status.code(), Some(2));
}

#[test]
fn the_handle_of_nothing_is_refused_even_where_text_may_be_meant() {
    let cluster = Cluster::start();
    let absent = format!("blob-{}-3", "ab".repeat(32));
    cluster
        .run(&format!(r#"buffered {{"kind":"Note","text":"{absent}"}}"#))
        .fails("unknown_object");
}

#[test]
fn any_text_can_be_given_as_json() {
    let cluster = Cluster::start();
    let run = cluster.kiln(&["run", &PROBES, "echo", r#""null""#, "--json-args"]);
    assert_eq!(run.ok()["result"], "null");
}
