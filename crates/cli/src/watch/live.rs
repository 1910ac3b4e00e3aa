//! What is shown while a job runs: a view that is redrawn on a terminal, and plain lines elsewhere.

use std::{collections::VecDeque, time::Duration};

use console::{Term, style, truncate_str};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use kiln_client::{Client, Error, Joined};
use kiln_types::{JobId, Span, TaskId};
use kiln_watch::{JobView, Select, TaskStatus, TaskView, TasksPage, job_word, label, time};
use tokio::time::{sleep, timeout};

use crate::output::note;

const REDRAW_EVERY: Duration = Duration::from_millis(250);
const FIRST_LINE_AFTER: Duration = Duration::from_secs(2);
const LINE_EVERY: Duration = Duration::from_secs(5);
/// The timeout for fetching progress. It is short, because displaying progress must not delay the
/// result.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// The time left is estimated from the throughput over this window.
const THROUGHPUT_WINDOW: Duration = Duration::from_secs(20);
const BAR_CHARS: u64 = 32;

/// Joins `task`, and shows how its job is getting on meanwhile.
pub async fn follow(client: &Client, task: TaskId) -> Result<Joined, Error> {
    let joined = follow_quietly(client, task).await?;
    if let Some(TasksPage { job, .. }) =
        fetch_progress(client, task.job).await.filter(|_| task.is_root())
    {
        note(format!("{} in {}: {}", job_word(&job), time(job.elapsed), counts(&job)));
    }
    Ok(joined)
}

/// Like [`follow`], but prints no summary at the end.
pub async fn follow_quietly(client: &Client, task: TaskId) -> Result<Joined, Error> {
    tokio::select! {
        joined = client.join(task) => joined,
        never = show(client, task.job) => never,
    }
}

async fn fetch_progress(client: &Client, job: JobId) -> Option<TasksPage> {
    timeout(ANSWER_WITHIN, kiln_watch::page(client, job, Select::Slowest, 0, 0)).await.ok()?.ok()
}

async fn show(client: &Client, job: JobId) -> ! {
    let view = ProgressBar::no_length();
    view.set_style(ProgressStyle::with_template("{msg}").expect("the template is valid"));
    let (first, every) = if view.is_hidden() {
        (FIRST_LINE_AFTER, LINE_EVERY)
    } else {
        (REDRAW_EVERY, REDRAW_EVERY)
    };
    let mut throughput = Throughput::default();
    sleep(first).await;
    loop {
        let page = fetch_progress(client, job).await;
        let progress = page.map(|page| (throughput.time_left(&page.job), page));
        match (progress, view.is_hidden()) {
            (Some((left, page)), true) => note(plain_line(&page, left)),
            (Some((left, page)), false) => view.set_message(frame(&page, left)),
            (None, true) => note("waiting for the job's leader to answer"),
            (None, false) => view.set_message("waiting for the job's leader to answer"),
        }
        sleep(every).await;
    }
}

/// Summarises a job's tasks, like `3 of 10 tasks ended, 2 running, 1 reused`.
pub fn counts(job: &JobView) -> String {
    let ended = HumanCount(job.counts.ended);
    let tasks = HumanCount(job.counts.tasks);
    let parts = [
        (job.running, "running"),
        (job.queued(), "queued"),
        (job.waiting, "waiting"),
        (job.counts.reused, "reused"),
        (job.failed, "failed"),
        (job.cancelled, "cancelled"),
    ];
    let parts = parts.into_iter().filter(|&(count, _)| count > 0);
    let all = format!("{ended} of {tasks} tasks ended");
    parts.fold(all, |text, (count, what)| format!("{text}, {} {what}", HumanCount(count)))
}

fn plain_line(page: &TasksPage, left: Option<Span>) -> String {
    let mut parts = vec![format!("[{}] {}", time(page.job.elapsed), counts(&page.job))];
    parts.extend(left.map(|left| format!("about {} left", time(left))));
    if let Some(task) = page.tasks.first() {
        parts.push(format!("slowest: {} for {}", label(&task.call), running_for(page, task)));
    }
    parts.join("; ")
}

fn frame(page: &TasksPage, left: Option<Span>) -> String {
    let job = &page.job;
    let (rows, columns) = Term::stderr().size();
    let done = (job.counts.ended * BAR_CHARS / job.counts.tasks.max(1)).min(BAR_CHARS);
    let [done, rest] = [done, BAR_CHARS - done].map(|chars| "━".repeat(chars as usize));
    let bar = format!("{}{}", style(done).for_stderr().cyan(), style(rest).for_stderr().dim());
    let left = left.map(|left| format!(", about {} left", time(left))).unwrap_or_default();
    let mut lines = vec![
        style(label(&job.call)).for_stderr().bold().to_string(),
        format!("{bar} {}{left}", time(job.elapsed)),
        counts(job),
    ];
    for task in &page.tasks {
        let node = task.attempt().and_then(|attempt| page.nodes.get(&attempt.node));
        let lasted = style(format!("{:>7}", running_for(page, task))).for_stderr().yellow();
        let node = style(node.map_or("", String::as_str)).for_stderr().dim();
        lines.push(format!("{lasted}  {}  {node}", label(&task.call)));
    }
    let fit = |line: &String| truncate_str(line, usize::from(columns.max(2) - 1), "…").into_owned();
    Vec::from_iter(lines.iter().take(usize::from(rows.max(2) - 1)).map(fit)).join("\n")
}

fn running_for(page: &TasksPage, task: &TaskView) -> String {
    let TaskStatus::Running { since } = task.history.status else { return String::new() };
    time(page.job.elapsed - since)
}

/// Recent samples of how many tasks had finished running, each with its time.
#[derive(Default)]
struct Throughput(VecDeque<(Span, u64)>);

impl Throughput {
    /// Estimates the time left for the tasks spawned so far. Tasks that are spawned later cannot be
    /// foreseen.
    fn time_left(&mut self, job: &JobView) -> Option<Span> {
        let ran = job.counts.ended.saturating_sub(job.counts.reused);
        self.estimate(job.elapsed, ran, job.queued() + job.running)
    }

    fn estimate(&mut self, now: Span, ran: u64, open: u64) -> Option<Span> {
        while self.0.pop_front_if(|(then, _)| now - *then > THROUGHPUT_WINDOW.into()).is_some() {}
        let (then, ran_then) = self.0.front().copied().unwrap_or_default();
        self.0.push_back((now, ran));
        let each_s = (now - then).ms() / 1e3 / ran.saturating_sub(ran_then) as f64;
        Duration::try_from_secs_f64((each_s * open as f64).ceil()).ok().map(Span::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_follows_the_recent_throughput_and_is_unknown_without_one() {
        let mut throughput = Throughput::default();
        let s = |s| Span::from(Duration::from_secs(s));
        assert_eq!(throughput.estimate(s(1), 0, 100), None);
        assert_eq!(throughput.estimate(s(11), 50, 50), Some(s(10)));
        assert_eq!(throughput.estimate(s(31), 60, 40), Some(s(80)));
        assert_eq!(throughput.estimate(s(41), 60, 40), None);
    }
}
