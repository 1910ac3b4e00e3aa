//! The `kiln` command. Results go to standard output, and progress to standard error.

mod bench;
mod cluster;
mod context;
mod errors;
mod jobs;
mod log_limit;
mod module;
mod new;
mod ninja;
mod node;
mod objects;
mod operate;
mod output;
mod process;
mod python;
mod signals;
mod units;
mod watch;

use std::{ffi::OsString, io::Write, process::ExitCode};

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use context::Context;
use futures::TryFutureExt;
use jobs::{delete, exec, join, rerun, run, submit};
use objects::{pins, quota};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use watch::TaskSelector;

/// glibc's allocator returns large buffers to the kernel at once, and faulting them in again slows
/// transfers.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs async code across a build farm, with each task in a sandbox near its data.
#[derive(Parser)]
#[command(name = "kiln", version = version())]
struct Cli {
    #[command(subcommand)]
    command: CliCommand,
    #[command(flatten)]
    context: Context,
}

#[derive(Subcommand)]
enum CliCommand {
    /// Makes a project of tasks, ready to test and run.
    New(new::NewArgs),
    /// Builds a project into a module, and lists its entrypoints.
    Build(module::BuildArgs),
    /// Runs a WASI program on the cluster, with its streams and exit code as if it ran here.
    Exec(exec::ExecArgs),
    /// Builds a Ninja project, such as CMake or Meson has configured, with the cluster's help.
    Ninja(ninja::NinjaArgs),
    /// Shows the cluster's health, nodes, capacity, waiting tasks and under-replicated packs.
    Status(operate::status::StatusArgs),
    #[command(flatten)]
    Client(ClientCommand),
    /// Runs one node until it is stopped. On SIGTERM it first hands its work to other nodes.
    Node(node::NodeArgs),
    /// Prints a shell completion script. Load it with `source <(kiln completions bash)`.
    Completions {
        /// The shell that the script is for.
        shell: clap_complete::Shell,
    },
    /// Compiles a module for a node, in a process of its own.
    #[command(name = node::COMPILE_COMMAND, hide = true)]
    Compile {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        args: Vec<OsString>,
    },
    /// Starts a node's native commands, and kills them if their leases end.
    #[command(name = kiln_node::NATIVE_HELPER_COMMAND, hide = true)]
    NativeHelper,
}

#[derive(Subcommand)]
enum ClientCommand {
    /// Builds a project, runs a job, and fetches its outputs. Starts a local cluster if none is configured.
    Run(run::RunArgs),
    /// Starts a job and prints its id. The job goes on after this returns.
    Submit(submit::SubmitArgs),
    /// Waits for a job or a task, and prints its result.
    Join {
        /// A job's id, NAME or USER:NAME, with /NUMBER for one task.
        task: TaskSelector,
    },
    /// Cancels a job or a task, and all its descendants.
    Cancel {
        /// A job's id, NAME or USER:NAME, with /NUMBER for one task.
        task: TaskSelector,
    },
    /// Runs one task again as a job of its own, with the same module and arguments.
    Rerun {
        /// JOB/KEY, or JOB/NUMBER as `kiln tasks` lists it.
        task: TaskSelector,
    },
    /// Changes a running job's rank among its user's jobs.
    Priority(operate::settings::PriorityArgs),
    /// Deletes finished jobs, which frees their storage and their keys.
    Delete(delete::DeleteArgs),
    #[command(flatten)]
    Watch(watch::WatchCommand),
    /// Stores a file or a folder, and prints its handle.
    ///
    /// Of permissions, only the executable bit of a folder's files is stored.
    Put(objects::PutArgs),
    /// Lists a job's outputs, or a stored folder.
    Ls(objects::ls::LsArgs),
    /// Downloads a job's outputs, or a stored file or folder. If that fails, it leaves nothing behind.
    ///
    /// New files and folders get what your umask allows, even if the originals were private.
    Get(objects::GetArgs),
    /// Makes root file systems for native programs.
    #[command(subcommand)]
    Image(objects::image::ImageCommand),
    /// Keeps a job from expiring, or an object from being garbage-collected. `put` pins what it stores for a day.
    Pin(pins::PinArgs),
    /// Removes your pin on a job or an object; an operator removes everyone's. The object is collected some
    /// minutes after no pin or job refers to it.
    Unpin {
        /// A handle or a job, as `kiln pins` lists it.
        #[arg(value_name = "WHAT")]
        target: pins::PinTarget,
    },
    /// Lists what you have put or pinned, with sizes and dates. An operator sees everyone's pins.
    Pins,
    /// Shows what each user stores, and their quota. Users see only their own.
    ///
    /// PINNED is uploads and pins, which `kiln unpin` frees. FINISHED is finished jobs with their logs and
    /// outputs, which `kiln delete` frees. RUNNING is live jobs' arguments and results. RECENT is new data
    /// and garbage, which is sorted out within minutes.
    ///
    /// A row such as `ada+inherited` is data that others stored, and that only Ada's live jobs still need.
    /// It is outside her quota. All operators' data is charged to `operator`.
    Usage,
    /// Sets a user's storage quota. Needs an operator's credential.
    Quota(quota::QuotaArgs),
    /// Shows or sets how many tasks that need a licence, or anything else by name, may be alive at once.
    Limit(operate::settings::LimitArgs),
    /// Shows or sets users' weights and priorities. Setting them needs an operator's credential.
    FairShare(operate::settings::ShareArgs),
    /// Shows how full each node's store is, and whether any pack is under-replicated.
    Storage {
        /// Lists instead the pins and jobs that `cluster remove --abandon-data` has harmed. For operators.
        #[arg(long)]
        abandoned: bool,
    },
    /// Shows the audit log: who did what to credentials, quotas, nodes and other users' jobs. For
    /// operators.
    Audit(operate::audit::AuditArgs),
    /// Prints the cluster's metrics for Prometheus. `kiln web` serves the same at /metrics.
    Metrics,
    /// Makes, starts and stops clusters.
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Measures a cluster.
    #[command(subcommand)]
    Bench(bench::BenchCommand),
    /// Answers one request of Kiln's Python package.
    #[command(subcommand, hide = true)]
    PythonClient(python::client::Request),
}

