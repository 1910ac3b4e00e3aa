//! `kiln run FILE.py`: stores the interpreter and a script's files, and asks them about a task.
//!
//! Every Python task is given the script's files as one tree. If it has images, that also has a folder
//! `.kiln`, in which `sdk` is what a native task's Python runs, and `images/NAME` is each image.
//! Its folder [`LOCAL_PATHS`] tells what was left out.

pub mod client;
pub mod image;
pub mod new;
mod objects;

use std::{
    collections::BTreeMap,
    io::Cursor,
    path::{Path, PathBuf},
    pin::pin,
    time::Duration,
};

use anyhow::{Context as _, Result, anyhow};
use futures::future::try_join_all;
use kiln_client::{Client, Error, JobRequest};
use kiln_files::{LocalFiles, LocalPath};
use kiln_python::Project;
use kiln_store::{Piece, Stored};
use kiln_types::{Handle, Object, Outcome, Param, Refusal};
use serde::Deserialize;

use crate::{errors::DetailedError, objects::upload_progress, output::note};

/// The task in `sdk/python/kiln/_main.py` that answers with [`PythonTask`]s. It has no capability.
const DECLARE: &str = r#"{"name": "kiln._main.declare", "time_ms": 30000}"#;

/// After this long, the user is told of that job.
const QUIET_TIME: Duration = Duration::from_secs(2);
/// The folder of a script's tree that has a name for each fact of [`Project::home`].
const LOCAL_PATHS: &str = ".kiln-local-paths";

/// A script that has been read, and the interpreter that will run it.
pub struct Script {
    project: Project,
    interpreter: PathBuf,
}

/// A script that the cluster holds.
pub struct StoredScript {
    project: Project,
    interpreter: Object,
    bare_code: Object,
}

/// How to call one of a script's tasks.
#[derive(Deserialize)]
pub struct PythonTask {
    pub declaration: String,
    pub params: Vec<Param>,
    /// The parameters after these have defaults.
    pub required_count: usize,
}

enum Part {
    Bytes(Vec<u8>),
    Stored(Object),
    /// Only its name matters, and a symlink is the smallest entry.
    Mark,
}

impl Script {
    /// Builds the interpreter first, if this machine has none.
    pub fn of(project: Project) -> Result<Self> {
        Ok(Self { project, interpreter: kiln_python::interpreter()? })
    }

    pub fn has_images(&self) -> bool {
        !self.project.images.is_empty()
    }

    /// Stores all but its images, which are not needed to learn its tasks.
    pub async fn store(self, client: &Client) -> Result<StoredScript> {
        let Self { project, interpreter } = self;
        let interpreter = store_installed(client, "Python's interpreter", &interpreter);
        let (interpreter, bare_code) =
            tokio::try_join!(interpreter, store_code(client, &project, Vec::new()))?;
        Ok(StoredScript { project, interpreter: interpreter.object, bare_code })
    }
}

impl StoredScript {
    pub fn interpreter(&self) -> Handle {
        self.interpreter.handle
    }

    /// The tree that its tasks are given. This makes and stores its images.
    pub async fn code(&self, client: &Client) -> Result<Object> {
        if self.project.images.is_empty() {
            return Ok(self.bare_code.clone());
        }
        let images = try_join_all(self.project.images.iter().map(async |(name, image)| {
            let stored = image::object(client, image.clone()).await;
            let stored = stored.with_context(|| format!("cannot make the image `{name}`"))?;
            anyhow::Ok((Path::new(".kiln/images").join(name), Part::Stored(stored)))
        }));
        let mut parts = images.await?;
        let sdk = kiln_python::native_sdk()
            .map(|(path, it)| (Path::new(".kiln/sdk").join(path), Part::Bytes(it)));
        parts.extend(sdk);
        store_code(client, &self.project, parts).await
    }

    pub async fn task(&self, client: &Client, name: &str) -> Result<PythonTask> {
        let mut tasks = self.tasks(client, Some(name)).await?;
        if let Some(task) = tasks.remove(name).flatten() {
            return Ok(task);
        }
        let known = match tasks.is_empty() {
            true => vec!["none yet, since no function has `@kiln.task`".into()],
            false => tasks.into_keys().collect(),
        };
        Err(Error::from(Refusal::UnknownEntrypoint { entrypoint: name.into(), known }).into())
    }

