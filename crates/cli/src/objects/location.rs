//! How `kiln ls` and `kiln get` name a file or a folder: `HANDLE`, `TREE/PATH` or `JOB[:PATH]`.

use std::{ffi::OsStr, str::FromStr};

use anyhow::{Context as _, Result, bail, ensure};
use kiln_client::{Blob, Client, Error, Tree};
use kiln_command::CommandResult;
use kiln_files::Wanted;
use kiln_types::{Handle, Item, TaskId};
use kiln_watch::TaskSelector;

use crate::{
    jobs::{
        join::FailedCommand,
        outputs::{arrange, outputs_of},
    },
    output::{note, printable},
};

#[derive(Clone)]
pub enum Location {
    InObject(Handle, String),
    /// `A:B` may be the path B in your job A, or the job B of the user A. Each reading is here.
    InJob(Vec<(TaskSelector, String)>),
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (first, path) = text.split_once(['/', ':']).unwrap_or((text, ""));
        if let Some(handle) = handle_in(first)? {
            return Ok(Self::InObject(handle, path.into()));
        }
        let ends = text.match_indices(':').map(|(at, _)| at).chain([text.len()]).take(2);
        let reading = |end: usize| {
            Some((text[..end].parse().ok()?, text.get(end + 1..).unwrap_or_default().into()))
        };
        match Vec::from_iter(ends.filter_map(reading)) {
            none if none.is_empty() => Err("give HANDLE, TREE/PATH, JOB or JOB:PATH".into()),
            readings => Ok(Self::InJob(readings)),
        }
    }
}

/// The handle that `text` is. One that is damaged is an error, and is not taken for a job's name.
pub fn handle_in(text: &str) -> Result<Option<Handle>, String> {
    let hash =
        text.strip_prefix("blob-").or(text.strip_prefix("tree-")).and_then(|it| it.get(..16));
    let is_meant = hash.is_some_and(|it| it.bytes().all(|byte| byte.is_ascii_hexdigit()));
    is_meant.then(|| text.parse::<Handle>().map_err(|error| error.to_string())).transpose()
}

/// What a [`Location`] names, and its own name, which is empty if no path was given.
pub struct Found {
    pub name: String,
    pub what: Wanted,
}

impl Location {
    pub async fn find(self, client: &Client) -> Result<Found> {
        let readings = match self {
            Self::InObject(handle, path) => {
                let top = Wanted::Item(client.resolve(handle).await?.into());
                let found = descend(client, top, &path).await?;
                return found.with_context(|| NoSuchPath::new(&path, format!("{handle}")));
            }
            Self::InJob(readings) => readings,
        };
        let (mut tasks, mut unknown) = (Vec::new(), Vec::new());
        for (selector, path) in readings {
            match selector.resolve(client).await {
                Ok(task) => tasks.push((task, path)),
                Err(Error::UnknownName(name)) => unknown.insert(0, name),
                Err(error) => return Err(error.into()),
            }
        }
        let (task, path) = match &tasks[..] {
            [(own, _), (other, _)] => bail!(Error::AmbiguousName(format!(
                "that could be a path in your job {own}, or the job {other}; give the job's id"
            ))),
            [only] => only,
            _ => bail!(Error::UnknownName(unknown.join("` or `"))),
        };
        let found = descend(client, outputs(client, *task).await?, path).await?;
        found.with_context(|| NoSuchPath::new(path, format!("{task}")))
    }
}

/// The error for a path that leads nowhere.
#[derive(Debug)]
pub struct NoSuchPath(String);

impl NoSuchPath {
    fn new(path: &str, top: String) -> Self {
        Self(format!("there is no {path:?} there; `kiln ls {top}` lists what there is"))
    }
}

impl std::fmt::Display for NoSuchPath {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// The folder that `kiln run` or `kiln exec` would write.
async fn outputs(client: &Client, task: TaskId) -> Result<Wanted> {
    let (view, _) = kiln_watch::one_task(client, task).await?;
    ensure!(view.history.status.has_ended(), Error::JobIsLive(task.job));
    let mut joined = client.join(task).await?;
    joined.payload().with_context(|| format!("{task} has no outputs"))?;
    if let Some(FailedCommand { failure, .. }) = FailedCommand::of(client, task, &joined).await? {
        return Err(Error::Failed(failure.into())).context(format!("{task} has no outputs"));
    }
    if !task.is_root() {
        joined.published.clear();
    }
    if joined.published.is_empty()
        && let Ok(CommandResult::<Blob, Tree> { files, .. }) = joined.value()
    {
        // A parent may have had a use for what a failed command left, but it may be half written.
        if let Some(error) = view.error {
            note(format!("warning: these are the files that a command left, and {error}"));
        }
        return Ok(Wanted::Item(files.object().clone().into()));
    }
    let (entries, left_out) = arrange(client, &outputs_of(&joined)).await?;
    ensure!(
        left_out.is_empty(),
        "other outputs are in the way of {}; `kiln join {task}` lists each one's handle",
        printable(&left_out[0]),
    );
    Ok(Wanted::Folder(entries))
}

/// Follows no symlink.
async fn descend(client: &Client, mut what: Wanted, path: &str) -> Result<Option<Found>> {
    let mut name = "";
    for part in path.split('/').filter(|part| !matches!(*part, "" | ".")) {
        let inner = match what {
            Wanted::Folder(mut entries) => entries.remove(OsStr::new(part)),
            Wanted::Item(Item::Folder(tree)) => {
                let entry = client.store().lookup(&tree, part).await.map_err(Error::from)?;
                entry.map(|entry| Wanted::Item(entry.item))
            }
            Wanted::Item(Item::File { .. }) => None,
            Wanted::Item(Item::Symlink(target)) => {
                bail!("{name:?} is a symlink to {target:?}; give the path that it leads to")
            }
        };
        let Some(inner) = inner else { return Ok(None) };
        (what, name) = (inner, part);
    }
    Ok(Some(Found { name: name.into(), what }))
}
