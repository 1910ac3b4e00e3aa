//! Fuzzing of module loading and of host calls. Nothing may panic, hang or stop the run,
//! and the fake host asserts all that the sandbox promises it.
//!
//! Host calls are seeded: `KILN_FUZZ_CASES=100000` runs longer, and `KILN_FUZZ_SEED` is the first seed.

use std::{collections::BTreeMap, ops::Range};

use kiln_sandbox::{Sandbox, SandboxConfig};
use kiln_types::{Item, JobId, Outcome, Payload, TreeEntry};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde::Serialize;

use crate::{
    fake::{Farm, Mention, config},
    modules::tiny_with,
};

fn seeds() -> Range<u64> {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let first = setting("KILN_FUZZ_SEED").unwrap_or(0);
    first..first + setting("KILN_FUZZ_CASES").unwrap_or(2000)
}

/// Names the seed if its case panics.
struct Case(u64);

impl Drop for Case {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("replay with KILN_FUZZ_SEED={} KILN_FUZZ_CASES=1", self.0);
        }
    }
}

/// Counts how cases end, so that a fuzzer that has stopped reaching anything fails.
#[derive(Default)]
struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    fn add(&mut self, end: &'static str) {
        *self.0.entry(end).or_default() += 1;
    }

    fn expect(&self, ends: &[&str]) {
        eprintln!("{:?}", self.0);
        let is_short = seeds().count() < 2000;
        assert!(is_short || ends.iter().all(|end| self.0.contains_key(end)));
    }
}

/// Nine in ten damaged modules are refused and the rest mostly run, so some cases instead keep the
/// module valid and change a pointer or a length that it gives the host.
fn with_wild_constant(rng: &mut StdRng) -> Vec<u8> {
    let old = [0, 7, 64, 1024].choose(rng).unwrap();
    let new = rng.random::<i32>() >> rng.random_range(0..32);
    tiny_with(&format!("(i32.const {old})"), &format!("(i32.const {new})"))
}

/// A WASI command with each thing that is rewritten before it is compiled.
const COMMAND: &str = r#"(module
    (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
    (memory (export "memory") 1)
    (func $work (param i32) (result i32)
      (block (if (local.get 0) (then (drop (call $work (i32.const 0))) (br_table 0 1 (local.get 0)))))
      (memory.fill (local.get 0) (i32.const 1) (local.get 0))
      (memory.copy (local.get 0) (i32.const 1) (i32.const 999))
      (memory.grow (memory.grow (i32.const 0))))
    (func (export "_start") (call $exit (call $work (i32.const 20)))))"#;

/// The parser and the compiler may crash, in their own process. But what they accept is loaded and
/// run in a node's.
#[test]
fn fuzz_modules() {
    let (cache, original) = (tempfile::tempdir().unwrap(), tiny_with("", ""));
    let config = SandboxConfig { cache_dir: cache.path().into(), max_guests: 4, ..config() };
    let sandbox = Sandbox::new(config);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let command = wat::parse_str(COMMAND).unwrap();
    let seeds = (0..2000).map(|seed| match seed % 20 {
        0 => with_wild_constant(&mut StdRng::seed_from_u64(seed)),
        1..5 => kiln_fuzz::damaged(&command, seed),
        _ => kiln_fuzz::damaged(&original, seed),
    });
    // Longer ones could overflow the stack of a parser in this process.
    let seeds = seeds.filter(|wasm| wasm.len() <= 4096);
    kiln_fuzz::fuzz("modules", seeds, &["refused", "ran", "misuse", "trap"], |wasm| {
        let Ok(manifest) = Sandbox::inspect(wasm) else { return "refused" };
        runtime.block_on(async {
            let farm = Farm::on(sandbox.clone());
            let object = farm.store.put(wasm.to_vec());
            farm.load(&object).await.expect("it passed inspection");
            // No arguments, variables, input or mounts, for a command.
            let args = Payload { value: b"\x94\x90\x90\xc0\x90"[..].into(), ..Payload::default() };
            // A module may have only embedded modules, and then there is nothing to run.
            let Some(entrypoint) = manifest.entrypoints.first() else { return "loaded" };
            let mut spec = entrypoint.spec(object, args);
            spec.options.limits.time = std::time::Duration::from_millis(50);
            end_of(&farm.host().run(spec).await.unwrap())
        })
    });
}

