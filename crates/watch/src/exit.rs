//! Commands that exit with a code other than 0.
//!
//! To the ledger and to its parent, such a task has returned a value. People are shown it as failed.

use kiln_client::{Client, Error};
use kiln_protocol::watch::{TaskStatus, TaskView};
use kiln_types::Object;

use crate::LogTail;

/// Whether `task` is such a command. Its leader gives an error for it, though it has a value.
pub fn is_failed_command(task: &TaskView) -> bool {
    task.error.is_some()
        && matches!(task.history.status, TaskStatus::Succeeded | TaskStatus::Reused)
}

/// The end of each of a command's `streams` in turn, in at most `most_bytes`.
pub(crate) async fn output_tail(
    client: &Client,
    streams: &[Object],
    most_bytes: usize,
) -> Result<LogTail, Error> {
    let mut tail = LogTail::default();
    for stream in streams.iter().filter(|it| it.handle.len_bytes > 0) {
        let len_bytes = stream.handle.len_bytes;
        let from = len_bytes.saturating_sub(most_bytes as u64 / 2);
        tail.text += &String::from_utf8_lossy(&client.store().read(stream, from..len_bytes).await?);
        tail.text.extend((!tail.text.ends_with('\n')).then_some('\n'));
        tail.is_cut |= from > 0;
    }
    Ok(tail)
}
