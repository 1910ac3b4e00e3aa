//! `kiln rerun`: runs one task again as a job of its own.

use anyhow::Result;
use kiln_types::TaskId;

use super::{
    join::{JoinReport, wait},
    run::until_interrupted,
};
use crate::{
    Context,
    output::note,
    watch::{TaskSelector, web},
};

pub async fn rerun(context: &Context, task: TaskSelector) -> Result<()> {
    let client = context.connect().await?;
    let task = task.resolve(&client).await?;
    let submit = async { Ok(kiln_watch::rerun(&client, task).await?.root()) };
    let announce = |root: TaskId| {
        note(format!("job {}", root.job));
        web::print_link(context, &client, root.job);
    };
    let wait = async |root| wait(context, &client, root).await;
    let (_, (_, JoinReport { json, text })) =
        until_interrupted(&client, submit, false, announce, wait).await?;
    context.print(json, text)
}
