//! `kiln pin`, `unpin` and `pins`: the objects and jobs that the cluster is told to keep.

use std::{cmp::Reverse, str::FromStr, time::Duration};

use anyhow::{Result, bail, ensure};
use indicatif::{DecimalBytes, HumanDuration};
use kiln_client::{Client, Error};
use kiln_store::Pin;
use kiln_types::{Handle, JobId, Refusal};
use kiln_watch::{JobFilter, JobView, Pattern, Select, TaskSelector};
use serde_json::{Value, json};

use super::location::handle_in;
use crate::{
    Context,
    errors::Usage,
    output::{note, printable, table, utc},
    units,
};

#[derive(clap::Args)]
pub struct PinArgs {
    /// A handle, or a job's id or name. A job is kept with its tasks, logs and outputs.
    #[arg(value_name = "WHAT")]
    target: PinTarget,
    /// Keeps it for at least this long. Default: until `kiln unpin`.
    #[arg(long = "for", value_parser = pin_duration, value_name = "TIME")]
    duration: Option<Duration>,
    /// The label that `kiln pins` shows. Default: the object's previous label, if it had one.
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
}

#[derive(Clone)]
pub enum PinTarget {
    Object(Handle),
    Job(TaskSelector),
}

impl FromStr for PinTarget {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        handle_in(text)?.map_or_else(|| text.parse().map(Self::Job), |it| Ok(Self::Object(it)))
    }
}

/// Elsewhere `6M` is six minutes, but a pin of six months is as likely, and the mistake would lose data.
fn pin_duration(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("`M` may mean minutes or months; write it as in 6m or 6months".into());
    }
    units::duration(text)
}

async fn whole_job(client: &Client, job: TaskSelector) -> Result<JobId> {
    let task = job.resolve(client).await?;
    ensure!(task.is_root(), Usage(format!("{task} is one task; only its whole job has a pin")));
    Ok(task.job)
}

pub async fn pin(context: &Context, PinArgs { target, duration, label }: PinArgs) -> Result<()> {
    let client = context.connect().await?;
    let handle = match target {
        PinTarget::Object(handle) => handle,
        PinTarget::Job(job) => {
            ensure!(
                label.is_none(),
                Usage("a job is listed by its name, and takes no --label".into())
            );
            let job = whole_job(&client, job).await?;
            let left = client.pin_job(job, duration).await?.left;
            let json = json!({ "job": job.to_string(), "pinned": true });
            return context.print(json, format!("job {job} is kept {}", kept(left)));
        }
    };
    let store = client.store().labelled_by_user(label, "");
    let object = client.resolve(handle).await?;
    let mut is_pinned = store.pin(handle, duration).await.map_err(Error::from)?;
    // Its job has it, but there was no room to store it by itself. A put says why not.
    if !is_pinned && let kiln_types::Home::Inline(bytes) = object.home {
        store.put_bytes(bytes).await.map_err(Error::from)?;
        is_pinned = store.pin(handle, duration).await.map_err(Error::from)?;
    }
    if !is_pinned {
        return Err(Error::from(Refusal::UnknownObject { handle }).into());
    }
    let text = duration.map_or("pinned".into(), |it| format!("pinned {}", kept(Some(it))));
    context.print(json!({ "handle": handle.to_string(), "pinned": true }), text)
}

pub async fn unpin(context: &Context, target: PinTarget) -> Result<()> {
    let client = context.connect().await?;
    let job = match target {
        PinTarget::Object(handle) => {
            client.store().unpin(handle).await.map_err(Error::from)?;
            let json = json!({ "handle": handle.to_string(), "pinned": false });
            return context.print(json, "unpinned");
        }
        PinTarget::Job(job) => job,
    };
    let is_name = !job.is_id();
    let job = whole_job(&client, job).await?;
    let was_pinned = client.unpin_job(job).await?;
    if !was_pinned && is_name {
        refuse_if_namesake_is_pinned(&client, job).await?;
    }
    let json = json!({ "job": job.to_string(), "pinned": false, "was_pinned": was_pinned });
    let verb = if was_pinned { "is unpinned" } else { "had no pin" };
    context.print(json, format!("job {job} {verb}"))
}

