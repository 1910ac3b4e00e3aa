//! Listing jobs and tasks, following logs, and asking why.

use std::process::Command;

use kiln_client::{Client, Settings};
use kiln_watch::{LogFollower, LogLine, Select, Tasks};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{
    harness::{Cluster, PROBES, Running, noise, text, wait_until, words},
    trace::{starts, traced},
};

fn ask(cluster: &Cluster, line: &str) -> Value {
    cluster.kiln(&words(line)).ok()
}

/// What a command prints for people.
fn say(cluster: &Cluster, line: &str) -> String {
    let mut command = Running::start(&mut cluster.command(&words(line)));
    let (succeeded, stdout) = command.finish();
    assert!(succeeded, "{line}: {}", command.stderr());
    stdout
}

fn column(rows: &Value, field: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[field].clone()).collect()
}

/// Waits until the tasks from `task` down wait for these things, and gives the last one's detail.
#[track_caller]
fn wait_for_chain(cluster: &Cluster, task: &str, expected: &[&str]) -> String {
    let mut chain = Value::Null;
    wait_until(&format!("{task} waits for {expected:?}"), || {
        chain = ask(cluster, &format!("why {task}"))["chain"].take();
        chain.is_array() && column(&chain, "waits_for") == json!(expected)
    });
    text(&chain[expected.len() - 1]["detail"])
}

fn signal(cluster: &Cluster, node: &str, signal: Signal) {
    kill_process(Pid::from_raw(cluster.node(node).pid.unwrap() as i32).unwrap(), signal).unwrap();
}

#[test]
fn jobs_and_tasks_are_listed_whole_across_pages_and_after_their_leader_dies() {
    let cluster = Cluster::start();
    let live = cluster.submit("timer 1000000");
    let mut finished = Vec::from_iter((0..3).map(|_| text(&cluster.run("nothing").ok()["job"])));
    finished.push(text(&cluster.run("fan 2500").ok()["job"]));
    let newest_first = [&live].into_iter().chain(finished.iter().rev());
    assert_eq!(column(&ask(&cluster, "jobs")["jobs"], "job"), json!(Vec::from_iter(newest_first)));
    assert!(say(&cluster, "jobs -n 2").lines().last().unwrap().ends_with("fan(2500)"));

    let tasks = ask(&cluster, "tasks")["tasks"].take();
    assert_eq!(column(&tasks, "index"), json!(Vec::from_iter(0..=2500)));
    assert_eq!(
        (&tasks[8]["label"], &tasks[8]["state"]),
        (&json!("add(7, 0)"), &json!("succeeded"))
    );
    assert_eq!(say(&cluster, "tasks").lines().count(), 1 + 100);
    assert_eq!(ask(&cluster, &format!("tasks {}/8", &finished[3][..8]))["tasks"][0], tasks[8]);
    assert_eq!(say(&cluster, "tasks --state failed").lines().count(), 1);
    assert!(say(&cluster, "tasks --slowest -n 1").ends_with("fan(2500)\n"));

    let shard = finished[3].parse::<kiln_types::JobId>().unwrap().shard(2);
    cluster.kill(cluster.status().shards[usize::from(shard.0)].leader.as_ref().unwrap());
    assert_eq!(ask(&cluster, &format!("tasks {}", finished[3]))["tasks"], tasks);
}

#[test]
fn a_user_can_look_at_and_rerun_only_their_own_jobs() {
    let (cluster, secret) = (Cluster::start(), "say [\"secret\"]");
    let (job, folder) = (text(&cluster.run(secret).ok()["job"]), cluster.path("ada"));
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &folder]).ok();
    assert_eq!(ask(&cluster, &format!("jobs --cluster {folder}"))["jobs"], json!([]));
    for command in ["tasks", "logs", "why", "trace", "rerun"] {
        cluster.kiln(&[command, &job, "--cluster", &folder]).fails("forbidden");
    }
    let own = text(&cluster.run(&format!("add 1 2 --cluster {folder}")).ok()["job"]);
    assert_eq!(ask(&cluster, &format!("rerun {own} --cluster {folder}"))["result"], 3);
}

