//! The task that runs a graph of steps. It does the I/O of a [`Run`], which decides everything.
//!
//! Each command is a child, and each line of the log is a step's report, which `Watcher::read_log` in
//! `driver/watcher.rs` reads. A restarted attempt makes the same views, and so finds the same children.

mod objects;

use std::{pin::pin, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{pending, try_join3},
    stream::FuturesUnordered,
};
use kiln::{
    Blob, Error, ErrorKind, Result, Task, Tree,
    process::{Command, Details, Seen},
};
use kiln_steps::{Ending, Exit, Plan, Run, STEP_FAILED, Start, digest};
use objects::Objects;

/// Once too many steps have failed, the others that are under way may finish, as they would on one
/// machine. If there are more than this, most have yet to start, and they get only [`GRACE`].
const MAX_FINISHING: usize = 64;
const GRACE: Duration = Duration::from_secs(2);
/// Build tools set no limit, and an optimising link may take hours.
const STEP_TIME: Duration = Duration::from_hours(24);

/// Returns how many steps it has reported.
#[kiln::task(
    caps(spawn, read, write, log, clock),
    grants(native),
    logs = "256 MiB",
    children = 1_000_000,
    time = "24h"
)]
async fn build(plan: Blob, image: Tree, folders: Vec<(String, Tree)>) -> Result<usize> {
    let plan: Plan = postcard::from_bytes(&plan.bytes().await?).map_err(Error::msg)?;
    let objects = Objects::default();
    let folders =
        Vec::from_iter(folders.into_iter().map(|(at, tree)| (at, objects.add_tree(tree))));
    let mut run = Run::new(&plan, &objects, &folders).map_err(Error::msg)?;
    let driver = Driver { plan: &plan, image, objects: &objects };
    let mut under_way = FuturesUnordered::new();
    while !run.is_stopping() {
        while let Some(start) = run.start().map_err(Error::msg)? {
            under_way.push(driver.ending(start.step, driver.spawn(&start)));
        }
        let Some(ended) = under_way.next().await else { break };
        end(&mut run, ended?)?;
    }
    let deadline = match under_way.len() {
        ..=MAX_FINISHING => pending().left_future(),
        _ => kiln::time::timer(GRACE).right_future(),
    };
    let mut finishing = pin!(under_way.take_until(deadline));
    while let Some(ended) = finishing.next().await {
        end(&mut run, ended?)?;
    }
    if run.failures() == 0 { Ok(run.results()) } else { Err(Error::msg(STEP_FAILED)) }
}

fn end(run: &mut Run, (step, ending): (usize, Ending)) -> Result<()> {
    if let Some(report) = run.end(step, ending).map_err(Error::msg)? {
        kiln::log!("{report}");
    }
    Ok(())
}

struct Driver<'a> {
    plan: &'a Plan,
    image: Tree,
    objects: &'a Objects,
}

impl Driver<'_> {
    fn spawn(&self, start: &Start) -> Task<Details> {
        let mut args = start.action.args.iter();
        let mut command = Command::native(self.image, args.next().map_or("", |program| program));
        command.arg0(start.action.task_name()).args(args).current_dir(&self.plan.cwd).observe(true);
        command.envs(self.plan.env.iter().map(|(name, value)| (name, value)));
        for (path, tree) in &start.mounts {
            command.mount(path, self.objects.tree(*tree));
        }
        let call = command.detailed_call().memory_bytes(start.memory_bytes).time(STEP_TIME);
        kiln::spawn(call.cache(start.may_reuse))
    }

    async fn ending(&self, step: usize, task: Task<Details>) -> Result<(usize, Ending)> {
        let ending = match task.await {
            Ok(details) => Ending::Exited(self.exit(step, details).await?),
            Err(error) => match error.kind() {
                ErrorKind::MemoryLimit => Ending::OutOfMemory,
                ErrorKind::NoEligibleNode => Ending::NoNode(error.to_string()),
                _ => Ending::Failed(error.to_string()),
            },
        };
        Ok((step, ending))
    }

    async fn exit(&self, step: usize, details: Details) -> Result<Exit> {
        let Details { status, stdout, stderr, files, removed, observed } = details;
        let blobs = [Some(stdout), Some(stderr), removed, observed].into_iter().flatten();
        let handles = blobs.map(|blob| blob.to_string()).chain([files.to_string()]);
        let digest = digest(status.code().unwrap_or(-1), handles);
        // Listing blocks the whole task, whereas lookups overlap. This one fetches most of the tree.
        let fetch_tree = async {
            if let Some(output) = self.plan.steps[step].outputs.first() {
                _ = files.get(&self.plan.rooted(output)).await;
            }
            Ok(())
        };
        let (removed, observations, ()) =
            try_join3(details.removed_paths(), details.observations(), fetch_tree).await?;
        let missed = observations.into_iter().filter(|it| it.0 == Seen::Missing);
        let (files, missed) = (self.objects.add_tree(files), missed.map(|it| it.1).collect());
        Ok(Exit { is_success: status.success(), digest, files, removed, missed })
    }
}
