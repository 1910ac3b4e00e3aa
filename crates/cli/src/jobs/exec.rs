//! `kiln exec`: runs a WASI program on the cluster as if it ran here.
//!
//! The output streams and the exit code belong to the program. So Kiln prints nothing of its own
//! unless it fails, or standard error is a terminal.

use std::{
    ffi::OsStr,
    io::{self, IsTerminal, Write},
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context as _, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use kiln_client::{Blob, Client, Error, JobRequest, Joined, Tree};
use kiln_files::{LocalFiles, Original, Originals};
use kiln_protocol::SubmitError;
use kiln_types::{Handle, MAX_ENTRYPOINT_BYTES, Object, ObjectKind, TaskId};
use rustix::fs::{FileType, fstat, makedev};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{
    run::until_interrupted,
    submit::{JobArgs, submit_job},
};
use crate::{
    Context, cluster,
    objects::{fetch, fetch_progress, upload, upload_stdin},
    output::{self, Blocking, note},
    watch::live,
};

const READ_BYTES: u64 = 4 << 20;

#[derive(clap::Args)]
pub struct ExecArgs {
    /// Mounts a folder, a file or a handle at the path GUEST, which defaults to PATH. The original
    /// is never changed. May be repeated.
    #[arg(long = "dir", value_name = "PATH[::GUEST]")]
    dirs: Vec<String>,
    /// Sets an environment variable. With no value, passes on this shell's value. May be repeated.
    #[arg(long = "env", value_name = "NAME[=VALUE]")]
    variables: Vec<String>,
    /// Where to write the files that the program makes or changes: /src/a.o goes to OUT/src/a.o.
    #[arg(short, long, value_name = "OUT")]
    output: Option<PathBuf>,
    /// The program's own name, argv[0]. Default: the name of its file.
    #[arg(long, value_name = "NAME")]
    argv0: Option<String>,
    /// Which times the program sees on the files that are mounted from this machine.
    #[arg(long, value_enum, default_value_t = Times::Auto)]
    times: Times,
    #[command(flatten)]
    options: JobArgs,
    /// A .wasm file or the handle of a stored one, followed by the program's arguments.
    #[arg(required = true, trailing_var_arg = true, value_name = "TOOL [ARG]")]
    command: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Times {
    /// As `content`, but a program that seems to compare them runs again as `real`.
    Auto,
    /// Their real times. A result is reused only while those that it asked for are the same.
    Real,
    /// Times that derive from their paths and bytes, and whose order means nothing.
    Content,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Mount {
    File(Blob),
    Folder(Tree),
}

/// A command's result, as `docs/tools.md` describes it.
#[derive(Deserialize)]
struct CommandResult {
    /// `None` if the program tried to read standard input, and that had been withheld.
    code: Option<u32>,
    stdout: Blob,
    stderr: Blob,
    files: Tree,
    moves: Option<Blob>,
    #[serde(default)]
    compares_times: bool,
}

pub async fn exec(context: &Context, args: ExecArgs) -> Result<ExitCode> {
    let command = run_and_deliver(context, args);
    if io::stderr().is_terminal() { command.await } else { output::quietly(command).await }
}

async fn run_and_deliver(context: &Context, args: ExecArgs) -> Result<ExitCode> {
    let (tool, words) = args.command.split_first().context("name a program to run")?;
    let name = args.name(tool)?;
    let env = args.env()?;
    args.dirs.iter().try_for_each(|dir| check_guest_path(dir))?;
    if context.cluster.is_none() {
        cluster::start_local(context).await?;
    }
    let client = context.connect().await?;
    let mounts = try_join_all(args.dirs.iter().map(|dir| mount(&client, dir)));
    let (tool, mounts) = tokio::try_join!(stored(&client, tool), mounts)?;
    ensure!(tool.handle.kind == ObjectKind::Blob, "the program must be a .wasm file, not a folder");

    // Standard input may never end, or be meant for the next command, and real times would keep
    // other checkouts from reusing the result. So the program gets each only once it has shown
    // that it needs it.
    let (mut stdin, mut times) = (None, None);
    // A key must find the same jobs whatever kind of file the input is.
    if is_stdin_null() && !args.options.has_key() {
        stdin = Some(Blob::try_from(upload_stdin(&client).await?.object)?);
    }
    if args.times == Times::Real {
        times = Some(real_times(&client, &args).await?);
    }
    let may_add_times = args.times == Times::Auto && !args.originals().is_empty();
    let mut key_suffix = String::new();
    let (task, joined, code, output) = loop {
        let withholds = stdin.is_none();
        let job = match &times {
            None => JobRequest::new(tool.handle, &name, &(words, &env, &stdin, &mounts, withholds)),
            Some(times) => JobRequest::new(
                tool.handle,
                &name,
                &(words, &env, &stdin, &mounts, withholds, times),
            ),
        };
        let mut job = args.options.clone().apply(job?);
        job.overrides.cache = Some(job.reuse);
        job.key += &key_suffix;
        let (task, joined) = match run(&client, &job).await {
            // The key may name this command with its input, as one that was made up for it does.
            Err(error) if withholds && is_key_in_use(&error) && is_stdin_finite() => {
                stdin = Some(Blob::try_from(upload_stdin(&client).await?.object)?);
                continue;
            }
            ran => ran?,
        };
        let output: CommandResult = joined.value()?;
        match output.code {
            None if stdin.is_some() => bail!("it gave no exit code"),
            None => {
                stdin = Some(Blob::try_from(upload_stdin(&client).await?.object)?);
                key_suffix += "-with-input";
            }
            Some(_) if output.compares_times && may_add_times && times.is_none() => {
                times = Some(real_times(&client, &args).await?);
                key_suffix += "-with-times";
            }
            Some(code) => break (task, joined, code, output),
        }
    };
    deliver(context, &client, &output, &args).await?;
    if let Some(path) = args.unmounted(words).filter(|_| code != 0 && io::stderr().is_terminal()) {
        note(format!("note: it cannot see {path}, or any file here; try `--dir .::/`"));
    }
    if context.json {
        print_report(task, &joined, code, &output)?;
    }
    // A shell sees only the low eight bits, so a code such as 256 must not turn into success.
    Ok(u8::try_from(code).unwrap_or((code as u8).max(1)).into())
}

fn print_report(task: TaskId, joined: &Joined, code: u32, output: &CommandResult) -> Result<()> {
    let [stdout, stderr, files] =
        [output.stdout.handle(), output.stderr.handle(), output.files.handle()]
            .map(|it| it.to_string());
    let job = task.job.to_string();
    let is_reused = joined.counts.reused > 0;
    output::line(json!({
        "job": job, "code": code, "reused": is_reused,
        "stdout": stdout, "stderr": stderr, "files": files,
    }))?;
    Ok(())
}

impl ExecArgs {
    fn name(&self, tool: &str) -> Result<String> {
        let of_file = Path::new(tool).file_name().filter(|_| tool.parse::<Handle>().is_err());
        let of_file = of_file.map_or("command".into(), |name| name.to_string_lossy().into());
        let name = self.argv0.clone().unwrap_or(of_file);
        let advice = "give it a shorter one with --argv0";
        ensure!(name.len() <= MAX_ENTRYPOINT_BYTES, "the program's name is too long; {advice}");
        Ok(name)
    }

    /// If nothing is mounted, the first argument that names a local file. The user probably forgot
    /// `--dir`.
    fn unmounted<'a>(&self, words: &'a [String]) -> Option<&'a String> {
        words.iter().find(|word| self.dirs.is_empty() && Path::new(word).exists())
    }

    /// The mounts that came from this machine's disk.
    fn originals(&self) -> Vec<Original> {
        let original = |(source, guest_path): (&str, &str)| {
            let inside = from_root(guest_path)?;
            source.parse::<Handle>().is_err().then(|| Original { inside, path: source.into() })
        };
        self.dirs.iter().map(|dir| source_and_guest_path(dir)).filter_map(original).collect()
    }

    fn env(&self) -> Result<Vec<String>> {
        let with_value = |variable: &String| {
            if variable.contains('=') {
                return Some(Ok(variable.clone()));
            }
            let value = std::env::var_os(variable)?;
            let assigned = value.to_str().map(|value| format!("{variable}={value}"));
            Some(assigned.with_context(|| {
                format!("the value of {variable} is not UTF-8; put it in a file, and mount that")
            }))
        };
        self.variables.iter().filter_map(with_value).collect()
    }
}

fn source_and_guest_path(dir: &str) -> (&str, &str) {
    dir.split_once("::").unwrap_or((dir, dir))
}

/// Where a guest's path leads, unless that is above its root.
fn from_root(guest_path: &str) -> Option<PathBuf> {
    let mut path = PathBuf::new();
    for part in Path::new(guest_path).components() {
        match part {
            Component::ParentDir => path.pop().then_some(())?,
            Component::Normal(name) => path.push(name),
            _ => {}
        }
    }
    Some(path)
}

/// The program's working folder is its root, which has nothing above it.
fn check_guest_path(dir: &str) -> Result<()> {
    let (source, guest_path) = source_and_guest_path(dir);
    ensure!(
        from_root(guest_path).is_some(),
        "a program sees nothing above its working folder, so nothing can be mounted at \
         {guest_path}; give it a place, as in `--dir {source}::/in`"
    );
    Ok(())
}

async fn mount(client: &Client, dir: &str) -> Result<(String, Mount)> {
    let (source, guest_path) = source_and_guest_path(dir);
    let object = stored(client, source).await?;
    let mount = match object.handle.kind {
        ObjectKind::Blob => Mount::File(object.try_into()?),
        ObjectKind::Tree => Mount::Folder(object.try_into()?),
    };
    Ok((guest_path.into(), mount))
}

/// Returns the object that `source` names: either a handle, or a path, which is uploaded.
async fn stored(client: &Client, source: &str) -> Result<Object> {
    match source.parse::<Handle>() {
        Ok(handle) => Ok(handle.into()),
        Err(_) => Ok(upload(client, source.as_ref()).await?.object),
    }
}

fn is_stdin_null() -> bool {
    let is_device = |mode| FileType::from_raw_mode(mode) == FileType::CharacterDevice;
    fstat(io::stdin()).is_ok_and(|it| is_device(it.st_mode) && it.st_rdev == makedev(1, 3))
}

fn is_stdin_finite() -> bool {
    let is_file = |mode| FileType::from_raw_mode(mode) == FileType::RegularFile;
    is_stdin_null() || fstat(io::stdin()).is_ok_and(|it| is_file(it.st_mode))
}

fn is_key_in_use(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Submit(SubmitError::KeyInUse)))
}

