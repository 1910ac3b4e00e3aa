//! `kiln exec`: runs a WASI or a native program on the cluster as if it ran here.
//!
//! The output streams and the exit code belong to the program. So Kiln prints nothing of its own
//! unless it fails, or standard error is a terminal.

mod runs;

use std::{
    io::{self, IsTerminal, Write},
    path::{Component, Path, PathBuf},
    process::ExitCode,
    time::SystemTime,
};

use anyhow::{Context as _, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use kiln_client::{Blob, Client, Error, JobRequest, Joined, Root, Tree};
use kiln_command::{KeptStreams, Known, Settings, without_quote};
use kiln_files::{Dates, LinkedName, LocalPath, Original, Originals};
use kiln_format::hard_links::{TABLE, entries};
use kiln_types::{
    Failure, Handle, JobId, MAX_ENTRYPOINT_BYTES, Object, ObjectKind, Outcome, TaskId,
};
use serde::Serialize;
use serde_json::json;

use self::runs::{Ran, Runs};
use super::{
    hard_links, modes,
    overlaps::Overlaps,
    run::until_interrupted,
    stdin::{self, StdinKind, StoredStdin},
    submit::JobArgs,
    times::{self, Times},
    write_back::write_back,
};
use crate::{
    Context, cluster,
    objects::{upload, upload_noting_links, upload_progress},
    output::{self, Blocking, note},
    watch::live,
};

const READ_BYTES: u64 = 4 << 20;
const LONG_LIST_BYTES: usize = 24 << 10;

#[derive(clap::Args)]
pub struct ExecArgs {
    /// Runs a native Linux program, with this folder or tree as its root file system.
    #[arg(long, value_name = "IMAGE")]
    image: Option<String>,
    /// A native program's working folder. Default: /.
    #[arg(long, value_name = "GUEST", requires = "image")]
    cwd: Option<String>,
    /// How many cores a native program has. Default: 1.
    #[arg(long, value_name = "N", requires = "image", value_parser = clap::value_parser!(u32).range(1..=1024))]
    cores: Option<u32>,
    /// Mounts a folder, a file or a handle at the path GUEST, which defaults to PATH. The original
    /// is changed only if -o leads back to it. May be repeated.
    #[arg(long = "dir", value_name = "PATH[::GUEST]")]
    dirs: Vec<String>,
    /// Sets an environment variable. With no value, passes on this shell's value. May be repeated.
    #[arg(long = "env", value_name = "NAME[=VALUE]")]
    variables: Vec<String>,
    /// Where to write the files that the program makes or changes: /src/a.o goes to OUT/src/a.o.
    /// Nothing there is moved or removed.
    #[arg(short, long, value_name = "OUT")]
    output: Option<PathBuf>,
    /// The program's own name, argv[0]. Default: the name of its file.
    #[arg(long, value_name = "NAME", conflicts_with = "image")]
    argv0: Option<String>,
    /// Which times the program sees on the files that are mounted from this machine.
    #[arg(long, value_enum, default_value_t = Times::Auto)]
    times: Times,
    /// Reuses an earlier result even if it may hold an old date or the same random bytes.
    #[arg(long, value_enum, value_name = "WHOSE", conflicts_with = "no_cache")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "own")]
    cache: Option<Cache>,
    #[command(flatten)]
    options: JobArgs,
    /// A .wasm file or the handle of a stored one, or with --image a program in the image or in a
    /// mount. Then the program's arguments.
    #[arg(required = true, trailing_var_arg = true, value_name = "TOOL [ARG]")]
    command: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Cache {
    /// Only your own result. This is what `--cache` means by itself.
    Own,
    /// Declares that only its inputs' contents matter. All users who declare that share one result.
    Shared,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Mount {
    File(Blob),
    Folder(Tree),
}

pub(super) type CommandResult = kiln_command::CommandResult<Blob, Tree>;

pub async fn exec(context: &Context, args: ExecArgs) -> Result<ExitCode> {
    let command = run_and_deliver(context, args);
    if io::stderr().is_terminal() { command.await } else { output::quietly(command).await }
}

async fn run_and_deliver(context: &Context, mut args: ExecArgs) -> Result<ExitCode> {
    args.place_mounts()?;
    let name = args.name()?;
    let env = args.env()?;
    if context.cluster.is_none() {
        cluster::start_local(context, false).await?;
    }
    let client = args.options.connect(context).await?;
    args.recover()?;
    let mut command = StoredCommand::store(&client, &mut args, name, env).await?;

    let mut runs = Runs::plan(&client, &args, &mut command).await?;
    let Ran { task, joined, code, output } =
        runs.finish(context, &client, &args, &mut command).await?;
    let Runs { stdin, times, .. } = runs;
    if let Some(overlaps) = Overlaps::of(&command.originals) {
        overlaps.check(&client, &output).await?;
    }
    if command.settings.stdin_is_file && stdin.is_some() {
        stdin::leave_at(output.stdin_offset)?;
    }
    deliver(context, &client, &output, &args, command, (&stdin, &times)).await?;
    if let Some(path) = args.unmounted().filter(|_| code != 0 && io::stderr().is_terminal()) {
        note(format!("note: it cannot see {path}, or any file here; try `--dir .::/`"));
    }
    if context.json {
        print_report(task, &joined, code, &output)?;
    }
    // A shell sees only the low eight bits, so a code such as 256 must not turn into success.
    Ok(u8::try_from(code).unwrap_or((code as u8).max(1)).into())
}

/// What is the same each time that the command is submitted.
struct StoredCommand {
    module: Handle,
    name: String,
    words: Vec<String>,
    env: Vec<String>,
    mounts: Vec<(String, Mount)>,
    settings: Settings<Blob>,
    stdin_kind: StdinKind,
    originals: Originals,
    known: Option<Known>,
    /// Whether any mount is written back in place.
    is_in_place: bool,
    began: SystemTime,
}

impl StoredCommand {
    async fn store(
        client: &Client,
        args: &mut ExecArgs,
        name: String,
        mut env: Vec<String>,
    ) -> Result<Self> {
        let began = SystemTime::now();
        let module = async {
            let Some(image) = &args.image else {
                let tool = stored(client, &args.command[0]).await?;
                let is_file = tool.handle.kind == ObjectKind::Blob;
                ensure!(is_file, "the program must be a .wasm file, not a folder");
                return Ok(tool);
            };
            stored_image(client, image).await
        };
        let mounts = try_join_all(args.dirs.iter().map(|dir| mount(client, dir)));
        let (module, mounts) = tokio::try_join!(module, mounts)?;
        let (mut mounts, linked): (Vec<_>, Vec<_>) = mounts.into_iter().unzip();
        let known = match args.image {
            Some(_) => {
                let root = args.follow_links(client, &module, &mut mounts).await?;
                root.known(&args.command, &env, &args.cwd()).await?
            }
            None => Known::wasi_command(&name, &args.command[1..]),
        };
        let is_compile = known.as_ref().is_some_and(Known::is_compile);
        let originals = args.originals(&mounts);
        let places = mounts.iter().map(|it| from_root(&it.0).unwrap_or_default());
        let linked = Vec::from_iter(places.zip(linked));
        let table = hard_links::between(&linked);
        if !table.is_empty() {
            let table = client.store().labelled("hard links").put_tree(entries(table)).await?;
            mounts.push((format!("/{TABLE}"), Mount::Folder(table.object.try_into()?)));
        }
        if args.image.is_some() {
            let table = modes::table(client, &originals, is_compile).await?;
            mounts.extend(table.map(|(path, tree)| (path, Mount::Folder(tree))));
        }
        let stdin_kind = StdinKind::of_this_process();
        let mut words = args.command.clone();
        match args.image {
            Some(_) => mounts.insert(0, ("/".into(), Mount::Folder(module.clone().try_into()?))),
            None => drop(words.remove(0)),
        }
        let is_in_place = args.has_mount_that(&originals, Original::is_in_place);
        let settings = Settings {
            // This also has it say what it left in `/tmp`.
            lists_removals: args.image.is_none()
                && args.has_mount_that(&originals, Original::overlaps),
            // The program cannot tell `/tmp` from the `tmp` of a folder that is mounted at its root.
            keeps_tmp: originals.mounts.iter().any(|it| it.inside == Path::new("")),
            lists_times: !is_compile && (args.image.is_some() || args.output.is_some()),
            cwd: args.cwd(),
            cores: args.cores.unwrap_or(1),
            observes: Overlaps::of(&originals).is_some(),
            more_args: store_if_long(client, &mut words).await?,
            more_env: store_if_long(client, &mut env).await?,
            stdin_is_file: args.image.is_some() && stdin_kind == StdinKind::File,
            repeats_luck: args.cache == Some(Cache::Own) && args.image.is_none(),
            shared: args.is_shared(),
            ..Settings::default()
        };
        Ok(Self {
            module: module.handle,
            name,
            words,
            env,
            mounts,
            settings,
            stdin_kind,
            originals,
            known,
            is_in_place,
            began,
        })
    }

    /// Whether a native program's result is written in place, and does not say which files were read.
    fn lacks_reads(&self, times: &Option<Tree>) -> bool {
        let notes_reads = self.settings.checks_times || times.is_some();
        self.is_in_place && self.module.kind == ObjectKind::Tree && !notes_reads
    }

    async fn store_stdin(&self, client: &Client) -> Result<StoredStdin> {
        match self.settings.stdin_is_file {
            true => StoredStdin::of_file(client).await,
            false => StoredStdin::of_stream(client).await,
        }
    }

    /// Arguments that have their defaults are left off the end, since they are in a result's key.
    fn job(&self, stdin: &Option<StoredStdin>, times: &Option<Tree>) -> Result<JobRequest, Error> {
        let Self { module, name, words, env, mounts, settings, stdin_kind, .. } = self;
        let is_native = module.kind == ObjectKind::Tree;
        // A native program can tell a pipe, a file and /dev/null apart. This flag makes given input a pipe.
        let withholds = stdin.is_none() || (is_native && *stdin_kind == StdinKind::Stream);
        let whole_stdin = stdin.as_ref().and_then(|it| it.whole.clone());
        let stdin = stdin.as_ref().filter(|_| !(is_native && *stdin_kind == StdinKind::Null));
        let stdin = stdin.map(|it| &it.unread);
        let has_lists = settings.more_args.is_some() || settings.more_env.is_some();
        let asks_more = settings.observes
            || settings.lists_removals
            || settings.keeps_tmp
            || settings.lists_times;
        if is_native || settings.repeats_luck || settings.shared || asks_more || has_lists {
            let checks_times = settings.checks_times || is_native && times.is_some();
            let settings = Settings { checks_times, whole_stdin, ..settings.clone() };
            JobRequest::new(*module, name, &(words, env, stdin, mounts, withholds, times, settings))
        } else if times.is_some() {
            JobRequest::new(*module, name, &(words, env, stdin, mounts, withholds, times))
        } else {
            JobRequest::new(*module, name, &(words, env, stdin, mounts, withholds))
        }
    }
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
    /// A node sees whether a WASI program reads a clock or draws random bytes, but not whether a native one does.
    fn may_reuse(&self, known: Option<&Known>) -> bool {
        self.cache.is_some()
            || self.image.is_none()
            || known.is_some_and(|it| it.is_compile() && it.is_repeatable())
    }

    /// Whether any mount is in this relation to the output folder.
    fn has_mount_that(&self, originals: &Originals, is: fn(&Original, &Path) -> bool) -> bool {
        self.output.iter().any(|out| originals.mounts.iter().any(|it| is(it, out)))
    }

    fn is_shared(&self) -> bool {
        self.cache == Some(Cache::Shared)
    }

    /// No two users' files have the same real times, so a result that saw them could not be shared.
    fn needs_real_times(&self, known: Option<&Known>) -> bool {
        known.map_or(!self.is_shared(), |it| self.output.is_some() && it.only_moves())
    }

    fn cwd(&self) -> String {
        Path::new("/").join(self.cwd.as_deref().unwrap_or("/")).to_string_lossy().into()
    }

    /// Checks where each mount goes. A native program's relative paths start at its working folder.
    fn place_mounts(&mut self) -> Result<()> {
        let cwd = PathBuf::from(self.cwd());
        for dir in &mut self.dirs {
            let (source, guest_path) = source_and_guest_path(dir);
            let Some(place) = from_root(&cwd.join(guest_path).to_string_lossy()) else {
                bail!(
                    "a program sees nothing above its working folder, so nothing can be mounted at \
                     {guest_path}; give it a place, as in `--dir {source}::/in`"
                );
            };
            if self.image.is_some() {
                ensure!(
                    place != Path::new(""),
                    "the image is at /, so {source} cannot be; try `--dir {source}::/in --cwd /in`"
                );
                *dir = format!("{source}::/{}", place.display());
            }
        }
        Ok(())
    }

    /// Moves each mount to where the image's symlinks lead its path.
    async fn follow_links<'a>(
        &mut self,
        client: &'a Client,
        image: &Object,
        mounts: &mut [(String, Mount)],
    ) -> Result<Root<'a>> {
        let objects = mounts.iter_mut().map(|(path, mount)| match mount {
            Mount::File(blob) => (path, blob.object().clone()),
            Mount::Folder(tree) => (path, tree.object().clone()),
        });
        let root = Root::mount(client, image.clone(), objects.collect()).await?;
        for (dir, (path, _)) in self.dirs.iter_mut().zip(mounts) {
            *dir = format!("{}::{path}", source_and_guest_path(dir).0);
        }
        Ok(root)
    }

    fn name(&self) -> Result<String> {
        let tool = &self.command[0];
        let of_file = Path::new(tool).file_name().filter(|_| tool.parse::<Handle>().is_err());
        let of_file = of_file.map_or("command".into(), |name| name.to_string_lossy().into());
        let mut name = self.argv0.clone().unwrap_or(of_file);
        if self.image.is_some() {
            name.truncate(name.floor_char_boundary(MAX_ENTRYPOINT_BYTES));
        }
        let advice = "give it a shorter one with --argv0";
        ensure!(name.len() <= MAX_ENTRYPOINT_BYTES, "the program's name is too long; {advice}");
        Ok(name)
    }

    /// If nothing is mounted, the first argument that names a local file. The user probably forgot
    /// `--dir`.
    fn unmounted(&self) -> Option<&String> {
        self.command[1..]
            .iter()
            .find(|word| self.dirs.is_empty() && self.image.is_none() && Path::new(word).exists())
    }

    /// Where `mounts` came from. There is one for each of the `--dir` options.
    fn originals(&self, mounts: &[(String, Mount)]) -> Originals {
        let mut originals = Originals::default();
        for (dir, (guest_path, mount)) in self.dirs.iter().zip(mounts) {
            let (source, inside) =
                (source_and_guest_path(dir).0, from_root(guest_path).unwrap_or_default());
            let object = match mount {
                Mount::File(blob) => blob.object().clone(),
                Mount::Folder(tree) => tree.object().clone(),
            };
            match source.parse::<Handle>() {
                Ok(_) => originals.other_mounts.push(inside),
                Err(_) => originals.mounts.push(Original { inside, path: source.into(), object }),
            }
        }
        originals
    }

    /// The program must not be shown changes that a killed command left half made.
    fn recover(&self) -> io::Result<()> {
        let sources = self.dirs.iter().map(|it| Path::new(source_and_guest_path(it).0));
        sources.chain(self.output.as_deref()).try_for_each(kiln_files::recover)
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

/// Also gives the mount's files that have several names.
async fn mount(client: &Client, dir: &str) -> Result<((String, Mount), Vec<LinkedName>)> {
    let (source, guest_path) = source_and_guest_path(dir);
    let (object, linked) = match source.parse::<Handle>() {
        Ok(handle) => (Object::from(handle), Vec::new()),
        Err(_) => upload_noting_links(client, source.as_ref()).await?,
    };
    let mount = match object.handle.kind {
        ObjectKind::Blob => Mount::File(object.try_into()?),
        ObjectKind::Tree => Mount::Folder(object.try_into()?),
    };
    Ok(((guest_path.into(), mount), linked))
}

/// Returns the object that `source` names: either a handle, or a path, which is uploaded.
async fn stored(client: &Client, source: &str) -> Result<Object> {
    match source.parse::<Handle>() {
        Ok(handle) => Ok(handle.into()),
        Err(_) => Ok(upload(client, source.as_ref()).await?.object),
    }
}

async fn stored_image(client: &Client, source: &str) -> Result<Object> {
    let Ok(handle) = source.parse::<Handle>() else {
        let stored = client.put_image(source.as_ref(), upload_progress()).await;
        return Ok(stored.with_context(|| format!("cannot store {source}"))?.object);
    };
    let image = Object::from(handle);
    ensure!(
        image.handle.kind == ObjectKind::Tree,
        "an image is a folder or a tree's handle; `kiln image import` makes one of an archive"
    );
    Ok(image)
}

/// Moves a list that is too long for a spec into a blob.
async fn store_if_long(client: &Client, list: &mut Vec<String>) -> Result<Option<Blob>> {
    let text = String::from_iter(list.iter().flat_map(|it| [it, "\0"]));
    if text.len() <= LONG_LIST_BYTES {
        return Ok(None);
    }
    list.clear();
    Ok(Some(client.put_bytes(text).await?))
}

async fn real_times(client: &Client, args: &ExecArgs) -> Result<Tree> {
    let mount = |(source, guest_path): (&str, &str)| {
        let local = source.parse::<Handle>().is_err().then(|| client.local_path(source.as_ref()));
        Some((from_root(guest_path)?, local))
    };
    let mounts = args.dirs.iter().map(|dir| source_and_guest_path(dir)).filter_map(mount);
    times::store(client, mounts.collect(), stdin::metadata().filter(|_| args.image.is_some())).await
}

async fn run(
    context: &Context,
    client: &Client,
    job: &JobRequest,
    times: Option<&Tree>,
    trials: &[JobId],
) -> Result<(TaskId, Joined)> {
    let wait = async |task| {
        for &trial in trials {
            // One that stays is shown as failed, behind this job.
            _ = client.delete(trial).await;
        }
        let joined = if io::stderr().is_terminal() {
            live::follow_quietly(client, task).await?
        } else {
            client.join(task).await?
        };
        if let (Outcome::Failed(failure), Some(log)) = (&joined.outcome, &joined.log)
            && !context.json
            && show_kept_streams(client, log).await.is_ok()
        {
            bail!(Error::Failed(without_quote(Failure::clone(failure)).into()));
        }
        joined.payload()?;
        Ok(joined)
    };
    until_interrupted(client, times::submit(client, job, times), false, |_| (), wait).await
}

/// Prints what a program had printed when it exceeded a limit.
async fn show_kept_streams(client: &Client, log: &Object) -> Result<()> {
    let log = match kiln_store::inline_log_bytes(log) {
        Some(bytes) => bytes.clone(),
        None => client.store().read(log, 0..log.handle.len_bytes).await?,
    };
    let streams = KeptStreams::from_log(&log).context("the log is not a command's")?;
    _ = Blocking(io::stdout()).write_all(streams.stdout);
    Ok(Blocking(io::stderr()).write_all(streams.stderr)?)
}

async fn deliver(
    context: &Context,
    client: &Client,
    output: &CommandResult,
    args: &ExecArgs,
    command: StoredCommand,
    (stdin, times): (&Option<StoredStdin>, &Option<Tree>),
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
    let is_image_dated = times.is_some() && args.image.is_some();
    let had_input =
        stdin.as_ref().is_some_and(|it| it.unread.handle().len_bytes > 0 || it.whole.is_some());
    let mounts = command.originals.mounts.iter().map(|it| client.local_path(&it.path));
    let module = client.local_path(args.image.as_ref().unwrap_or(&args.command[0]).as_ref());
    let others = [LocalPath { honours_ignore_files: false, ..module }, "/dev/stdin".into()];
    let inputs = mounts.chain(others).collect();
    let dates = Dates { began: Some(command.began), is_image_dated, inputs, ..Dates::default() };
    write_back(client, output, folder, command.originals, dates, args.image.is_some(), had_input)
        .await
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
