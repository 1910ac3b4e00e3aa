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
//! A program is any WASI preview 1 command, or a Linux program in an image: see [`Command::native`].
//! `docs/tools.md` says what it sees, and what cannot run.
//!
//! # Mocking a program
//!
//! `cargo test` does not run programs. To stand in for one, give the test a task whose name is the
//! command's [`arg0`](Command::arg0). That task takes `(args: Vec<String>, env: Vec<String>,
//! stdin: Option<Blob>, mounts: Vec<(String, Mount)>)` and returns an [`Output`].
//!
//! # A WASI program's files
//!
//! A Rust task's own file system behaves in the same way.
//!
//! - The root is descriptor 3. Mounts may be nested. Renaming or removing a mounted folder, or one
//!   above it, fails with `EBUSY`.
//! - If two mounts of `kiln exec` reach the same local file, and the program changes it by one
//!   path and uses it by the other, the command fails and names both.
//! - [`Output::files`] reports neither deletions nor times. To reproduce a native program's
//!   changes, delete its [`Details::removed_paths`] before you write its files.
//! - `/dev/null`, `zero`, `random`, `urandom`, `stdin`, `stdout` and `stderr` can be opened, but
//!   are in no listing. The folder `/dev` exists only if an argument ends in a device's path. A
//!   mount at `/dev` hides every device but `null`.
//! - Symlinks are followed among the program's own files. It cannot make a symlink to an absolute
//!   path.
//! - Hard links between the files of one tree are kept, for the program and when you download
//!   them. `kiln exec` also keeps links between its mounts. A task that rebuilds a folder from its
//!   entries drops the links between them. Kiln stores links in a hidden entry,
//!   `.kiln-hard-links`, so no file of yours may have that name.
//! - An inode number derives from the file's path. A folder's size is 0, and listings are sorted.
//! - A simulated clock advances by a microsecond each time that it is read.
//!
//! These count against a WASI program's memory limit:
//!
//! | What | Counts as |
//! |---|---|
//! | Its output streams, and the files that it has written and not deleted | Their size. A hole counts only against the limit on bytes written, and is still a hole when you download the file. |
//! | A mounted file of which it changes a part | The whole file's size |
//! | Each name that it makes, finds or lists | About 1 KiB |
//! | Each of the first 32,768 names that it looks for in a mount and does not find | About 200 bytes |

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::{
    Blob, Call, Error, Object, Result, Task, Tree,
    payload::{Reader, encode_for},
    sys::{self, HANDLE_BYTES, MAX_PAYLOAD_BYTES},
};

/// How much of a failed program's standard error its [`Error`] quotes.
const QUOTED_BYTES: u64 = 3000;
const MAX_NAME_BYTES: usize = 128;

/// A program to run, and all that it is given. Starting one needs `spawn`, and `read` and `write`
/// in `caps` or `grants`. It sees the real time only if `clock` is there too.
#[derive(Clone, Debug)]
pub struct Command {
    /// The program, or a native program's image.
    module: Mount,
    name: String,
    args: Vec<String>,
    env: BTreeMap<String, String>,
    stdin: Option<Blob>,
    mounts: Vec<(String, Mount)>,
    times: Option<Tree>,
    settings: Settings,
}

/// The seventh argument of a command's task. Only a test's stand-in for a command needs it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Settings {
    /// See [`Command::current_dir`].
    pub cwd: String,
    /// See [`Command::cores`].
    pub cores: u32,
    /// See [`Command::observe`].
    pub observes: bool,
    /// See [`Command::check_times`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_times: bool,
    /// The arguments, each followed by a NUL, if they and the variables take over 64 KiB.
    pub more_args: Option<Blob>,
    /// The variables, likewise.
    pub more_env: Option<Blob>,
    /// See [`Command::shared`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shared: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            cwd: "/".into(),
            cores: 1,
            observes: false,
            checks_times: false,
            more_args: None,
            more_env: None,
            shared: false,
        }
    }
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

