//! `kiln ninja`: builds a Ninja project on the cluster. `kiln_build` does the work.

mod progress;

use std::{
    ffi::OsString,
    fs,
    os::unix::{fs::symlink, process::CommandExt},
    path::{Path, PathBuf, absolute},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context as _, Result, bail, ensure};
use futures::future::join_all;
use kiln_build::{Build, Counts, Options, PROGRAM_NAME};
use kiln_client::Client;
use kiln_types::JobId;
use progress::Progress;
use serde_json::json;
use tokio::{sync::OnceCell, time::timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    Context,
    context::state_dir,
    errors::Fields,
    jobs::run::CANCEL_PATIENCE,
    output::{self, note},
    signals::{self, Signals},
};

/// The release of Ninja whose build files this reads. Generators choose features by it.
const NINJA_VERSION: &str = "1.13.0";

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
    /// Lists the steps that may be stale, and runs nothing.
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
    /// Has no effect. It is accepted because Ninja has it.
    #[arg(short, short_alias = 'w', value_name = "MODE", hide = true)]
    debug: Vec<String>,
    /// The root file system of the steps: a folder, or a tree's handle. Default: this machine's.
    #[arg(long, env = "KILN_NINJA_IMAGE")]
    image: Option<String>,
    /// Shows the steps one more folder or file, at its own path. May be repeated.
    #[arg(long = "dir", value_name = "PATH")]
    dirs: Vec<PathBuf>,
    /// Sets an environment variable. With no value, passes on this shell's value. May be repeated.
    #[arg(long = "env", value_name = "NAME[=VALUE]")]
    variables: Vec<String>,
    /// Shows the steps the folder DIR at PATH, so that checkouts in different places share results.
    /// Outputs that record their sources' paths then have PATH.
    #[arg(long, env = "KILN_NINJA_MAP_PATH", value_name = "DIR::PATH")]
    map_path: Option<String>,
    /// Runs the steps of this rule, or the one with this output, on this machine. May be repeated.
    #[arg(long, value_name = "NAME")]
    local: Vec<String>,
    /// Runs every stale step, and reuses no result from the cluster.
    #[arg(long)]
    no_cache: bool,
    /// Prints the release of Ninja that this can stand in for.
    #[arg(long)]
    version: bool,
    /// Prints the path of an executable that is `kiln ninja`, for CMAKE_MAKE_PROGRAM or NINJA.
    #[arg(long)]
    make_program: bool,
    /// Runs one of Ninja's tools, such as `clean`. All that follows is for the tool.
    #[arg(short, num_args = 1.., allow_hyphen_values = true, value_name = "TOOL")]
    tool: Vec<String>,
    /// What to build. Default: the build file's defaults.
    #[arg(value_name = "TARGET")]
    targets: Vec<String>,
}

/// This process's arguments, with `ninja` put in if it was started under [`PROGRAM_NAME`].
pub fn arguments() -> Vec<OsString> {
    let mut args = Vec::from_iter(std::env::args_os());
    if args.first().is_some_and(|it| Path::new(it).ends_with(PROGRAM_NAME)) {
        args.splice(..1, ["kiln".into(), "ninja".into()]);
    }
    args
}

pub async fn ninja(context: &Context, args: NinjaArgs) -> Result<()> {
    if args.version {
        return output::line(NINJA_VERSION);
    } else if args.make_program {
        return output::line(make_program()?.display());
    }
    let options = args.options(context)?;
    if let Some((tool, words)) = args.tool.split_first() {
        return run_tool(&options, tool, &[words, &args.targets].concat());
    }
    let (progress, interrupt) = (Progress::new(&args, context.json), CancellationToken::new());
    let tell = |event: kiln_build::Event| progress.show(event);
    let mut build = Build::new(&options, &tell, interrupt.clone())?;
    tokio::spawn(heed(Signals::catch()?, interrupt, build.is_ctrl_c.clone()));
    let client = OnceCell::new();
    let connect = async || {
        match context.connect().await {
            // Only an operator decides that a cluster runs native programs, so none is started here.
            Err(kiln_client::Error::NotConfigured) => bail!(
                "no cluster is running; set KILN_CLUSTER, or start one with `kiln cluster up --native`"
            ),
            connected => Ok(connected?),
        }
    };
    let outcome = build.run(async || client.get_or_try_init(&connect).await.cloned()).await;
    let Counts { job, steps, ran, reused } = build.counts();
    let tasks_reused = match outcome {
        Ok(()) => tasks_reused(client.get(), &progress.jobs()).await,
        Err(_) => None,
    };
    progress.finish(outcome.is_ok().then_some(build.counts()), tasks_reused);
    // The process is about to end, and a large build's tables take a while to free.
    std::mem::forget(build);
    let fields = json!({
        "job": job.map(|it| it.to_string()), "steps": steps, "ran": ran, "reused": reused,
        "tasks_reused": tasks_reused,
    });
    match outcome {
        Ok(()) if context.json => output::line(fields),
        Ok(()) => Ok(()),
        Err(error) => Err(unwrap_cluster_error(error).context(Fields("the build stopped", fields))),
    }
}

/// The cluster's own count, which `kiln jobs` and the page show too. A build that is done does not
/// wait for a cluster that has gone since.
async fn tasks_reused(client: Option<&Client>, jobs: &[JobId]) -> Option<u64> {
    const PATIENCE: Duration = Duration::from_secs(5);
    let count = async |job: &JobId| Some(client?.join(job.root()).await.ok()?.counts.reused);
    timeout(PATIENCE, join_all(jobs.iter().map(count))).await.ok()?.into_iter().sum()
}

/// The client's own error is what gives a report its code, and its advice about an outage.
fn unwrap_cluster_error(error: anyhow::Error) -> anyhow::Error {
    match error.downcast() {
        Ok(kiln_build::Error::Cluster(error)) => error.into(),
        Ok(error) => error.into(),
        Err(error) => error,
    }
}

async fn heed(mut signals: Signals, interrupt: CancellationToken, is_ctrl_c: Arc<AtomicBool>) {
    is_ctrl_c.store(signals.next_is_ctrl_c().await, Relaxed);
    note("cancelling; press Ctrl-C again to leave without waiting");
    interrupt.cancel();
    futures::future::join(tokio::time::sleep(CANCEL_PATIENCE), signals.next()).await;
    note("error: the job may still run; try `kiln jobs`, and then `kiln cancel`");
    signals::exit(1);
}

impl NinjaArgs {
    fn options(&self, context: &Context) -> Result<Options> {
        let from_variable = std::env::var_os("KILN_NINJA_DIRS").unwrap_or_default();
        let more_dirs = std::env::split_paths(&from_variable).filter(|it| it != Path::new(""));
        let dirs = self.dirs.iter().cloned().chain(more_dirs).map(|it| text(absolute(it)?));
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let private = [context.cluster.clone(), context.credential.clone(), state_dir()];
        Ok(Options {
            folder: self.folder.clone(),
            file: self.file.clone(),
            targets: self.targets.clone(),
            max_failures: self.max_failures.try_into().unwrap_or(0),
            is_dry_run: self.dry_run,
            never_reuses: self.no_cache,
            image: self.image.clone(),
            dirs: dirs.collect::<Result<_>>()?,
            variables: self.variables.clone(),
            mapping: self.map_path.as_deref().map(mapping).transpose()?,
            local: self.local.clone(),
            local_jobs: self.jobs.filter(|&it| it > 0).unwrap_or(core_count),
            spares_stdout: context.json,
            strategy: kiln_build::Strategy::Auto,
            remote: Vec::new(),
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
