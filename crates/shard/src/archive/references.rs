//! Which stored objects a job refers to, and which of them the collector must keep.

use kiln_ledger::{Job, ScannedTask, Task};
use kiln_types::{Home, Object, Outcome, PackId};

/// Whether an object must be kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    Needed,
    /// It is kept for a while for reuse and for reruns, if there is room.
    Spare,
}

/// Raise this whenever [`objects_of`] comes to need more. Leaders then mend the segments that were
/// written before, as `relist.rs` says.
pub(crate) const LISTS_VERSION: u32 = 1;

/// The stored objects that one of a job's tasks refers to. Some come twice. The collector, the archive
/// and backups all go by this one list.
///
/// A finished job needs what a join of it gives, its tasks' logs, and all that its commands printed. A log
/// that has no home was gone before the job's record was last written.
pub(crate) fn objects_of<'a>(
    job: &'a Job,
    task: &'a ScannedTask,
) -> impl Iterator<Item = (&'a Object, Need)> {
    let result = task.outcome().map_or(&[][..], Outcome::objects);
    let given = (task.position == 0).then(|| job.outputs().chain(result)).into_iter().flatten();
    let logs = task.logs().chain(printed_by(task)).filter(|it| it.home != Home::Unknown);
    let needed = given.chain(logs).map(|object| (object, Need::Needed));
    let need = if job.outcome().is_none() { Need::Needed } else { Need::Spare };
    let all = needed.chain(task.objects().map(move |object| (object, need)));
    all.filter(|(object, _)| !matches!(object.home, Home::Inline(_)))
}

/// What a command printed, if it has a result.
pub(crate) fn streams_of(task: &Task) -> Option<[&Object; 2]> {
    let Outcome::Succeeded(result) = task.outcome()? else { return None };
    kiln_command::streams_in(result)
}

/// Those of a command's streams that are not empty.
pub(crate) fn printed_by(task: &Task) -> impl Iterator<Item = &Object> {
    streams_of(task).into_iter().flatten().filter(|it| it.handle.len_bytes > 0)
}

/// The pack that an object's hint leads to.
pub(crate) fn pack_of(object: &Object) -> Option<PackId> {
    match object.home {
        Home::Pack { pack, .. } => Some(pack),
        Home::Inline(_) | Home::Unknown => None,
    }
}

/// A stored object without its holders, which the catalog knows.
pub(crate) fn without_holders(object: &Object) -> Object {
    let hint = |pack| Home::Pack { pack, holders: Vec::new() };
    Object { handle: object.handle, home: pack_of(object).map_or(Home::Unknown, hint) }
}

/// The exit code of a command, unless that is 0. Such a command has a result, and no log.
pub(crate) fn failing_code(task: &Task) -> Option<u32> {
    let Outcome::Succeeded(result) = task.outcome()? else { return None };
    kiln_command::failing_code(&task.spec.args.value, &result.value)
}

/// Why a command that has a result is shown as failed.
pub(crate) fn command_error(task: &Task) -> Option<String> {
    let Outcome::Succeeded(result) = task.outcome()? else { return None };
    if kiln_command::lacked_input(&task.spec.args.value, &result.value) {
        return Some(
            "it was stopped when it asked for standard input; if `kiln exec` is still running, \
             that sends the input in a new job"
                .into(),
        );
    }
    failing_code(task).map(|code| format!("it exited with code {code}"))
}

/// The packs that have the roots of a task's result, if later tasks may reuse that.
pub(crate) fn reusable_roots(job: &Job, task: &ScannedTask) -> impl Iterator<Item = PackId> {
    let result = task.reusable_result().filter(|_| job.reuse);
    result.into_iter().flat_map(|result| &result.objects).filter_map(pack_of)
}