#[test]
fn logs_are_followed_while_their_attempt_runs() {
    let cluster = Cluster::start();
    let job = cluster.submit("child_says first last");
    let mut follow = Running::start(&mut cluster.command(&["logs", "-f", &job]));
    wait_until("the first line comes", || follow.stdout().contains("first"));
    wait_for_chain(&cluster, &job, &["child", "child", "timer"]);
    ask(&cluster, &format!("cancel {job}/2"));
    let both = "[say_around_gate 1#1] first\n[say_around_gate 1#1] last\n";
    assert_eq!(follow.finish(), (true, both.into()));
    assert_eq!(say(&cluster, "logs"), both);
}

#[test]
fn no_line_is_lost_if_an_attempt_ends_between_its_listing_and_the_reading_of_its_log() {
    let cluster = Cluster::start();
    let job = cluster.submit("count_after_gate 20000");
    wait_for_chain(&cluster, &job, &["child", "timer"]);
    let (id, runtime) = (job.parse::<kiln_types::JobId>().unwrap(), Runtime::new().unwrap());
    let settings = Settings::read(cluster.dir.as_ref(), None).unwrap();
    let client = runtime.block_on(Client::connect(settings)).unwrap();
    let list = || runtime.block_on(Tasks::fetch(&client, id, Select::WithLogs)).unwrap();
    let while_it_ran = list();
    ask(&cluster, &format!("cancel {job}/1"));
    runtime.block_on(client.join(id.root())).unwrap();

    let (mut logs, mut lines) = (LogFollower::new(false), Vec::new());
    for tasks in [while_it_ran, list()] {
        let (top, show) = (tasks.find(id.root()), |it: LogLine| lines.push(it.text.to_owned()));
        runtime.block_on(logs.show_new_lines(&client, &tasks, top.unwrap(), show)).unwrap();
    }
    assert!(lines == Vec::from_iter((0..20000).map(|it| it.to_string())), "{:?}", lines.first());
}

#[test]
fn a_reader_of_logs_is_behind_if_an_attempt_has_left_its_node_since_it_was_listed() {
    let cluster = Cluster::start();
    let job = cluster.submit("count_after_gate 1");
    wait_for_chain(&cluster, &job, &["child", "timer"]);
    let (id, runtime) = (job.parse::<kiln_types::JobId>().unwrap(), Runtime::new().unwrap());
    let settings = Settings::read(cluster.dir.as_ref(), None).unwrap();
    let client = runtime.block_on(Client::connect(settings)).unwrap();
    let tasks = runtime.block_on(Tasks::fetch(&client, id, Select::WithLogs)).unwrap();
    ask(&cluster, &format!("cancel {job}/1"));
    runtime.block_on(client.join(id.root())).unwrap();
    wait_until("the attempt has left its node", || {
        let (mut logs, top) = (LogFollower::new(false), tasks.find(id.root()).unwrap());
        runtime.block_on(logs.show_new_lines(&client, &tasks, top, |_| {})).unwrap();
        logs.is_behind()
    });
}

#[test]
fn a_superseded_attempts_log_is_shown_only_on_request() {
    let cluster = Cluster::start_with("--nodes 4 --slots 2 --set n3:labels=[\"far\"]");
    cluster.run("say_and_fail no --retries 1").fails("error");
    assert_eq!(say(&cluster, "logs"), "[say_and_fail 0#2] no\n");
    assert_eq!(
        say(&cluster, "logs --superseded"),
        "[say_and_fail 0#1] no\n[say_and_fail 0#2] no\n"
    );

    // One that is fenced stores nothing, so only its node has its log.
    let job = cluster.submit("say_around_gate first last --label far");
    wait_for_chain(&cluster, &job, &["child", "timer"]);
    signal(&cluster, "n3", Signal::STOP);
    assert!(
        wait_for_chain(&cluster, &job, &["label"])
            .contains("label far, and none is up; bring back n3")
    );
    signal(&cluster, "n3", Signal::CONT);
    wait_for_chain(&cluster, &job, &["child", "timer"]);
    assert!(!say(&cluster, "logs").contains("#1]"));
    assert!(say(&cluster, "logs --superseded").contains("[say_around_gate 0#1] first"));
    ask(&cluster, &format!("cancel {job}"));
    assert!(say(&cluster, "logs").ends_with("] first\n"), "a cancelled task's log counts");
}

