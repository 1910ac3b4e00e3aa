//! `kiln node`: the process around one node.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kiln_node::{Config, Log, LogFormat};
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use crate::{cluster::process, output};

pub const COMPILE_COMMAND: &str = "compile-module";

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration, as `kiln cluster plan` writes it. docs/operating.md lists its keys.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Checks the configuration, the credential and the folder's format, and starts nothing.
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> Result<()> {
    let config = Config::read(&args.config)?;
    start_log(&config.log)?;
    if args.check {
        kiln_node::check(&config)?;
        return output::line(format!("{} is fit to start {}", args.config.display(), config.name));
    }
    let _claim = process::claim(&args.config)?;
    // This names the running binary even after an upgrade has replaced its file.
    let own = PathBuf::from("/proc/self/exe");
    let program = if own.exists() { own } else { std::env::current_exe()? };
    kiln_node::run(config, vec![program.into(), COMPILE_COMMAND.into()])
}

fn start_log(log: &Log) -> Result<()> {
    let filter = std::env::var("KILN_LOG").unwrap_or(log.filter.clone());
    let filter: Targets = filter
        .parse()
        .context("`log.filter` or KILN_LOG: give something like `warn,kiln=debug`")?;
    // Otherwise colours depend on which other crates were built with this one.
    let lines = fmt::layer().with_ansi(false).with_writer(std::io::stderr);
    let lines = match log.format {
        LogFormat::Text => lines.boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(filter).init();
    Ok(())
}
