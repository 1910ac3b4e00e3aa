//! Goes behind the SDK, to make host calls that it never would.

use std::mem::ManuallyDrop;

use kiln::{__private::raw, Blob, Task, Tree};
use serde::{Deserialize, Serialize};

/// `denied`: makes the named host call, having declared nothing.
#[kiln::task]
async fn undeclared(call: String) {
    make(&Step { call, id: 0, a: 1, b: 1, text: "x".into() });
}

/// `misuse`: makes the named host call with an id that it was never given.
#[kiln::task(caps(spawn, read, write, publish))]
async fn forge(call: String, id: u32) {
    make(&Step { call, id, a: 0, b: 1, text: "nothing".into() });
}

/// Spawns a child with `count` labels, which are all the same 256 KiB of this guest's memory.
#[kiln::task(caps(spawn), memory = "8 MiB")]
#[allow(unsafe_code)]
async fn aliased_labels(count: usize) {
    let text = "x".repeat(256 << 10).leak();
    // SAFETY: the strings are only read, and never dropped.
    let alias = |_| unsafe { String::from_raw_parts(text.as_mut_ptr(), text.len(), text.len()) };
    let step = Step { call: String::new(), id: 0, a: 1, b: 1, text: "nothing".into() };
    let labels = (0..count).map(alias).collect();
    let child = ManuallyDrop::new(raw::Child { labels, ..child(&step, None, vec![], vec![]) });
    _ = raw::spawn(&child);
}

/// `misuse`: logs a line that is not UTF-8, which Wasmtime itself refuses.
#[kiln::task(caps(log))]
#[allow(unsafe_code)]
async fn garbled_log() {
    // SAFETY: only the string's address and length are used.
    raw::log(unsafe { std::str::from_utf8_unchecked(std::hint::black_box(&[0xff])) });
}

/// Makes any host calls, for the fuzzer.
#[kiln::task(caps(spawn, read, write, publish, log, clock), time = "50 ms", children = 8)]
async fn script(steps: Vec<Step>, _blob: Blob, _tree: Tree, _task: Task<()>) {
    steps.iter().for_each(make);
}

#[derive(Serialize, Deserialize)]
struct Step {
    call: String,
    id: u32,
    a: u64,
    b: u64,
    text: String,
}

fn make(step: &Step) {
    let &Step { ref call, id, a, b, ref text } = step;
    let entry = |content| raw::Entry { name: text.clone(), content };
    match call.as_str() {
        "spawn" => drop(raw::spawn(&child(step, None, vec![id], vec![]))),
        "spawn-module" => drop(raw::spawn(&child(step, Some(id), vec![], vec![]))),
        "spawn-task" => drop(raw::spawn(&child(step, None, vec![], vec![id]))),
        "watch" => raw::watch(id),
        "wait" => drop(raw::wait((b != 0).then_some(a % 100_000))),
        "cancel" => raw::cancel(id),
        "describe" => drop(raw::describe(id)),
        "length" => _ = raw::length(id, a),
        "read" => drop(raw::read(id, a, b)),
        "prefetch" => raw::prefetch(id, a, b),
        "prefetch-path" => raw::prefetch_path(id, text),
        "lookup" => drop(raw::lookup(id, text)),
        "entries" => drop(raw::entries(id, (a != 0).then_some(text))),
        "create" => drop(raw::create()),
        "write" => drop(raw::write(id, &vec![0; (a % (5 << 20)) as usize])),
        "finish" => drop(raw::finish(id)),
        "discard" => raw::discard(id),
        "make-tree" => drop(raw::make_tree(&vec![entry(raw::Content::File(id)); b as usize % 3])),
        "make-folder" => drop(raw::make_tree(&[entry(raw::Content::Folder(id))])),
        "make-symlink" => drop(raw::make_tree(&[entry(raw::Content::Symlink(text.clone()))])),
        "publish" => drop(raw::publish(text, id)),
        "log" => raw::log(text),
        "monotonic-ns" => _ = raw::monotonic_ns(),
        "processor-ns" => _ = raw::processor_ns(),
        "sleep" => raw::sleep(a),
        _ => raw::panic(text),
    }
}

fn child(step: &Step, module: Option<u32>, objects: Vec<u32>, tasks: Vec<u32>) -> raw::Child {
    raw::Child {
        module,
        entrypoint: step.text.clone(),
        args: raw::Sent { value: vec![0x90], objects, tasks },
        labels: vec![step.text.clone(); step.b as usize % 2],
        memory_bytes: Some(step.a),
        time_ms: Some(step.b),
        log_bytes: Some(step.a),
        write_bytes: Some(step.a),
        live_children: Some(step.b as u32),
        retries: Some(step.a as u32),
        cache: Some(step.b == 1),
        reads: vec![raw::ReadHint { index: step.id, start: step.a, end: step.b }],
    }
}

/// `memory_limit`: offers a folder whose entries take the node far more than they take this guest.
#[kiln::task(caps(write), memory = "32 MiB")]
async fn heavy_folder() -> kiln::Result<()> {
    let blob = kiln::Object::id(&Blob::from_bytes(b"")?);
    let entry = raw::Entry { name: String::new(), content: raw::Content::File(blob) };
    _ = raw::make_tree(&vec![entry; 200_000]);
    Ok(())
}

/// `time_limit`: prints a thousand million empty lines in one call.
#[cfg(target_family = "wasm")]
#[kiln::task(time = "200ms")]
async fn endless_print() {
    #[link(wasm_import_module = "wasi_snapshot_preview1")]
    unsafe extern "C" {
        fn fd_write(fd: u32, vectors: *const [usize; 2], count: usize, done: *mut usize) -> u32;
    }
    let lines = vec![b'\n'; 1 << 20];
    let vectors = vec![[lines.as_ptr() as usize, lines.len()]; 1_000];
    // SAFETY: each vector is all of `lines`. The standard library would pass only a few of them.
    unsafe { fd_write(1, vectors.as_ptr(), vectors.len(), &mut 0) };
}
