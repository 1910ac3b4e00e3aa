//! Finds the task that a failure began in.

use kiln_protocol::watch::TaskView;

use crate::Tasks;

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
    let is_cause = |task: &&TaskView| task.error.as_ref().is_some_and(|it| message.contains(it));
    while let Some(cause) = awaited.remove(&origin.index).and_then(|all| {
        let rank = |it: &&TaskView| {
            (usize::MAX - it.error.as_ref().map_or(0, String::len), it.history.ended)
        };
        all.into_iter().filter(is_cause).min_by_key(rank)
    }) {
        origin = cause;
    }
    tasks.path_to(origin)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{job, task};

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
}
