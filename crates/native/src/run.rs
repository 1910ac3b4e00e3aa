//! Supervises one command in its owner: `launch`, then `watch`, then `conclude`.

use std::{
    fs::File,
    io::{self, Seek, Write},
    iter::from_fn,
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::Duration,
};

use kiln_command::MAX_CORES;
use kiln_observation::Recorder;
use rustix::{
    fs::{MemfdFlags, memfd_create},
    net::{Shutdown, shutdown},
};
use tokio::{
    io::AsyncReadExt,
    net::unix::pipe,
    sync::{oneshot, watch},
    task::spawn_blocking,
    time::{Instant, MissedTickBehavior, interval_at, timeout},
};

use crate::{
    Changes, Command, Control, Ending, Error, Limit, Limits, Output, Source, Usage,
    cells::Cell,
    control::Wishes,
    hard_links::CopiedUp,
    protocol::{self, FullReport, InitFds, LeaseEnded, Report, Setup, Socket, Start, StartFds},
    runner::Helper,
    view::{Halt, OpenView, View},
};

/// How often the limits that the kernel does not enforce are checked.
const CHECK_PERIOD: Duration = Duration::from_millis(100);
/// The most that a killed command's streams are waited for.
const DRAIN_TIME: Duration = Duration::from_secs(1);
const READ_BYTES: usize = 64 << 10;

pub(crate) async fn run(
    helper: Arc<Helper>,
    processor: &str,
    command: &Command,
    copied_up: &CopiedUp,
    recorder: Recorder,
    source: Arc<dyn Source>,
    control: &Control,
) -> Result<Output, Error> {
    check(command)?;
    let view = View::new(command, processor, recorder, source)?;
    let mut run = Run::launch(helper, command, copied_up, view, control).await?;
    let stop = run.watch().await.unwrap_or_else(|error| Stop::Failed(error.into()));
    run.conclude(stop).await
}

fn check(command: &Command) -> Result<(), Error> {
    let Command { args, env, cwd, limits, .. } = command;
    let env_texts = env.iter().flat_map(|(name, value)| [name, value]);
    let why = if args.is_empty() {
        "a command needs a program"
    } else if args.iter().chain(env_texts).chain([cwd]).any(|it| it.contains('\0')) {
        "a command's arguments, variables and working folder cannot contain NUL"
    } else if env.iter().any(|(name, _)| name.is_empty() || name.contains('=')) {
        "a variable's name cannot be empty, or contain `=`"
    } else if !(1..=MAX_CORES).contains(&limits.cores) || limits.processes == 0 {
        "a command needs from 1 to 1,024 cores, and at least one process"
    } else {
        return Ok(());
    };
    Err(Error::Invalid(why.into()))
}

/// Why the watching stopped.
enum Stop {
    /// Process 1 has reported, so the command's own processes are gone.
    Reported(FullReport, Option<OwnedFd>),
    Exceeded(Limit),
    /// The view says why.
    Halted,
    Failed(Error),
}

impl Stop {
    fn of(report: Option<(FullReport, Vec<OwnedFd>)>) -> Self {
        match report {
            Some(((Report::Processes, _), fds)) if fds.is_empty() => {
                Self::Failed(io::Error::other("no descriptor is free").into())
            }
            Some((report, mut fds)) => Self::Reported(report, fds.pop()),
            None => Self::Failed(io::Error::other("its sandbox was killed").into()),
        }
    }
}

struct Run<'a> {
    control: &'a Control,
    wishes: watch::Receiver<Wishes>,
    limits: Limits,
    usage: Usage,
    /// For how long it has run unfrozen, as of that instant.
    ran: (Duration, Instant),
    is_frozen: bool,
    streams: [Stream; 2],
    report: Socket,
    lease: Socket,
    /// Fields are dropped in order, so this kills the command before its view fails any request.
    cell: Cell,
    view: OpenView,
    helper: Arc<Helper>,
}

