//! Builds a C++ program for Linux with an image's own g++, in a task for each file and one for the link.

use futures::future::try_join_all;
use kiln::{Blob, Content, Result, Tree, process::Command};

use crate::cpp::CompileCommand;

/// Gives a folder whose one file, `program`, has the bytes that the same commands leave locally.
#[kiln::task(caps(spawn, read, write), grants(native), cache)]
pub async fn native_program(image: Tree, sources: Tree) -> Result<Tree> {
    let mut gxx = Command::native(image, "g++");
    // ScummVM would otherwise have the time of its build in it.
    gxx.env("SOURCE_DATE_EPOCH", "0");
    let commands = CompileCommand::read(sources, "native_commands.json").await?;
    let objects = try_join_all(commands.iter().map(async |command| {
        command.run(gxx.clone().args(&command.arguments[1..]).current_dir("/src"), sources).await
    }))
    .await?;

    let mut link = gxx;
    link.args(objects.iter().map(|(path, _)| path)).args(["-o", "/program"]).current_dir("/build");
    link.mount("/build", Tree::from_paths(objects)?);
    let blob: Blob = link.output().await?.exit_ok().await?.files.file("program").await?;
    Tree::from_paths([("program", Content::File { blob, executable: true })])
}
