//! Builds a C++ program with an unmodified clang, in a task for each file and one for the link.

use futures::future::try_join_all;
use kiln::{Blob, Context, Result, Tree, process::Command};
use serde::Deserialize;

/// clang cannot start the linker, since WASI has no processes. This is what it would have passed.
const LINK_FLAGS: &str = "-L/usr/lib/wasm32-wasip1 /usr/lib/wasm32-wasip1/crt1-command.o \
    -lc++ -lc++abi -lc -lwasi-emulated-signal -lwasi-emulated-process-clocks \
    /usr/lib/wasm32-unknown-wasip1/libclang_rt.builtins.a -z stack-size=8388608";

/// One entry of `compile_commands.json`, as CMake, Meson and Bear write it.
#[derive(Deserialize)]
pub struct CompileCommand {
    file: String,
    output: String,
    pub arguments: Vec<String>,
}

impl CompileCommand {
    pub async fn read(sources: Tree, name: &str) -> Result<Vec<Self>> {
        Ok(serde_json::from_slice(&sources.file(name).await?.bytes().await?)?)
    }

    /// Runs a compiler that has its arguments, and gives the object file's path and its bytes.
    pub async fn run(&self, compiler: &mut Command, sources: Tree) -> Result<(&str, Blob)> {
        let (folder, _) = self.output.rsplit_once('/').context("an output needs a folder")?;
        let empty = Tree::from_paths(Vec::<(&str, Blob)>::new())?;
        let output = compiler.mount("/src", sources).mount(folder, empty).output().await?;
        let files = output.exit_ok().await.context(&self.file)?.files;
        let path = self.output.trim_start_matches('/');
        Ok((path, files.file(path).await?))
    }
}

/// Every compile is shown all the sources. Kiln notes which of them it reads, and runs it again
/// only when one of those changes.
#[kiln::task(caps(spawn, read, write), cache)]
pub async fn program(clang: Tree, sources: Tree) -> Result<Blob> {
    let mut llvm = Command::new(clang.file("llvm.wasm").await?);
    llvm.mount("/usr", clang.folder("usr").await?);

    let commands = CompileCommand::read(sources, "compile_commands.json").await?;
    let objects =
        try_join_all(commands.iter().map(async |command| {
            command.run(llvm.clone().args(&command.arguments), sources).await
        }))
        .await?;

    let list: String = objects.iter().map(|(path, _)| format!("/build/{path}\n")).collect();
    llvm.args(["wasm-ld", "@/objects", "-o", "/program.wasm"]).args(LINK_FLAGS.split(' '));
    llvm.mount("/objects", Blob::from_bytes(list.as_bytes())?);
    llvm.mount("/build", Tree::from_paths(objects)?);
    llvm.output().await?.exit_ok().await?.files.file("program.wasm").await
}
