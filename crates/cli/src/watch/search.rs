//! `kiln jobs`: lists and searches the jobs that are kept.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use indicatif::HumanDuration;
use kiln_client::{Client, Error};
use kiln_watch::{JobFilter, JobState, JobView, Pattern, job_word, label, time};
use serde_json::json;

use crate::{
    Context,
    output::{note, printable, table},
    units,
};

#[derive(clap::Args)]
pub struct JobsArgs {
    /// Lists only the jobs whose names match this glob, such as 'nightly/*'.
    #[arg(long, value_parser = NonEmptyStringValueParser::new(), value_name = "GLOB")]
    name: Option<String>,
    /// Lists only the jobs that have a tag that matches this glob. If repeated, all must match.
    #[arg(long, value_parser = NonEmptyStringValueParser::new(), value_name = "GLOB")]
    tag: Vec<String>,
    /// Lists only this user's jobs. Unless you are an operator, you see only others' public jobs.
    #[arg(long)]
    user: Option<String>,
    /// Lists only your own jobs.
    #[arg(long, conflicts_with = "user")]
    mine: bool,
    /// Lists only the jobs in this state. May be repeated. `succeeded` covers `reused`.
    #[arg(long, value_parser = state_parser(), value_delimiter = ',')]
    state: Vec<JobState>,
    /// Lists only the jobs submitted since this time: an age such as 12h, or a date and time in UTC.
    #[arg(long, value_parser = units::unix_us, value_name = "WHEN")]
    since: Option<u64>,
    /// Lists only the jobs submitted before this time.
    #[arg(long, value_parser = units::unix_us, value_name = "WHEN")]
    until: Option<u64>,
    /// Lists only the jobs that are pinned.
    #[arg(long)]
    pinned: bool,
    /// How many jobs to list.
    #[arg(short = 'n', long, default_value = "20", value_name = "N")]
    limit: usize,
}

fn state_parser() -> impl TypedValueParser<Value = JobState> {
    PossibleValuesParser::new(JobState::ALL.map(JobState::word))
        .map(|word| JobState::from_word(&word).expect("it is one of the states' words"))
}

pub async fn jobs(context: &Context, args: JobsArgs) -> Result<()> {
    let (client, limit) = (context.connect().await?, args.limit);
    let filter = JobFilter {
        user: args.user.or(args.mine.then(|| client.user().into())),
        name: args.name.map(Pattern::Glob),
        tags: args.tag.into_iter().map(Pattern::Glob).collect(),
        states: args.state,
        since_unix_us: args.since,
        until_unix_us: args.until,
        is_pinned: args.pinned,
        ..JobFilter::default()
    };
    let list = kiln_watch::search(&client, &filter, limit).await?;
    if let Some(user) = filter.user.as_deref().filter(|_| list.jobs.is_empty()) {
        check_visible(&client, user).await?;
    }
    let (is_incomplete, mut jobs) = (list.may_lack_any_of(limit), list.jobs);
    jobs.truncate(limit);
    let mut json = json!({ "jobs": Vec::from_iter(jobs.iter().map(kiln_watch::json::job)) });
    if is_incomplete {
        json["incomplete"] = true.into();
        note(
            "some finished jobs may be missing, since their records cannot be read; see `kiln status`",
        );
    }
    let header = ["JOB", "USER", "STATE", "TASKS", "REUSED", "TIME", "SUBMITTED", "NAME", "CALL"];
    context.print(json, printable(&table(header, jobs.iter().map(row))))
}

/// An empty list would pass for news that none of a user's jobs has failed, though all are hidden.
async fn check_visible(client: &Client, user: &str) -> Result<(), Error> {
    if client.is_operator() || user == client.user() {
        return Ok(());
    }
    let public = kiln_watch::search(client, &JobFilter::of_user(user), 1).await?;
    if public.jobs.is_empty() { Err(Error::NotOwner) } else { Ok(()) }
}

fn row(job: &JobView) -> [String; 9] {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    let ago = now.saturating_sub(Duration::from_micros(job.submitted_unix_us));
    let options = &job.options;
    let marks = [options.is_public.then_some("public"), job.pin.map(|_| "pinned")];
    let marks = marks.into_iter().flatten().chain(options.tags.iter().map(String::as_str));
    [
        job.id.to_string(),
        job.user.clone(),
        job_word(job).into(),
        format!("{}/{}", job.counts.ended, job.counts.tasks),
        job.counts.reused.to_string(),
        time(job.elapsed),
        format!("{:#} ago", HumanDuration(ago)),
        options.name.clone().unwrap_or("-".into()),
        marks.fold(label(&job.call), |call, mark| format!("{call} [{mark}]")),
    ]
}
