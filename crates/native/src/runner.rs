//! Starts the helper process, and starts it again if it dies.

use std::{
    borrow::Cow, ffi::OsString, io, path::PathBuf, process::Stdio, sync::Arc, time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_observation::Recorder;
use kiln_types::{Item, Object, Platform, TreeEntry};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
};
use tokio::{sync::Mutex, task::spawn_blocking};

use crate::{
    Command, Control, Ending, Error, Limits, Missing, Output, Source, SourceError, Unsupported,
    cells::Cells,
    cgroup::{ParentPaths, Parents},
    copied_up::CopiedUp,
    error::Doing,
    platform,
    protocol::{Readiness, Socket},
    run,
    view::Server,
};

/// A program, with its arguments, that calls [`helper_main`](crate::helper_main).
#[derive(Clone, Debug)]
pub struct HelperCommand {
    /// Usually `/proc/self/exe`, which stays the same program when its file is replaced.
    pub program: PathBuf,
    /// Its arguments.
    pub args: Vec<OsString>,
}

/// Runs any number of commands at once. A process needs only one.
///
/// Commands get the priority of the thread that starts it. When it and its runs are dropped, or its
/// process dies, all that it made goes.
pub struct Runner {
    command: HelperCommand,
    processor: String,
    platform: Platform,
    helper: Mutex<Arc<Helper>>,
}

/// A running helper process, which ends when this is dropped.
pub(crate) struct Helper {
    pub(crate) socket: Socket,
    pub(crate) server: Arc<Server>,
    pub(crate) cells: Arc<Cells>,
}

impl Runner {
    /// Starts it, unless this machine cannot enforce all that the sandbox promises. That is tried
    /// for real, and not guessed. It also removes whatever crashed runners have left.
    ///
    /// Commands' cgroups are made under this process's own. Where cgroup v2 has the controllers,
    /// all the processes of that cgroup first move to a child of it.
    pub async fn start(command: HelperCommand) -> Result<Self, Unsupported> {
        let lacks_sandbox = |why: String| Unsupported::of(Missing::Sandbox, why);
        let cpuinfo =
            std::fs::read_to_string("/proc/cpuinfo").map_err(|it| lacks_sandbox(it.to_string()))?;
        let processor = platform::describe_processor(&cpuinfo);
        let platform = platform::of(&processor, rustix::param::page_size());
        let helper = Mutex::new(Helper::start(&command).await?);
        let this = Self { command, processor, platform, helper };
        this.try_a_command().await.map_err(lacks_sandbox)?;
        Ok(this)
    }

    /// The class of this machine, which belongs in the key of every result.
    pub fn platform(&self) -> Platform {
        self.platform
    }

    /// Runs a command, and notes in `recorder` what it observes. Dropping the future kills it.
    pub async fn run(
        &self,
        command: &Command,
        recorder: Recorder,
        source: Arc<dyn Source>,
        control: &Control,
    ) -> Result<Output, Error> {
        let (mut command, mut recorder) = (Cow::Borrowed(command), recorder);
        let (mut copied_up, mut is_rerun) = (CopiedUp::default(), false);
        loop {
            let mut output = run::run(
                self.live_helper().await?,
                &self.processor,
                &command,
                &copied_up,
                recorder,
                source.clone(),
                control,
            )
            .await?;
            let limit_bytes = command.limits.memory_bytes;
            let is_spoiled = copied_up.add_spoiled(&mut output, &*source, limit_bytes);
            if !is_spoiled.await.map_err(Error::Source)? {
                return Ok(output);
            }
            // Each run may go on to change another file, so all but the first share one limit.
            if std::mem::replace(&mut is_rerun, true) {
                command.to_mut().limits.time = command.limits.time.saturating_sub(output.time);
            }
            recorder = output.recorder;
        }
    }

    async fn live_helper(&self) -> io::Result<Arc<Helper>> {
        let mut helper = self.helper.lock().await;
        let mut hung_up = [PollFd::new(&helper.socket, PollFlags::empty())];
        if retry_on_intr(|| poll(&mut hung_up, Some(&Timespec::default())))? > 0 {
            *helper = Helper::start(&self.command).await.map_err(io::Error::other)?;
        }
        Ok(helper.clone())
    }

