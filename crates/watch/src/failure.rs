//! Finds the task that a failure began in.

use std::cmp::Reverse;

use futures::{StreamExt, stream};
use kiln_client::{Client, Error};
use kiln_protocol::watch::TaskView;
use kiln_types::Failure;

use crate::{Tasks, exit::output_tail, is_failed_command, one_task};

/// The path from the root down to the task that caused `failed` to fail with `message`.
///
/// A parent may ignore one child's failure and then fail for another reason. So the path continues
/// to a task only if its message is part of `message`, as it is when an error is passed up with
/// `?`.
pub fn failure_path<'a>(
    tasks: &'a Tasks,
    failed: &'a TaskView,
    message: &str,
) -> Vec<&'a TaskView> {
    let mut awaited = tasks.awaited();
    let mut origin = failed;
    while let Some(cause) = awaited.remove(&origin.index).and_then(|all| {
        let rank = |it: &'a TaskView| Some((Reverse(part_in(message, it)?), it.history.ended, it));
        all.into_iter().filter_map(rank).min_by_key(|&(part, ended, _)| (part, ended))
    }) {
        origin = cause.2;
    }
    tasks.path_to(origin)
}

/// Like [`failure_path`], but it goes on to a command that exited with an error, if `message` quotes the end
/// of its standard error. One that printed nothing there is known by its exit code.
pub async fn path_to_cause<'a>(
    client: &Client,
    tasks: &'a Tasks,
    failed: &'a TaskView,
    message: &str,
) -> Vec<&'a TaskView> {
    let path = failure_path(tasks, failed, message);
    let origin = path.last().unwrap_or(&failed).index;
    let mut commands = tasks.awaited().remove(&origin).unwrap_or_default();
    commands.retain(|task| is_failed_command(task));
    commands.sort_by_key(|task| task.history.ended);
    commands.truncate(COMMANDS_COMPARED);
    let parts = Vec::from_iter(commands.iter().map(|task| quoted_part(client, task, message)));
    let parts: Vec<_> = stream::iter(parts).buffered(COMMANDS_AT_ONCE).collect().await;
    let quoted =
        commands.into_iter().zip(parts).filter_map(|(task, part)| Some((task, part.ok()??)));
    let cause = quoted.min_by_key(|&(_, part)| Reverse(part));
    cause.map_or(path, |(command, _)| tasks.path_to(command))
}

/// Of the commands that failed under one parent, the first this many are compared with its message.
const COMMANDS_COMPARED: usize = 256;
const COMMANDS_AT_ONCE: usize = 16;
/// Twice what is compared, since [`output_tail`] shares it between two streams.
const COMPARED_BYTES: usize = 2048;

/// How many bytes of the end of a command's standard error are in `message`, if it is meant at all.
async fn quoted_part(
    client: &Client,
    task: &TaskView,
    message: &str,
) -> Result<Option<usize>, Error> {
    let (task, _) = one_task(client, task.id).await?;
    let stderr = task.streams.as_ref().map_or(&[][..], |both| &both[1..]);
    let tail = output_tail(client, stderr, COMPARED_BYTES).await?.text;
    let tail = tail.trim_end();
    if tail.is_empty() {
        let code = task.error.as_deref().and_then(|error| error.rsplit(' ').next()).unwrap_or("");
        let words = Vec::from_iter(message.split(|it: char| !it.is_alphanumeric()));
        let is_named =
            words.windows(2).any(|it| matches!(it[0], "code" | "status") && it[1] == code);
        return Ok(is_named.then_some(0));
    }
    let line_starts = [0].into_iter().chain(tail.match_indices('\n').map(|(at, _)| at + 1));
    Ok(line_starts.map(|at| &tail[at..]).find(|end| message.contains(end)).map(str::len))
}

/// What a long message has in place of its middle. See `truncate_middle` in `sandbox/text.rs`.
const GAP: &str = " ... ";

/// How many bytes of the task's own message are known to be in `message`, if it is there at all.
fn part_in(message: &str, task: &TaskView) -> Option<usize> {
    let start = task.error.as_deref().filter(|_| !is_failed_command(task))?;
    let from_start = &message[message.find(start)?..];
    let Some(long) = &task.long_error else { return Some(start.len()) };
    let is_whole = |at: usize| {
        let part = message[at..].get(..long.len_bytes).filter(|part| part.starts_with(start));
        part.is_some_and(|part| Failure::digest_of(part) == long.digest)
    };
    if message.char_indices().any(|(at, _)| is_whole(at)) {
        return Some(long.len_bytes);
    }
    let (_, after_gap) = from_start.split_once(GAP)?;
    after_gap.contains(&long.end).then_some(start.len())
}

#[cfg(test)]
mod tests {
    use kiln_protocol::watch::{LongError, TaskStatus};

    use super::*;
    use crate::testing::{self, job};

    fn task(index: u32, parent: Option<u32>, times_ms: [u64; 3]) -> TaskView {
        let mut task = testing::task(index, parent, times_ms);
        task.history.status = TaskStatus::Failed;
        task
    }

    #[test]
    fn a_failure_that_was_shrugged_off_is_not_blamed() {
        let failed = |index, parent, error: &str| TaskView {
            error: Some(error.into()),
            ..task(index, parent, [0, 0, u64::from(index)])
        };
        let tasks = job(vec![
            failed(0, None, "packing: file 12"),
            failed(1, Some(0), "no cache"),
            failed(2, Some(0), "file 1"),
            failed(3, Some(0), "file 12"),
            failed(4, Some(3), "file 12"),
        ]);
        let path = |message| {
            Vec::from_iter(
                failure_path(&tasks, tasks.at(0).unwrap(), message).iter().map(|it| it.index),
            )
        };
        assert_eq!(path("packing: file 12"), [0, 3, 4]);
        assert_eq!(path("out of memory"), [0]);
    }

    #[test]
    fn failures_that_start_alike_are_told_apart() {
        let failed = |index, message: &str| TaskView {
            error: Some(message[..6].into()),
            long_error: Some(LongError {
                len_bytes: message.len(),
                digest: Failure::digest_of(message),
                end: message[message.len() - 4..].into(),
            }),
            ..task(index, Some(0), [0, 0, u64::from(index)])
        };
        let tasks = job(vec![
            task(0, None, [0, 0, 9]),
            failed(1, "banner: a.c is bad"),
            failed(2, "banner: b.c is bad"),
            failed(3, "banner: c.c is gone"),
        ]);
        let blamed = |message| failure_path(&tasks, tasks.at(0).unwrap(), message).pop().unwrap();
        assert_eq!(blamed("building: banner: b.c is bad").index, 2);
        assert_eq!(blamed("building: banner ... gone").index, 3);
        assert_eq!(blamed("banner: out of memory").index, 0);
    }
}
