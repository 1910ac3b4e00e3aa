//! The task that runs a graph of steps. It does the I/O of a [`Run`], which decides everything.
//!
//! Each command is a child, and each line of the log is a step's report, which `Watcher::read_log` in
//! `driver/watcher.rs` reads. A restarted attempt makes the same views, and so finds the same children.

mod objects;

use std::{pin::pin, time::Duration};

use futures::{StreamExt, future::try_join4, stream::FuturesUnordered};
use kiln::{
    Blob, Error, ErrorKind, Result, Task, Tree,
    process::{Command, Details},
};
use kiln_steps::{Ending, Exit, Plan, Run, STEP_FAILED, Start, Times, digest};
use objects::Objects;

/// Once too many steps have failed, the others that are under way may finish, as they would on one
/// machine. If there are more than this, most have yet to start, and they get only [`GRACE`].
const MAX_FINISHING: usize = 64;
const GRACE: Duration = Duration::from_secs(2);
/// Build tools set no limit, and an optimising link may take hours.
const STEP_TIME: Duration = Duration::from_hours(24);
/// A failed command's last words are searched for the names of files that it missed.
const COMPLAINT_BYTES: u64 = 16 << 10;
/// Where the table of modes is among the folders. A compile does without it, so that checkouts share it.
const MODES: &str = "/.kiln-modes";

/// Returns how many reports it has logged.
#[kiln::task(
    caps(spawn, read, write, log, clock),
    grants(native),
    logs = "256 MiB",
    children = 1_000_000,
    time = "24h"
)]
async fn build(
    plan: Blob,
    image: Tree,
    folders: Vec<(String, Tree)>,
    times: Option<Tree>,
) -> Result<usize> {
    let plan: Plan = postcard::from_bytes(&plan.bytes().await?).map_err(Error::msg)?;
    let objects = Objects::default();
    let folders =
        Vec::from_iter(folders.into_iter().map(|(at, tree)| (at, objects.add_tree(tree))));
    let mut run = Run::new(&plan, &objects, &folders).map_err(Error::msg)?;
    let driver = Driver { plan: &plan, image, times, objects: &objects };
    let (mut under_way, mut report_count) = (FuturesUnordered::new(), 0);
    loop {
        while let Some(start) = run.start().map_err(Error::msg)? {
            under_way.push(driver.ending(start.step, driver.spawn(&start)));
        }
        if run.is_stopping() && under_way.len() > MAX_FINISHING {
            break;
        }
        match under_way.next().await.transpose()? {
            Some((step, ending)) => run.end(step, ending).map_err(Error::msg)?,
            None if run.settle().map_err(Error::msg)? => {}
            None => break,
        }
        report_count += log_reports(&mut run);
    }
    let mut finishing = pin!(under_way.take_until(kiln::time::timer(GRACE)));
    while let Some((step, ending)) = finishing.next().await.transpose()? {
        run.end(step, ending).map_err(Error::msg)?;
    }
    report_count += log_reports(&mut run);
    if run.failures() == 0 { Ok(report_count) } else { Err(Error::msg(STEP_FAILED)) }
}

fn log_reports(run: &mut Run) -> usize {
    let reports = run.take_reports();
    reports.iter().for_each(|report| kiln::log!("{report}"));
    reports.len()
}

struct Driver<'a> {
    plan: &'a Plan,
    image: Tree,
    times: Option<Tree>,
    objects: &'a Objects,
}

impl Driver<'_> {
    fn spawn(&self, start: &Start) -> Task<Details> {
        let mut args = start.action.args.iter();
        let mut command = Command::native(self.image, args.next().map_or("", |program| program));
        command.arg0(start.action.task_name()).args(args).current_dir(&self.plan.cwd).observe(true);
        let env = self.plan.env.iter().chain(&start.action.env);
        command.envs(env.map(|(name, value)| (name, value)));
        let sees_modes = start.action.times != Times::Derived;
        for (path, tree) in start.mounts.iter().filter(|it| sees_modes || it.0 != MODES) {
            command.mount(path, self.objects.tree(*tree));
        }
        command.check_times(start.action.times != Times::Derived);
        if let Some(table) = self.times.filter(|_| start.action.times == Times::Real) {
            command.times(table);
        }
        let call = command.detailed_call().memory_bytes(start.memory_bytes).time(STEP_TIME);
        let [time, after] = [start.action.cost, start.cost_after].map(Duration::from_millis);
        kiln::spawn(call.cache(start.may_reuse).estimate(time, after))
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
        let effect = digest(0, removed.iter().map(Blob::to_string).chain([files.to_string()]));
        let digest = digest(status.code().unwrap_or(-1), handles);
        // Listing blocks the whole task, whereas lookups overlap. This one fetches most of the tree.
        let fetch_tree = async {
            if let Some(output) = self.plan.steps[step].outputs.first() {
                _ = files.get(&self.plan.rooted(output)).await;
            }
            Ok(())
        };
        let observed = async {
            let Some(observed) = observed else { return Ok(String::new()) };
            Ok(String::from_utf8(observed.bytes().await?)?)
        };
        let complaint = async {
            let mut text = String::new();
            for stream in [stdout, stderr].into_iter().filter(|_| !status.success()) {
                let end = stream.read(stream.len().saturating_sub(COMPLAINT_BYTES)..).await?;
                text += &String::from_utf8_lossy(&end);
            }
            Ok(text)
        };
        let (removed, observed, complaint, ()) =
            try_join4(details.removed_paths(), observed, complaint, fetch_tree).await?;
        let (is_success, files) = (status.success(), self.objects.add_tree(files));
        Ok(Exit { is_success, digest, effect, files, removed, observed, complaint })
    }
}
