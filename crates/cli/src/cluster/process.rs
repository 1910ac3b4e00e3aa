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

/// A process can look dead to a script while its last thread is still letting go of its files.
const EXIT_PATIENCE: Duration = Duration::from_secs(2);
const KILL_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Marks this process as the node of `config`, for as long as the file that it returns is open.
pub fn claim(config: &Path) -> Result<Option<File>> {
    // A configuration in a read-only folder is not one that `kiln cluster` looks after.
    let Ok(lock) = append_to(&config.with_extension("lock")) else { return Ok(None) };
    let deadline = Instant::now() + EXIT_PATIENCE;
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

/// Whether the node of `config` runs. One whose main thread has ended does not, though it keeps its
/// lock and its sessions until its last thread has.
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
    // Out of reach of Ctrl-C, but not in a session of its own: Linux shares processors between
    // sessions first, so one node's guests would rank with another's leases.
    std::os::unix::process::CommandExt::process_group(&mut command, 0);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    command.spawn().context("cannot start a node")
}

/// Stops the nodes of `configs`, paused ones included, and says how many were running. They are
/// killed, which loses nothing: when all go at once, there is nobody to hand anything over to.
pub fn stop(configs: &[impl AsRef<Path>]) -> Result<usize> {
    let running = || configs.iter().filter_map(|config| find(config.as_ref())).collect::<Vec<_>>();
    let count = running().len();
    let deadline = Instant::now() + KILL_TIMEOUT;
    while Instant::now() < deadline {
        let left = running();
        if left.is_empty() {
            return Ok(count);
        }
        // One may have ended by itself meanwhile.
        left.into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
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
