//! A command's process 1. It builds the sandbox, starts the command, and reports how that ended.
//!
//! The command cannot signal it, because it is process 1. Nor can it trace it or see it in `/proc`,
//! because it keeps one capability, and the command has none.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, Write},
    os::{
        fd::{AsFd, OwnedFd},
        unix::process::CommandExt,
    },
    process,
};

use kiln_command::Identity;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{AtFlags, Mode, statat},
    io::{Errno, retry_on_intr},
    process::{
        DumpableBehavior, Pid, Signal, WaitId, WaitIdOptions, WaitOptions, WaitStatus, chdir,
        set_dumpable_behavior, set_parent_process_death_signal, setrlimit, setsid, umask, wait,
        waitid,
    },
    system::{setdomainname, sethostname},
    thread::{
        CapabilitySet, CapabilitySets, LinkNameSpaceType, UnshareFlags, move_into_link_name_space,
        set_capabilities, set_no_new_privs,
    },
};

use super::{
    calls::{self, Notices},
    filter, ids, mounts,
    proc::Processes,
    rename, signals,
    stdin::StdinPipe,
};
use crate::{
    error::Doing,
    platform,
    protocol::{FullReport, InitFds, Interruptions, Need, Report, Setup, send},
    sys::{self, Listener},
};

const FOR_STARTING: CapabilitySet = CapabilitySet::SYS_PTRACE.union(CapabilitySet::SYS_ADMIN);
/// A command may hang after an interrupted call, so those are looked for when it has been quiet for so long.
const QUIET_TIME: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub(super) fn run(fds: InitFds, watchdog: OwnedFd) -> ! {
    let InitFds { report, setup, writers, readers, v1_tasks, network } = fds;
    let ended = join(watchdog, v1_tasks)
        .and_then(|()| enter_network(network).doing("a network namespace"))
        .and_then(|network| supervise(&report, network, setup, writers, &readers));
    _ = match ended {
        Ok((ending, upper)) => send(report, &ending, &[upper.as_fd()]),
        Err(error) => send(report, &(Report::Failed(error.to_string()), None::<u64>), &[]),
    };
    process::exit(0)
}

/// Ties this process to the watchdog's life, and to the command's cgroups.
fn join(watchdog: OwnedFd, v1_tasks: Vec<OwnedFd>) -> io::Result<()> {
    sys::close_streams()?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if poll(&mut [PollFd::new(&watchdog, PollFlags::IN)], Some(&Timespec::default()))? > 0 {
        return Err(io::Error::other("the watchdog has died"));
    }
    v1_tasks.into_iter().try_for_each(|it| File::from(it).write_all(b"0")).doing("joining a cgroup")
}

/// Takes over the last command's, unless that has left a socket. One that was sent over itself outlives
/// its processes, and keeps its name, until the kernel collects it.
fn enter_network(last: Option<OwnedFd>) -> io::Result<OwnedFd> {
    if let Some(last) = last {
        move_into_link_name_space(last.as_fd(), Some(LinkNameSpaceType::Network))?;
        let table = fs::read("/proc/self/net/unix")?;
        if table.iter().position(|&it| it == b'\n').map(|it| it + 1) == Some(table.len()) {
            return Ok(last);
        }
    }
    sys::unshare(UnshareFlags::NEWNET)?;
    Ok(File::open("/proc/self/ns/net")?.into())
}