fn end_of(outcome: &Outcome) -> &'static str {
    if let Outcome::Failed(failure) = outcome { failure.kind.code() } else { "ran" }
}

/// One host call, as the `script` probe takes it.
#[derive(Serialize)]
struct Step {
    call: &'static str,
    id: u32,
    a: u64,
    b: u64,
    text: String,
}

/// Most ids are ones that suit the call, since the first forgery ends a script.
fn step(rng: &mut StdRng) -> Step {
    const CALLS: [(&str, u32); 24] = [
        ("spawn", 0),
        ("spawn-module", 0),
        ("spawn-task", 0),
        ("watch", 0),
        ("wait", 0),
        ("cancel", 1),
        ("describe", 1),
        ("length", 1),
        ("read", 0),
        ("prefetch", 0),
        ("lookup", 1),
        ("entries", 1),
        ("create", 0),
        ("write", 0),
        ("finish", 0),
        ("discard", 0),
        ("make-tree", 0),
        ("make-folder", 1),
        ("make-symlink", 0),
        ("publish", 0),
        ("log", 0),
        ("monotonic-ns", 0),
        ("processor-ns", 0),
        ("sleep", 0),
    ];
    let texts =
        ["nothing", "spin", "file", "", "..", "file/x", "/", "a\0", "é", &"long".repeat(2000)];
    let numbers = [0, 0, 1, 1, 2, 999, 1000, 1001, 4 << 20, (4 << 20) + 1, 1 << 32, u64::MAX];
    let &(call, suitable_id) = CALLS.choose(rng).unwrap();
    let id = match rng.random_range(0..20) {
        0 => rng.random(),
        1..4 => rng.random_range(0..5),
        _ => suitable_id,
    };
    let [a, b] = [(); 2].map(|()| *numbers.choose(rng).unwrap());
    let a = if call == "sleep" && rng.random_bool(0.95) { a % 1000 } else { a };
    Step { call, id, a, b, text: texts.choose(rng).unwrap().to_string() }
}

#[tokio::test]
async fn any_host_calls_end_in_an_outcome_and_keep_the_hosts_rules() {
    let mut tally = Tally::default();
    for seed in seeds() {
        let (_case, mut rng, farm) = (Case(seed), StdRng::seed_from_u64(seed), Farm::new());
        let blob = farm.store.put(vec![7; 1000]);
        let item = Item::File { object: farm.store.put("inside"), executable: false };
        let tree = farm.store.put_tree(vec![TreeEntry { name: "file".into(), item }]);
        let mut steps: Vec<_> = (0..rng.random_range(1..12)).map(|_| step(&mut rng)).collect();
        steps.insert(0, Step { call: "create", ..step(&mut rng) });
        // The given task never ends, so no wait may be endless.
        steps.iter_mut().filter(|step| step.call == "wait").for_each(|step| step.b = 1);
        let args = (steps, Mention::Blob(0), Mention::Tree(1), Mention::Task(0));
        let mut spec = farm.spec("script", args, &[&blob, &tree]).await;
        spec.args.tasks.push(JobId([1; 16]).root());
        let (host, grantable) = (farm.host(), spec.grantable());
        tally.add(end_of(&host.run(spec).await.unwrap()));
        let record = host.record.lock();
        assert_eq!(record.freed_count, 1);
        assert!(record.spawned.iter().all(|child| child.check(grantable).is_ok()));
    }
    tally.expect(&["ran", "misuse", "time_limit"]);
}
