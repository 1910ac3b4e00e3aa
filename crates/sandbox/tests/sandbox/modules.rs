//! Which modules are accepted, and how compiled ones are cached.

use std::{
    fs,
    sync::atomic::{AtomicU32, Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use kiln_sandbox::{ModuleLoadError, Sandbox, SandboxConfig, UserKey};
use kiln_types::{Cap, Caps, FailureKind, Handle, Outcome, Payload, Refusal, Stopped};
use tempfile::TempDir;

use crate::fake::{FakeStore, Farm, PROBES, config, failure, until};

const TINY: &str = include_str!("../tiny.wat");
const RESOURCE: &str = "(type $r (resource (rep i32))) (core func (canon resource.new $r))";
const START: &str = "(call $log (i32.const 0) (i32.const 7))";

pub fn tiny_with(old: &str, new: &str) -> Vec<u8> {
    assert!(TINY.contains(old), "{old}");
    wat::parse_str(TINY.replace(old, new)).unwrap()
}

#[test]
fn the_manifest_says_what_the_macro_was_told() {
    let manifest = Sandbox::inspect(&PROBES).unwrap();
    let declared = manifest.entrypoint("declared").unwrap();
    assert_eq!(declared.caps, Caps::from_iter([Cap::Read]));
    assert_eq!(declared.grants, Caps::from_iter([Cap::Log]));
    assert_eq!(declared.params[0].shape, "Vec<(u32, String)>");
    let options = &declared.options;
    assert_eq!((options.cache, options.retries, options.limits.memory_bytes), (true, 2, 64 << 20));
    let endless = manifest.entrypoint("endless_loop").unwrap();
    assert_eq!(endless.options.limits.time, Duration::from_millis(200));
}

#[test]
fn a_module_that_cannot_run_is_refused_with_the_reason() {
    let memory = r#"(memory (export "memory") 1)"#;
    for (wasm, expected) in [
        (b"text".to_vec(), "not WebAssembly"),
        (wat::parse_str("(module)").unwrap(), "core WebAssembly module"),
        (PROBES[..PROBES.len() / 2].to_vec(), "malformed"),
        (tiny_with("@0.2.0", "@0.1.0"), "imports `kiln:task/host@0.1.0`"),
        (tiny_with("kiln:task/host", "wasi:cli/stdout"), "imports `wasi:cli/stdout"),
        (tiny_with(r#""log""#, r#""connect""#), "`connect`"),
        (tiny_with(r#""line" string"#, r#""line" (list u8)"#), "`log`"),
        (
            tiny_with(
                r#"(func (export "run")
    (param "e"#,
                r#"(func (export "main") (param "e"#,
            ),
            "`run`",
        ),
        (tiny_with(memory, r#"(memory (export "memory") 65537)"#), "malformed"),
        (
            tiny_with("(core module $code", &format!("(core module {memory}) (core module $code")),
            "one memory",
        ),
        (tiny_with(memory, &format!("{memory} (memory 1 1 shared)")), "malformed"),
        (tiny_with(memory, &format!("{memory} (table 999999 funcref)")), "tables"),
        (tiny_with("(core module $code", &format!("{RESOURCE} (core module $code")), "resources"),
        (tiny_with("kiln.entrypoints", "other"), "no entrypoint"),
        (tiny_with("time_ms", "network"), "unknown field `network`"),
        (tiny_with("50}", r#"50} {\"name\": \"tiny\"}"#), "two entrypoints"),
    ] {
        let Err(Refusal::BadModule { reason }) = Sandbox::inspect(&wasm) else {
            panic!("accepted, but {expected}")
        };
        assert!(reason.contains(expected), "{reason} / {expected}");
    }
}

async fn run_tiny(wasm: Vec<u8>, is_stopped: bool) -> (Result<Outcome, Stopped>, Vec<String>) {
    let farm = Farm::new();
    let (host, object) = (farm.host(), farm.store.put(wasm));
    host.record.lock().is_stopped = is_stopped;
    let module = farm.load(&object).await.unwrap();
    let ended = host.run(module.manifest().entrypoints[0].spec(object, Payload::default())).await;
    (ended, host.record.lock().lines.clone())
}

#[tokio::test]
async fn a_start_function_waits_for_the_start_and_is_timed() {
    let (ended, lines) = run_tiny(tiny_with("", ""), false).await;
    assert_eq!(lines, ["started"]);
    assert!(matches!(ended, Ok(Outcome::Succeeded(_))), "{ended:?}");
    assert_eq!(run_tiny(tiny_with(START, "unreachable"), true).await.0, Err(Stopped));
    let (ended, _) = run_tiny(tiny_with(START, "(loop (br 0))"), false).await;
    assert_eq!(failure(ended.unwrap()).kind, FailureKind::TimeLimit);
}

#[tokio::test]
async fn a_bad_pointer_or_bad_data_fails_the_task() {
    for (old, new) in [
        ("(i32.const 7)", "(i32.const 70000)"),
        ("(i32.const 64)", "(i32.const -4)"),
        ("(i32.const 1024)", "(i32.const -4)"),
        (r#"(i32.const 0) "started""#, r#"(i32.const 0) "\ff\ff""#),
        (r#"(i32.const 0) "started""#, r#"(i32.const 70000) "started""#),
    ] {
        let kind = failure(run_tiny(tiny_with(old, new), false).await.0.unwrap()).kind;
        assert!(matches!(kind, FailureKind::Misuse | FailureKind::Trap), "{new}: {kind}");
    }
}

/// Nodes that share one cache, and count how often any of them fetches the module.
struct Machine {
    cache: TempDir,
    wasm: Bytes,
    handle: Handle,
    fetch_count: AtomicU32,
}

impl Machine {
    fn new() -> Self {
        let wasm = Bytes::from(tiny_with("", ""));
        let handle = FakeStore::default().put(wasm.clone()).handle;
        Self { cache: TempDir::new().unwrap(), wasm, handle, fetch_count: AtomicU32::new(0) }
    }

    fn node(&self) -> Sandbox {
        Sandbox::new(SandboxConfig {
            cache_dir: self.cache.path().into(),
            cache_bytes: kiln_sandbox::MAX_CACHE_BYTES,
            max_guests: 1,
            ..config()
        })
    }

    async fn load(&self, node: &Sandbox) {
        let fetch = async {
            self.fetch_count.fetch_add(1, SeqCst);
            Ok::<_, Stopped>(self.wasm.clone())
        };
        node.load(UserKey(0), self.handle, fetch).await.unwrap();
    }
}

#[tokio::test]
async fn a_machine_compiles_a_module_once() {
    let machine = Machine::new();
    let nodes = [machine.node(), machine.node(), machine.node()];
    join_all(nodes.iter().cycle().take(30).map(|node| machine.load(node))).await;
    machine.load(&machine.node()).await;
    assert_eq!(machine.fetch_count.load(SeqCst), 1);
}

#[tokio::test]
async fn a_flipped_bit_in_the_cache_is_never_run() {
    let machine = Machine::new();
    machine.load(&machine.node()).await;
    let files: Vec<_> = fs::read_dir(&machine.cache).unwrap().map(|e| e.unwrap().path()).collect();
    let [file] = &files[..] else { panic!("{files:?}") };
    let len = fs::read(file).unwrap().len();
    // In the code, the manifest, its length, the user and the checksum.
    for (damaged_count, at) in (1..).zip([len / 2, len - 60, len - 45, len - 35, len - 1]) {
        let mut bytes = fs::read(file).unwrap();
        bytes[at] ^= 1;
        fs::write(file, bytes).unwrap();
        machine.load(&machine.node()).await;
        assert_eq!(machine.fetch_count.load(SeqCst), 1 + damaged_count);
    }
}

#[tokio::test]
async fn damage_to_the_file_of_a_module_that_is_loaded_changes_no_result() {
    const TEXT: &[u8] = b"the price is 60";
    let program = r#"(module
        (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
        (memory (export "memory") 1) (data (i32.const 0) "the price is 60")
        (func (export "_start") (call $exit (i32.load8_u (i32.const 13)))))"#;
    let cache = TempDir::new().unwrap();
    let farm = Farm::on(Sandbox::new(SandboxConfig { cache_dir: cache.path().into(), ..config() }));
    let (wasm, none) = (wat::parse_str(program).unwrap().into(), [(); 0]);
    let spec = crate::wasi::spec(&farm, &wasm, "tool", (none, none, (), none), "").await;

    let path = fs::read_dir(&cache).unwrap().next().unwrap().unwrap().path();
    let at = fs::read(&path).unwrap().windows(TEXT.len()).position(|it| it == TEXT).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"2", at as u64 + 13).unwrap();
    assert_eq!(crate::wasi::output(&farm, spec).await.0, u32::from(b'6'));
}

#[tokio::test]
async fn a_node_that_stalls_while_it_compiles_costs_others_only_time() {
    let machine = Machine::new();
    let (stalled, has_claimed) = (machine.node(), AtomicU32::new(0));
    let fetch = async {
        has_claimed.store(1, SeqCst);
        std::future::pending::<Result<Bytes, Stopped>>().await
    };
    let other = async {
        until(|| has_claimed.load(SeqCst) == 1).await;
        machine.load(&machine.node()).await;
    };
    tokio::select! {
        _ = stalled.load(UserKey(0), machine.handle, fetch) => panic!("it has no bytes"),
        () = other => {}
    }
}

#[tokio::test]
async fn a_failed_fetch_is_not_remembered() {
    let machine = Machine::new();
    let node = machine.node();
    let failed = node.load(UserKey(0), machine.handle, async { Err(Stopped) }).await;
    assert!(matches!(failed, Err(ModuleLoadError::Fetch(Stopped))));
    machine.load(&node).await;
}

#[tokio::test]
async fn a_users_backlog_delays_nobody_else_even_for_a_module_that_is_in_it() {
    let (machine, mallory) = (Machine::new(), UserKey(1));
    let (node, started) = (machine.node(), AtomicU32::new(0));
    let never = async || {
        started.fetch_add(1, SeqCst);
        std::future::pending::<Result<Bytes, Stopped>>().await
    };
    let others = (0..100).map(|i| Handle { hash: [i; 32], ..machine.handle });
    let backlog = Vec::from_iter(others.chain([machine.handle]));
    let inspect = join_all(backlog.iter().map(|&it| node.manifest(mallory, it, never())));
    let load = join_all(backlog.iter().map(|&it| node.load(mallory, it, never())));
    let alice = async {
        until(|| started.load(SeqCst) >= 3).await;
        let wasm = async { Ok::<_, Stopped>(machine.wasm.clone()) };
        node.manifest(UserKey(0), machine.handle, wasm).await.unwrap();
        machine.load(&node).await;
    };
    tokio::select! {
        _ = async { tokio::join!(inspect, load) } => panic!("they have no bytes"),
        () = alice => assert_eq!(started.load(SeqCst), 3, "two inspections and one compile"),
    }
}

#[tokio::test]
async fn what_a_modules_instances_take_counts_against_its_tasks_memory() {
    let globals = "(global (mut i32) (i32.const 1))".repeat(8000);
    let instances = "(core instance (instantiate $fat))".repeat(58);
    let parts = format!("(core module $fat {globals}) {instances} (core module $code");
    let farm = Farm::new();
    let module = farm.store.put(tiny_with("(core module $code", &parts));
    let manifest = farm.load(&module).await.unwrap().manifest().clone();
    let mut spec =
        manifest.spec("tiny", module, Payload::default(), Caps::from_iter([Cap::Log])).unwrap();
    spec.options.limits.memory_bytes = 4 << 20;
    assert_eq!(failure(farm.host().run(spec).await.unwrap()).kind, FailureKind::MemoryLimit);
}
