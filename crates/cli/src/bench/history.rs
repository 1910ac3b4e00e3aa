//! `kiln bench history`: fills a cluster with finished jobs, for `bench/search.py` to search.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::JobRequest;
use kiln_types::{Handle, JobOptions};
use serde_json::json;

use crate::Context;

const JOBS_AT_ONCE: usize = 1_024;

#[derive(clap::Args)]
pub struct HistoryArgs {
    /// The handle of a module.
    module: Handle,
    /// An entrypoint of it that takes no arguments.
    entrypoint: String,
    /// How many jobs to run. Job N has the tag `cl=N`.
    #[arg(long)]
    count: u64,
}

/// A third of the jobs are the public ones of the user `ci`, and the rest are those of 200 others.
pub async fn fill(context: &Context, args: HistoryArgs) -> Result<()> {
    let client = &context.connect().await?.with_submit_log(None);
    let call = &JobRequest::new(args.module, &args.entrypoint, &())?;
    let run = |number: u64| async move {
        let (user, name) = match number % 3 {
            0 => ("ci".into(), format!("presubmit/{}", number % 5_000)),
            _ => (format!("user{}", number % 200), format!("edit-{}", number % 7)),
        };
        let (tags, is_public) = ([format!("cl={number}")].into(), user == "ci");
        let (name, rank_in_name) = (Some(name), number + 1);
        let options = JobOptions { name, rank_in_name, tags, is_public, ..JobOptions::default() };
        let key = format!("{}-{number}", call.key);
        let job = JobRequest { user: Some(user), key, options, ..call.clone() };
        client.join(client.submit(&job).await?.root()).await.map(drop)
    };
    let all = stream::iter(0..args.count).map(run).buffer_unordered(JOBS_AT_ONCE);
    all.try_collect::<()>().await?;
    context.print(json!({ "jobs": args.count }), format!("ran {} jobs", args.count))
}
