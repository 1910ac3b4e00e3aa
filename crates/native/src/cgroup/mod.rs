//! One command's cgroups, which bound, measure, freeze and kill all of its processes together.
//!
//! Its folder in v2 is locked for as long as its owner or the watchdog has it open. So any folder
//! that can be locked was left by a crash, and [`Parents::sweep`] removes it.

mod parents;

use std::{
    fs::File,
    io::{self, Read, Write},
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::sleep,
    time::{Duration, Instant, UNIX_EPOCH},
};

use rustix::{
    fs::{
        AtFlags, Dir, FlockOperation, Mode, OFlags, fchmod, flock, mkdirat, open, openat, statat,
        unlinkat,
    },
    io::Errno,
};
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, task::JoinHandle};

pub(crate) use self::parents::ParentPaths;
use crate::{Limits, Missing, Shortage, error::Doing};

const NAME_PREFIX: &str = "kiln-command-";
/// The kernel's limit is this far above the command's, which is enforced by measuring. The kernel
/// also counts cached pages of inputs. With no room for those, a program near its limit is not
/// killed, but reads its own code again and again.
const CACHE_ROOM_BYTES: u64 = 128 << 20;
/// The kernel can refuse a huge page when a cgroup is this far below its limit.
const NEAR_LIMIT_BYTES: u64 = 4 << 20;
const CPU_PERIOD_US: u64 = 100_000;
/// The most that the kernel accepts.
const MAX_PROCESSES: u64 = 1 << 22;
/// Freeing hundreds of gigabytes takes a killed process several seconds.
const REMOVAL_PATIENCE: Duration = Duration::from_secs(30);
const CLAIMED_MODE: u32 = 0o755;
/// A folder that has not been claimed after this long was left by a crash. It is empty.
const CLAIM_TIME: Duration = Duration::from_secs(600);
const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Controller {
    Memory,
    Pids,
    Cpu,
}

impl Controller {
    const ALL: [Self; 3] = [Self::Memory, Self::Pids, Self::Cpu];

    fn name(self) -> &'static str {
        ["memory", "pids", "cpu"][self as usize]
    }

    fn missing(self) -> Missing {
        [Missing::MemoryController, Missing::PidsController, Missing::CpuController][self as usize]
    }
}

/// A cgroup's folder in each hierarchy.
struct Folders {
    v2: OwnedFd,
    v1: Vec<(Controller, OwnedFd)>,
}

/// The cgroups under which commands' own are made.
pub(crate) struct Parents(Folders);

impl Parents {
    pub(crate) fn open(paths: &ParentPaths) -> io::Result<Self> {
        let open = |path: &Path| open(path, FOLDER, Mode::empty()).doing(path.display());
        let v1 = paths.v1.iter().map(|(controller, path)| Ok((*controller, open(path)?)));
        Ok(Self(Folders { v2: open(&paths.v2)?, v1: v1.collect::<io::Result<_>>()? }))
    }

    /// Kills and removes every command's cgroup that nobody owns.
    pub(crate) fn sweep(&self) -> io::Result<()> {
        for entry in Dir::read_from(&self.0.v2)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with(NAME_PREFIX)
                && !self.is_being_claimed(&name)
                && let Ok(folder) = self.lock(&name)
            {
                // If this fails, the next sweep tries again.
                _ = self.remove(&name, folder.as_fd());
            }
        }
        Ok(())
    }

    /// How many forks the limits above commands' own have refused. Since Linux 6.11, v2 counts each only
    /// in the cgroup whose limit was met, in a file that is not there otherwise.
    pub(crate) fn refused_forks(&self) -> io::Result<u64> {
        let (mut path, mut count) = (String::from("pids.events.local"), 0);
        loop {
            match sum(self.0.v2.as_fd(), &path, &["max"]) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(count),
                more => count += more?,
            }
            path.insert_str(0, "../");
        }
    }

    fn lock(&self, name: &str) -> io::Result<OwnedFd> {
        let folder = openat(&self.0.v2, name, FOLDER, Mode::empty())?;
        flock(&folder, FlockOperation::NonBlockingLockExclusive)?;
        Ok(folder)
    }

    /// Makes and locks a folder in v2. Its mode keeps other owners' sweeps away in between.
    fn claim_name(&self) -> io::Result<(String, OwnedFd)> {
        let name = format!("{NAME_PREFIX}{:016x}", rand::random::<u64>());
        mkdirat(&self.0.v2, &name, Mode::from(0o700))?;
        let folder = self.lock(&name)?;
        fchmod(&folder, Mode::from(CLAIMED_MODE))?;
        Ok((name, folder))
    }

    fn is_being_claimed(&self, name: &str) -> bool {
        statat(&self.0.v2, name, AtFlags::empty()).is_ok_and(|it| {
            let made = UNIX_EPOCH + Duration::from_secs(it.st_mtime as u64);
            it.st_mode & 0o777 != CLAIMED_MODE && !made.elapsed().is_ok_and(|it| it > CLAIM_TIME)
        })
    }

    /// The folder in v2 goes last, so that a sweep can finish what a crash interrupts.
    fn remove(&self, name: &str, v2: BorrowedFd) -> io::Result<()> {
        let began = Instant::now();
        for parent in self.0.v1.iter().map(|it| &it.1).chain([&self.0.v2]) {
            loop {
                match unlinkat(parent, name, AtFlags::REMOVEDIR) {
                    Ok(()) | Err(Errno::NOENT) => break,
                    Err(Errno::BUSY) if began.elapsed() < REMOVAL_PATIENCE => kill(v2)?,
                    Err(error) => return Err(error).doing(format_args!("removing {name}")),
                }
                sleep(Duration::from_millis(1).max(began.elapsed() / 8));
            }
        }
        Ok(())
    }
}

