//! The API that the page's scripts call. All of it is read-only.

use axum::{
    Json, Router,
    extract::{Query, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::get,
};
use kiln_client::{Client, Error};
use kiln_types::{JobId, Outcome, ParseError, TaskId};
use kiln_watch::{
    JobFilter, JobState, JobView, LogTail, Misses, Pattern, Select, SlotUse, TaskSelector,
    TaskStatus, Tasks, TimeSplit, critical_path, failure_path, is_failed_command, json as describe,
};
use serde::Deserialize;
use serde_json::{Value, json};

/// Every open browser tab polls the list, so it has a bound. `kiln jobs` has none.
const MAX_LISTED_JOBS: usize = 5000;
const LOG_BYTES: usize = 128 << 10;

/// The routes of the page, which shows what `client` may see. The caller adds the routes that share
/// their output with a command, such as `/api/status` and `/api/storage`.
pub fn page(client: Client) -> Router {
    Router::new()
        .route("/api/jobs", get(jobs))
        .route("/api/id", get(whole_id))
        .route("/api/tasks", get(tasks))
        .route("/api/task", get(task))
        .route("/api/ending", get(ending))
        .route("/api/misses", get(misses))
        .with_state(client)
}

/// A failed API call: its status, and a sentence that the page shows.
struct ApiError(StatusCode, String);

type ApiResult = Result<Json<Value>, ApiError>;

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::UnknownTask(_) | Error::UnknownName(_) | Error::Gone(_) => StatusCode::NOT_FOUND,
            Error::NotOwner => StatusCode::FORBIDDEN,
            _ => StatusCode::BAD_GATEWAY,
        };
        Self(status, error.to_string())
    }
}

impl From<ParseError> for ApiError {
    fn from(error: ParseError) -> Self {
        Self(StatusCode::BAD_REQUEST, error.to_string())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}

/// The query parameters of an API call.
#[derive(Default, Deserialize)]
#[serde(default)]
struct ApiQuery {
    job: String,
    task: String,
    since: u32,
    from: u32,
}

/// A search of the jobs. An empty field matches every job.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Search {
    name: String,
    tag: String,
    user: String,
    state: String,
    count: usize,
}

async fn jobs(State(client): State<Client>, Query(search): Query<Search>) -> ApiResult {
    let given = |text: &str| Some(text.trim().to_owned()).filter(|it| !it.is_empty());
    // Plain text finds the names that contain it.
    let glob =
        |text: String| if text.contains(['*', '?', '[']) { text } else { format!("*{text}*") };
    let filter = JobFilter {
        name: given(&search.name).map(glob).map(Pattern::Glob),
        tags: Vec::from_iter(given(&search.tag).map(Pattern::Glob)),
        user: given(&search.user),
        states: Vec::from_iter(JobState::from_word(&search.state)),
        ..JobFilter::default()
    };
    let count = search.count.clamp(1, MAX_LISTED_JOBS);
    let list = kiln_watch::search(&client, &filter, count).await?;
    let live = || list.jobs.iter().filter(|job| job.counts.ended < job.counts.tasks);
    Ok(Json(json!({
        "jobs": Vec::from_iter(list.jobs.iter().take(count).map(describe::job)),
        "is_cut": list.is_cut || list.jobs.len() > count || list.may_lack_any_of(count),
        "states": JobState::ALL.map(JobState::word),
        "live": live().count(),
        "running": live().map(|job| job.running).sum::<u64>(),
        "queued": live().map(JobView::queued).sum::<u64>(),
    })))
}

/// The id of the job that has this name, or whose id begins with these digits.
async fn whole_id(State(client): State<Client>, Query(query): Query<ApiQuery>) -> ApiResult {
    let selector: TaskSelector =
        query.job.parse().map_err(|message| ApiError(StatusCode::BAD_REQUEST, message))?;
    Ok(Json(selector.resolve(&client).await?.job.to_string().into()))
}

async fn tasks(State(client): State<Client>, Query(query): Query<ApiQuery>) -> ApiResult {
    let page =
        kiln_watch::page(&client, query.job.parse()?, Select::All, query.since, query.from).await?;
    let tasks = Vec::from_iter(page.tasks.iter().map(|task| describe::task(task, &page.nodes)));
    let job = describe::job(&page.job);
    let version = page.job.version;
    Ok(Json(json!({ "job": job, "version": version, "tasks": tasks, "next": page.next })))
}

async fn task(State(client): State<Client>, Query(query): Query<ApiQuery>) -> ApiResult {
    let id: TaskId = query.task.parse()?;
    let (task, nodes) = kiln_watch::one_task(&client, id).await?;
    let reason = kiln_watch::reason(&client, &task, &nodes).await?;
    let log = kiln_watch::log_tail(&client, &task, LOG_BYTES).await;
    let log = log.unwrap_or_else(|error| LogTail {
        text: format!("(cannot read its log: {error})"),
        is_cut: false,
    });
    let mut answer = json!({
        "task": describe::task(&task, &nodes),
        "reason": reason.text,
        "log": log.text,
        "is_log_cut": log.is_cut,
    });
    if task.history.status == TaskStatus::Failed
        && let Outcome::Failed(failure) = client.join(id).await?.outcome
    {
        answer["failure"] =
            json!({ "message": failure.to_string(), "backtrace": failure.backtrace });
    } else if is_failed_command(&task) {
        answer["failure"] = json!({ "message": task.error, "backtrace": [] });
    }
    Ok(Json(answer))
}

/// Why the job's cached tasks ran.
async fn misses(State(client): State<Client>, Query(query): Query<ApiQuery>) -> ApiResult {
    let job: JobId = query.job.parse()?;
    let misses = match kiln_watch::misses(&client, job.root()).await {
        // They come from the owner's other jobs, which a public job does not show.
        Err(Error::NotOwner) => Misses::default(),
        found => found?,
    };
    Ok(Json(kiln_watch::misses_json(&misses)))
}

/// Waits for the job to end, and returns its critical path, its use of slots and the path of its
/// failure.
async fn ending(State(client): State<Client>, Query(query): Query<ApiQuery>) -> ApiResult {
    let job: JobId = query.job.parse()?;
    let outcome = client.join(job.root()).await?.outcome;
    let mut tasks = Tasks::fetch(&client, job, Select::All).await?;
    tasks.recall_cancelled_phases(&client, job.root()).await?;
    let root = tasks.find(job.root())?;
    let steps = critical_path(&tasks, root);
    let used = SlotUse::of(&tasks, root, client.status().await?.slots());
    let blamed = match outcome {
        Outcome::Failed(failure) => failure_path(&tasks, root, &failure.message),
        _ => Vec::new(),
    };
    // With nothing to blame, this finds only a root that is itself a command.
    let origin = blamed.last().map(|task| task.index);
    let commands = tasks.iter().filter(|task| task.parent == origin && is_failed_command(task));
    Ok(Json(json!({
        "critical_path": describe::critical_path(&steps),
        "slot_use": describe::slot_use(&used, TimeSplit::of(&steps)),
        "failed_commands": Vec::from_iter(commands.map(|task| task.index)),
        "failure_path": Vec::from_iter(blamed.iter().map(|task| task.index)),
    })))
}
