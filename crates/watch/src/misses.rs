//! Why cached tasks ran, in words.

use kiln_client::{Client, Error};
use kiln_protocol::{CauseTotal, ExplainMisses, MissCause, Misses, PathChange};
use kiln_types::TaskId;
use serde_json::{Value, json};

use crate::queries::or_client_error;

/// Asks why the cached tasks at and below `task` ran.
pub async fn misses(client: &Client, task: TaskId) -> Result<Misses, Error> {
    or_client_error(client.leaders().call(&ExplainMisses { task }).await?, task)
}

/// A clause that can follow "because".
pub fn cause_text(cause: &MissCause) -> String {
    match cause {
        MissCause::Path { path, change: PathChange::Changed } => format!("{path} changed"),
        MissCause::Path { path, change: PathChange::Added } => format!("{path} was added"),
        MissCause::Path { path, change: PathChange::Removed } => format!("{path} was removed"),
        MissCause::Path { path, change: PathChange::Listing } => match path.as_str() {
            "" => "the listing of the top folder changed".into(),
            _ => format!("the listing of {path} changed"),
        },
        MissCause::Argument { entrypoint, name } => {
            format!("argument `{name}` of {entrypoint} changed")
        }
        MissCause::Module => "its module changed".into(),
        MissCause::Capabilities => "its capabilities changed".into(),
        MissCause::FirstRun => "none of its owner's latest jobs made a similar call".into(),
        MissCause::NotReusable => "the same call last failed, or depended on circumstances".into(),
        MissCause::NotKept => {
            "its earlier result could not be had, although nothing changed".into()
        }
        MissCause::NoCache => "its job was run with --no-cache".into(),
    }
}

/// For scripts, and for the web page.
pub fn misses_json(misses: &Misses) -> Value {
    let total = |total: &CauseTotal| {
        let mut json = cause_json(&total.cause);
        json["tasks"] = json!(total.tasks);
        json["compute_ms"] = json!(total.compute_ms);
        json["example"] = json!(total.example);
        json
    };
    json!({
        "own": Vec::from_iter(misses.own.iter().map(cause_json)),
        "tasks_run": misses.tasks_run,
        "costliest": Vec::from_iter(misses.costliest.iter().map(total)),
        "unexplained": misses.unexplained,
    })
}

/// `cause` is one word, and `detail` is the text.
fn cause_json(cause: &MissCause) -> Value {
    let mut json = match cause {
        MissCause::Path { path, change } => {
            let word = match change {
                PathChange::Changed => "changed",
                PathChange::Added => "added",
                PathChange::Removed => "removed",
                PathChange::Listing => "listing",
            };
            json!({ "cause": word, "path": path })
        }
        MissCause::Argument { name, .. } => json!({ "cause": "argument", "argument": name }),
        MissCause::Module => json!({ "cause": "module" }),
        MissCause::Capabilities => json!({ "cause": "capabilities" }),
        MissCause::FirstRun => json!({ "cause": "first_run" }),
        MissCause::NotReusable => json!({ "cause": "not_reusable" }),
        MissCause::NotKept => json!({ "cause": "not_kept" }),
        MissCause::NoCache => json!({ "cause": "no_cache" }),
    };
    json["detail"] = json!(cause_text(cause));
    json
}
