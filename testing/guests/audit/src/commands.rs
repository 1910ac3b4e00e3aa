//! Tasks that run a command, so that the command's observations are folded into a parent's.

use kiln::{
    Blob, Result, Tree,
    process::{Command, Output},
};

#[kiln::task(caps(spawn), grants(read, write, clock), cache, memory = "16 MiB")]
async fn run_command(tool: Blob, steps: Vec<String>, input: Blob, sources: Tree) -> Result<Output> {
    let mut command = Command::new(tool);
    command.arg0("tool").args(steps).stdin(input).mount("/src", sources).call().cache(true).await
}

#[kiln::task(caps(spawn), grants(read, write, native), cache, memory = "16 MiB")]
async fn run_shell(image: Tree, script: String, input: Blob, sources: Tree) -> Result<Output> {
    Command::native(image, "sh")
        .args(["-c", &script])
        .stdin(input)
        .mount("/src", sources)
        .call()
        .cache(true)
        .await
}
