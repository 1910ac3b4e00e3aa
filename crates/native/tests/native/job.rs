//! Builds commands, and runs them.

use std::{sync::Arc, time::Duration};

use kiln_native::{Command, Control, Error, HelperCommand, Limits, Mount, Output, Runner, Source};
use kiln_observation::{ObjectId, Recorder};
use kiln_types::Object;

use crate::store::Store;

/// With this as its argument, this program is the helper.
pub const HELPER: &str = "--be-the-helper";

pub fn helper() -> HelperCommand {
    HelperCommand { program: "/proc/self/exe".into(), args: vec![HELPER.into()] }
}

#[derive(Clone)]
pub struct Job {
    pub runner: Arc<Runner>,
    pub store: Store,
    pub source: Arc<dyn Source>,
    pub command: Command,
    pub objects: Vec<Object>,
    pub control: Control,
}

impl Job {
    /// Starts a runner. The job has this machine's image, and no program yet.
    pub async fn start() -> Self {
        let runner = Runner::start(helper()).await.unwrap_or_else(|error| panic!("{error}"));
        let (store, time) = (Store::default(), Duration::from_secs(200));
        let limits = Limits {
            memory_bytes: 1 << 30,
            cores: 2,
            processes: 500,
            stream_bytes: 16 << 20,
            time,
            processor_time: time,
        };
        let env = vec![("PATH".into(), "/usr/bin:/bin".into())];
        let (args, mounts, objects) = Default::default();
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
        let (source, control) = (Arc::new(store.clone()), Control::new(Duration::MAX));
        let this = Self { runner: runner.into(), store, source, command, objects, control };
        this.clone().mount("/", this.store.image())
    }

    /// Gives the image the true times of Python's library, so that its `.pyc` files are of use.
    pub fn with_python(mut self) -> Self {
        let folders = std::fs::read_dir("/usr/lib").unwrap().flatten().map(|it| it.path());
        let library = folders.filter(|it| it.join("os.py").exists()).max().unwrap();
        self.command.mounts[0].times = Some(self.hold(self.store.times(library.to_str().unwrap())));
        self
    }

    /// A copy that runs these arguments, with a control of its own.
    pub fn program(&self, args: &[&str]) -> Self {
        let mut job = Self { control: Control::new(Duration::MAX), ..self.clone() };
        job.command.args = args.iter().map(|it| it.to_string()).collect();
        job
    }

    pub fn sh(&self, script: &str) -> Self {
        self.program(&["sh", "-ec", script])
    }

    pub fn hold(&mut self, object: Object) -> ObjectId {
        self.objects.push(object);
        self.objects.len() as ObjectId - 1
    }

    pub fn mount(mut self, path: &str, object: Object) -> Self {
        let object = self.hold(object);
        self.command.mounts.push(Mount {
            path: path.into(),
            object,
            times: None,
            notes_reads: false,
        });
        self
    }

    /// Mounts these files at `/src`, and works there.
    pub fn files(mut self, files: &[(&str, &str)]) -> Self {
        self.command.cwd = "/src".into();
        let tree = self.store.tree(files);
        self.mount("/src", tree)
    }

    pub async fn try_run(self) -> Result<Output, Error> {
        let recorder = Recorder::new(&self.objects, true);
        self.runner.run(&self.command, recorder, self.source, &self.control).await
    }

    pub async fn run(self) -> Output {
        self.try_run().await.unwrap()
    }

    /// Runs it, and checks that it succeeds.
    pub async fn succeed(self) -> Output {
        let output = self.run().await;
        let said = (&output.stdout, &output.stderr);
        assert_eq!(output.ending, kiln_native::Ending::Exited(0), "{said:?}");
        output
    }
}
