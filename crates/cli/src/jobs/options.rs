//! The flags that every command that starts a job takes.

use std::time::Duration;

use kiln_types::{JobOptions, JobOptionsError, Priority};

use crate::units;

#[derive(Clone, clap::Args)]
pub struct JobOptionArgs {
    /// Names the job. The name works wherever an id does, and means your latest job of that name.
    #[arg(long = "name", value_parser = name, value_name = "NAME")]
    job_name: Option<String>,
    /// A word to find the job by with `kiln jobs --tag`, such as cl=8812. May be repeated.
    #[arg(long = "tag", value_parser = tag, value_name = "TAG")]
    tags: Vec<String>,
    /// Lets every user see the job, and read its inputs, logs and outputs.
    #[arg(long)]
    public: bool,
    /// The job's rank among your own jobs: low, normal or high.
    #[arg(long, default_value_t, value_name = "LEVEL")]
    priority: Priority,
    /// Fails the job if it has not ended after this long, such as 2h.
    #[arg(long, value_parser = deadline, value_name = "TIME")]
    pub deadline: Option<Duration>,
}

impl JobOptionArgs {
    pub fn to_options(&self) -> JobOptions {
        let Self { job_name, tags, public, priority, deadline } = self.clone();
        let tags = tags.into_iter().collect();
        JobOptions { name: job_name, rank_in_name: 0, tags, is_public: public, priority, deadline }
    }
}

fn name(text: &str) -> Result<String, JobOptionsError> {
    JobOptions::check_name(text).map(|()| text.into())
}

fn tag(text: &str) -> Result<String, JobOptionsError> {
    JobOptions::check_tag(text).map(|()| text.into())
}

fn deadline(text: &str) -> Result<Duration, String> {
    let time = Some(units::duration(text)?).filter(|time| !time.is_zero());
    time.ok_or_else(|| "give a time above zero, or leave the flag out for no deadline".into())
}