/// An [`Output`], and what else is known of a native program.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Details {
    /// How it exited.
    #[serde(rename = "code")]
    pub status: ExitStatus,
    /// What it wrote to standard output.
    pub stdout: Blob,
    /// What it wrote to standard error.
    pub stderr: Blob,
    /// As [`Output::files`].
    pub files: Tree,
    /// What [`Self::removed_paths`] reads.
    pub removed: Option<Blob>,
    /// What [`Self::observations`] reads.
    pub observed: Option<Blob>,
}

/// What a native program learned of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Seen {
    /// It is a file, any of which the program may have read.
    File,
    /// It is a folder.
    Folder,
    /// It is a folder, and the program listed it.
    Listed,
    /// It is a symlink.
    Symlink,
    /// Its folder has nothing of that name.
    Missing,
}

/// A program's exit code. A WASI program that crashed has 134, and says where on its standard error.
/// A native one that a signal killed has 128 plus the signal's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ExitStatus(u32);

impl Command {
    /// Runs the WebAssembly in `program`, with no arguments, variables, input or mounts.
    pub fn new(program: Blob) -> Self {
        Self::of(program.into())
    }

    /// Runs a Linux program with `image` as its root file system, and with the image's variables.
    /// `program` is a path in the image or in a mount, or a name to look for in `PATH`. Starting it
    /// also needs `native` in `grants`.
    pub fn native(image: Tree, program: impl AsRef<str>) -> Self {
        let name = program.as_ref().rsplit('/').next().unwrap_or_default();
        let mut command = Self::of(image.into());
        command.arg0(&name[..name.floor_char_boundary(MAX_NAME_BYTES)]);
        command.arg(program).mount("/", image);
        command
    }

    fn of(module: Mount) -> Self {
        Self {
            module,
            name: "command".into(),
            args: Vec::new(),
            env: BTreeMap::new(),
            stdin: None,
            mounts: Vec::new(),
            times: None,
            settings: Settings::default(),
        }
    }

    /// Sets the program's own name, `argv[0]`, which is also the name under which its task is
    /// shown. For a native program it sets only the latter.
    pub fn arg0(&mut self, name: impl AsRef<str>) -> &mut Self {
        self.name = name.as_ref().into();
        self
    }

    /// Adds an argument.
    pub fn arg(&mut self, arg: impl AsRef<str>) -> &mut Self {
        self.args([arg])
    }

    /// Adds arguments. They may take 2 MiB. Over 64 KiB, with the variables, needs `write` in `caps`.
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
    /// never change the original.
    pub fn mount(&mut self, path: impl AsRef<str>, object: impl Into<Mount>) -> &mut Self {
        self.mounts.push((path.as_ref().into(), object.into()));
        self
    }

    /// Gives the mounted files the times in a table, which a client has stored. The result is then
    /// reused only while the times that the program could see are the same.
    pub fn times(&mut self, table: Tree) -> &mut Self {
        self.times = Some(table);
        self
    }

    /// Sets a native program's working folder, which is otherwise `/`.
    pub fn current_dir(&mut self, path: impl AsRef<str>) -> &mut Self {
        self.settings.cwd = path.as_ref().into();
        self
    }

    /// Gives a native program this many cores, and not one.
    pub fn cores(&mut self, count: u32) -> &mut Self {
        self.settings.cores = count;
        self
    }

    /// Asks for the program's [`Details::observations`].
    pub fn observe(&mut self, observes: bool) -> &mut Self {
        self.settings.observes = observes;
        self
    }

    /// Has a table of times date a native program's folders and symlinks too, and its observations
    /// say which of the files that it listed it left unread. Its reads are then slower.
    pub fn check_times(&mut self, checks: bool) -> &mut Self {
        self.settings.checks_times = checks;
        self
    }

    /// Declares that any run of the program on the same inputs will do, whoever ran it. All users who
    /// declare that then share one result. Never declare it of a program that makes keys or unique ids.
    pub fn shared(&mut self, shared: bool) -> &mut Self {
        self.settings.shared = shared;
        self
    }

