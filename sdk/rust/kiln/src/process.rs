//! Runs existing programs as tasks, much as [`std::process`] runs them as processes.
//!
//! ```no_run
//! use kiln::{Blob, Result, Tree, process::Command};
//!
//! #[kiln::task(caps(spawn, read, write))]
//! async fn compile(llvm: Blob, sysroot: Tree, sources: Tree) -> Result<Blob> {
//!     let output = Command::new(llvm)
//!         .args(["clang", "-O2", "-c", "/src/main.c", "-o", "/main.o"])
//!         .mount("/usr", sysroot)
//!         .mount("/src", sources)
//!         .output()
//!         .await?
//!         .exit_ok()
//!         .await?;
//!     output.files.file("main.o").await
//! }
//! ```
//!
//! A program is any WASI preview 1 command. `docs/tools.md` says what it sees, and what cannot run.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::{Blob, Call, Error, Result, Task, Tree};

/// How much of a failed program's standard error its [`Error`] quotes.
const QUOTED_BYTES: u64 = 3000;

/// A program to run, and all that it is given. Starting one needs `spawn`, and `read` and `write`
/// in `caps` or `grants`. It sees the real time only if `clock` is there too.
#[derive(Clone, Debug)]
pub struct Command {
    program: Blob,
    name: String,
    args: Vec<String>,
    env: BTreeMap<String, String>,
    stdin: Option<Blob>,
    mounts: Vec<(String, Mount)>,
}

/// What can be put at a path: a blob as a file, or a tree as a folder.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Mount {
    /// A file.
    File(Blob),
    /// A folder.
    Folder(Tree),
}

/// The exit status and the output of a program that has ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Output {
    /// How it exited.
    #[serde(rename = "code")]
    pub status: ExitStatus,
    /// What it wrote to standard output.
    pub stdout: Blob,
    /// What it wrote to standard error.
    pub stderr: Blob,
    /// The files that it made or changed outside `/tmp`: `/src/a.o` is at `src/a.o`.
    pub files: Tree,
}

/// A program's exit code. One that crashed has 134, and says where on its standard error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ExitStatus(u32);

impl Command {
    /// Runs the WebAssembly in `program`, with no arguments, variables, input or mounts.
    pub fn new(program: Blob) -> Self {
        Self {
            program,
            name: "command".into(),
            args: Vec::new(),
            env: BTreeMap::new(),
            stdin: None,
            mounts: Vec::new(),
        }
    }

    /// Sets the program's own name, `argv[0]`, which is also the name under which its task is
    /// shown.
    pub fn arg0(&mut self, name: impl AsRef<str>) -> &mut Self {
        self.name = name.as_ref().into();
        self
    }

    /// Adds an argument.
    pub fn arg(&mut self, arg: impl AsRef<str>) -> &mut Self {
        self.args([arg])
    }

    /// Adds arguments. Together with the variables, they may take 64 KiB.
    pub fn args(&mut self, args: impl IntoIterator<Item = impl AsRef<str>>) -> &mut Self {
        self.args.extend(args.into_iter().map(|arg| arg.as_ref().into()));
        self
    }

    /// Sets a variable. Nothing is inherited.
    pub fn env(&mut self, name: impl AsRef<str>, value: impl AsRef<str>) -> &mut Self {
        self.envs([(name, value)])
    }

    /// Sets variables.
    pub fn envs(
        &mut self,
        variables: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<str>)>,
    ) -> &mut Self {
        for (name, value) in variables {
            self.env.insert(name.as_ref().into(), value.as_ref().into());
        }
        self
    }

    /// Sets its standard input, which is otherwise empty.
    pub fn stdin(&mut self, input: Blob) -> &mut Self {
        self.stdin = Some(input);
        self
    }

    /// Mounts a tree or a blob at `path`. Only what the program reads is fetched, and its writes
    /// never change the original. Its working folder is `/`.
    pub fn mount(&mut self, path: impl AsRef<str>, object: impl Into<Mount>) -> &mut Self {
        self.mounts.push((path.as_ref().into(), object.into()));
        self
    }

    /// Returns the program's task as a [`Call`], so that its limits or labels can be changed before
    /// it is spawned. Its result is reused while all that it read is unchanged, unless
    /// [`Call::cache`] forbids that.
    pub fn call(&self) -> Call<Output> {
        let env: Vec<_> = self.env.iter().map(|(name, value)| format!("{name}={value}")).collect();
        let args = crate::payload::encode_for(
            crate::payload::Reader::Host,
            &(&self.args, env, self.stdin, &self.mounts),
        );
        Call::with_args(&self.name, args).module(&self.program)
    }

    /// Starts it at once, as a child task.
    pub fn spawn(&self) -> Task<Output> {
        crate::spawn(self.call())
    }

    /// Runs it, and waits for it to exit. An exit code other than zero is not an error.
    pub async fn output(&self) -> Result<Output> {
        self.spawn().await
    }

    /// Runs it, and gives only its exit code.
    pub async fn status(&self) -> Result<ExitStatus> {
        Ok(self.output().await?.status)
    }
}

impl Output {
    /// Returns an error if the exit code is not zero. The error quotes the end of standard error.
    /// Needs `read`.
    pub async fn exit_ok(self) -> Result<Self> {
        if self.status.success() {
            return Ok(self);
        }
        let tail = self.stderr.read(self.stderr.len().saturating_sub(QUOTED_BYTES)..).await?;
        let tail = String::from_utf8_lossy(&tail);
        Err(Error::msg(format_args!("the program ended with {}\n{}", self.status, tail.trim_end())))
    }
}

impl ExitStatus {
    /// Whether the code is zero.
    pub fn success(self) -> bool {
        self.0 == 0
    }

    /// The code. It is never `None`, since there are no signals.
    pub fn code(self) -> Option<i32> {
        Some(self.0 as i32)
    }
}

impl From<i32> for ExitStatus {
    fn from(code: i32) -> Self {
        Self(code as u32)
    }
}

impl fmt::Display for ExitStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "exit code {}", self.0 as i32)
    }
}

impl From<Blob> for Mount {
    fn from(blob: Blob) -> Self {
        Self::File(blob)
    }
}

impl From<Tree> for Mount {
    fn from(tree: Tree) -> Self {
        Self::Folder(tree)
    }
}
