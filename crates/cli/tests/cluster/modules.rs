//! A bad module, or a flood of slow ones, harms only the user who sent it, and no module can
//! outlast a cancel.

use std::time::{Duration, Instant};

use kiln_client::{Client, JobRequest};

use crate::{
    harness::{Cluster, Running, text, wait_until},
    trace::{events, traced},
};

const TINY: &str = include_str!("../../../sandbox/tests/tiny.wat");
const LOG: &str = "(call $log (i32.const 0) (i32.const 7))";

/// A 60 KB component whose one type is nested 20,000 deep. Parsing it overflows a stack.
fn deeply_nested() -> Vec<u8> {
    const DEPTH: usize = 20_000;
    let types = [&[1][..], &[0x42, 1, 1].repeat(DEPTH), &[0x42, 0]].concat();
    let len = types.len();
    let len = [len as u8 | 128, (len >> 7) as u8 | 128, (len >> 14) as u8];
    [&b"\0asm\x0d\0\x01\0\x07"[..], &len, &types].concat()
}

/// The tiny module with `more` in it. No earlier run has left it in the cache of compiled modules.
pub fn unique(more: &str) -> Vec<u8> {
    let more = format!("(global i64 (i64.const {})) {more} (start $start)", rand::random::<u64>());
    // Its result is then nil, which the command can print.
    let nil = r#""started") (data (i32.const 68) "\c8\00\00\00\01") (data (i32.const 200) "\c0")"#;
    wat::parse_str(TINY.replace("(start $start)", &more).replace(r#""started")"#, nil)).unwrap()
}

/// Passes inspection at once, and then keeps the compiler busy on one thread: each of `count` values
/// is live across each of `count` loops. With 4,000, that takes half a minute.
pub fn slow_to_compile(count: usize) -> Vec<u8> {
    let each = |code: fn(usize) -> String| (1..=count).map(code).collect::<String>();
    let set = each(|i| format!("(local.set {i} (call $id (i32.const {i})))"));
    let loops = each(|i| format!("(loop (br_if 0 (local.tee {i} (call $id (local.get {i})))))"));
    let get = each(|i| format!("(drop (call $id (local.get {i})))"));
    let locals = " i32".repeat(count);
    unique(&format!(
        "(func $id (param i32) (result i32) (local.get 0))
         (func (export \"slow\") (param i32) (local{locals}) {set} {loops} {get})"
    ))
}

async fn tiny_job(client: &Client, wasm: Vec<u8>) -> JobRequest {
    JobRequest::new(client.put_bytes(wasm).await.unwrap().handle(), "tiny", &()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_module_that_crashes_its_parser_is_refused_and_no_node_dies() {
    let cluster = Cluster::start();
    let pids = || ["n0", "n1", "n2"].map(|name| cluster.node(name).pid);
    let (before, client) = (pids(), cluster.client().await);
    let submitted = client.submit(&tiny_job(&client, deeply_nested()).await).await;
    assert_eq!(submitted.unwrap_err().code(), "bad_module");

    let path = cluster.write("nested.wasm", deeply_nested());
    assert_eq!(cluster.result(&format!("spawn_from {}", cluster.put(&path))), "bad_module");
    cluster.kiln(&["submit", &path, "tiny"]).fails("bad_module");
    cluster.up();
    assert_eq!(pids(), before, "a node died");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_users_slow_modules_do_not_hold_up_anothers() {
    let cluster = Cluster::start_with("--nodes 3 --slots 0 --set n2:slots=4");
    let client = cluster.client().await;
    for _ in 0..8 {
        let path = cluster.write("slow.wasm", slow_to_compile(4_000));
        cluster.kiln(&["submit", "--user", "mallory", &path, "tiny"]).ok();
    }
    wait_until("the flood fills the node", || cluster.running() >= 4);

    let job = tiny_job(&client, unique("")).await;
    client.join(client.submit(&job).await.unwrap().root()).await.unwrap();
    let flood = cluster.kiln(&["jobs", "--user", "mallory"]).ok()["jobs"].take();
    let ended = Vec::from_iter(flood.as_array().unwrap().iter().map(|job| job["ended"].as_u64()));
    assert_eq!(ended, [Some(0); 8], "it waited for a slow module");
}

/// Runs `$work`, which `functions` define, and cancels it once it has logged a line.
fn check_stops_within_two_seconds(functions: &str) {
    let cluster = traced("--nodes 1 --slots 1 --set memory_bytes=6000000000");
    let memory = r#"(import "storage" "memory" (memory 1))"#;
    let text_of_module = TINY
        .replace(LOG, "(call $work)")
        .replace("(func $start", &format!("{memory} {functions} (func $start"))
        .replace(r#"(with "host""#, r#"(with "storage" (instance $storage)) (with "host""#);
    let path = cluster.write("busy.wasm", wat::parse_str(text_of_module).unwrap());
    let flags = ["submit", &path, "tiny", "--memory", "4GiB", "--time-limit", "1h"];
    let job = text(&cluster.kiln(&flags).ok()["job"]);
    wait_until("it has logged", || {
        let (_, log) = Running::start(&mut cluster.command(&["logs", &job])).finish();
        log.contains("started")
    });
    cluster.kiln(&["cancel", &job]).ok();
    let acknowledged = Instant::now();
    wait_until("it has stopped", || !events(&cluster, "stop", "tiny").is_empty());
    println!("it stopped after {:?}", acknowledged.elapsed());
    assert!(acknowledged.elapsed() < Duration::from_secs(2), "{:?}", acknowledged.elapsed());
    assert_eq!(cluster.kiln(&["join", &job]).fails("cancelled")["attempts"], 1);
    let statm = format!("/proc/{}/statm", cluster.node("n0").pid.unwrap());
    wait_until("its memory is free", || {
        let pages = std::fs::read_to_string(&statm).unwrap();
        let resident: usize = pages.split(' ').nth(1).unwrap().parse().unwrap();
        resident * rustix::param::page_size() < 1 << 30
    });
    assert!(acknowledged.elapsed() < Duration::from_secs(10), "{:?}", acknowledged.elapsed());
}

#[test]
fn a_task_that_fills_and_copies_four_gigabytes_at_a_time_stops_within_two_seconds() {
    let all_but_a_page = "(i32.const 0xfffe0000)";
    let fill = format!("(memory.fill (i32.const 65536) (i32.const 1) {all_but_a_page})");
    let copy = format!("(memory.copy (i32.const 65536) (i32.const 9) {all_but_a_page})");
    // Touching the memory for the first time is slowest. Once it is all touched, freeing it is.
    for before in ["", &fill] {
        check_stops_within_two_seconds(&format!(
            "(func $work (drop (memory.grow (i32.const 65534))) {before} {LOG} (loop {copy} (br 0)))"
        ));
    }
}

/// Wasmtime looks for a stop only as a function or a loop begins, and here none does for seconds.
#[test]
fn a_task_that_computes_on_its_way_out_of_a_deep_recursion_stops_within_two_seconds() {
    let slow = "f64.const 3 f64.div f64.sqrt ".repeat(80_000);
    check_stops_within_two_seconds(&format!(
        "(func $descend (param i32) (result f64)
           (if (result f64) (local.get 0)
             (then (call $descend (i32.sub (local.get 0) (i32.const 1))))
             (else {LOG} (f64.const 1e300)))
           {slow})
         (func $work (loop (f64.store (i32.const 8) (call $descend (i32.const 4000))) (br 0)))"
    ));
}
