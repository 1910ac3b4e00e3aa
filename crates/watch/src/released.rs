//! The attempts that nodes gave back unfinished, whose time no node reports.

use kiln_protocol::watch::{Fate, TaskView};

use crate::Tasks;

/// The released attempts of a task and its descendants.
#[derive(Debug, Default, PartialEq)]
pub struct Released {
    /// How many there were.
    pub attempts: u64,
    /// Their total time from assignment to release, which may be more than a `Span` holds.
    pub total_ms: f64,
}

impl Released {
    /// Adds up those of `top` and its descendants.
    pub fn of(tasks: &Tasks, top: &TaskView) -> Self {
        let attempts = tasks.subtree(top).into_iter().flat_map(|task| &task.history.attempts);
        attempts.filter(|it| it.fate == Fate::Released).fold(Self::default(), |sum, it| Self {
            attempts: sum.attempts + 1,
            total_ms: sum.total_ms + (it.ended - it.began).ms(),
        })
    }

    /// A sentence for people, if there were any.
    pub fn summary(&self) -> Option<String> {
        let (attempts, total_s) = (self.attempts, self.total_ms / 1e3);
        (attempts > 0).then(|| {
            format!("Attempts that their nodes gave back unfinished: {attempts}, after {total_s:.1}s in all.")
        })
    }
}

#[test]
fn only_released_attempts_of_the_subtree_are_counted() {
    use crate::testing::{job, task};

    let after = |mut view: TaskView, fate, [began, ended]: [u64; 2]| {
        let mut earlier = task(0, None, [0, began, ended]).history.attempts.remove(0);
        (earlier.number, earlier.fate) = (0, fate);
        view.history.attempts.insert(0, earlier);
        view
    };
    let tasks = job(vec![
        after(task(0, None, [0, 10, 100]), Fate::Released, [0, 5]),
        after(task(1, Some(0), [20, 60, 90]), Fate::Released, [25, 55]),
        after(task(2, Some(0), [20, 60, 90]), Fate::Fenced, [25, 55]),
    ]);
    let of = |index| Released::of(&tasks, tasks.at(index).unwrap());
    assert_eq!(of(0), Released { attempts: 2, total_ms: 35.0 });
    assert_eq!(of(1), Released { attempts: 1, total_ms: 30.0 });
    assert_eq!(of(2).summary(), None);
}
