//! `kiln node`: the process around one node.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kiln_node::Config;
use tracing_subscriber::{filter::Targets, prelude::*};

use crate::cluster::process;

pub const COMPILE_COMMAND: &str = "compile-module";
const DEFAULT_LOG: &str = "warn,kiln=info,openraft=off";

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration, as `kiln cluster plan` writes it. KILN_LOG sets what is logged.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let filter = std::env::var("KILN_LOG").unwrap_or(DEFAULT_LOG.into());
    let filter: Targets =
        filter.parse().context("set KILN_LOG to something like `warn,kiln=debug`")?;
    let log = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
    tracing_subscriber::registry().with(log).with(filter).init();

    let config = Config::read(&args.config)?;
    let _claim = process::claim(&args.config)?;
    // This names the running binary even after an upgrade has replaced its file.
    let own = PathBuf::from("/proc/self/exe");
    let program = if own.exists() { own } else { std::env::current_exe()? };
    kiln_node::run(config, vec![program.into(), COMPILE_COMMAND.into()])
}
