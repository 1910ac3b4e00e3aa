//! The tasks of a build's job. Each batch starts some native commands, and waits for them.
//!
//! A batch judges nothing. The client reads each command's result as that ends.

mod plan;

use std::{collections::BTreeMap, time::Duration};

use kiln::{Blob, Content, Error, ErrorKind, Result, Tree, process::Command};
use plan::Plan;

/// Build tools set no limit, and an optimising link may take hours.
const STEP_TIME: Duration = Duration::from_hours(24);
/// Where the sandbox looks for a table of modes.
const MODES: &str = "/.kiln-modes";

/// The job's root, for which the client stands in. It gives the job its title and its capabilities.
#[kiln::task(caps(spawn, read, write), grants(native, clock))]
async fn build(title: String) -> Result<()> {
    Err(Error::msg(format_args!("only `kiln ninja` can build {title}")))
}

/// Runs the commands in a `part` of a plan's bytes. Returns the indexes of the commands that no node would take.
#[kiln::task(caps(spawn, read, write), grants(native, clock), memory = "256 MiB", time = "24h")]
async fn batch(
    plan: Blob,
    part: (u64, u64),
    root: Tree,
    tables: Option<(Tree, Tree)>,
) -> Result<Vec<u32>> {
    let plan: Plan = postcard::from_bytes(&plan.read(part.0..part.1).await?).map_err(Error::msg)?;
    let mut folders = BTreeMap::new();
    for (_, path) in plan.commands.iter().flat_map(|it| &it.mounts) {
        if !folders.contains_key(path) {
            let Some(Content::Folder(tree)) = root.get(path.trim_start_matches('/')).await? else {
                return Err(Error::msg(format_args!("the root file system has no folder {path}")));
            };
            folders.insert(path, tree);
        }
    }
    let mut tasks = Vec::new();
    for step in &plan.commands {
        let mut command = Command::native(root, "/bin/sh");
        command.arg0(&step.name).args(["-c", &step.line]).current_dir(&step.cwd).observe(true);
        command.envs(step.env.iter().map(|(name, value)| (name, value))).shared(step.is_shared);
        command.cores(step.cores);
        for (at, path) in &step.mounts {
            command.mount(at, folders[path]);
        }
        if let Some((times, modes)) = tables.filter(|_| step.sees_modes) {
            command.check_times(true).mount(MODES, modes);
            if step.sees_times {
                command.times(times);
            }
        }
        let time_limit = step.time_limit_ms.map_or(STEP_TIME, Duration::from_millis);
        let call = command.detailed_call().memory_bytes(step.memory_bytes).time(time_limit);
        let [time, after] = [step.cost_ms, step.cost_after_ms].map(Duration::from_millis);
        tasks.push(kiln::spawn(call.cache(step.may_reuse).estimate(time, after)));
    }
    let mut refused = Vec::new();
    for (index, task) in (0..).zip(tasks) {
        if task.await.is_err_and(|it| it.kind() == ErrorKind::NoEligibleNode) {
            refused.push(index);
        }
    }
    Ok(refused)
}