/// What the kernel has counted.
#[derive(Clone, Copy)]
pub(crate) struct Counts {
    pub(crate) processor_time: Duration,
    /// Memory that cannot be read in again: the processes' own, and the files that they wrote.
    pub(crate) memory_bytes: u64,
    pub(crate) killed_for_memory: u64,
    pub(crate) refused_forks: u64,
    /// Whether it has ever had as many processes as it may.
    pub(crate) has_been_full: bool,
    /// Those two counts include the work of limits above its own. This says if they do.
    pub(crate) shortage: Option<Shortage>,
}

/// One command's cgroups. Dropping this kills its processes, and removes them in the background.
pub(crate) struct Cgroup {
    parents: Arc<Parents>,
    name: String,
    folders: Folders,
    max_bytes: u64,
    max_processes: u64,
    has_killed_at_limit: AtomicBool,
    runtime: Handle,
}

impl Cgroup {
    pub(crate) fn create(parents: Arc<Parents>, limits: &Limits) -> io::Result<Self> {
        let (name, v2) = parents.claim_name().doing("making a cgroup")?;
        let folders = Folders { v2, v1: Vec::new() };
        let max_bytes = limits.memory_bytes.saturating_add(CACHE_ROOM_BYTES);
        // Process 1 is not the command's.
        let max_processes = (u64::from(limits.processes) + 1).min(MAX_PROCESSES);
        let mut this = Self {
            parents,
            name,
            folders,
            max_bytes,
            max_processes,
            has_killed_at_limit: false.into(),
            runtime: Handle::current(),
        };
        for (controller, parent) in &this.parents.0.v1 {
            match mkdirat(parent, &this.name, Mode::from(0o755)) {
                // Two controllers may share a hierarchy.
                Ok(()) | Err(Errno::EXIST) => {}
                Err(error) => return Err(error).doing("making a cgroup"),
            }
            this.folders.v1.push((*controller, openat(parent, &this.name, FOLDER, Mode::empty())?));
        }
        this.limit_memory(max_bytes)?;
        this.limit_cores(limits.cores)?;
        write(this.folder(Controller::Pids).0, "pids.max", max_processes)?;
        Ok(this)
    }

