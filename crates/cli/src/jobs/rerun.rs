//! `kiln rerun`: runs one task again as a job of its own.

use anyhow::{Result, anyhow};
use kiln_types::TaskId;
use kiln_watch::{log_tail, one_task};

use super::{
    join::{JoinReport, wait},
    run::until_interrupted,
};
use crate::{
    Context,
    errors::Fields,
    output::{note, printable},
    watch::{TaskSelector, web},
};

const SHOWN_BYTES: usize = 32 << 10;

pub async fn rerun(context: &Context, task: TaskSelector) -> Result<()> {
    let client = context.connect().await?;
    let task = task.resolve(&client).await?;
    let submit = async { Ok(kiln_watch::rerun(&client, task).await?.root()) };
    let announce = |root: TaskId| {
        note(format!("job {}", root.job));
        web::print_link(context, &client, root.job);
    };
    let wait = async |root| wait(context, &client, root).await;
    let (root, (_, JoinReport { mut json, text })) =
        until_interrupted(&client, submit, false, announce, wait).await?;
    // It has a value, so it has an error only if it is a command that exited with one.
    let (view, _) = one_task(&client, root).await?;
    let Some(exit) = view.error.clone() else {
        return context.print(json, text);
    };
    match log_tail(&client, &view, SHOWN_BYTES).await {
        Ok(tail) if tail.is_cut => note(printable(&format!(
            "the end of its output follows; `kiln logs` has all of it\n{}",
            tail.text.trim_end()
        ))),
        Ok(tail) => note(printable(tail.text.trim_end())),
        Err(error) => note(format!("cannot read the command's output: {error}")),
    }
    json["state"] = "failed".into();
    Err(anyhow!(exit).context(Fields("the command failed", json)))
}
