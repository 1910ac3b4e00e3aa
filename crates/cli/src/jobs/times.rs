//! Chooses which times `kiln exec` shows a program on its files.
//!
//! Real times are always right, but keep other checkouts from reusing a result. So only [`kiln_command::Known`]
//! programs get derived ones. `journal/file-times.md` has the alternatives.

use std::{fs::Metadata, path::PathBuf};

use anyhow::{Context as _, Result};
use kiln_client::{Client, Error, JobRequest, Tree};
use kiln_files::{LocalFiles, LocalPath};
use kiln_protocol::SubmitError;
use kiln_types::{Handle, JobId, Object, ObjectKind, TaskId};

use super::submit::{submit_job, submit_job_as};

/// This much of the id of a job that has real times derives from its key. That covers its shard.
const KEYED_ID_BYTES: usize = 7;

/// The value of `--times`.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Times {
    /// As `content` for a compiler or a plain tool such as cat, and as `real` for any other program.
    Auto,
    /// Their real times. A result is reused only while those that it could see are the same.
    Real,
    /// Times that derive from their paths and bytes, and whose order means nothing.
    Content,
}

/// Stores the real times of what is mounted from this machine.
pub(super) async fn store(
    client: &Client,
    mounts: Vec<(PathBuf, Option<LocalPath>)>,
    stdin: Option<Metadata>,
) -> Result<Tree> {
    let table =
        LocalFiles::new(&client.store().labelled("files' times")).put_times(mounts, stdin).await;
    Ok(table.map_err(Error::from).context("cannot store the files' times")?.object.try_into()?)
}

/// Submits a job that may have a table of `times`. Its key finds one that differs only in that table,
/// since a fresh checkout has other times, and so has a folder into which the outputs were written.
pub(super) async fn submit(
    client: &Client,
    job: &JobRequest,
    times: Option<&Tree>,
) -> Result<TaskId> {
    let Some(times) = times else { return submit_job(client, job).await };
    submit_varying(client, job, times.handle(), async |_| Ok(true)).await
}

/// Submits a job whose key also finds one that has a tree that `is_alike` in place of `varying`.
pub(super) async fn submit_varying(
    client: &Client,
    job: &JobRequest,
    varying: Handle,
    is_alike: impl AsyncFn(&Object) -> Result<bool>,
) -> Result<TaskId> {
    let user = job.user.as_deref().unwrap_or(client.user());
    let [first, last, own] = [JobId([0; 16]), JobId([!0; 16]), client.new_id(job)].map(|mut id| {
        id.0[..KEYED_ID_BYTES]
            .copy_from_slice(&JobId::from_key(user, &job.key).0[..KEYED_ID_BYTES]);
        id
    });
    let submitted = submit_job_as(client, job, own.marked_for(user)).await;
    if !submitted.as_ref().is_err_and(is_key_in_use) {
        return submitted;
    }
    let index = job.args.objects.iter().rposition(|it| it.handle == varying);
    let index = index.context("the job lacks the tree that may vary")?;
    for earlier in kiln_watch::jobs_between(client, first, last).await? {
        let objects = match client.objects_of(earlier).await {
            Err(Error::Gone(_)) => continue,
            objects => objects?,
        };
        for tree in objects.into_iter().filter(|it| it.handle.kind == ObjectKind::Tree) {
            if !is_alike(&tree).await? {
                continue;
            }
            let mut same = job.clone();
            same.args.objects[index] = tree;
            match client.submit_as(&same, earlier).await {
                Err(Error::Submit(SubmitError::KeyInUse)) => {}
                found => return Ok(found?.root()),
            }
        }
    }
    submitted
}

pub(super) fn is_key_in_use(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Submit(SubmitError::KeyInUse)))
}