    fn limit_memory(&self, bytes: u64) -> io::Result<()> {
        // A kernel without swap has no file for it.
        let if_present = |result: io::Result<()>| match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        };
        match self.folder(Controller::Memory) {
            (folder, Version::V1) => {
                write(folder, "memory.limit_in_bytes", bytes)?;
                // This is inherited, and would have a command at its limit hang.
                write(folder, "memory.oom_control", 0)?;
                if_present(write(folder, "memory.memsw.limit_in_bytes", bytes))
            }
            (folder, Version::V2) => {
                write(folder, "memory.max", bytes)?;
                if_present(write(folder, "memory.swap.max", 0))
            }
        }
    }

    fn limit_cores(&self, cores: u32) -> io::Result<()> {
        let quota_us = u64::from(cores) * CPU_PERIOD_US;
        match self.folder(Controller::Cpu) {
            (folder, Version::V1) => match write(folder, "cpu.cfs_quota_us", quota_us) {
                // v1 refuses more than a parent has, and the parent's quota then does the job.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
                result => result,
            },
            (folder, Version::V2) => {
                write(folder, "cpu.max", format!("{quota_us} {CPU_PERIOD_US}"))
            }
        }
    }

    fn folder(&self, controller: Controller) -> (BorrowedFd<'_>, Version) {
        let in_v1 = self.folders.v1.iter().find(|it| it.0 == controller);
        in_v1.map_or((self.folders.v2.as_fd(), Version::V2), |it| (it.1.as_fd(), Version::V1))
    }

    pub(crate) fn name(&self) -> &str {
        &self.name
    }

    /// The folder in v2 to start a process in, and the files through which it joins those in v1.
    ///
    /// A thread that moves only itself skips a lock for which others wait several milliseconds.
    pub(crate) fn entrances(&self) -> io::Result<(OwnedFd, Vec<OwnedFd>)> {
        let flags = OFlags::WRONLY | OFlags::CLOEXEC;
        let tasks = self.folders.v1.iter().map(|it| openat(&it.1, "tasks", flags, Mode::empty()));
        Ok((self.folders.v2.try_clone()?, tasks.collect::<Result<_, _>>()?))
    }

    pub(crate) fn set_frozen(&self, is_frozen: bool) -> io::Result<()> {
        write(self.folders.v2.as_fd(), "cgroup.freeze", u8::from(is_frozen))
    }

    pub(crate) fn kill(&self) -> io::Result<()> {
        kill(self.folders.v2.as_fd())
    }

    /// Returns once its processes are gone, and it is too.
    pub(crate) async fn remove(&self) -> io::Result<()> {
        self.begin_removal()?.await?
    }

    fn begin_removal(&self) -> io::Result<JoinHandle<io::Result<()>>> {
        let (parents, name) = (self.parents.clone(), self.name.clone());
        let folder = self.folders.v2.try_clone()?;
        Ok(self.runtime.spawn_blocking(move || parents.remove(&name, folder.as_fd())))
    }

    pub(crate) fn counts(&self) -> io::Result<Counts> {
        let (memory, version) = self.folder(Controller::Memory);
        let (events, private) = match version {
            Version::V1 => ("memory.oom_control", "rss"),
            Version::V2 => ("memory.events", "anon"),
        };
        let processor_us = sum(self.folders.v2.as_fd(), "cpu.stat", &["usage_usec"])?;
        let pids = self.folder(Controller::Pids).0;
        // Each count is read before the peak that explains it.
        let killed_for_memory = sum(memory, events, &["oom_kill"])?;
        let refused_forks = sum(pids, "pids.events", &["max"])?;
        let has_been_full = number(pids, "pids.peak")? >= self.max_processes;
        let lacks_memory = !self.has_met_memory_limit()? && killed_for_memory > 0;
        let lacks_processes = !has_been_full && refused_forks > 0;
        Ok(Counts {
            processor_time: Duration::from_micros(processor_us),
            memory_bytes: sum(memory, "memory.stat", &[private, "shmem"])?,
            killed_for_memory,
            refused_forks,
            has_been_full,
            shortage: lacks_memory
                .then_some(Shortage::Memory)
                .or(lacks_processes.then_some(Shortage::Processes)),
        })
    }

    /// v1 has only a peak, which cached pages reach too. So only one just before a kill counts.
    fn has_met_memory_limit(&self) -> io::Result<bool> {
        const PEAK: &str = "memory.max_usage_in_bytes";
        let folder = match self.folder(Controller::Memory) {
            (folder, Version::V1) => folder,
            (folder, Version::V2) => return Ok(sum(folder, "memory.events", &["oom"])? > 0),
        };
        let has_met = number(folder, PEAK)? >= self.max_bytes - NEAR_LIMIT_BYTES;
        if has_met {
            write(folder, PEAK, 0)?;
            let has_killed = sum(folder, "memory.oom_control", &["oom_kill"])? > 0;
            self.has_killed_at_limit.fetch_or(has_killed, Relaxed);
        }
        Ok(self.has_killed_at_limit.load(Relaxed))
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        // What these fail to do is left for the next sweep.
        _ = self.kill();
        _ = self.begin_removal();
    }
}

enum Version {
    V1,
    V2,
}

/// Sends `SIGKILL` to every process in a cgroup v2, frozen or not.
pub(crate) fn kill(folder: BorrowedFd) -> io::Result<()> {
    write(folder, "cgroup.kill", 1)
}

/// The name of the cgroup v2 that a thread is in, or `None` if that thread is gone.
pub(crate) fn name_of_thread(thread: u32) -> io::Result<Option<String>> {
    match std::fs::read_to_string(format!("/proc/{thread}/cgroup")) {
        Ok(text) => {
            let path = text.lines().find_map(|line| line.strip_prefix("0::"));
            Ok(path.and_then(|it| it.rsplit('/').next()).map(str::to_owned))
        }
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => Ok(None),
        Err(error) => Err(error),
    }
}

fn write(folder: BorrowedFd, file: &str, value: impl ToString) -> io::Result<()> {
    let opened =
        openat(folder, file, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()).doing(file)?;
    File::from(opened).write_all(value.to_string().as_bytes()).doing(file)
}

fn read(folder: BorrowedFd, file: &str) -> io::Result<String> {
    let opened = openat(folder, file, OFlags::CLOEXEC, Mode::empty()).doing(file)?;
    let mut text = String::with_capacity(4096);
    File::from(opened).read_to_string(&mut text).doing(file)?;
    Ok(text)
}

fn number(folder: BorrowedFd, file: &str) -> io::Result<u64> {
    read(folder, file)?.trim().parse().map_err(io::Error::other).doing(file)
}

/// Adds up some counts in a file that has a name and a count on each line.
fn sum(folder: BorrowedFd, file: &str, names: &[&str]) -> io::Result<u64> {
    let text = read(folder, file)?;
    let count = |name: &&str| {
        let mut lines = text.lines().filter_map(|line| line.split_once(' '));
        let count = lines.find(|it| it.0 == *name).and_then(|it| it.1.parse::<u64>().ok());
        count.ok_or_else(|| io::Error::other(format!("{file} has no count of {name}")))
    };
    names.iter().map(count).sum()
}
