//! `kiln run FILE.py`: stores the interpreter and a script's files, and asks them about a task.

use std::{fs, path::Path};

use anyhow::{Context as _, Result, anyhow};
use kiln_client::{Client, Error, JobRequest};
use kiln_files::LocalFiles;
use kiln_python::Project;
use kiln_types::{Handle, Outcome, Param};
use serde::Deserialize;

use crate::errors::DetailedError;

/// The task in `sdk/python/kiln/_main.py` that answers with a [`PythonTask`]. It has no capability.
const DECLARE: &str = r#"{"name": "kiln._main.declare", "time_ms": 30000}"#;

/// A script that has been read, and the interpreter that will run it.
pub struct Script {
    project: Project,
    interpreter: Vec<u8>,
}

/// A script that the cluster holds.
pub struct StoredScript {
    module: String,
    interpreter: Handle,
    code: Handle,
}

/// How to call one of a script's tasks.
#[derive(Deserialize)]
pub struct PythonTask {
    pub declaration: String,
    pub params: Vec<Param>,
    /// The parameters after these have defaults.
    pub required_count: usize,
}

impl Script {
    /// Builds the interpreter first, if this machine never has.
    pub fn read(path: &Path) -> Result<Self> {
        let project = Project::read(path)?;
        let built = kiln_python::interpreter()?;
        let interpreter = fs::read(&built).with_context(|| built.display().to_string())?;
        Ok(Self { project, interpreter })
    }

    pub async fn store(self, client: &Client) -> Result<StoredScript> {
        let Self { project: Project { module, files }, interpreter } = self;
        let copy = tempfile::tempdir()?;
        for (path, contents) in files {
            let path = copy.path().join(path);
            fs::create_dir_all(path.parent().expect("it is inside the copy"))?;
            fs::write(path, contents)?;
        }
        let for_interpreter = client.store().labelled("Python's interpreter");
        let for_code = LocalFiles::new(&client.store().labelled(&format!("code of {module}.py")));
        let (interpreter, code) = tokio::join!(
            for_interpreter.put_bytes(interpreter.into()),
            for_code.put_path(copy.path(), |_| ())
        );
        let interpreter = interpreter.map_err(Error::from)?.object.handle;
        Ok(StoredScript { module, interpreter, code: code.map_err(Error::from)?.object.handle })
    }
}

impl StoredScript {
    pub fn interpreter(&self) -> Handle {
        self.interpreter
    }

    /// Imports the script in a job of its own, since this machine may have no Python, and only
    /// running a script tells what its decorators declare.
    pub async fn task(&self, client: &Client, name: &str) -> Result<PythonTask> {
        let job = JobRequest::new(self.interpreter, DECLARE, &(&self.module, name))?;
        let id = client.submit(&self.with_code(job)).await?;
        let joined = client.join(id.root()).await?;
        // It is of no use in the list of jobs, but does no harm there either.
        _ = client.delete(id).await;
        let Outcome::Failed(failure) = &joined.outcome else { return Ok(joined.value()?) };
        let frames = failure.backtrace.iter().map(|frame| format!("\n    at {frame}"));
        let details = Some(frames.collect::<String>()).filter(|it| !it.is_empty());
        let error = joined.payload().expect_err("it failed");
        let fields = serde_json::json!({ "backtrace": failure.backtrace });
        Err(anyhow!(DetailedError { error, fields, details }))
    }

    /// Adds the script's files to a job, where an interpreter expects them.
    pub fn with_code(&self, mut job: JobRequest) -> JobRequest {
        job.args.objects.push(self.code.into());
        job
    }
}
