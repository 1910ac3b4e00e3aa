//! Which stored objects a job refers to, and which of them the collector must keep.

use kiln_ledger::{Job, ScannedTask, Task};
use kiln_types::{Home, Object, ObjectKind, Outcome, PackId};

/// Whether an object must be kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    Needed,
    /// It is kept for a while for reuse and for reruns, if there is room.
    Spare,
}

/// The stored objects that one of a job's tasks refers to. Some come twice.
///
/// A finished job needs what a join of it gives, its tasks' logs, and what its commands printed.
pub(crate) fn objects_of<'a>(
    job: &'a Job,
    task: &'a ScannedTask,
) -> impl Iterator<Item = (&'a Object, Need)> {
    let result = task.outcome().map_or(&[][..], Outcome::objects);
    let given = (task.position == 0).then(|| job.outputs().chain(result)).into_iter().flatten();
    let printed = failing_code(task).map_or(&[][..], |_| result);
    let printed = printed.iter().filter(|it| it.handle.kind == ObjectKind::Blob);
    let printed = printed.chain(logged_streams(task).filter(|_| job.outcome().is_some()));
    let needed = given.chain(task.logs()).chain(printed).map(|object| (object, Need::Needed));
    let need = if job.outcome().is_none() { Need::Needed } else { Need::Spare };
    let all = needed.chain(task.objects().map(move |object| (object, need)));
    all.filter(|(object, _)| !matches!(object.home, Home::Inline(_)))
}

/// What a command printed, if it has a result.
pub(crate) fn streams_of(task: &Task) -> Option<[&Object; 2]> {
    let Outcome::Succeeded(result) = task.outcome()? else { return None };
    kiln_command::streams_in(result)
}

/// Those of a command's streams that are shown as its log even if it succeeded.
pub(crate) fn logged_streams(task: &Task) -> impl Iterator<Item = &Object> {
    let streams = streams_of(task).into_iter().flatten().zip(kiln_command::LOGGED_BYTES);
    streams
        .filter(|(it, most_bytes)| (1..=*most_bytes).contains(&it.handle.len_bytes))
        .map(|it| it.0)
}

/// The exit code of a command, unless that is 0. Such a command has a result, and no log.
pub(crate) fn failing_code(task: &Task) -> Option<u32> {
    let Outcome::Succeeded(result) = task.outcome()? else { return None };
    kiln_command::failing_code(&task.spec.args.value, &result.value)
}

/// The packs that have the roots of a task's result, if later tasks may reuse that.
pub(crate) fn reusable_roots(job: &Job, task: &ScannedTask) -> impl Iterator<Item = PackId> {
    let result = task.reusable_result().filter(|_| job.reuse);
    result.into_iter().flat_map(|result| &result.objects).filter_map(|object| match object.home {
        Home::Pack { pack, .. } => Some(pack),
        Home::Inline(_) | Home::Unknown => None,
    })
}
