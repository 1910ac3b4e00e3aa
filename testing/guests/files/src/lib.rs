//! Tasks that use files, and run commands.

mod script;

use std::io::Write;

use anyhow::Context;
use futures::future::try_join_all;
use kiln::{Blob, Result, Tree, process::Command};

/// Runs the steps with `sources` at `/src`, and gives that folder as they left it.
#[kiln::task(caps(read, write, log, clock))]
async fn script(sources: Tree, steps: Vec<String>) -> Result<Tree> {
    kiln::fs::mount_at("/src", &sources)?;
    steps.iter().for_each(|step| script::run(step));
    kiln::fs::store_folder("/src")
}

#[kiln::task]
async fn script_without_caps(steps: Vec<String>) {
    steps.iter().for_each(|step| script::run(step));
}

/// The order of a map, and an id such as `uuid` would draw, if one is wanted. It reads nothing.
#[cfg(target_family = "wasm")]
#[kiln::task(cache)]
async fn draw(_sources: Tree, wants_id: bool) -> (u64, u64) {
    let order = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0);
    (order, if wants_id { new_id() } else { 0 })
}

#[cfg(target_family = "wasm")]
fn new_id() -> u64 {
    #[link(wasm_import_module = "wasi_snapshot_preview1")]
    unsafe extern "C" {
        fn random_get(buffer: *mut u8, len: usize) -> i32;
    }
    let mut id = [0; 16];
    // SAFETY: it writes only to the buffer.
    unsafe { random_get(id.as_mut_ptr(), id.len()) };
    u128::from_le_bytes(id) as u64
}

/// Says that its next draw is for hash tables when it is not. So does the SDK, in a module whose
/// constructor has made a map.
#[cfg(target_family = "wasm")]
#[kiln::task(cache)]
async fn draw_after_a_late_announcement() -> u64 {
    #[link(wasm_import_module = "kiln:task/host@0.2.0")]
    unsafe extern "C" {
        #[link_name = "seed-hash-tables"]
        safe fn seed_hash_tables();
    }
    new_id();
    seed_hash_tables();
    new_id()
}

#[cfg(target_family = "wasm")]
#[kiln::task(cache)]
async fn fail_with_id() -> Result<()> {
    kiln::bail!("{}", new_id())
}

#[cfg(target_family = "wasm")]
#[kiln::task(caps(spawn), cache)]
async fn report_id_of_failure() -> Option<String> {
    fail_with_id().await.err().map(|it| it.to_string())
}

/// Gets an id for what it is given from a child that is given nothing of that.
#[cfg(target_family = "wasm")]
#[kiln::task(caps(spawn), cache)]
async fn draw_in_child(_asset: Tree, sources: Tree, is_cached: Option<bool>) -> Result<u64> {
    Ok(draw(sources, true).cache(is_cached.unwrap_or(true)).await?.1)
}

/// Fills a map of `ahash`, which seeds itself. It reads nothing.
#[kiln::task(cache)]
async fn count_with_ahash(_sources: Tree, words: Vec<String>) -> usize {
    ahash::AHashSet::from_iter(words).len()
}

/// Copies a file of the tree through a temporary one, and adds its own name to it.
#[kiln::task(caps(read, write))]
async fn sign(sources: Tree, name: String) -> anyhow::Result<Blob> {
    let path = kiln::fs::mount(&sources)?.join(&name);
    let mut copy = tempfile::NamedTempFile::new()?;
    write!(copy, "{} {name}", std::fs::read_to_string(path).context("no such source")?)?;
    Ok(kiln::fs::store_file(copy.path())?)
}

#[kiln::task]
async fn parse(text: String) -> Result<u32> {
    Ok(text.parse().context("not a number")?)
}

#[kiln::task(caps(spawn, read, write))]
async fn call_python(
    script: kiln::PythonScript,
    task: String,
    text: Blob,
) -> Result<(String, Blob)> {
    script.call(&task, &(Some(text), [(1, "one")])).await?.await
}

/// Runs the tool once for each script, and gives what each printed and the tree that it wrote.
#[kiln::task(caps(spawn, read, write))]
async fn run_all(
    tool: Blob,
    sources: Tree,
    scripts: Vec<Vec<String>>,
) -> Result<Vec<(String, Tree)>> {
    let input = Blob::from_bytes(b"input")?;
    let run = async |steps| {
        let mut command = Command::new(tool);
        command.arg0("tool").args(steps).env("KEY", "value").stdin(input);
        let output = command.mount("/src", sources).mount("/etc/input", input).output().await?;
        let output = output.exit_ok().await?;
        Ok((String::from_utf8(output.stdout.bytes().await?)?, output.files))
    };
    try_join_all(scripts.iter().map(run)).await
}

/// Has the tool draw a number twice, and gives what it printed. With `asks`, it says that the results may be reused.
#[kiln::task(caps(spawn, read, write), cache)]
async fn draw_twice(tool: Blob, asks: bool) -> Result<(Vec<u8>, Vec<u8>)> {
    let draw = async || {
        let call = Command::new(tool).arg("random").call();
        if asks { call.cache(true) } else { call }.await?.stdout.bytes().await
    };
    Ok((draw().await?, draw().await?))
}