/// A name moves on to each new job, while its pin stays with the job that it meant then.
async fn refuse_if_namesake_is_pinned(client: &Client, job: JobId) -> Result<()> {
    let view = kiln_watch::page(client, job, Select::Slowest, 0, 0).await?.job;
    let Some(name) = view.options.name else { return Ok(()) };
    let pattern = Some(Pattern::Exact(name.clone()));
    let filter = JobFilter { name: pattern, is_pinned: true, ..JobFilter::of_user(&view.user) };
    let Some(pinned) = kiln_watch::search(client, &filter, 1).await?.jobs.first().map(|it| it.id)
    else {
        return Ok(());
    };
    bail!(Error::AmbiguousName(format!(
        "the latest `{name}` has no pin, but job {pinned} of that name has; give the id, \
         which `kiln pins` lists"
    )))
}

pub async fn list(context: &Context) -> Result<()> {
    let client = context.connect().await?;
    let user = (!client.is_operator()).then(|| client.user().into());
    let filter = JobFilter { user, is_pinned: true, ..JobFilter::default() };
    let jobs = async { Ok(kiln_watch::search(&client, &filter, usize::MAX).await?) };
    let (pins, jobs) = tokio::try_join!(newest_first(&client), jobs)?;
    let mut json = to_json(&pins);
    json["jobs"] = jobs.jobs.iter().map(kiln_watch::json::job).collect();
    if jobs.unreadable_ended_by_unix_us.is_some() {
        json["incomplete"] = true.into();
        note("the records of some pinned jobs cannot be read; see `kiln status`");
    }
    let header = ["HANDLE", "SIZE", "BY", "WHEN (UTC)", "KEPT", "WHAT"];
    let mut text = table(header, pins.iter().map(row));
    if !jobs.jobs.is_empty() {
        let header = ["JOB", "USER", "SUBMITTED (UTC)", "KEPT", "WHAT"];
        text = format!("{text}\n\n{}", table(header, jobs.jobs.iter().map(job_row)));
    }
    context.print(json, printable(&text))
}

fn job_row(job: &JobView) -> [String; 5] {
    [
        job.id.to_string(),
        job.user.clone(),
        utc(job.submitted_unix_us / 1000),
        kept(job.pin.and_then(|pin| pin.left)),
        job.options.name.clone().unwrap_or_else(|| kiln_watch::label(&job.call)),
    ]
}

fn kept(left: Option<Duration>) -> String {
    left.map_or("until unpinned".into(), |left| format!("for {}", HumanDuration(left)))
}

/// The pins that `client` may see.
pub async fn newest_first(client: &Client) -> Result<Vec<Pin>> {
    let mut pins = client.store().pins().await.map_err(Error::from)?;
    pins.sort_by_key(|pin| Reverse(pin.note.unix_ms));
    Ok(pins)
}

/// The pins as JSON, for `--json` and for the web page.
pub fn to_json(pins: &[Pin]) -> Value {
    let describe = |Pin { handle, left_ms, note, .. }: &Pin| {
        json!({
            "handle": handle.to_string(),
            "left_ms": left_ms,
            "bytes": handle.len_bytes,
            "label": note.label,
            "by": note.by,
            "pinned_unix_ms": note.unix_ms,
        })
    };
    json!({ "pins": Vec::from_iter(pins.iter().map(describe)) })
}

fn row(Pin { handle, left_ms, note, .. }: &Pin) -> [String; 6] {
    [
        handle.to_string(),
        DecimalBytes(handle.len_bytes).to_string(),
        note.by.clone(),
        utc(note.unix_ms),
        kept(left_ms.map(Duration::from_millis)),
        // A label with a line break could pass for another user's pin.
        note.label.replace(['\n', '\t'], " "),
    ]
}

#[test]
fn a_pin_is_never_for_minutes_if_months_may_have_been_meant() {
    let days = |text| pin_duration(text).ok().map(|it| it.as_secs() / 86_400);
    assert_eq!(
        ["6M", "1y 6 M", "6m", "6months", "30D"].map(days),
        [None, None, Some(0), Some(182), Some(30)]
    );
}