fn supervise(
    owner: &OwnedFd,
    network: OwnedFd,
    setup: OwnedFd,
    writers: [OwnedFd; 2],
    readers: &[OwnedFd; 2],
) -> io::Result<(FullReport, File)> {
    let mut bytes = Vec::new();
    File::from(setup).read_to_end(&mut bytes)?;
    let setup: Setup = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
    let others = UnshareFlags::NEWIPC | UnshareFlags::NEWUTS;
    sys::unshare(others | UnshareFlags::NEWNS | UnshareFlags::NEWCGROUP).doing("namespaces")?;
    umask(Mode::from(0o022));
    let outside = mounts::enter_command(&setup)?;
    send(
        owner,
        &(Report::Processes, None::<u64>),
        &[outside.processes.folder.as_fd(), network.as_fd(), outside.upper.as_fd()],
    )?;
    let file = setup.stdin_offset.map(|_| outside.stdin.try_clone()).transpose()?;
    let (stdin, pipe) = if setup.withholds_stdin && file.is_none() {
        let pipe = StdinPipe::new(setup.has_stdin.then_some(outside.stdin))?;
        (pipe.commands_end()?, Some(pipe))
    } else {
        (outside.stdin, None)
    };
    let ids =
        Identity::in_variables(&setup.env).map(|it| ids::namespace(it, &outside.processes.folder));
    let ids = ids.transpose().doing("giving it its user's ids")?;
    let listener = confine(&setup, file.is_some() && !setup.has_stdin)?;
    setup.files.iter().for_each(|paths| crate::copied_up::copy_up(paths, outside.upper.as_fd()));
    if let Err(report) = setup.folders.iter().try_for_each(|it| rename::copy_up(it)) {
        return Ok(((report, None), outside.upper));
    }
    keep_capabilities(FOR_STARTING)?;
    umask(Mode::from(setup.umask));
    let started = start(&setup, stdin, writers, ids)?;
    started.map_or(Ok(()), |first| finish_start(&setup, first, outside.processes))?;
    for view in &setup.retired_views {
        // The kernel drops all of a view's names when it finds that the view is gone.
        _ = statat(&outside.views, view.to_string(), AtFlags::empty());
    }
    drop(outside.views);
    let report = match started {
        Ok(first) => serve(&setup, &listener, first, readers, pipe, Notices::new(owner))?,
        Err(code) => Report::Exited(code),
    };
    sys::kill_all_others();
    while !matches!(wait(WaitOptions::empty()), Err(Errno::CHILD)) {}
    let report = match listener.receive_now() {
        Err(error) if signals::spoils_run(&error, &setup) => {
            Notices::new(owner).give_up_for(Need::MendedInterruptions)
        }
        _ => report,
    };
    let offset = file.map(|mut it| it.stream_position()).transpose()?;
    // The view is not told of a seek.
    let is_wanted = !setup.has_stdin && offset != setup.stdin_offset;
    Ok(((if is_wanted { Report::WantedStdin } else { report }, offset), outside.upper))
}

/// Gives up all that the command must not inherit.
fn confine(setup: &Setup, withholds_file: bool) -> io::Result<Listener> {
    setsid()?;
    sethostname(calls::HOST_NAME.as_bytes())?;
    setdomainname(b"(none)")?;
    sys::fix_addresses().doing("turning off address randomization")?;
    for (resource, limit) in platform::resource_limits() {
        setrlimit(resource, limit)?;
    }
    // What it has to copy up may be in folders that are write-protected.
    keep_capabilities(FOR_STARTING | CapabilitySet::DAC_OVERRIDE)?;
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    set_no_new_privs(true)?;
    Listener::install(&filter::program(setup, withholds_file)).doing("filtering system calls")
}

fn keep_capabilities(kept: CapabilitySet) -> io::Result<()> {
    let inheritable = CapabilitySet::empty();
    Ok(set_capabilities(None, CapabilitySets { effective: kept, permitted: kept, inheritable })?)
}

/// Mounts /proc once the first program is loaded, and only then lets that run. Until then,
/// /proc/self would have this process's descriptors and the host's own program, and a command could
/// name those as its working folder, its program or an interpreter.
fn finish_start(setup: &Setup, first: Pid, processes: Processes) -> io::Result<()> {
    let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    let status = retry_on_intr(|| waitid(WaitId::Pid(first), options))?;
    processes.show()?;
    // It needs this one to read and write the arguments of the calls that it answers.
    keep_capabilities(CapabilitySet::SYS_PTRACE)?;
    // A program that could be only partly loaded has been sent another signal.
    let signal = status.and_then(|it| it.trapping_signal()).filter(|&it| it != libc::SIGTRAP);
    if signal.is_none() && setup.interruptions == Interruptions::Mended {
        return signals::release_traced(first).doing("tracing the command");
    }
    sys::release(first, signal.unwrap_or(0));
    Ok(())
}