fn main() {
    let code = run_command();
    _ = output::Blocking(std::io::stdout()).flush();
    // An `ExitCode` does not tell its number.
    signals::exit((0..=u8::MAX).find(|it| ExitCode::from(*it) == code).unwrap_or(1).into())
}

fn run_command() -> ExitCode {
    let Cli { command, context } =
        Cli::try_parse_from(ninja::arguments()).unwrap_or_else(|error| {
            jobs::parse_with_numbers(std::env::args_os()).unwrap_or_else(|| error.exit())
        });
    let former_limit = raise_open_file_limit();
    let succeeded = |()| ExitCode::SUCCESS;
    let result = match command {
        CliCommand::New(args) => new::new(&context, args).map(succeeded),
        CliCommand::Build(args) => module::build(&context, args).map(succeeded),
        CliCommand::Exec(args) => run_client(&context, exec::exec(&context, args)),
        CliCommand::Ninja(args) => run_client(&context, ninja::ninja(&context, args, former_limit)),
        CliCommand::Status(args) => run_client(&context, operate::status::show(&context, args)),
        CliCommand::Client(command) => {
            run_client(&context, command.run(&context).map_ok(succeeded))
        }
        CliCommand::Node(args) => node::run(args).map(succeeded),
        CliCommand::Completions { shell } => print_completions(shell).map(succeeded),
        CliCommand::Compile { args } => Ok(kiln_sandbox::compile_main(args)),
        CliCommand::NativeHelper => Ok(kiln_native::helper_main()),
    };
    result.unwrap_or_else(|error| errors::report(&error, None, context.json))
}

/// Runs a command that talks to a cluster. If it fails because a shard has no quorum, this asks the
/// replicas why.
fn run_client(
    context: &Context,
    command: impl Future<Output = Result<ExitCode>>,
) -> Result<ExitCode> {
    block_on(async {
        Ok(match command.await {
            Ok(code) => code,
            Err(error) => {
                errors::report(&error, errors::outage_behind(context, &error).await, context.json)
            }
        })
    })
}

impl ClientCommand {
    async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Run(args) => run::run(context, args).await,
            Self::Submit(args) => submit::submit(context, args).await,
            Self::Join { task } => {
                let client = context.connect().await?;
                join::join(context, &client, task.resolve(&client).await?).await
            }
            Self::Watch(command) => command.run(context).await,
            Self::Cancel { task } => submit::cancel(context, task).await,
            Self::Rerun { task } => rerun::rerun(context, task).await,
            Self::Delete(args) => delete::delete(context, args).await,
            Self::Put(args) => objects::put(context, args).await,
            Self::Ls(args) => objects::ls::list(context, args).await,
            Self::Get(args) => objects::get(context, args).await,
            Self::Image(command) => command.run(context).await,
            Self::Pin(args) => pins::pin(context, args).await,
            Self::Unpin { target } => pins::unpin(context, target).await,
            Self::Pins => pins::list(context).await,
            Self::Priority(args) => operate::settings::priority(context, args).await,
            Self::Limit(args) => operate::settings::limit(context, args).await,
            Self::FairShare(args) => operate::settings::share(context, args).await,
            Self::Usage => quota::usage(context).await,
            Self::Quota(args) => quota::set(context, args).await,
            Self::Storage { abandoned: false } => operate::storage::show(context).await,
            Self::Storage { abandoned: true } => operate::abandoned::list(context).await,
            Self::Audit(args) => operate::audit::show(context, args).await,
            Self::Metrics => operate::metrics::show(context).await,
            Self::Cluster(command) => command.run(context).await,
            Self::Bench(command) => command.run(context).await,
            Self::PythonClient(request) => python::client::run(context, request).await,
        }
    }
}

fn version() -> &'static str {
    format!("{} (wire version {})", env!("CARGO_PKG_VERSION"), kiln_net::WIRE_VERSION).leak()
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    // Given standard output itself, the generator would panic if that were a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "kiln", &mut script);
    Ok(output::Blocking(std::io::stdout()).write_all(&script)?)
}

fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(command);
    // A read of standard input may still be blocked.
    runtime.shutdown_background();
    result
}

/// The usual soft limit of 1,024 is too low for a leader of 1,000 nodes. Returns the former limit,
/// if it was lower.
fn raise_open_file_limit() -> Option<u64> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    current.filter(|_| current != maximum)
}
