//! `kiln ninja`: builds a Ninja project with the cluster's help. `kiln_build` does the work.

mod progress;
mod record;

use std::{
    ffi::OsString,
    fs,
    os::unix::{fs::symlink, process::CommandExt},
    path::{Path, PathBuf, absolute},
    process::{Command, ExitCode},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, bail, ensure};
use futures::FutureExt;
use kiln_build::{Build, Counts, Error, Options, PROGRAM_NAME};
use kiln_client::Client;
use kiln_types::{Failure, FailureKind, JobId};
use progress::Progress;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::{
    Context,
    context::state_dir,
    errors::{self, Fields},
    jobs::options::JobOptionArgs,
    output::{self, note},
    signals::{self, Signals},
};

/// What Ninja exits with after Ctrl-C.
const INTERRUPTED_CODE: u8 = 130;
/// A transfer that stalls for this long is given up, if its steps can run here instead.
const MAX_STALL: Duration = Duration::from_secs(20);
/// The release of Ninja whose build files this reads. Generators choose features by it.
const NINJA_VERSION: &str = "1.13.0";

/// What `--list-files` says of its own limits.
const UNFORESEEN: &str = "this list cannot foresee a file that a step first asks for as it runs, such as an \
    include that no depfile has named yet, or a script's module. Such a file is sent too, but only if it is \
    not private, and Git tracks it or --upload or --dir names it";

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct NinjaArgs {
    /// The build folder.
    #[arg(short = 'C', default_value = ".", value_name = "DIR")]
    folder: PathBuf,
    /// The build file, from the build folder.
    #[arg(short, default_value = "build.ninja")]
    file: String,
    /// Keeps going until N steps have failed. 0 is no limit.
    #[arg(short = 'k', default_value_t = 1, value_name = "N", allow_negative_numbers = true)]
    max_failures: i32,
    /// Lists the stale steps, and runs nothing.
    #[arg(short = 'n')]
    dry_run: bool,
    /// Shows each step's whole command.
    #[arg(short, long)]
    verbose: bool,
    /// Shows no progress, only what steps print.
    #[arg(long)]
    quiet: bool,
    /// How many steps may run at once on this machine. The cluster is not limited by it.
    #[arg(short, value_name = "N")]
    jobs: Option<usize>,
    /// Has no effect. It is accepted because Ninja has it.
    #[arg(short, value_name = "N")]
    load: Option<f64>,
    /// `-d explain` says why each step is stale. Ninja's other modes are accepted, and have no effect.
    #[arg(short, short_alias = 'w', value_name = "MODE")]
    debug: Vec<String>,
    /// The root file system of steps on the cluster: a folder, or a tree's handle. Default: this machine's.
    #[arg(long, env = "KILN_NINJA_IMAGE")]
    image: Option<String>,
    /// Sends one more folder or file to the cluster. May be repeated.
    #[arg(long = "dir", value_name = "PATH")]
    dirs: Vec<PathBuf>,
    /// Uploads the files that match this glob, although Git does not track them. It counts from the build
    /// folder and from the project's top, as in .gitignore. '**' is every file that a step needs, apart from
    /// private ones. May be repeated, or be a line of `.kiln-remote`.
    #[arg(long = "upload", env = "KILN_NINJA_UPLOAD", value_name = "PATTERN")]
    uploads: Vec<String>,
    /// Sets a variable for steps on the cluster. With no value, passes on this shell's value. May be repeated.
    #[arg(long = "env", value_name = "NAME[=VALUE]")]
    variables: Vec<String>,
    /// Lets the steps that --remote names go to the cluster without the variables that are not sent. A project
    /// can put this line in `.kiln-remote`.
    #[arg(long, env = "KILN_NINJA_DROP_ENV", value_parser = clap::builder::FalseyValueParser::new())]
    drop_env: bool,
    /// Shares compiles with checkouts at other paths. `__FILE__` is then relative to the build folder.
    /// A project can put this line in `.kiln-remote`.
    #[arg(long)]
    share: bool,
    /// Shows the steps the folder DIR at PATH, so that checkouts in different places share results.
    /// Outputs that record their sources' paths then have PATH.
    #[arg(long, env = "KILN_NINJA_MAP_PATH", value_name = "DIR::PATH")]
    map_path: Option<String>,
    /// Keeps on this machine the steps whose rule, program or output matches this glob. May be repeated.
    #[arg(long, value_name = "PATTERN")]
    local: Vec<String>,
    /// Besides compiles, links and archives, allows on the cluster the steps whose rule, program or
    /// output matches this glob. May be repeated. A project can list these in `.kiln-remote`.
    #[arg(long, value_name = "PATTERN")]
    remote: Vec<String>,
    /// When the steps that are allowed on the cluster go there.
    #[arg(long, env = "KILN_NINJA_STRATEGY", default_value = "auto")]
    strategy: Strategy,
    /// Says why each step that fell back, or was kept from the cluster, ran on this machine.
    #[arg(long)]
    explain: bool,
    /// Prints the files that the targets' steps would send to the cluster, and runs nothing.
    #[arg(long)]
    list_files: bool,
    /// Runs every stale step, and reuses no result from the cluster.
    #[arg(long)]
    no_cache: bool,
    /// Declares that only their files' contents matter to the steps that --remote names. All users who
    /// declare that share their results. A project can put this line in `.kiln-remote`.
    #[arg(long, value_parser = ["shared"], value_name = "shared", conflicts_with = "no_cache")]
    cache: Option<String>,
    #[command(flatten)]
    job: JobOptionArgs,
    /// Prints the release of Ninja that this can stand in for.
    #[arg(long)]
    version: bool,
    /// Prints the path of an executable that is `kiln ninja`, for CMAKE_MAKE_PROGRAM or NINJA.
    #[arg(long)]
    make_program: bool,
    /// Tells the cluster that this job's build has succeeded. A build that could not starts this.
    #[arg(long, hide = true, value_name = "JOB")]
    report_success: Option<JobId>,
    /// Runs one of Ninja's tools, such as `clean`. All that follows is for the tool.
    #[arg(short, num_args = 1.., allow_hyphen_values = true, value_name = "TOOL")]
    tool: Vec<String>,
    /// What to build. Default: the build file's defaults.
    #[arg(value_name = "TARGET")]
    targets: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Strategy {
    /// When there is more work than this machine can run at once.
    Auto,
    /// Always, even where this machine would be quicker.
    Remote,
    /// Never.
    Local,
}

/// This process's arguments, with `ninja` put in if it was started under [`PROGRAM_NAME`].
pub fn arguments() -> Vec<OsString> {
    let mut args = Vec::from_iter(std::env::args_os());
    if args.first().is_some_and(|it| Path::new(it).ends_with(PROGRAM_NAME)) {
        args.splice(..1, ["kiln".into(), "ninja".into()]);
    }
    args
}

/// `open_file_limit` is the user's own limit, if this process has raised it.
pub async fn ninja(
    context: &Context,
    args: NinjaArgs,
    open_file_limit: Option<u64>,
) -> Result<ExitCode> {
    let options = || anyhow::Ok(Options { open_file_limit, ..args.options(context)? });
    if args.version {
        output::line(NINJA_VERSION)?;
    } else if let Some(job) = args.report_success {
        record::report_success(context, job).await?;
    } else if args.make_program {
        output::line(make_program()?.display())?;
    } else if let Some((tool, words)) = args.tool.split_first() {
        run_tool(&options()?, tool, &[words, &args.targets].concat())?;
    } else if args.list_files {
        list_files(context, &Options { is_dry_run: true, ..options()? })?;
    } else {
        return build(context, &args, &options()?).await;
    }
    Ok(ExitCode::SUCCESS)
}

async fn build(context: &Context, args: &NinjaArgs, options: &Options) -> Result<ExitCode> {
    let (progress, (interrupter, interrupt)) =
        (Progress::new(args, context.json), watch::channel(None));
    let tell = |event: kiln_build::Event| progress.show(event);
    let mut build = Build::new(options, &tell, interrupt)?;
    if let Some(due) = options.due {
        tokio::spawn(interrupt_at(due, interrupter.clone()));
    }
    tokio::spawn(heed(Signals::catch()?, interrupter));
    let mut for_farm = context.clone();
    if options.image.is_none() {
        for_farm.timeout = context.timeout.min(MAX_STALL);
    }
    let outcome = build.run(connect(&for_farm).boxed_local()).await;
    let counts = build.counts();
    // The process is about to end, and a large build's tables take a while to free.
    std::mem::forget(build);
    progress.finish(counts, outcome.is_ok());
    let fields = to_json(counts, outcome.is_ok());
    let Err(error) = outcome else {
        let recorded = record::check(context, counts, options.job.name.as_deref());
        recorded.with_context(|| Fields("the build succeeded", fields.clone()))?;
        context.json.then(|| output::line(fields)).transpose()?;
        return Ok(ExitCode::SUCCESS);
    };
    let code = match error {
        Error::StepsFailed { code, .. } => Some(code),
        Error::Interrupted => Some(INTERRUPTED_CODE),
        _ => None,
    };
    let error: anyhow::Error = match error {
        Error::Cluster(error) => error.into(),
        Error::Late => {
            let failure = Failure::new(FailureKind::Deadline, error.to_string());
            kiln_client::Error::Failed(failure.into()).into()
        }
        error => error.into(),
    };
    let error = error.context(Fields("the build stopped", fields));
    let usual_code = errors::report(&error, None, context.json);
    Ok(code.map_or(usual_code, ExitCode::from))
}

fn to_json(counts: Counts, has_succeeded: bool) -> Value {
    json!({
        "job": counts.job.map(|it| it.to_string()),
        "steps": counts.steps,
        "ran": counts.ran_here + counts.ran_on_farm,
        "reused": counts.up_to_date + counts.reused_on_farm,
        "remote": counts.ran_on_farm + counts.reused_on_farm,
        "fell_back": counts.fell_back,
        "tasks_reused": has_succeeded.then_some(counts.reused_on_farm),
    })
}

/// An error is the reason why steps fall back.
async fn connect(context: &Context) -> Result<Client, String> {
    context.connect().await.map_err(|error| match error {
        // Only an operator decides that a cluster runs native programs, so none is started here.
        kiln_client::Error::NotConfigured => {
            "no cluster is running; set KILN_CLUSTER, or start one with `kiln cluster up --native`"
                .into()
        }
        error => error.to_string(),
    })
}

async fn interrupt_at(due: Instant, interrupter: watch::Sender<Option<Signal>>) {
    tokio::time::sleep_until(due.into()).await;
    interrupter.send_replace(Some(Signal::TERM));
}

async fn heed(mut signals: Signals, interrupter: watch::Sender<Option<Signal>>) {
    interrupter.send_replace(Some(signals.next_for_child().await));
    note("cancelling; press Ctrl-C again to leave without waiting");
    signals.next().await;
    note("error: steps may still run; for those on the cluster, try `kiln jobs` and `kiln cancel`");
    signals::exit(INTERRUPTED_CODE.into());
}

fn list_files(context: &Context, options: &Options) -> Result<()> {
    let tell = |event: kiln_build::Event| {
        if let kiln_build::Event::Warning(text) = event {
            note(format!("warning: {text}"));
        }
    };
    let files = Build::new(options, &tell, watch::channel(None).1)?.files_to_send()?;
    if context.json {
        return output::line(json!({ "files": files, "unforeseen": UNFORESEEN }));
    }
    files.iter().try_for_each(|it| output::line(output::for_stdout(it)))?;
    note(format!("note: {UNFORESEEN}"));
    Ok(())
}

impl NinjaArgs {
    fn options(&self, context: &Context) -> Result<Options> {
        let from_variable = std::env::var_os("KILN_NINJA_DIRS").unwrap_or_default();
        let more_dirs = std::env::split_paths(&from_variable).filter(|it| it != Path::new(""));
        let dirs = self.dirs.iter().cloned().chain(more_dirs).map(|it| text(absolute(it)?));
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let private = [context.cluster.clone(), context.credential.clone(), state_dir()];
        let makeflags =
            std::env::var("MAKEFLAGS").ok().filter(|_| self.jobs.is_none() && !self.dry_run);
        // A dry run makes no job.
        let job = if self.dry_run { Default::default() } else { self.job.to_options() };
        Ok(Options {
            folder: self.folder.clone(),
            file: self.file.clone(),
            targets: self.targets.clone(),
            max_failures: self.max_failures.try_into().unwrap_or(0),
            is_dry_run: self.dry_run,
            declares_shared: self.cache.is_some(),
            never_reuses: self.no_cache,
            image: self.image.clone(),
            dirs: dirs.collect::<Result<_>>()?,
            // An option replaces the variable, but must not send what that holds back.
            uploads: self
                .uploads
                .iter()
                .cloned()
                .chain(std::env::var("KILN_NINJA_UPLOAD").ok().filter(|it| it.starts_with('!')))
                .collect(),
            variables: self.variables.clone(),
            drops_variables: self.drop_env,
            mapping: self.map_path.as_deref().map(mapping).transpose()?,
            shares: self.share,
            local: self.local.clone(),
            // These are Ninja's defaults.
            local_jobs: match self.jobs {
                Some(0) => usize::MAX,
                Some(count) => count,
                None if core_count <= 2 => core_count + 1,
                None => core_count + 2,
            },
            makeflags: makeflags.unwrap_or_default(),
            open_file_limit: None,
            spares_stdout: context.json,
            strategy: match self.strategy {
                Strategy::Auto => kiln_build::Strategy::Auto,
                Strategy::Remote => kiln_build::Strategy::Remote,
                Strategy::Local => kiln_build::Strategy::Local,
            },
            remote: self.remote.clone(),
            due: job.deadline.and_then(|it| Instant::now().checked_add(it)),
            job,
            private: private.into_iter().flatten().collect(),
        })
    }
}

fn text(path: PathBuf) -> Result<String> {
    path.to_str().map(String::from).with_context(|| format!("{} is not UTF-8", path.display()))
}

fn mapping(argument: &str) -> Result<(String, String)> {
    let advice = "--map-path takes a folder and an absolute path, as in `--map-path .::/src`";
    let (folder, path) = argument.split_once("::").context(advice)?;
    let folder = text(fs::canonicalize(folder).with_context(|| format!("cannot map {folder}"))?)?;
    let path = path.trim_end_matches('/');
    let is_plain = path.split('/').skip(1).all(|it| !matches!(it, "" | "." | ".."));
    let is_one_word = path.chars().all(|it| it.is_alphanumeric() || "/._-+".contains(it));
    ensure!(path.starts_with('/') && is_plain && is_one_word && folder != "/", advice);
    Ok((folder, path.into()))
}

fn run_tool(options: &Options, tool: &str, words: &[String]) -> Result<()> {
    if let Some(printed) = kiln_build::tools::run(options, tool, words)? {
        return printed.strip_suffix('\n').map_or(Ok(()), output::line);
    }
    let mut ninja = Command::new("ninja");
    ninja.current_dir(&options.folder).args(options.is_dry_run.then_some("-n"));
    let error = ninja.args(["-f", &options.file, "-t", tool]).args(words).exec();
    bail!("only Ninja has `-t {tool}` in this form, and it cannot be started: {error}")
}

/// Makes a symlink to this program that has [`PROGRAM_NAME`].
fn make_program() -> Result<PathBuf> {
    let folder = state_dir().context("there is no home folder")?.join("bin");
    fs::create_dir_all(&folder)?;
    let program = std::env::current_exe()?;
    let link = tempfile::Builder::new().make_in(&folder, |path| symlink(&program, path))?;
    link.persist(folder.join(PROGRAM_NAME))?;
    Ok(folder.join(PROGRAM_NAME))
}