impl<'a> Run<'a> {
    async fn launch(
        helper: Arc<Helper>,
        command: &Command,
        copied_up: &CopiedUp,
        view: View,
        control: &'a Control,
    ) -> Result<Self, Error> {
        let mut cell = helper.cells.take(command).await?;
        let (cgroup, network) = (&cell.cgroup, cell.network.take());
        let view = helper.server.open(view, cgroup.name());
        let setup = setup_file(command, copied_up, view.number, helper.server.take_retired())?;
        let ((report, their_report), (lease, their_lease)) = (Socket::pair()?, Socket::pair()?);
        let ((stdout, out), (stderr, err)) = (Stream::open()?, Stream::open()?);
        let (folder, v1_tasks) = cgroup.entrances()?;
        let (readers, writers) = ([out.0, err.0], [out.1, err.1]);
        let init = InitFds { report: their_report, setup, writers, readers, v1_tasks, network };
        let fds = StartFds { lease: their_lease, cgroup: folder, init };

        let mut wishes = control.subscribe();
        let Wishes { lease_end, is_frozen, is_cancelled } = *wishes.borrow_and_update();
        if is_cancelled {
            return Err(Error::Cancelled);
        } else if is_frozen {
            cgroup.set_frozen(true)?;
        }
        let start = Start { lease_end, has_network: fds.init.network.is_some() };
        helper.socket.send(&start, &fds.to_list()).await?;
        Ok(Self {
            control,
            wishes,
            limits: command.limits,
            usage: Usage::default(),
            ran: (Duration::ZERO, Instant::now()),
            is_frozen,
            streams: [stdout, stderr],
            report,
            lease,
            view,
            cell,
            helper,
        })
    }

