//! Reads the end of one task's log, for a failure's report and for the web page.

use kiln_client::{Client, Error};
use kiln_command::LOGGED_BYTES;
use kiln_protocol::watch::{AttemptRecord, LogStream, PEEK_BYTES, TaskStatus, TaskView};
use kiln_types::AttemptId;

use crate::{exit::output_tail, is_failed_command, queries::peek};

/// Enough for a log of the default limit, and for all that a node has of a stream.
const TAIL_PEEKS: usize = 9;

/// The end of a log.
#[derive(Default)]
pub struct LogTail {
    /// Its text.
    pub text: String,
    /// Whether the log has more before that.
    pub is_cut: bool,
}

impl LogTail {
    /// Adds the last `most_bytes` of `bytes`, which are the end of a log of `len_bytes`.
    fn add(&mut self, bytes: &[u8], len_bytes: u64, most_bytes: usize) {
        let tail = &bytes[bytes.len().saturating_sub(most_bytes)..];
        if !self.text.is_empty() && !self.text.ends_with('\n') {
            self.text.push('\n');
        }
        self.text += &String::from_utf8_lossy(tail);
        self.is_cut |= len_bytes > tail.len() as u64;
    }
}

/// The last `most_bytes` of the log of the attempt that counts: the accepted one, or else the latest that
/// is not superseded. `task` must have been fetched with its logs. A command gives what it printed.
pub async fn log_tail(
    client: &Client,
    task: &TaskView,
    most_bytes: usize,
) -> Result<LogTail, Error> {
    if let Some(streams) = &task.streams {
        let shown = streams.iter().zip(LOGGED_BYTES);
        let shown =
            shown.filter(|(it, most)| is_failed_command(task) || it.handle.len_bytes <= *most);
        let shown = Vec::from_iter(shown.map(|(stream, _)| stream.clone()));
        return output_tail(client, &shown, most_bytes).await;
    }
    let mut attempts = task.history.attempts.iter().rev().filter(|it| !it.fate.is_superseded());
    let (Some(attempt), mut tail) = (attempts.next(), LogTail::default()) else {
        return Ok(LogTail::default());
    };
    if let Some(log) = &attempt.log {
        let len_bytes = log.handle.len_bytes;
        let from = len_bytes.saturating_sub(most_bytes as u64);
        tail.add(&client.store().read(log, from..len_bytes).await?, len_bytes, most_bytes);
    } else if task.history.status != TaskStatus::Succeeded {
        let streams = match (task.is_command, task.may_log) {
            (true, _) => &LogStream::PRINTED[..],
            (false, true) => &[LogStream::Log],
            (false, false) => &[],
        };
        for &stream in streams {
            let (bytes, len_bytes) = from_node(client, task, attempt, stream).await?;
            tail.add(&bytes, len_bytes, most_bytes / streams.len());
        }
    }
    Ok(tail)
}

/// What the attempt's node has of a stream, and where that ends.
async fn from_node(
    client: &Client,
    task: &TaskView,
    attempt: &AttemptRecord,
    stream: LogStream,
) -> Result<(Vec<u8>, u64), Error> {
    let (id, mut bytes, mut len_bytes) =
        (AttemptId { task: task.id, number: attempt.number }, Vec::new(), 0);
    for _ in 0..TAIL_PEEKS {
        let glimpse =
            peek(client, task.id.job, attempt.node, vec![(id, stream, len_bytes)]).await?;
        let Some(glimpse) = glimpse.and_then(|mut all| all.pop()) else { break };
        len_bytes = glimpse.log_from + glimpse.log.len() as u64;
        bytes.extend(&glimpse.log);
        if glimpse.log.len() < PEEK_BYTES {
            break;
        }
    }
    Ok((bytes, len_bytes))
}
