//! Starting, finding and stopping the node processes of this machine.
//!
//! A running node holds a lock on a file beside its configuration, and the kernel says which process
//! holds it. Unlike a recorded pid, that is never fooled by a zombie or by a pid that was reused.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use rustix::{
    fs::{FlockOperation, fcntl_lock},
    process::{Flock, FlockType, Pid, Signal, fcntl_getlk, kill_process},
};

/// How long to wait for a previous process to release its lock. A script can see a process as dead
/// while its last thread is still closing its files.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const KILL_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Marks this process as the node of `config`, for as long as the file that it returns is open.
pub fn lock_node(config: &Path) -> Result<Option<File>> {
    // `kiln cluster` does not manage a node whose configuration is read-only, so it needs no lock.
    let Ok(lock) = append_to(&config.with_extension("lock")) else { return Ok(None) };
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive).is_err() {
        if Instant::now() > deadline {
            bail!("the node of {} is already running; stop it first", config.display());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(Some(lock))
}

/// The process that is running the node of `config`, if any is.
pub fn find(config: &Path) -> Option<Pid> {
    let lock = File::open(config.with_extension("lock")).ok()?;
    fcntl_getlk(&lock, &Flock::from(FlockType::WriteLock)).ok()??.pid
}

/// Whether the node of `config` is running. A process whose main thread has ended does not count,
/// although it keeps its lock and its sessions until its last thread ends.
pub fn runs(config: &Path) -> bool {
    let stat = |pid: Pid| fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_pid()));
    find(config).is_some_and(|pid| !stat(pid).is_ok_and(|stat| stat.contains(") Z ")))
}

/// Starts a node that shares no terminal, pipe or working folder with this process.
pub fn start(config: &Path, log: &Path) -> Result<Child> {
    // Whoever reads a pipe that this process inherited would otherwise wait for the node to end.
    close_fds::set_fds_cloexec(3, &[]);
    let log = append_to(log).with_context(|| format!("cannot open {}", log.display()))?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["node", "--config"]).arg(config).current_dir("/");
    // A new process group protects the node from Ctrl-C. It does not get a new session, because
    // Linux divides processor time between sessions first, and one node's guests would then compete
    // equally with another node's lease renewals.
    std::os::unix::process::CommandExt::process_group(&mut command, 0);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    command.spawn().context("cannot start a node")
}

/// Kills the nodes of `configs`, paused ones included, and returns how many were running. A
/// graceful stop would gain nothing: when all nodes stop at once, none is left to take over their
/// work.
pub fn stop(configs: &[impl AsRef<Path>]) -> Result<usize> {
    let running = || configs.iter().filter_map(|config| find(config.as_ref())).collect::<Vec<_>>();
    let count = running().len();
    let deadline = Instant::now() + KILL_TIMEOUT;
    while Instant::now() < deadline {
        let left = running();
        if left.is_empty() {
            return Ok(count);
        }
        // The kill fails if the process has ended in the meantime, which is fine.
        for pid in left {
            _ = kill_process(pid, Signal::KILL);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    bail!("these processes would not stop: {:?}; check that they are yours", running())
}

/// The end of a log, to show why a node stopped.
pub fn last_lines(log: &Path) -> String {
    let text = String::from_utf8_lossy(&fs::read(log).unwrap_or_default()).into_owned();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}

fn append_to(path: &Path) -> io::Result<File> {
    File::options().create(true).append(true).mode(0o644).open(path)
}