    /// Builds a whole sandbox, in which there is no program to find.
    pub async fn try_a_command(&self) -> Result<(), String> {
        let time = Duration::from_secs(60);
        let limits = Limits {
            memory_bytes: 64 << 20,
            cores: 1,
            processes: 1,
            stream_bytes: 4096,
            time,
            processor_time: time,
        };
        let (env, mounts) = Default::default();
        let args = vec!["/none".into()];
        let command = Command {
            args,
            env,
            cwd: "/".into(),
            mounts,
            stdin: None,
            withholds_stdin: false,
            stdin_offset: None,
            stdin_times: None,
            lists_times: false,
            lists_observed: false,
            user: 0,
            limits,
        };
        let (recorder, control) = (Recorder::new(&[], false), Control::new(Duration::MAX));
        match self.run(&command, recorder, Arc::new(NoObjects), &control).await {
            Ok(Output { ending: Ending::Exited(127), .. }) => Ok(()),
            Ok(output) => Err(format!("a trial ended as {:?}", output.ending)),
            Err(Error::Machine(error)) => Err(error.to_string()),
            Err(error) => Err(error.to_string()),
        }
    }
}

impl Helper {
    /// Both the cgroups and the helper are tried, so that all that is missing is named at once.
    async fn start(command: &HelperCommand) -> Result<Arc<Self>, Unsupported> {
        let lacks_helper = |error| Unsupported::of(Missing::Helper, error);
        let cgroups = spawn_blocking(open_cgroups).await.map_err(|it| lacks_helper(it.into()))?;
        let paths = cgroups.as_ref().ok().map(|it| &it.0);
        let helper = spawn_helper(command, paths).await.map_err(lacks_helper).flatten();
        match (cgroups, helper) {
            (Ok((_, cgroups)), Ok((socket, server))) => {
                Ok(Arc::new(Self { socket, server, cells: Cells::new(cgroups) }))
            }
            (cgroups, helper) => {
                let all = cgroups.err().into_iter().chain(helper.err());
                Err(Unsupported(all.flat_map(|it| it.0).collect()))
            }
        }
    }
}

fn open_cgroups() -> Result<(ParentPaths, Arc<Parents>), Unsupported> {
    let paths = ParentPaths::prepare()?;
    let swept = Parents::open(&paths).and_then(|parents| parents.sweep().map(|()| parents));
    Ok((paths, Arc::new(swept.map_err(|error| Unsupported::of(Missing::Cgroup, error))?)))
}

async fn spawn_helper(
    command: &HelperCommand,
    cgroups: Option<&ParentPaths>,
) -> io::Result<Result<(Socket, Arc<Server>), Unsupported>> {
    let (socket, theirs) = Socket::pair()?;
    // Tokio reaps the child once it exits.
    tokio::process::Command::new(&command.program)
        .args(&command.args)
        .env_clear()
        .stdin(theirs)
        .stdout(Stdio::null())
        .spawn()
        .doing(command.program.display())?;
    socket.send(&cgroups, &[]).await?;
    let answer = socket.receive::<Readiness>().await?;
    let (readiness, fds) = answer.ok_or_else(|| io::Error::other("it ended at once"))?;
    if let Err(missing) = readiness {
        return Ok(Err(Unsupported(missing)));
    }
    let [views, chance] = fds.try_into().map_err(|_| io::Error::other("no descriptor is free"))?;
    Ok(Ok((socket, Server::start(views, chance)?)))
}

struct NoObjects;

#[async_trait]
impl Source for NoObjects {
    async fn lookup(&self, _: &Object, _: &str) -> Result<Option<Item>, SourceError> {
        Err("there are no objects".into())
    }

    async fn list(
        &self,
        _: &Object,
        _: Option<&str>,
        _: usize,
    ) -> Result<Vec<TreeEntry>, SourceError> {
        Err("there are no objects".into())
    }

    async fn read(&self, _: &Object, _: std::ops::Range<u64>) -> Result<Bytes, SourceError> {
        Err("there are no objects".into())
    }
}
