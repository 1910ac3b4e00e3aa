//! `kiln node`: the process around one node.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kiln_node::{LogConfig, LogFormat, NodeConfig};
use kiln_sandbox::Compiler;
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    fmt,
    prelude::*,
};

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
    let filter = parse_filter(&filter)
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

/// `Targets` would parse a mistyped level as a module's name, and turn everything else off.
fn parse_filter(text: &str) -> Result<Targets> {
    let level = |word: &str| {
        let word = word.trim();
        word.parse::<LevelFilter>().with_context(|| {
            format!("`{word}` is not one of off, error, warn, info, debug and trace")
        })
    };
    let mut parts = text.split(',').filter(|part| !part.trim().is_empty());
    parts.try_fold(Targets::new().with_default(LevelFilter::WARN), |filter, part| {
        Ok(match part.split_once('=') {
            Some((module, word)) => filter.with_target(module.trim(), level(word)?),
            None => filter.with_default(level(part)?),
        })
    })
}

#[cfg(test)]
mod tests {
    use tracing::Level;

    use super::parse_filter;

    #[test]
    fn a_filter_may_have_spaces_and_keeps_warnings_unless_it_gives_a_level() {
        for text in ["warn,kiln=info", " WARN , kiln = info,", "kiln=info"] {
            let filter = parse_filter(text).unwrap();
            assert!(filter.would_enable("kiln_node", &Level::INFO), "{text}");
            assert!(filter.would_enable("rustls", &Level::WARN), "{text}");
            assert!(!filter.would_enable("rustls", &Level::INFO), "{text}");
        }
        assert!(!parse_filter("off").unwrap().would_enable("kiln_node", &Level::ERROR));
    }

    #[test]
    fn a_word_that_is_no_level_is_refused_by_name() {
        for text in ["warning", "info,kiln=warning"] {
            assert!(parse_filter(text).unwrap_err().to_string().contains("`warning`"), "{text}");
        }
    }
}