/// Gives the command's first process, which is held, or the exit code with which a shell would give up.
fn start(
    setup: &Setup,
    stdin: File,
    writers: [OwnedFd; 2],
    ids: Option<OwnedFd>,
) -> io::Result<Result<Pid, u8>> {
    let [stdout, stderr] = writers;
    let mut complaints = File::from(stderr.try_clone()?);
    let (program, args) = setup.args.split_first().ok_or(io::ErrorKind::InvalidInput)?;
    let mut command = process::Command::new(program);
    command.args(args).env_clear().envs(setup.env.iter().map(|(name, value)| (name, value)));
    command.stdin(stdin).stdout(stdout).stderr(stderr).process_group(0);
    sys::hold_at_start(&mut command);
    if let Some(namespace) = ids {
        sys::start_in(&mut command, namespace);
    }
    let started = chdir(&setup.cwd).map_err(|error| (&setup.cwd, error.into()));
    match started.and_then(|()| command.spawn().map_err(|error| (program, error))) {
        Ok(child) => Ok(Ok(Pid::from_child(&child))),
        // These say more of the machine than of the command. The last is a refusal to trace it.
        Err((_, error))
            if calls::is_shortage(&error) || error.raw_os_error() == Some(libc::EPERM) =>
        {
            Err(error).doing("starting the command")
        }
        Err((path, error)) => {
            writeln!(complaints, "kiln: {path}: {error}")?;
            Ok(Err(if error.kind() == io::ErrorKind::NotFound { 127 } else { 126 }))
        }
    }
}

/// Answers calls and reaps processes, until the first has ended and nothing can write to a stream.
fn serve(
    setup: &Setup,
    listener: &Listener,
    first: Pid,
    readers: &[OwnedFd; 2],
    mut stdin: Option<StdinPipe>,
    mut notices: Notices,
) -> io::Result<Report> {
    let mut signals = File::from(sys::child_signals()?);
    let mut open_streams = Vec::from_iter(readers);
    let mut ending = None;
    loop {
        _ = signals.read(&mut [0; size_of::<libc::signalfd_siginfo>()]);
        while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
            signals::pass_on(pid, status);
            ending = ending.or((pid == first).then(|| report_of(status)).flatten());
        }
        if stdin.as_ref().map_or(Ok(false), StdinPipe::is_wanted)? {
            return Ok(Report::WantedStdin);
        } else if let Some(report) = ending.take_if(|_| open_streams.is_empty()) {
            return Ok(report);
        }
        let mut fds =
            vec![PollFd::new(listener, PollFlags::IN), PollFd::new(&signals, PollFlags::IN)];
        // With no event asked for, `poll` reports only that all writers have closed.
        fds.extend(open_streams.iter().map(|&it| PollFd::new(it, PollFlags::empty())));
        fds.extend(
            stdin.iter().flat_map(|it| &it.writer).map(|it| PollFd::new(it, PollFlags::OUT)),
        );
        let is_quiet = retry_on_intr(|| poll(&mut fds, Some(&QUIET_TIME)))? == 0;
        let has_room = fds.get(2 + open_streams.len()).is_some_and(|it| !it.revents().is_empty());
        let mut still_open = fds[2..].iter().map(|it| it.revents().is_empty());
        open_streams.retain(|_| still_open.next() == Some(true));
        if is_quiet || !fds[0].revents().is_empty() {
            let answered = match if is_quiet { listener.receive_now() } else { listener.receive() }
            {
                Ok(call) => calls::answer(call, listener, setup, &mut notices),
                Err(error) if signals::spoils_run(&error, setup) => {
                    Err(notices.give_up_for(Need::MendedInterruptions))
                }
                Err(_) => Ok(()),
            };
            if let Err(report) = answered {
                return Ok(report);
            }
        }
        stdin.as_mut().filter(|_| has_room).map_or(Ok(()), StdinPipe::feed)?;
    }
}

fn report_of(status: WaitStatus) -> Option<Report> {
    let exited = status.exit_status().map(|code| Report::Exited(code as u8));
    exited.or(status.terminating_signal().map(Report::Signalled))
}