#[test]
fn a_failure_shows_where_it_began_and_a_command_that_repeats_it() {
    let cluster = Cluster::start();
    let mut run = cluster.command(&["run", &PROBES, "broken_build", "--cluster"]);
    let mut run =
        Running::start(run.arg(&cluster.dir).env_remove("KILN_CLUSTER").env("KILN_WEB", "off"));
    assert!(!run.finish().0);
    let report = run.stderr();
    let mut rest = &report[..];
    for part in [
        "\nerror: cooking: ",
        "100000 bytes are too blue",
        "broken_build()",
        "└ cook_all(blob, task)",
        "└ cook(\"sky.png\", blob, task)",
        "at probes::watching::compress",
        "| sky.png: level 11\n",
        "| sky.png: level 30\n",
        "  kiln rerun ",
    ] {
        rest =
            rest.split_once(part).unwrap_or_else(|| panic!("no {part} in its place: {report}")).1;
    }
    assert_eq!(report.matches("too blue").count(), 1, "{report}");
    assert!(!report.contains("worry") && !report.contains("level 10"), "{report}");

    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("\"$0\" rerun {} --json", rest.trim()), env!("CARGO_BIN_EXE_kiln")]);
    let again = Running::start(shell.env_remove("KILN_CLUSTER")).fails("panic");
    assert!(text(&again["failure"]["message"]).contains("100000 bytes are too blue"));
    assert_eq!(
        (&again["attempts"], &again["failure"]["log"][19]),
        (&json!(1), &json!("sky.png: level 30"))
    );
}

