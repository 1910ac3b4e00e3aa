//! Commands that exit with a code other than 0.
//!
//! To the ledger and to its parent, such a task has returned a value. People are shown it as failed.

use kiln_client::{Blob, Client, Error, Joined};
use kiln_protocol::watch::{TaskStatus, TaskView};
use kiln_types::Object;
use serde::Deserialize;

use crate::LogTail;

/// Whether `task` is such a command. Its leader gives an error for it, though it has a value.
pub fn is_failed_command(task: &TaskView) -> bool {
    task.error.is_some()
        && matches!(task.history.status, TaskStatus::Succeeded | TaskStatus::Reused)
}

#[derive(Deserialize)]
struct Streams {
    stdout: Blob,
    stderr: Blob,
}

/// A command's standard output and standard error.
pub(crate) fn streams(joined: &Joined) -> Result<[Object; 2], Error> {
    let Streams { stdout, stderr } = joined.value()?;
    Ok([stdout, stderr].map(|it| it.object().clone()))
}

/// The end of a command's standard output and then of its standard error, in at most `most_bytes`.
pub async fn output_tail(
    client: &Client,
    joined: &Joined,
    most_bytes: usize,
) -> Result<LogTail, Error> {
    let mut tail = LogTail::default();
    for stream in streams(joined)?.iter().filter(|it| it.handle.len_bytes > 0) {
        let len_bytes = stream.handle.len_bytes;
        let from = len_bytes.saturating_sub(most_bytes as u64 / 2);
        tail.text += &String::from_utf8_lossy(&client.store().read(stream, from..len_bytes).await?);
        tail.text.extend((!tail.text.ends_with('\n')).then_some('\n'));
        tail.is_cut |= from > 0;
    }
    Ok(tail)
}
