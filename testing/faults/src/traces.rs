//! Reads the nodes' traces, and puts each attempt's events together.

use std::{
    collections::BTreeMap,
    fmt, fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::Deserialize;

pub const EXTENSION: &str = "trace";

#[derive(Deserialize)]
struct TraceLine {
    event: String,
    node: String,
    task: String,
    attempt: u32,
    entrypoint: String,
    boot_ns: u64,
    unix_ns: u64,
    args: Option<String>,
    child: Option<String>,
}

/// One attempt that started, as its node saw it.
#[derive(Clone, Debug, Default)]
pub struct Attempt {
    pub task: String,
    pub number: u32,
    pub node: String,
    pub entrypoint: String,
    pub args: Vec<u8>,
    pub start_s: f64,
    /// Its node's wall clock at its start.
    pub unix_s: f64,
    pub stop_s: Option<f64>,
    /// When its result was stored, and handed over for the ledger.
    pub offer_s: Option<f64>,
    /// Whether the ledger accepted that result, as its node heard or a client was told.
    pub is_accepted: bool,
    /// When it spawned each child.
    pub spawns: Vec<(f64, String)>,
    /// When each of its cancels was acknowledged.
    pub cancels: Vec<(f64, String)>,
}

impl Attempt {
    pub fn job(&self) -> &str {
        self.task.split('/').next().unwrap_or_default()
    }

    /// If it is a mark, the nonce of the attempt that spawned it.
    pub fn marked_nonce(&self) -> Option<u64> {
        let args = self.entrypoint.ends_with("mark").then_some(&self.args)?;
        rmp_serde::from_slice::<(u64, String)>(args).ok().map(|(nonce, _path)| nonce)
    }
}

impl fmt::Display for Attempt {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "`{}` {}#{} on {}", self.entrypoint, self.task, self.number, self.node)
    }
}

/// How the traces' times become the record's.
#[derive(Clone, Copy)]
pub enum Clocks {
    /// One machine, and so one boot clock.
    Shared,
    /// Each machine's boot clock is set by its wall clock at its first event, so that later jumps
    /// of the wall clock change nothing. The record's zero was at this time of the wall clock.
    Separate { zero_unix_s: f64 },
}

/// Every attempt in the `*.trace` files at any depth of `dir`, in order of start.
pub fn read(dir: &Path, clocks: Clocks) -> Result<Vec<Attempt>> {
    let mut attempts = Vec::new();
    for path in files_in(dir).iter().filter(|path| path.extension() == Some(EXTENSION.as_ref())) {
        let text = fs::read_to_string(path)?;
        let parsed = parse(&text, clocks, &mut attempts);
        parsed.with_context(|| format!("cannot read {}", path.display()))?;
    }
    attempts.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
    Ok(attempts)
}

fn parse(text: &str, clocks: Clocks, attempts: &mut Vec<Attempt>) -> Result<()> {
    let (mut latest, mut offset_s) = (BTreeMap::new(), None);
    // The node may be writing its last line just now.
    for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
        // A node that was killed in the middle of a line began its next one there.
        let line: TraceLine = serde_json::from_str(&line[line.rfind('{').unwrap_or(0)..])?;
        let (boot_s, unix_s) = (line.boot_ns as f64 / 1e9, line.unix_ns as f64 / 1e9);
        let at_s = boot_s
            + *offset_s.get_or_insert(match clocks {
                Clocks::Shared => 0.0,
                Clocks::Separate { zero_unix_s } => unix_s - zero_unix_s - boot_s,
            });
        let key = (line.task.clone(), line.attempt);
        if line.event == "start" {
            let TraceLine { node, task, attempt: number, entrypoint, args, .. } = line;
            let (args, start_s) = (hex::decode(args.unwrap_or_default())?, at_s);
            latest.insert(key, attempts.len());
            attempts.push(Attempt {
                task,
                number,
                node,
                entrypoint,
                args,
                start_s,
                unix_s,
                ..<_>::default()
            });
        } else if let Some(&index) = latest.get(&key) {
            let attempt = &mut attempts[index];
            match (line.event.as_str(), line.child) {
                ("stop", _) => attempt.stop_s = Some(at_s),
                ("offer", _) => attempt.offer_s = Some(at_s),
                ("accepted", _) => attempt.is_accepted = true,
                ("spawn", Some(child)) => attempt.spawns.push((at_s, child)),
                ("cancelled", Some(child)) => attempt.cancels.push((at_s, child)),
                _ => {}
            }
        }
    }
    Ok(())
}

/// The files at any depth of `dir`, in order. Those that vanish meanwhile are left out.
pub fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect();
    files.sort();
    files
}