    /// Returns the program's task as a [`Call`], so that its limits or labels can be changed before
    /// it is spawned. Its result is reused while all that it read is unchanged, if Kiln can tell that it
    /// owes nothing to the clock or to chance. Give [`Call::cache`] `true` to reuse it regardless, or `false`
    /// never to.
    pub fn call(&self) -> Call<Output> {
        self.call_for()
    }

    /// Like [`Self::call`], but the result also says what a native program removed and observed.
    pub fn detailed_call(&self) -> Call<Details> {
        self.call_for()
    }

    fn call_for<T>(&self) -> Call<T> {
        let module = match self.module {
            Mount::File(program) => program.id(),
            Mount::Folder(image) => image.id(),
        };
        let mut call = Call::with_args(&self.name, self.encode());
        call.child.iter_mut().for_each(|child| child.module = Some(module));
        call
    }

    fn encode(&self) -> Result<sys::Sent> {
        let Self { args, stdin, mounts, times, settings, .. } = self;
        let env: Vec<_> = self.env.iter().map(|(name, value)| format!("{name}={value}")).collect();
        let in_full = |args: &[String], env: &[String], settings: &Settings| {
            encode_for(Reader::Host, &(args, env, stdin, mounts, false, times, settings))
        };
        let is_wasi = matches!(self.module, Mount::File(_));
        let sent = match is_wasi && times.is_none() && *settings == Settings::default() {
            true => encode_for(Reader::Host, &(args, &env, stdin, mounts))?,
            false => in_full(args, &env, settings)?,
        };
        if sent.value.len() + HANDLE_BYTES * sent.objects.len() <= MAX_PAYLOAD_BYTES {
            return Ok(sent);
        }
        let (more_args, more_env) = (Some(blob_of(args)?), Some(blob_of(&env)?));
        in_full(&[], &[], &Settings { more_args, more_env, ..settings.clone() })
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

impl Details {
    /// The paths that it removed, with all that was under them, named as in `files`. That has
    /// whatever took their place. Needs `read`.
    pub async fn removed_paths(&self) -> Result<Vec<String>> {
        Ok(text_of(self.removed).await?.split_terminator('\0').map(String::from).collect())
    }

    /// Each path that it looked up in its image and its mounts, in order, and named as in `files`.
    /// None leads through a symlink. Needs `read`, and [`Command::observe`].
    pub async fn observations(&self) -> Result<Vec<(Seen, String)>> {
        let parse = |row: &str| match row.split_at_checked(1) {
            Some(("f" | "u", path)) => Ok((Seen::File, path.into())),
            Some(("d", path)) => Ok((Seen::Folder, path.into())),
            Some(("l", path)) => Ok((Seen::Listed, path.into())),
            Some(("s", path)) => Ok((Seen::Symlink, path.into())),
            Some(("m", path)) => Ok((Seen::Missing, path.into())),
            _ => Err(Error::msg(format_args!("`{row}` is not an observation"))),
        };
        let text = text_of(self.observed).await?;
        text.split_terminator('\0').filter(|it| !it.starts_with('r')).map(parse).collect()
    }
}

async fn text_of(blob: Option<Blob>) -> Result<String> {
    let Some(blob) = blob else { return Ok(String::new()) };
    Ok(String::from_utf8(blob.bytes().await?)?)
}

fn blob_of(strings: &[String]) -> Result<Blob> {
    if strings.iter().any(|it| it.contains('\0')) {
        return Err(Error::msg("an argument or a variable has a NUL in it"));
    }
    Blob::from_bytes(String::from_iter(strings.iter().flat_map(|it| [it, "\0"])).as_bytes())
}

impl ExitStatus {
    /// Whether the code is zero.
    pub fn success(self) -> bool {
        self.0 == 0
    }

    /// The code. It is never `None`.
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