    async fn watch(&mut self) -> io::Result<Stop> {
        let mut checks = interval_at(Instant::now() + CHECK_PERIOD, CHECK_PERIOD);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let [stdout, stderr] = &mut self.streams;
            let exceeded = tokio::select! {
                report = self.report.receive() => match report? {
                    Some(((Report::Processes, _), mut fds)) if fds.len() == 2 => {
                        self.cell.network = fds.pop();
                        self.view.view.proc.set_processes(fds.remove(0));
                        None
                    }
                    report => return Ok(Stop::of(report)),
                },
                // A killed process 1 may be unable to exit until the view is halted. So its report
                // is not waited for once the lease has ended, or the watchdog has let go or died.
                ended = self.lease.receive() => return Ok(match ended? {
                    Some((LeaseEnded, _)) => Stop::Failed(Error::LeaseEnded),
                    None => Stop::of(from_fn(|| protocol::receive(&self.report).ok()?).last()),
                }),
                () = self.view.view.halted() => return Ok(Stop::Halted),
                _ = self.wishes.changed() => match self.obey()? {
                    Some(stop) => return Ok(stop),
                    None => None,
                },
                read = stdout.read(), if stdout.is_open => read.map(|()| self.check_streams())?,
                read = stderr.read(), if stderr.is_open => read.map(|()| self.check_streams())?,
                _ = checks.tick() => self.check_limits()?,
            };
            if let Some(limit) = exceeded {
                return Ok(Stop::Exceeded(limit));
            }
        }
    }

    fn obey(&mut self) -> io::Result<Option<Stop>> {
        let Wishes { lease_end, is_frozen, is_cancelled } = *self.wishes.borrow_and_update();
        if is_cancelled {
            return Ok(Some(Stop::Failed(Error::Cancelled)));
        }
        // A renewal that cannot be sent only lets the lease end, which is reported.
        _ = protocol::send(&self.lease, &lease_end, &[]);
        if is_frozen != self.is_frozen {
            self.cell.cgroup.set_frozen(is_frozen)?;
            self.ran = (self.running_time(), Instant::now());
            self.is_frozen = is_frozen;
        }
        Ok(None)
    }

    fn running_time(&self) -> Duration {
        self.ran.0 + if self.is_frozen { Duration::ZERO } else { self.ran.1.elapsed() }
    }

    fn stream_bytes(&self) -> u64 {
        self.streams.iter().map(|it| it.bytes.len() as u64).sum()
    }

    fn check_streams(&self) -> Option<Limit> {
        (self.stream_bytes() > self.limits.stream_bytes).then_some(Limit::Streams)
    }

    /// A shell goes on when a child is killed or cannot be forked, and may even succeed. So those
    /// are counted, and are the command's ending whatever it did next.
    fn check_limits(&mut self) -> io::Result<Option<Limit>> {
        let counts = self.cell.counts()?;
        let memory_bytes = counts.memory_bytes + self.view.view.size_bytes() + self.stream_bytes();
        let peak_memory_bytes = self.usage.peak_memory_bytes.max(memory_bytes);
        self.usage =
            Usage { processor_time: counts.processor_time, memory_bytes, peak_memory_bytes };
        self.control.report(self.usage);
        let checks = [
            (
                counts.killed_for_memory > 0 || memory_bytes > self.limits.memory_bytes,
                Limit::Memory,
            ),
            (counts.refused_forks > 0, Limit::Processes),
            (counts.processor_time > self.limits.processor_time, Limit::ProcessorTime),
            (self.running_time() > self.limits.time, Limit::Time),
        ];
        Ok(checks.into_iter().find_map(|(is_over, limit)| is_over.then_some(limit)))
    }

    /// Every other cause of an ending can make a process die or fail. So what process 1 reported
    /// counts only if there is no other.
    async fn conclude(mut self, stop: Stop) -> Result<Output, Error> {
        let stdin_offset = if let Stop::Reported((_, offset), _) = stop { offset } else { None };
        let lost_folders = match &stop {
            Stop::Reported((Report::LostFolders(paths), _), _) => paths.clone(),
            _ => Vec::new(),
        };
        let has_reported = matches!(stop, Stop::Reported(..));
        // This comes before the view is halted, so that no process runs on after a failed read.
        let killed = if has_reported { Ok(()) } else { self.kill() };
        let halt = self.view.view.end();
        let drained = timeout(DRAIN_TIME, self.drain()).await;
        let counted = self.check_limits();
        let has_lease_ended = matches!(protocol::receive(&self.lease), Ok(Some((LeaseEnded, _))));
        if !has_reported {
            self.cell.cgroup.remove().await?;
        }
        killed?;
        let (ending, upper) = match (stop, halt, counted?.or(self.check_streams())) {
            (Stop::Failed(error @ (Error::Cancelled | Error::LeaseEnded)), ..) => {
                return Err(error);
            }
            _ if has_lease_ended => return Err(Error::LeaseEnded),
            (_, halt, _) if !matches!(halt, Halt::Ended) => (ending_of(halt)?, None),
            (Stop::Exceeded(limit), ..) | (.., Some(limit)) => (Ending::Exceeded(limit), None),
            (Stop::Failed(error), ..) => return Err(error),
            (Stop::Halted, halt, _) => (ending_of(halt)?, None),
            (Stop::Reported((report, _), upper), ..) => {
                drained.map_err(io::Error::from)??;
                ending_of_report(report, upper)?
            }
        };
        Ok(Output { stdin_offset, lost_folders, ..self.output(ending, upper).await? })
    }

    /// The watchdog is told too, since it may not have forked the command yet.
    fn kill(&self) -> io::Result<()> {
        _ = shutdown(&self.lease, Shutdown::Write);
        self.cell.cgroup.kill()
    }

    async fn drain(&mut self) -> io::Result<()> {
        for stream in &mut self.streams {
            while stream.is_open {
                stream.read().await?;
            }
        }
        Ok(())
    }

    async fn output(mut self, ending: Ending, upper: Option<OwnedFd>) -> Result<Output, Error> {
        let mut found = self.view.view.take_found().ok_or(Error::Cancelled)?;
        let (linked_names, time) = (std::mem::take(&mut found.linked_names), self.running_time());
        let room_bytes = self.limits.memory_bytes;
        let lists_observed = self.view.view.lists_observed;
        let read = move || {
            let changes = upper.map(|it| Changes::read(it, &found, room_bytes)).transpose();
            let dated = changes.iter().flatten().next().map_or(&[][..], |it| &it.dated);
            let observed = lists_observed.then(|| found.observed(dated, room_bytes)).transpose();
            (
                changes.and_then(|it| Ok((it, observed?))),
                found.may_have_seen_times(),
                found.recorder,
            )
        };
        let (left, compares_times, recorder) =
            spawn_blocking(read).await.map_err(io::Error::from)?;
        let (ending, mut changes, observed) = match left {
            Ok((changes, observed)) => (ending, changes.unwrap_or_default(), observed),
            Err(halt) => (ending_of(halt)?, Changes::default(), None),
        };
        // Standard error comes first, since it usually says what went wrong.
        let [mut stdout, mut stderr] =
            self.streams.each_mut().map(|it| std::mem::take(&mut it.bytes));
        stderr.truncate(self.limits.stream_bytes as usize);
        stdout.truncate(self.limits.stream_bytes as usize - stderr.len());
        let (stdout, stderr, usage) = (stdout.into(), stderr.into(), self.usage);
        if matches!(ending, Ending::Exited(_)) && !self.is_frozen {
            changes.freed = Some(self.give_back_cell());
        }
        Ok(Output {
            ending,
            stdout,
            stderr,
            changes,
            recorder,
            observed,
            compares_times,
            usage,
            stdin_offset: None,
            time,
            linked_names,
            lost_folders: Vec::new(),
        })
    }

    /// Another command may have the cell once what this returns has been dropped.
    fn give_back_cell(self) -> oneshot::Sender<()> {
        // The server knows a view by its cgroup's name, which the next one will have too.
        drop(self.view);
        let ((sender, freed), lease) = (oneshot::channel(), self.lease);
        self.helper.cells.give_back(self.cell, async move {
            _ = freed.await;
            // The watchdog closes the lease without a word once process 1 has exited by itself.
            matches!(lease.receive::<LeaseEnded>().await, Ok(None))
        });
        sender
    }
}

