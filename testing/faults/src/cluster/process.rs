//! One node's process, and what can be done to it.
//!
//! Its trace and log come through pipes, so that a full disk does not silence them.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, Read},
    net::Ipv4Addr,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
};

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit,
    set_parent_process_death_signal,
};

use super::Kiln;

pub const LAUNCH_COMMAND: &str = "launch";

/// Killed when it is dropped.
pub struct Process(Child);

impl Process {
    pub fn start(
        kiln: &Kiln,
        address: Ipv4Addr,
        config: &Path,
        trace: &Path,
        log: &Path,
    ) -> Result<Self> {
        let mut command = Command::new("/proc/self/exe");
        command.arg(LAUNCH_COMMAND).arg(&kiln.program).args(["node", "--config"]).arg(config);
        command.envs(kiln.environment.iter().cloned());
        command.env("LD_PRELOAD", std::env::join_paths(&kiln.libraries)?);
        command.env("KILN_FAULTS_ADDRESS", address.to_string());
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut this = Self(command.spawn().context("cannot start a node")?);
        append(this.0.stdout.take().context("no pipe")?, trace)?;
        append(this.0.stderr.take().context("no pipe")?, log)?;
        Ok(this)
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        // Once it has been reaped, its id may be another's.
        if self.exit_status().is_none() {
            kill_process(Pid::from_child(&self.0), signal)?;
        }
        Ok(())
    }

    /// While its disk is full, every write to a file fails.
    pub fn set_disk_full(&self, full: bool) -> Result<()> {
        let usual = getrlimit(Resource::Fsize);
        let limit = if full { Rlimit { current: Some(0), ..usual } } else { usual };
        Ok(prlimit(Some(Pid::from_child(&self.0)), Resource::Fsize, limit).map(drop)?)
    }

    /// The most that it has had resident.
    pub fn peak_memory_bytes(&self) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        let kib: u64 = line.context("it has ended")?.trim_end_matches("kB").trim().parse()?;
        Ok(kib << 10)
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Becomes `program`, which then dies with the harness, and gets an error from a write that is over
/// its limit instead of a signal.
pub fn launch(program: &[OsString]) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    Err(Command::new("sh")
        .args(["-c", r#"trap "" XFSZ; exec "$@""#, "sh"])
        .args(program)
        .exec()
        .into())
}

fn append(mut pipe: impl Read + Send + 'static, path: &Path) -> Result<()> {
    let mut file = File::options().create(true).append(true).open(path)?;
    std::thread::spawn(move || io::copy(&mut pipe, &mut file));
    Ok(())
}
