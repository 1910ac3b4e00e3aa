//! Supervises one command in its owner: `launch`, then `watch`, then `conclude`.

use std::{
    fs::File,
    io::{self, Seek, Write},
    iter::from_fn,
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::Duration,
};

use kiln_command::{Known, MAX_CORES};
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
    copied_up::{CopiedUp, Fragile},
    protocol::{
        self, FullReport, InitFds, Interruptions, LeaseEnded, Need, Report, Setup, Socket, Start,
        StartFds,
    },
    runner::Helper,
    spoiled::Spoiled,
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
    let stop = run.watch().await.unwrap_or_else(Stop::Failed);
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

struct Run<'a> {
    control: &'a Control,
    wishes: watch::Receiver<Wishes>,
    limits: Limits,
    copied_up: &'a CopiedUp,
    spoiled: Spoiled,
    has_drawn: bool,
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
        copied_up: &'a CopiedUp,
        view: View,
        control: &'a Control,
    ) -> Result<Self, Error> {
        let umask = view.read_umask().await.map_err(|halt| match halt {
            Halt::Source(error) => Error::Source(error),
            _ => {
                Error::Invalid("the command has too little memory to start; raise `memory`".into())
            }
        })?;
        let mut cell = helper.cells.take(command).await?;
        let (cgroup, network) = (&cell.cgroup, cell.network.take());
        let view = helper.server.open(view, cgroup.name());
        let retired = helper.server.take_retired();
        let setup = setup_file(command, copied_up, umask, view.number, retired)?;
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
            copied_up,
            spoiled: Spoiled::default(),
            has_drawn: copied_up.has(&Fragile::Sandbox(Need::RandomDevices)),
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

    async fn watch(&mut self) -> Result<Stop, Error> {
        let mut checks = interval_at(Instant::now() + CHECK_PERIOD, CHECK_PERIOD);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let [stdout, stderr] = &mut self.streams;
            let exceeded = tokio::select! {
                report = self.report.receive() => match report? {
                    Some(report) => match self.hear(report) {
                        Some(stop) => return Ok(stop),
                        None => None,
                    },
                    None => return Err(killed().into()),
                },
                // A killed process 1 may be unable to exit until the view is halted. So its report
                // is not waited for once the lease has ended, or the watchdog has let go or died.
                ended = self.lease.receive() => return Ok(match ended? {
                    Some((LeaseEnded, _)) => Stop::Failed(Error::LeaseEnded),
                    None => self.hear_rest().ok_or_else(killed)?,
                }),
                () = self.view.view.halted() => return Ok(Stop::Halted),
                _ = self.wishes.changed() => match self.obey()? {
                    Some(stop) => return Ok(stop),
                    None => None,
                },
                read = stdout.read(), if stdout.is_open => self.on_read(0, read?),
                read = stderr.read(), if stderr.is_open => self.on_read(1, read?),
                _ = checks.tick() => self.check_limits()?.or(self.check_inputs()),
            };
            if let Some(limit) = exceeded {
                return Ok(Stop::Exceeded(limit));
            }
        }
    }

    /// Gives a reason to stop if this was process 1's last word.
    fn hear(&mut self, (report, mut fds): (FullReport, Vec<OwnedFd>)) -> Option<Stop> {
        match report.0 {
            Report::Processes => {
                let Ok([processes, network, upper]) = <[_; 3]>::try_from(fds) else {
                    return Some(Stop::Failed(io::Error::other("no descriptor is free").into()));
                };
                self.view.view.proc.set_processes(processes);
                (self.cell.network, self.spoiled.upper) = (Some(network), Some(upper));
            }
            Report::Mapped(path) => match self.view.view.found() {
                Ok(mut found) => found.keep_mapped(path),
                Err(why) => self.view.view.halt(why),
            },
            Report::Remade(path) => {
                let folder = Some(Fragile::Folder(path)).filter(|it| !self.copied_up.has(it));
                self.spoiled.inputs.extend(folder);
            }
            Report::Needs(need) => _ = self.spoiled.inputs.insert(Fragile::Sandbox(need)),
            Report::Drew => self.has_drawn = true,
            _ => return Some(Stop::Reported(report, fds.pop())),
        }
        None
    }

    fn hear_rest(&mut self) -> Option<Stop> {
        let reports = Vec::from_iter(from_fn(|| protocol::receive(&self.report).ok()?));
        reports.into_iter().find_map(|it| self.hear(it))
    }

    /// A spoiled run has less time, since it will be repeated.
    fn check_inputs(&mut self) -> Option<Limit> {
        if self.view.view.chance.has_drawn() {
            self.spoiled.inputs.insert(Fragile::Sandbox(Need::RandomDevices));
        }
        let found = self.view.view.found().ok()?;
        let files = self.spoiled.next_few(&found.fragile).iter();
        self.spoiled.look_for(files.filter(|it| !self.copied_up.has(&it.1)));
        self.spoiled.is_overdue(self.running_time()).then_some(Limit::Time)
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

    fn on_read(&self, stream: usize, len_bytes: usize) -> Option<Limit> {
        let bytes = &self.streams[stream].bytes;
        let offset = bytes.len() - len_bytes;
        if len_bytes > 0 {
            self.control.printed(stream, offset as u64, &bytes[offset..]);
        }
        self.check_streams()
    }

    fn check_streams(&self) -> Option<Limit> {
        (self.stream_bytes() > self.limits.stream_bytes).then_some(Limit::Streams)
    }

    /// A shell goes on when a child is killed or cannot be forked, and may even succeed. So those
    /// are counted, and are the command's ending whatever it did next.
    fn check_limits(&mut self) -> Result<Option<Limit>, Error> {
        let counts = self.cell.counts()?;
        let memory_bytes = counts.memory_bytes + self.view.view.size_bytes() + self.stream_bytes();
        let peak_memory_bytes = self.usage.peak_memory_bytes.max(memory_bytes);
        self.usage =
            Usage { processor_time: counts.processor_time, memory_bytes, peak_memory_bytes };
        self.control.report(self.usage);
        if let Some(shortage) =
            counts.shortage.filter(|_| peak_memory_bytes <= self.limits.memory_bytes)
        {
            return Err(Error::Shortage(shortage));
        }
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
        let has_reported = matches!(stop, Stop::Reported(..));
        // This comes before the view is halted, so that no process runs on after a failed read.
        let killed = if has_reported { Ok(()) } else { self.kill() };
        let halt = self.view.view.end();
        let drained = timeout(DRAIN_TIME, self.drain()).await;
        let counted = self.check_limits();
        let has_lease_ended = matches!(protocol::receive(&self.lease), Ok(Some((LeaseEnded, _))));
        if !has_reported {
            self.cell.cgroup.remove().await?;
            self.hear_rest();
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
        Ok(Output { stdin_offset, ..self.output(ending, upper).await? })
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
        let found = self.view.view.take_found().ok_or(Error::Cancelled)?;
        if !self.view.view.chance.has_only_seeded() {
            self.spoiled.inputs.insert(Fragile::Sandbox(Need::RandomDevices));
        }
        let has_drawn = self.has_drawn;
        let (spoiled, time) = (std::mem::take(&mut self.spoiled), self.running_time());
        let room_bytes = self.limits.memory_bytes;
        let lists_observed = self.view.view.lists_observed;
        let lists_unread = self.view.view.lists_unread;
        let read = move || {
            let changes = upper.map(|it| Changes::read(it, &found, room_bytes)).transpose();
            let listed = changes.iter().flatten().next();
            let dated = listed.map_or(&[][..], |it| &it.dated);
            let observed =
                lists_observed.then(|| found.observed(dated, lists_unread, room_bytes)).transpose();
            (
                spoiled.finish(&found.fragile, listed),
                changes.and_then(|it| Ok((it, observed?))),
                found.may_have_seen_times(),
                found.reached(has_drawn),
                found.recorder,
            )
        };
        let (mut spoiled, left, compares_times, reached, recorder) =
            spawn_blocking(read).await.map_err(io::Error::from)?;
        spoiled.retain(|it| !self.copied_up.has(it));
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
            reached,
            usage,
            stdin_offset: None,
            time,
            spoiled,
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

fn killed() -> io::Error {
    io::Error::other("its sandbox was killed")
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
        (
            Report::Processes
            | Report::Mapped(_)
            | Report::Remade(_)
            | Report::Needs(_)
            | Report::Drew,
            _,
        ) => Err(killed()),
        (Report::Misuse(why), _) => Ok((Ending::Misuse(why), None)),
        (Report::WantedStdin, _) => Ok((Ending::WantedStdin, None)),
        (_, None) => Err(io::Error::other("no descriptor is free")),
        (Report::Exited(code), upper) => Ok((Ending::Exited(code), upper)),
        (Report::Signalled(signal), upper) => Ok((Ending::Signalled(signal), upper)),
    }
}

fn setup_file(
    command: &Command,
    copied_up: &CopiedUp,
    umask: u32,
    view: u64,
    retired_views: Vec<u64>,
) -> io::Result<OwnedFd> {
    let needs = |need| copied_up.has(&Fragile::Sandbox(need));
    let may_be_shared =
        Known::command(&command.args).is_some_and(|it| it.is_compile() && it.is_repeatable());
    let setup = Setup {
        watches_chance: may_be_shared && !needs(Need::RandomDevices),
        interruptions: match needs(Need::MendedInterruptions) {
            _ if needs(Need::OwnTracer) || !cfg!(target_arch = "x86_64") => Interruptions::Ignored,
            true => Interruptions::Mended,
            false => Interruptions::Reported,
        },
        view,
        retired_views,
        args: command.args.clone(),
        env: command.env.clone(),
        cwd: command.cwd.clone(),
        umask,
        files: copied_up.files(),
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

    async fn read(&mut self) -> io::Result<usize> {
        self.bytes.reserve(READ_BYTES);
        let len_bytes = self.pipe.read_buf(&mut self.bytes).await?;
        self.is_open = len_bytes > 0;
        Ok(len_bytes)
    }
}