/// Stores the times of all that is mounted from this machine.
async fn real_times(client: &Client, args: &ExecArgs) -> Result<Tree> {
    let mount = |(source, guest_path): (&str, &str)| {
        let local = source.parse::<Handle>().is_err().then(|| client.local_path(source.as_ref()));
        Some((from_root(guest_path)?, local))
    };
    let mounts = args.dirs.iter().map(|dir| source_and_guest_path(dir)).filter_map(mount);
    let store = client.store().labelled("files' times");
    let table = LocalFiles::new(&store).put_times(mounts.collect()).await;
    Ok(table.map_err(Error::from).context("cannot store the files' times")?.object.try_into()?)
}

async fn run(client: &Client, job: &JobRequest) -> Result<(TaskId, Joined)> {
    let wait = async |task| {
        let joined = if io::stderr().is_terminal() {
            live::follow_quietly(client, task).await?
        } else {
            client.join(task).await?
        };
        joined.payload()?;
        Ok(joined)
    };
    until_interrupted(client, submit_job(client, job), false, |_| (), wait).await
}

async fn deliver(
    context: &Context,
    client: &Client,
    output: &CommandResult,
    args: &ExecArgs,
) -> Result<()> {
    if !context.json {
        copy(client, &output.stdout, Blocking(io::stdout())).await?;
    }
    copy(client, &output.stderr, Blocking(io::stderr())).await?;
    let Some(folder) = &args.output else {
        if output.files.handle().len_bytes > 0 && io::stderr().is_terminal() {
            note("note: it wrote files, which `-o OUT` would fetch");
        }
        return Ok(());
    };
    let unwritable = || format!("cannot write the program's files in {}", folder.display());
    let mut moves = Vec::new();
    if let Some(blob) = &output.moves {
        copy(client, blob, &mut moves).await?;
    }
    let mut paths = moves.split(|&byte| byte == 0).map(|it| OsStr::from_bytes(it).into());
    let moves = std::iter::from_fn(|| paths.next().zip(paths.next())).collect();
    let (files, originals) = (output.files.object(), Originals { mounts: args.originals(), moves });
    let local = client.files();
    let stage = local.stage_merge(files, folder, originals, fetch_progress());
    fetch(stage).await.map(drop).with_context(unwritable)
}

async fn copy(client: &Client, blob: &Blob, mut stream: impl Write) -> Result<()> {
    let len_bytes = blob.handle().len_bytes;
    let read = |start| client.store().read(blob.object(), start..len_bytes.min(start + READ_BYTES));
    let mut pieces =
        stream::iter((0..len_bytes).step_by(READ_BYTES as usize)).map(read).buffered(4);
    while let Some(piece) = pieces.try_next().await? {
        match stream.write_all(&piece).and_then(|()| stream.flush()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => break,
            written => written?,
        }
    }
    Ok(())
}