fn ending_of(halt: Halt) -> Result<Ending, Error> {
    match halt {
        Halt::Memory => Ok(Ending::Exceeded(Limit::Memory)),
        Halt::Misuse(why) => Ok(Ending::Misuse(why)),
        Halt::WantedStdin => Ok(Ending::WantedStdin),
        Halt::Source(error) => Err(Error::Source(error)),
        Halt::Machine(error) => Err(error.into()),
        Halt::Ended => Err(io::Error::other("its files were no longer served").into()),
    }
}

fn ending_of_report(
    report: Report,
    upper: Option<OwnedFd>,
) -> io::Result<(Ending, Option<OwnedFd>)> {
    match (report, upper) {
        (Report::Failed(why), _) => Err(io::Error::other(why)),
        (Report::Processes, _) => Err(io::Error::other("its sandbox was killed")),
        (Report::Misuse(why), _) => Ok((Ending::Misuse(why), None)),
        // This stands only if the command cannot be run again.
        (Report::LostFolders(_), _) => Ok((
            Ending::Misuse("the command renamed too many folders that it was using".into()),
            None,
        )),
        (Report::WantedStdin, _) => Ok((Ending::WantedStdin, None)),
        (_, None) => Err(io::Error::other("no descriptor is free")),
        (Report::Exited(code), upper) => Ok((Ending::Exited(code), upper)),
        (Report::Signalled(signal), upper) => Ok((Ending::Signalled(signal), upper)),
    }
}

fn setup_file(
    command: &Command,
    copied_up: &CopiedUp,
    view: u64,
    retired_views: Vec<u64>,
) -> io::Result<OwnedFd> {
    let setup = Setup {
        view,
        retired_views,
        args: command.args.clone(),
        env: command.env.clone(),
        cwd: command.cwd.clone(),
        hard_links: copied_up.paths(),
        folders: copied_up.folders(),
        stdin_offset: command.stdin_offset,
        has_stdin: command.stdin.is_some(),
        withholds_stdin: command.withholds_stdin,
        cores: command.limits.cores,
        memory_bytes: command.limits.memory_bytes,
    };
    let mut file = File::from(memfd_create("setup", MemfdFlags::CLOEXEC)?);
    file.write_all(&postcard::to_stdvec(&setup).map_err(io::Error::other)?)?;
    file.rewind()?;
    Ok(file.into())
}

/// One of a command's output streams.
struct Stream {
    pipe: pipe::Receiver,
    bytes: Vec<u8>,
    is_open: bool,
}

impl Stream {
    /// Also gives the pipe's two ends, for process 1.
    fn open() -> io::Result<(Self, (OwnedFd, OwnedFd))> {
        let (reader, writer) = io::pipe()?;
        let pipe = pipe::Receiver::from_owned_fd(reader.as_fd().try_clone_to_owned()?)?;
        Ok((Self { pipe, bytes: Vec::new(), is_open: true }, (reader.into(), writer.into())))
    }

    async fn read(&mut self) -> io::Result<()> {
        self.bytes.reserve(READ_BYTES);
        self.is_open = self.pipe.read_buf(&mut self.bytes).await? > 0;
        Ok(())
    }
}
