//! `kiln node`: the process around one node.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kiln_node::{LogConfig, LogFormat, NodeConfig};
use kiln_sandbox::Compiler;
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use crate::{
    log_limit::{LogLimit, shorten},
    output, process,
};

pub const COMPILE_COMMAND: &str = "compile-module";

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's configuration, as `kiln cluster plan` writes it. docs/operating.md lists its keys.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Checks the configuration, the credential and the folder's format, and starts nothing.
    #[arg(long)]
    check: bool,
    /// Records that the node has moved to the address in its configuration, and starts nothing. Without
    /// this, a folder at another address is taken for a copy, and is refused.
    #[arg(long, conflicts_with = "check")]
    moved: bool,
}

pub fn run(args: NodeArgs) -> Result<()> {
    let config = NodeConfig::read(&args.config)?;
    start_log(&config.log)?;
    if args.check {
        kiln_node::check(&config)?;
        return output::line(format!(
            "{} is valid for the node {}",
            args.config.display(),
            config.name
        ));
    }
    if args.moved {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let address = runtime.block_on(kiln_node::record_move(&config))?;
        return output::line(format!("{} may now start at {address}", config.name));
    }
    let _lock = process::lock_node(&args.config)?;
    kiln_node::run(config, compiler())
}

/// The compiler for modules, which is this same program run as a child process.
pub fn compiler() -> Compiler {
    // This names the running binary even after an upgrade has replaced its file.
    Compiler::Child("/proc/self/exe".into(), vec![COMPILE_COMMAND.into()])
}

fn start_log(log: &LogConfig) -> Result<()> {
    let filter = std::env::var("KILN_LOG").unwrap_or(log.filter.clone());
    let filter: Targets = filter
        .parse()
        .context("`log.filter` or KILN_LOG: give something like `warn,kiln=debug`")?;
    let max_bytes = log.max_bytes;
    // Otherwise colours depend on which other crates were built with this one.
    let lines = fmt::layer().with_ansi(false).with_writer(move || {
        // Under the lock, so that no line is added meanwhile. A failure leaves the log as it is.
        let stderr = std::io::stderr().lock();
        max_bytes.into_iter().for_each(|it| _ = shorten("/proc/self/fd/2".as_ref(), it));
        stderr
    });
    let lines = match log.format {
        LogFormat::Text => lines.boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(LogLimit::default()).with(filter).init();
    Ok(())
}
