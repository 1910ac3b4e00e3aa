//! Sees to it that a build which has succeeded is recorded as such, or that its user knows that it is not.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::Result;
use kiln_build::Counts;
use kiln_client::Error;
use kiln_protocol::open_jobs::{Report, Verdict};
use kiln_types::JobId;

use crate::{Context, errors::Unrecorded, output::note};

/// How long a build's success is offered to a cluster that is out of reach.
const OFFERED_FOR: Duration = Duration::from_secs(3_600);
/// Each try begins by reading the cluster's folder, so none follows once that has been removed.
const TRY_TIME: Duration = Duration::from_secs(5);

/// Call this when a build has succeeded. It fails if `name` may still mean an older build.
pub(super) fn check(context: &Context, counts: Counts, name: Option<&str>) -> Result<()> {
    if counts.is_recorded {
        return Ok(());
    }
    if let Some(job) = counts.job {
        match report_in_background(context, job) {
            Ok(()) => note(format!(
                "warning: job {job} has not heard that the build succeeded; Kiln goes on trying in the background"
            )),
            Err(error) => note(format!("warning: job {job} will be shown as failed: {error}")),
        }
    }
    name.map_or(Ok(()), |name| Err(Unrecorded(name.into()).into()))
}

fn report_in_background(context: &Context, job: JobId) -> io::Result<()> {
    // Whoever reads a pipe that this process inherited would otherwise wait for the cluster too.
    close_fds::set_fds_cloexec(3, &[]);
    let mut command = Command::new(std::env::current_exe()?);
    command.arg0("kiln").args(["ninja", "--report-success", &job.to_string()]);
    command.args(context.flags()?.into_iter().flat_map(|(flag, _, path)| [flag.into(), path]));
    command.current_dir("/").process_group(0);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(drop)
}

/// What the process in the background does. The job's lease does not run while its shard has no leader.
pub(super) async fn report_success(context: &Context, job: JobId) -> Result<()> {
    let (mut context, began) = (context.clone(), Instant::now());
    context.timeout = TRY_TIME;
    let report = Report { job, tasks: Vec::new(), verdict: Some(Verdict::Succeeded) };
    loop {
        match context.connect().await?.report_work(&report).await {
            Err(Error::NoQuorum(_)) if began.elapsed() < OFFERED_FOR => {}
            reported => return Ok(reported?),
        }
    }
}