    /// Imports the script in a job of its own, since this machine may have no Python, and only
    /// running a script tells what its decorators declare. Given `only`, the others have only their names.
    async fn tasks(
        &self,
        client: &Client,
        only: Option<&str>,
    ) -> Result<BTreeMap<String, Option<PythonTask>>> {
        let job = JobRequest::new(self.interpreter(), DECLARE, &(&self.project.module, only))?;
        let id = client.submit(&with_code(job, &self.bare_code)).await?;
        let mut join = pin!(client.join(id.root()));
        let joined = match tokio::time::timeout(QUIET_TIME, &mut join).await {
            Ok(joined) => joined,
            Err(_) => {
                let script = &self.project.module;
                note(format!(
                    "waiting for a short job that reads {script}.py; `kiln why {id}` says why"
                ));
                join.await
            }
        }?;
        // It is of no use in the list of jobs, but does no harm there either.
        _ = client.delete(id).await;
        let Outcome::Failed(failure) = &joined.outcome else { return Ok(joined.value()?) };
        let frames = failure.backtrace.iter().map(|frame| format!("\n    at {frame}"));
        let details = Some(frames.collect::<String>()).filter(|it| !it.is_empty());
        let error = joined.payload().expect_err("it failed");
        let fields = serde_json::json!({ "backtrace": failure.backtrace });
        Err(anyhow!(DetailedError { error, fields, details }))
    }

    /// Stores the tree that `PythonScript` in `sdk/python.rs` reads, for a Rust task to call.
    pub async fn bundle(self, client: &Client) -> Result<Object> {
        let (tasks, code) = tokio::try_join!(self.tasks(client, None), self.code(client))?;
        let tasks = tasks.into_iter().filter_map(|(name, it)| {
            Some((format!("tasks/{name}"), Part::Bytes(it?.declaration.into())))
        });
        let parts = [("interpreter", self.interpreter), ("code", code)];
        let parts = parts.map(|(name, object)| (name.into(), Part::Stored(object)));
        let parts = tasks.chain(parts).map(|(path, part)| (path.into(), part));
        store_tree(client, &format!("{}.py", self.project.module), parts).await
    }
}

/// Adds a script's tree to a job, where an interpreter expects it.
pub fn with_code(mut job: JobRequest, code: &Object) -> JobRequest {
    job.args.objects.push(code.handle.into());
    job
}

/// The tree that [`with_code`] added, if the job is a Python task's.
pub fn code_of(job: &JobRequest) -> Option<&Object> {
    job.args.objects.last().filter(|_| job.entrypoint.starts_with('{'))
}

/// Whether two trees differ at most in what else lay beside the script, such as a first run's outputs.
pub async fn is_same_code(client: &Client, code: &Object, other: &Object) -> Result<bool> {
    let rest = async |tree| {
        let entries = client::entries(client, tree).await?.into_iter();
        anyhow::Ok(Vec::from_iter(entries.filter(|it| it.name != LOCAL_PATHS).map(client::row)))
    };
    let has_paths = client.store().lookup(other, LOCAL_PATHS).await.map_err(Error::from)?.is_some();
    Ok(has_paths && rest(code).await? == rest(other).await?)
}

async fn store_code(
    client: &Client,
    project: &Project,
    more: Vec<(PathBuf, Part)>,
) -> Result<Object> {
    let files = project.files.iter().map(|(path, it)| (path.clone(), Part::Bytes(it.clone())));
    let facts = project.home.names().map(|it| (Path::new(LOCAL_PATHS).join(it), Part::Mark));
    let whole = project.home.files.iter();
    let whole =
        whole.map(|(name, it)| (Path::new(LOCAL_PATHS).join(name), Part::Bytes(it.clone())));
    let parts = files.chain(facts).chain(whole).chain(more);
    store_tree(client, &format!("code of {}.py", project.module), parts).await
}

/// Stores what is in Kiln's own cache, which no `.kilnignore` above it is about.
async fn store_installed(client: &Client, label: &str, path: &Path) -> Result<Stored> {
    let local =
        LocalPath { honours_ignore_files: false, is_installed: true, ..client.local_path(path) };
    let files = LocalFiles::new(&client.store().labelled(label));
    Ok(files.put_path(local, upload_progress()).await.map_err(Error::from)?)
}

async fn store_tree(
    client: &Client,
    label: &str,
    parts: impl Iterator<Item = (PathBuf, Part)>,
) -> Result<Object> {
    let start = |name: String| Piece::StartFolder { name };
    let (mut pieces, mut open) = (vec![start(String::new())], Vec::<String>::new());
    // Paths are ordered by their names, and not by their text, which is the order that a tree has.
    for (path, part) in BTreeMap::from_iter(parts) {
        let mut folders = Vec::from_iter(path.iter().map(|it| it.to_string_lossy().into_owned()));
        let name = folders.pop().expect("each path has a name");
        let shared_count = open.iter().zip(&folders).take_while(|(a, b)| a == b).count();
        pieces.extend((shared_count..open.len()).map(|_| Piece::EndFolder));
        pieces.extend(folders[shared_count..].iter().cloned().map(start));
        open = folders;
        pieces.push(match part {
            Part::Bytes(it) => {
                Piece::File { name, executable: false, bytes: Box::new(Cursor::new(it)) }
            }
            Part::Mark => Piece::Symlink { name, to: ".".into() },
            Part::Stored(object) => Piece::Stored { name, executable: false, object },
        });
    }
    pieces.extend((0..=open.len()).map(|_| Piece::EndFolder));
    let store = client.store().labelled(label);
    Ok(store.put_items(pieces.into_iter().map(Ok), |_| ()).await.map_err(Error::from)?.object)
}
