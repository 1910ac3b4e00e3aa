//! What a build's job is called in `kiln jobs` and on the page.

use kiln_client::{Client, JobRequest};
use kiln_driver::Inputs;
use kiln_steps::Plan;

use crate::{build::Build, error::Result};

/// This leaves the targets some room in a job's label.
const FOLDER_CHARS: usize = 44;
const NAME_CHARS: usize = 70;

impl Build<'_> {
    pub(super) async fn named_request(
        &self,
        client: &Client,
        plan: &Plan,
        inputs: Inputs,
    ) -> Result<JobRequest> {
        let name = job_name(&self.project.folder, &self.options.targets);
        Ok(kiln_driver::request(client, plan, name, inputs).await?)
    }
}

/// The end of the build folder's path, and then the targets.
fn job_name(folder: &str, targets: &[String]) -> String {
    let skipped = folder.chars().count().saturating_sub(FOLDER_CHARS);
    let cut = (skipped > 0).then_some('…');
    let targets = targets.iter().flat_map(|it| " ".chars().chain(it.chars()));
    cut.into_iter().chain(folder.chars().skip(skipped)).chain(targets).take(NAME_CHARS).collect()
}
