//! The `kiln` command. Results go to standard output, and progress to standard error.

mod bench;
mod cluster;
mod context;
mod jobs;
mod module;
mod new;
mod node;
mod objects;
mod operate;
mod output;
mod units;
mod watch;

use std::{ffi::OsString, process::ExitCode};

use anyhow::Result;
use clap::{Parser, Subcommand};
use context::Context;
use jobs::{join, run, submit};
use kiln_types::Handle;
use objects::pins;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use watch::Target;

/// glibc gives large buffers back to the kernel at once, and faulting them in again slows transfers.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs async code across a build farm, with each task in a sandbox near its data.
#[derive(Parser)]
#[command(name = "kiln", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

#[derive(Subcommand)]
enum Command {
    /// Makes a project of tasks, ready to test and run.
    New(new::NewArgs),
    /// Builds a project into a module, and lists its entrypoints.
    Build(module::BuildArgs),
    #[command(flatten)]
    Client(ClientCommand),
    /// Runs one node until it is stopped. On SIGTERM it first hands its work over.
    Node(node::Args),
    /// Compiles a module for a node, in a process of its own.
    #[command(name = node::COMPILE_COMMAND, hide = true)]
    Compile {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        args: Vec<OsString>,
    },
}

#[derive(Subcommand)]
enum ClientCommand {
    /// Builds a project, runs a job, and fetches its outputs. Starts a local cluster if none is configured.
    Run(run::RunArgs),
    /// Starts a job and prints its id. The job goes on after this returns.
    Submit(submit::SubmitArgs),
    /// Waits for a job or a task, and prints its result.
    Join {
        /// A job's id, JOB/KEY, or JOB/NUMBER as `kiln tasks` lists it.
        task: Target,
    },
    /// Stops a job or a task, and all below it.
    Cancel {
        /// A job's id, JOB/KEY, or JOB/NUMBER as `kiln tasks` lists it.
        task: Target,
    },
    #[command(flatten)]
    Watch(watch::Command),
    /// Stores a file or a folder, and prints its handle.
    Put(objects::PutArgs),
    /// Writes a stored file or folder back, or fails and leaves nothing.
    Get(objects::GetArgs),
    /// Keeps an object from being collected. `put` does so for a day.
    Pin(pins::PinArgs),
    /// Ends your pin on an object (an operator ends everyone's). It goes some minutes after no pin
    /// or job refers to it.
    Unpin {
        /// What `kiln pins` lists.
        handle: Handle,
    },
    /// Lists the pinned objects.
    Pins,
    /// Shows how full each node's store is, and whether any pack is short of copies.
    Storage,
    /// Shows the cluster's health, its nodes and capacity, and what waits or is short of copies.
    Status,
    /// Prints the cluster's figures for Prometheus. `kiln web` serves the same at /metrics.
    Metrics,
    /// Makes, starts and stops clusters.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Measures a cluster.
    #[command(subcommand)]
    Bench(bench::Command),
}

fn main() -> ExitCode {
    let Cli { command, context } = Cli::parse();
    raise_open_file_limit();
    let result = match command {
        Command::New(args) => new::new(&context, args),
        Command::Build(args) => module::build(&context, args),
        Command::Client(command) => block_on(command.run(&context)),
        Command::Node(args) => node::run(args),
        Command::Compile { args } => return kiln_sandbox::compile_main(args),
    };
    result.map_or_else(|error| output::fail(&error, context.json), |()| ExitCode::SUCCESS)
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
            Self::Put(args) => objects::put(context, args).await,
            Self::Get(args) => objects::get(context, args).await,
            Self::Pin(args) => pins::pin(context, args).await,
            Self::Unpin { handle } => pins::unpin(context, handle).await,
            Self::Pins => pins::list(context).await,
            Self::Storage => operate::storage::show(context).await,
            Self::Status => operate::status::show(context).await,
            Self::Metrics => operate::metrics::show(context).await,
            Self::Cluster(command) => command.run(context).await,
            Self::Bench(command) => command.run(context).await,
        }
    }
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(command);
    // A read of standard input may still be blocked.
    runtime.shutdown_background();
    result
}

/// The usual soft limit of 1,024 is too low for a leader of 1,000 nodes.
fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