#[test]
fn an_object_is_shown_by_the_path_under_which_it_was_found() {
    let cluster = Cluster::start();
    std::fs::create_dir_all(cluster.path("assets/maps/desert")).unwrap();
    let file = cluster.put(&cluster.write("assets/maps/desert/sky.png", noise(10_000)));
    let tree = cluster.put(&cluster.path("assets"));
    let call = format!(r#"cook_folder {tree} ["maps","desert","sky.png"]"#);
    let failure = cluster.run(&call).fails("error")["failure"].take();
    assert_eq!(failure["path"][3]["label"], r#"reject("mip", <maps/desert/sky.png>)"#);
    assert_eq!(failure["objects"], json!([{ "handle": file, "path": "maps/desert/sky.png" }]));
    assert!(say(&cluster, "tasks --handles").contains(&file));
    assert!(!say(&cluster, "tasks").contains(&file));
}

#[test]
fn why_says_when_a_job_filled_the_cluster_and_with_what() {
    let cluster = Cluster::start_with("--nodes 1 --slots 1");
    cluster.result("add 1 2");
    cluster.result("stages [[1000,1000,1000,1000]]");
    let used = ask(&cluster, "why")["slot_use"].take();
    assert_eq!(column(&used["entrypoints"], "entrypoint"), json!(["sleep", "stages"]));
    assert_eq!((&used["entrypoints"][0]["tasks"], &used["cluster_slots"]), (&json!(4), &json!(1)));
    assert!(say(&cluster, "why").contains("The cluster was full"), "{used}");
    cluster.result("timer 300");
    assert_eq!(ask(&cluster, "why")["slot_use"]["filled_the_cluster"], false);
}

#[test]
fn why_counts_the_slots_that_a_cancelled_job_held() {
    let cluster = traced("--nodes 1 --slots 3");
    cluster.result("add 1 2");
    let job = cluster.submit("spinners 3");
    let elapsed_ms = || ask(&cluster, "tasks")["job"]["elapsed_ms"].as_f64().unwrap();
    wait_until("every spinner has started", || starts(&cluster, "spin") == 3);
    let enough_ms = (8.0 * elapsed_ms()).max(3_000.0);
    wait_until("its start is a small part of its time", || elapsed_ms() > enough_ms);
    ask(&cluster, &format!("cancel {job}"));
    wait_until("every spinner is counted", || {
        ask(&cluster, "why")["slot_use"]["entrypoints"][0]["tasks"] == 3
    });
    assert!(say(&cluster, "why").contains("The cluster was full"));

    // The node forgets those attempts.
    cluster.kill("n0");
    cluster.up();
    let text = say(&cluster, "why");
    assert!(text.contains("may have been full") && !text.contains("no limit"), "{text}");
}

#[test]
fn a_job_s_own_arguments_are_shown_by_the_names_that_they_were_given_under() {
    let cluster = Cluster::start();
    std::fs::create_dir_all(cluster.path("assets/maps")).unwrap();
    cluster.write("assets/maps/sky.png", noise(10_000));
    let call = format!(r#"cook_folder {} ["maps","sky.png"]"#, cluster.path("assets"));
    let path = cluster.run(&call).fails("error")["failure"]["path"].take();
    assert_eq!(path[0]["label"], r#"cook_folder(<assets>, ["maps", "sky.png"])"#);
    assert_eq!(path[2]["label"], r#"reject("mip", <assets/maps/sky.png>)"#);
}

#[test]
fn why_tells_a_slot_from_a_child_and_from_computing() {
    let cluster = Cluster::start_with("--nodes 1 --slots 1");
    let job = cluster.submit("spinners 20");
    wait_for_chain(&cluster, &job, &["child", "nothing"]);
    assert!(wait_for_chain(&cluster, &format!("{job}/20"), &["slot"]).contains("are taken"));
    assert!(say(&cluster, "why").contains("the oldest of 20 is\n  └ task 1 spin() "));
}

/// Only n6 and n7 have room for large objects, and neither has a replica.
#[test]
fn why_tells_data_from_a_second_copy() {
    let small =
        [0, 1, 2, 3, 4, 5].map(|node| format!("--set n{node}:disk_bytes=2000000")).join(" ");
    let labels = "--set n0:labels=[\"reads\"] --set n6:labels=[\"writes\"] --set n7:slots=0";
    let cluster = Cluster::start_with(&format!("--nodes 8 --slots 2 {small} {labels}"));
    let blob = cluster.put(&cluster.write("blob", noise(32 << 20)));
    let reader = cluster.submit(&format!("read_after_gate {blob} --label reads"));
    let writer = cluster.submit("write_after_gate 3000000 --label writes");
    for job in [&reader, &writer] {
        wait_for_chain(&cluster, job, &["child", "timer"]);
    }
    signal(&cluster, "n7", Signal::STOP);
    ask(&cluster, &format!("cancel {writer}/1"));
    wait_for_chain(&cluster, &writer, &["second_copy"]);
    signal(&cluster, "n6", Signal::STOP);
    ask(&cluster, &format!("cancel {reader}/1"));
    wait_for_chain(&cluster, &reader, &["data"]);

    // Its node still says so once the job has been cancelled, though the attempt sent no report.
    ask(&cluster, &format!("cancel {reader}"));
    wait_until("the fetching is on the critical path", || {
        let path = ask(&cluster, &format!("why {reader}"))["critical_path"].take();
        path["split_ms"]["fetching"].as_f64() > Some(0.0)
    });
}

#[test]
fn the_critical_path_is_each_stages_last_task_and_adds_up_to_the_job() {
    let cluster = Cluster::start();
    ask(&cluster, &format!("run {} stages [[10,700,20],[30,40,500]]", *PROBES));
    let (tasks, path) = (ask(&cluster, "tasks"), ask(&cluster, "why")["critical_path"].take());
    let ms = |value: &Value| value.as_f64().unwrap();
    let last_of = |stage: std::ops::Range<usize>| {
        stage.max_by(|&a, &b| {
            ms(&tasks["tasks"][a]["ended_ms"]).total_cmp(&ms(&tasks["tasks"][b]["ended_ms"]))
        })
    };
    assert_eq!(column(&path["steps"], "index"), json!([0, last_of(1..4), last_of(4..7)]));
    assert_eq!(path["total_ms"], tasks["job"]["elapsed_ms"]);
    for (step, slept_ms) in path["steps"].as_array().unwrap().iter().map(|step| {
        (
            step,
            [45.0, 10.0, 700.0, 20.0, 30.0, 40.0, 500.0][step["index"].as_u64().unwrap() as usize],
        )
    }) {
        assert!(ms(&step["split_ms"]["compute"]) >= slept_ms - 1.0, "{step}");
    }
    assert!(say(&cluster, "why").contains("Its critical path:\n\n  queueing"));
}

#[test]
fn a_parent_that_queued_behind_its_children_has_all_its_computing_on_the_critical_path() {
    let cluster = Cluster::start_with("--nodes 1 --slots 1");
    // After short tasks a node asks for more than it has slots for, and the root mostly has to queue.
    for _ in 0..4 {
        ask(&cluster, &format!("run {} stages [[{}300,300,300,300]]", *PROBES, "1,".repeat(16)));
        let root = ask(&cluster, "why")["critical_path"]["steps"][0].take();
        assert!(root["split_ms"]["compute"].as_f64().unwrap() >= 44.0, "{root}");
    }
}

#[test]
fn time_without_a_node_is_on_the_critical_path_as_queueing() {
    let cluster = Cluster::start_with("--nodes 3 --slots 1 --set n2:labels=[\"gpu\"]");
    cluster.kill("n2");
    let job = cluster.submit("add_on gpu 1 2");
    wait_for_chain(&cluster, &job, &["child", "label"]);
    let began = std::time::Instant::now();
    wait_for_chain(&cluster, &format!("{job}/1"), &["label"]);
    let queued_ms = began.elapsed().as_secs_f64() * 1e3;
    cluster.up();
    ask(&cluster, &format!("join {job}"));
    let step = ask(&cluster, "why")["critical_path"]["steps"][1].take();
    assert!(step["split_ms"]["queueing"].as_f64().unwrap() >= queued_ms, "{step}");
}

#[test]
fn a_trace_has_every_attempt_and_none_overlaps_another_on_its_row() {
    let (cluster, mut rows) = (Cluster::start(), std::collections::BTreeMap::new());
    let attempts = cluster.run("tree 2 8 5").ok()["attempts"].take();
    let path = cluster.path("trace.json");
    assert_eq!(ask(&cluster, &format!("trace -o {path}"))["attempts"], attempts);
    let trace: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let events = trace["traceEvents"].as_array().unwrap();
    let slices = Vec::from_iter(events.iter().filter(|event| event["cat"] == "attempt"));
    assert_eq!(json!(slices.len()), attempts);
    for slice in slices {
        let [row, from, length] = ["tid", "ts", "dur"].map(|field| slice[field].as_u64().unwrap());
        assert!(rows.insert(row, from + length).is_none_or(|free| free <= from), "{slice}");
    }
    assert!(events.iter().any(|event| event["cat"] == "critical"));
}

#[test]
fn a_terminal_gets_a_view_that_is_redrawn_and_a_pipe_gets_lines() {
    let cluster = Cluster::start();
    let job = cluster.submit("keep_spawning 4 100");
    let piped = Running::start(&mut cluster.command(&["join", &job]));
    let mut script = Command::new("script");
    script.args(["-qfc", &format!("{} join {job}", env!("CARGO_BIN_EXE_kiln")), "/dev/null"]);
    let terminal = Running::start(script.env("KILN_CLUSTER", &cluster.dir).env("TERM", "xterm"));
    let is_full = |shown: &str| {
        ["tasks ended", "running", " left", "sleep(100)"].iter().all(|it| shown.contains(it))
    };
    wait_until("both have all of it", || is_full(&piped.stderr()) && is_full(&terminal.stdout()));
    wait_until("a line is cleared", || terminal.stdout().contains("\x1b[2K"));
    assert!(!piped.stderr().contains('\x1b'));
    ask(&cluster, &format!("cancel {job}"));
    wait_until("there is a summary", || piped.stderr().contains("cancelled in "));
}

#[test]
fn why_does_not_blame_a_given_task_that_has_ended() {
    let cluster = Cluster::start();
    let job = cluster.submit("join_then_gate");
    wait_until("it has joined its sibling", || say(&cluster, "logs").contains("joined"));
    wait_for_chain(&cluster, &job, &["child", "timer"]);
}