/// What a native command did.
#[derive(serde::Serialize, serde::Deserialize)]
struct Report {
    code: Option<i32>,
    stdout: String,
    files: Vec<String>,
    removed: Vec<String>,
    observed: Vec<String>,
}

/// Runs a shell's script in `sources`, with arguments that are too long for a spec.
#[kiln::task(caps(spawn, read, write), grants(native), cache)]
async fn run_native(image: Tree, sources: Tree, script: String) -> Result<Report> {
    let mut command = Command::native(image, "sh");
    command.args(["-c", &script]).args(std::iter::repeat_n("an-argument", 10_000));
    let details = command.mount(".", sources).current_dir("/src").observe(true).detailed_call();
    let details = details.await?;
    let observed = details.observations().await?.into_iter();
    Ok(Report {
        code: details.status.code(),
        stdout: String::from_utf8(details.stdout.bytes().await?)?,
        files: details.files.walk().await?.into_iter().map(|it| it.name).collect(),
        removed: details.removed_paths().await?,
        observed: observed.map(|(seen, path)| format!("{seen:?} {path}")).collect(),
    })
}

/// Asks for eight random bytes at `address`, and says that these are the bounds of its memory.
#[cfg(target_family = "wasm")]
#[kiln::task]
async fn lend(bounds: [u32; 4], address: u64) -> u32 {
    const RANDOM_GET: u32 = 41;
    #[link(wasm_import_module = "kiln:task/host@0.2.0")]
    unsafe extern "C" {
        #[rustfmt::skip]
        fn wasi(
            function: u32,
            a: u64,
            b: u64,
            c: u64,
            d: u64,
            e: u64,
            f: u64,
            g: u64,
            h: u64,
            i: u64,
            first: u32,
            first_len: u32,
            last: u32,
            last_len: u32,
        ) -> u32;
    }
    let [first, first_len, last, last_len] = bounds;
    // SAFETY: the tests lend only a part of the stack that is never reached.
    unsafe { wasi(RANDOM_GET, address, 8, 0, 0, 0, 0, 0, 0, 0, first, first_len, last, last_len) }
}

#[cfg(test)]
#[kiln::task(name = "tool", caps(read, write))]
async fn stand_in(
    args: Vec<String>,
    _env: Vec<String>,
    stdin: Option<Blob>,
    mounts: Vec<(String, kiln::process::Mount)>,
) -> Result<kiln::process::Output> {
    let (_, kiln::process::Mount::Folder(files)) = mounts[0] else { kiln::bail!("not a tree") };
    let (stdout, stderr) = (Blob::from_bytes(args[0].as_bytes())?, stdin.unwrap());
    Ok(kiln::process::Output { status: 0.into(), stdout, stderr, files })
}

#[cfg(test)]
#[kiln::test]
async fn a_task_can_stand_in_for_a_command() -> Result<()> {
    let tool = Blob::from_bytes(b"")?;
    let sources = Tree::from_paths([("a", tool)])?;
    assert_eq!(run_all(tool, sources, vec![vec!["hi".into()]]).await?, [("hi".into(), sources)]);
    Ok(())
}

#[cfg(test)]
#[kiln::test]
async fn mounting_and_storing_work_natively_too() -> Result<()> {
    let sources = Tree::from_paths([("in/a.txt", Blob::from_bytes(b"hello")?)])?;
    assert_eq!(sign(sources, "in/a.txt".into()).await?.bytes().await?, b"hello in/a.txt");
    assert_eq!(kiln::fs::store_folder(kiln::fs::mount(&sources)?)?, sources);
    assert!(kiln::fs::mount_at("/src", &sources).is_err());
    Ok(())
}

#[cfg(test)]
#[kiln::test]
async fn a_tasks_mounts_are_gone_from_the_disk_once_it_has_been_joined() -> Result<()> {
    #[kiln::task(caps(read))]
    async fn mount_only(tree: Tree) -> Result<std::path::PathBuf> {
        kiln::fs::mount(&tree)
    }
    let blob = Blob::from_bytes(b"")?;
    let tree = Tree::from_paths((0..2000).map(|it| (it.to_string(), blob)))?;
    assert!(!mount_only(tree).await?.exists());
    Ok(())
}

/// One file of `tree`, which it neither reads nor copies.
#[kiln::task(caps(read), cache)]
async fn pick_file(tree: Tree, path: String) -> Result<Blob> {
    tree.file(&path).await
}

/// A new tree that links to one file of `tree`, at `deep/file`.
#[kiln::task(caps(read, write), cache)]
async fn wrap_file(tree: Tree, path: String) -> Result<Tree> {
    Tree::from_paths([("deep/file", tree.file(&path).await?)])
}

/// Reads that file through such a tree, and gives its length.
#[kiln::task(caps(spawn, read), grants(write))]
async fn read_wrapped_file(tree: Tree, path: String) -> Result<usize> {
    Ok(wrap_file(tree, path).await?.file("deep/file").await?.bytes().await?.len())
}

/// Succeeds in one try out of four.
#[cfg(target_family = "wasm")]
#[kiln::task(retries = 200)]
async fn fail_by_chance(_round: u32) -> Result<()> {
    match new_id() % 4 {
        0 => Ok(()),
        _ => kiln::bail!("bad luck"),
    }
}
