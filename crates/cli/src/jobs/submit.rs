//! `kiln submit` and `kiln cancel`.

use std::time::Duration;

use anyhow::Result;
use kiln_client::{Client, Error, JobRequest, Overrides};
use kiln_sandbox::MAX_MEMORY_BYTES;
use kiln_types::{Caps, JobId, Object, SEAT_PREFIX, TaskId};
use serde_json::json;

use super::{arguments::CallArgs, options::JobOptionArgs};
use crate::{
    Context,
    operate::settings::limit_name,
    output::note,
    python, units,
    watch::{TaskSelector, web},
};

#[derive(clap::Args)]
pub struct SubmitArgs {
    #[command(flatten)]
    pub call: CallArgs,
    #[command(flatten)]
    pub options: JobArgs,
}

#[derive(Clone, clap::Args)]
pub struct JobArgs {
    #[command(flatten)]
    job_options: JobOptionArgs,
    /// An idempotency key: repeating this command with the same key finds the same job instead of
    /// making a second one. Once that job has expired or been deleted, the key makes a new job with
    /// a new id.
    // An empty one is most likely a shell's variable that was never set.
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key: Option<String>,
    /// Runs the root task only on a node with this label. May be repeated.
    #[arg(long)]
    label: Vec<String>,
    /// Runs the root task only while it has a seat of this limit, which `kiln limit` sets.
    #[arg(long, value_parser = limit_name, value_name = "NAME")]
    needs: Option<String>,
    /// The root task's memory limit, such as 256MiB. Only a native program can use over 4GiB.
    #[arg(long, value_parser = units::bytes, value_name = "SIZE")]
    memory: Option<u64>,
    /// The root task's limit on compute time, such as 30s.
    #[arg(long, value_parser = units::duration, value_name = "TIME")]
    time_limit: Option<Duration>,
    /// The root task's limit on bytes written, such as 10GiB.
    #[arg(long, value_parser = units::bytes, value_name = "SIZE")]
    write_limit: Option<u64>,
    /// How many times to retry the root task if it fails.
    #[arg(long, value_name = "N")]
    retries: Option<u32>,
    /// The capabilities that the job's tasks may have, such as `read,write` or `none`.
    #[arg(long, default_value = "all", value_parser = units::caps, value_name = "CAPS")]
    allow: Caps,
    /// Runs every task, and reuses no earlier result.
    #[arg(long)]
    no_cache: bool,
    /// Submits for this user. Needs an operator's credential.
    #[arg(long)]
    user: Option<String>,
}

impl JobArgs {
    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// Whether somebody may look for the job by its name or tags, or among the public ones.
    pub fn is_sought(&self) -> bool {
        kiln_build::is_sought(&self.job_options.to_options())
    }

    /// Connects with a client whose jobs share the command's deadline.
    pub async fn connect(&self, context: &Context) -> Result<Client, Error> {
        Ok(context.connect().await?.with_deadline(self.job_options.deadline))
    }

    pub fn apply(self, job: JobRequest) -> JobRequest {
        if self.memory > Some(MAX_MEMORY_BYTES) {
            note("warning: no task gets over 4GiB of memory, whatever its limit");
        }
        let overrides = Overrides {
            labels: self
                .label
                .into_iter()
                .chain(self.needs.map(|it| format!("{SEAT_PREFIX}{it}")))
                .collect(),
            memory_bytes: self.memory,
            time: self.time_limit,
            write_bytes: self.write_limit,
            retries: self.retries,
            cache: None,
        };
        let key = self.key.unwrap_or(job.key);
        JobRequest {
            key,
            user: self.user,
            allow: self.allow,
            overrides,
            reuse: !self.no_cache,
            options: self.job_options.to_options(),
            ..job
        }
    }
}

pub async fn submit(context: &Context, SubmitArgs { call, options }: SubmitArgs) -> Result<()> {
    let call = call.prepare()?;
    let client = options.connect(context).await?;
    let id = submit_job(&client, &options.apply(call.store(&client).await?.0)).await?;
    web::print_link(context, &client, id.job);
    context.print(json!({ "job": id.to_string() }), id)
}

pub async fn submit_job(client: &Client, job: &JobRequest) -> Result<TaskId> {
    let Some(code) = python::code_of(job) else {
        return submit_job_as(client, job, client.new_id(job)).await;
    };
    let is_alike = async |other: &Object| python::is_same_code(client, code, other).await;
    super::times::submit_varying(client, job, code.handle, is_alike).await
}

pub async fn submit_job_as(client: &Client, job: &JobRequest, id: JobId) -> Result<TaskId> {
    let submitted = client.submit_as(job, id).await;
    if let Err(Error::NoQuorum(_)) = submitted {
        note(format!(
            "the job may have started; to be sure of one job, repeat with `--key {}`",
            job.key
        ));
    }
    Ok(submitted?.root())
}

pub async fn cancel(context: &Context, task: TaskSelector) -> Result<()> {
    let client = context.connect().await?;
    let task = task.resolve(&client).await?;
    client.cancel(task).await?;
    let json = json!({ "job": task.job.to_string(), "acknowledged": true });
    context.print(json, format!("nothing more of {task} will start"))
}
