//! How people name a job or a task: by id, by the start of an id, or by the job's name.

use std::str::FromStr;

use futures::future::join;
use kiln_client::{Client, Error};
use kiln_types::{JobId, JobOptions, TaskId};

use crate::{Select, ids_beginning_with, jobs_between, page};

/// The shortest accepted prefix of a job's id. The web page shows this many digits.
const MIN_PREFIX_DIGITS: usize = 8;

/// `JOB`, `JOB/KEY` or `JOB/NUMBER`, where `JOB` is an id, its first digits, `NAME` or `USER:NAME`.
///
/// A name may itself end in `/NUMBER`, as `nightly/0109` does. If a job has that whole name, it is meant.
#[derive(Clone, Debug)]
pub struct TaskSelector {
    user: Option<String>,
    text: String,
}

/// What follows a job, to name one of its tasks.
#[derive(Clone, Copy)]
enum Within {
    Key([u8; 16]),
    /// A task's index, which is short enough to show in a table.
    Number(u32),
}

impl FromStr for TaskSelector {
    type Err = String;

    fn from_str(whole: &str) -> Result<Self, String> {
        let (user, text) = whole.split_once(':').map_or((None, whole), |(a, b)| (Some(a), b));
        let this = Self { user: user.map(String::from), text: text.into() };
        let (job, _) = this.split();
        let is_id = user.is_none() && job.parse::<JobId>().is_ok();
        match is_id || user != Some("") && JobOptions::check_name(job).is_ok() {
            true => Ok(this),
            false => Err("give a job's id, NAME or USER:NAME, with /NUMBER for a task".into()),
        }
    }
}

impl TaskSelector {
    /// Finds the task. A whole id is not checked.
    pub async fn resolve(self, client: &Client) -> Result<TaskId, Error> {
        let (job, within) = self.split();
        if let Some(job) = job.parse().ok().filter(|_| self.user.is_none()) {
            return task_of(client, job, within).await;
        }
        if within.is_some()
            && let Some(job) = self.by_name(client, &self.text).await?
        {
            return Ok(job.root());
        }
        let job = match join(self.by_name(client, job), self.by_prefix(client, job)).await {
            (_, Err(error)) | (Err(error), Ok(None)) => return Err(error),
            (Ok(Some(named)), Ok(Some(begun))) if named != begun => {
                return Err(Error::AmbiguousName(format!(
                    "{job} is the name of job {named} and the start of job {begun}; give a whole id"
                )));
            }
            (_, Ok(Some(job))) | (Ok(Some(job)), Ok(None)) => job,
            (Ok(None), Ok(None)) => {
                let user = self.user.as_ref().map(|user| format!("{user}:")).unwrap_or_default();
                return Err(Error::UnknownName(user + &self.text));
            }
        };
        task_of(client, job, within).await
    }

    /// Whether it gives a job's whole id.
    pub fn is_id(&self) -> bool {
        self.user.is_none() && self.split().0.parse::<JobId>().is_ok()
    }

    fn split(&self) -> (&str, Option<Within>) {
        let split = self.text.rsplit_once('/').and_then(|(job, last)| {
            // A key is written as an id is. A number with a zero in front is part of a name.
            let key = last.parse().ok().map(|JobId(key)| Within::Key(key));
            let number = last.parse().ok().filter(|it: &u32| it.to_string() == last);
            Some((job, Some(key.or(number.map(Within::Number))?)))
        });
        split.unwrap_or((&self.text, None))
    }

    async fn by_name(&self, client: &Client, name: &str) -> Result<Option<JobId>, Error> {
        client.latest_named(self.user.as_deref().unwrap_or(client.user()), name).await
    }

    async fn by_prefix(&self, client: &Client, digits: &str) -> Result<Option<JobId>, Error> {
        let is_prefix = self.user.is_none() && digits.len() >= MIN_PREFIX_DIGITS;
        let Some([first, last]) = ids_beginning_with(digits).ok().filter(|_| is_prefix) else {
            return Ok(None);
        };
        match jobs_between(client, first, last).await?[..] {
            [] => Ok(None),
            [job] => Ok(Some(job)),
            [one, other, ..] => Err(Error::AmbiguousName(format!(
                "both {one} and {other} begin with {digits}; give more digits"
            ))),
        }
    }
}

async fn task_of(client: &Client, job: JobId, within: Option<Within>) -> Result<TaskId, Error> {
    match within {
        None => Ok(job.root()),
        Some(Within::Key(key)) => Ok(job.root().with_key(key)),
        Some(Within::Number(number)) => {
            let page = page(client, job, Select::All, 0, number).await?;
            // If that task has been forgotten, the page begins with a later one.
            let task = page.tasks.first().filter(|it| it.index == number).map(|it| it.id);
            task.ok_or(Error::UnknownNumber { job, number })
        }
    }
}

#[test]
fn a_selector_is_an_id_or_a_name_and_perhaps_a_task() {
    let (id, key) = ("0a".repeat(16), "0b".repeat(16));
    let split = |text: &str| {
        let selector = text.parse::<TaskSelector>().ok()?;
        let (job, within) = selector.split();
        Some((job.to_owned(), within.is_some()))
    };
    for (text, job, is_task) in [
        (&*id, &*id, false),
        (&format!("{id}/{key}"), &id, true),
        ("0a0a0a0a/7", "0a0a0a0a", true),
        ("ci:nightly/0109", "nightly/0109", false),
        ("ci:nightly/0109/0", "nightly/0109", true),
    ] {
        assert_eq!(split(text), Some((job.into(), is_task)), "{text}");
    }
    for text in ["", ":nightly", "ci:", "a:b:c", &format!("{id}/x"), &format!("ci:{id}")] {
        assert_eq!(split(text), None, "{text}");
    }
}
