//! A command's arguments.

use std::fmt::Display;

use kiln_types::{Failure, FailureKind, ObjectKind, Payload, Spec};
use serde::{Deserialize, Serialize};

use crate::HandleIndex;

/// The most that a blob of arguments or of variables may take. Linux allows 2 MiB for both.
pub const MAX_LIST_BYTES: u64 = 2 << 20;
/// The most that the mask of `sched_getaffinity` holds in a C library.
pub const MAX_CORES: u32 = 1024;
/// Linux also counts a pointer for each string.
const POINTER_BYTES: usize = 8;
const MAX_REASON_BYTES: usize = 2048;

/// All that a command is given. Each object is an index into its spec's arguments.
#[derive(Debug, PartialEq, Eq)]
pub struct Invocation {
    /// Its arguments. A native command's first is its program.
    pub args: Vec<String>,
    /// Its variables, each as `NAME=VALUE`.
    pub env: Vec<String>,
    /// A blob.
    pub stdin: Option<u32>,
    /// Trees and blobs, each after its path.
    pub mounts: Vec<(String, u32)>,
    /// Whether the command ends with no exit code if it reads an input that it was not given.
    pub withholds_stdin: bool,
    /// A table of times for the mounts.
    pub times: Option<u32>,
    /// The rest.
    pub settings: Settings<u32>,
}

/// A command's seventh argument, in which `B` stands for a blob.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings<B> {
    /// A native command's working folder.
    pub cwd: String,
    /// How many cores a native command has.
    pub cores: u32,
    /// Whether a native command's result lists what it looked at.
    pub observes: bool,
    /// Whether a native command's result says if it seemed to compare files' times.
    pub checks_times: bool,
    /// Further arguments, for [`strings_in`].
    pub more_args: Option<B>,
    /// Further variables, likewise.
    pub more_env: Option<B>,
    /// Whether a native command's input is a file, even while it is withheld. The result then says
    /// where the command left its position.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub stdin_is_file: bool,
    /// All of that file, if the command's input is only the end of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub whole_stdin: Option<B>,
    /// Whether a WASI program's result lists what it removed, as a native command's always does.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lists_removals: bool,
    /// Whether what a WASI program leaves in `/tmp` is in its result, like any other file.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keeps_tmp: bool,
    /// Whether the result has the times of the command's files, and says which inputs it wrote into.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lists_times: bool,
    /// Whether a WASI command that is a whole job may be reused although it read a clock or drew random bytes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub repeats_luck: bool,
    /// Whether a task has spawned it without saying if it may be reused. Its result is then reused only if it
    /// surely owes nothing to the clock or to chance. Its parent's node [sets this](Invocation::unasked).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unasked: bool,
    /// Whether its author declares that any run on the same inputs will do, for any user. As an
    /// argument this is in the reuse key, so only those who declare it share a result.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub shared: bool,
    /// From a client of format 9, whose trees have no hard links: the paths of each mounted file that
    /// has several, and then an empty string, for [`strings_in`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hard_links: Option<B>,
}

impl<B> Default for Settings<B> {
    fn default() -> Self {
        Self {
            cwd: "/".into(),
            cores: 1,
            observes: false,
            checks_times: false,
            more_args: None,
            more_env: None,
            stdin_is_file: false,
            whole_stdin: None,
            lists_removals: false,
            keeps_tmp: false,
            lists_times: false,
            repeats_luck: false,
            unasked: false,
            shared: false,
            hard_links: None,
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Encoded {
    args: Vec<String>,
    env: Vec<String>,
    stdin: Option<HandleIndex>,
    mounts: Vec<(String, HandleIndex)>,
    #[serde(default)]
    withholds_stdin: bool,
    #[serde(default)]
    times: Option<HandleIndex>,
    #[serde(default)]
    settings: Settings<HandleIndex>,
}

impl Invocation {
    /// The same arguments with [`Settings::unasked`]. They then have another reuse key, so the command cannot get
    /// a result that somebody asked to keep. It is `None` if they are not a command's, or would not fit.
    pub fn unasked(payload: &Payload) -> Option<Payload> {
        let Encoded { args, env, stdin, mounts, withholds_stdin, times, settings } =
            rmp_serde::from_slice(&payload.value).ok()?;
        // To declare a command shared is to ask.
        if settings.shared {
            return Some(payload.clone());
        }
        let settings = Settings { unasked: true, ..settings };
        let all = (args, env, stdin, mounts, withholds_stdin, times, settings);
        let value = rmp_serde::to_vec_named(&all).ok()?.into();
        Some(Payload { value, ..payload.clone() }).filter(|it| it.check_size().is_ok())
    }

    /// Decodes a spec's arguments, and checks that each object is of the kind that it must be.
    pub fn decode(payload: &Payload) -> Result<Self, Failure> {
        let Encoded { args, env, stdin, mounts, withholds_stdin, times, settings } =
            rmp_serde::from_slice(&payload.value).map_err(invalid)?;
        if args.iter().chain(&env).any(|string| string.contains('\0')) {
            return Err(invalid("an argument or a variable has a NUL in it"));
        }
        let of_kind = |handle: Option<_>, wanted, otherwise| match handle {
            None => Ok(None),
            Some(handle) => match resolve(payload, handle)? {
                (index, kind) if kind == wanted => Ok(Some(index)),
                _ => Err(invalid(otherwise)),
            },
        };
        let list = |handle| match of_kind(handle, ObjectKind::Blob, "a list is a tree")? {
            Some(index) if payload.objects[index as usize].handle.len_bytes > MAX_LIST_BYTES => {
                Err(too_long())
            }
            index => Ok(index),
        };
        let input = |handle| of_kind(handle, ObjectKind::Blob, "standard input is a tree");
        let mounts = mounts.into_iter().map(|(path, it)| Ok((path, resolve(payload, it)?.0)));
        Ok(Self {
            args,
            env,
            stdin: input(stdin)?,
            mounts: mounts.collect::<Result<_, Failure>>()?,
            withholds_stdin,
            times: of_kind(times, ObjectKind::Tree, "the table of times is a blob")?,
            settings: Settings {
                cwd: settings.cwd,
                cores: settings.cores,
                observes: settings.observes,
                checks_times: settings.checks_times,
                more_args: list(settings.more_args)?,
                more_env: list(settings.more_env)?,
                stdin_is_file: settings.stdin_is_file,
                whole_stdin: input(settings.whole_stdin)?,
                lists_removals: settings.lists_removals,
                keeps_tmp: settings.keeps_tmp,
                lists_times: settings.lists_times,
                repeats_luck: settings.repeats_luck,
                unasked: settings.unasked,
                shared: settings.shared,
                hard_links: list(settings.hard_links)?,
            },
        })
    }
}

/// How many cores a task computes on. Only a native command can have more than one.
pub fn cores_of(spec: &Spec) -> u32 {
    let invocation = spec.is_native().then(|| Invocation::decode(&spec.args).ok()).flatten();
    invocation.map_or(1, |it| it.settings.cores.clamp(1, MAX_CORES))
}

/// The strings in a blob of arguments or of variables, in which a NUL follows each.
pub fn strings_in(blob: &[u8]) -> Result<Vec<String>, Failure> {
    let text = str::from_utf8(blob).map_err(|_| invalid("an argument or a variable is not UTF-8"));
    let strings = text?.split_terminator('\0');
    if (blob.len() + POINTER_BYTES * strings.clone().count()) as u64 > MAX_LIST_BYTES {
        return Err(too_long());
    }
    Ok(strings.map(String::from).collect())
}

fn resolve(payload: &Payload, handle: HandleIndex) -> Result<(u32, ObjectKind), Failure> {
    let (index, kind) = match handle {
        HandleIndex::Blob(index) => (index, ObjectKind::Blob),
        HandleIndex::Tree(index) => (index, ObjectKind::Tree),
    };
    match payload.objects.get(index as usize) {
        Some(object) if object.handle.kind == kind => Ok((index, kind)),
        _ => Err(invalid("a handle is not in their table")),
    }
}

fn too_long() -> Failure {
    let message = "a command's arguments may take 2 MiB, and so may its variables; \
                   mount a response file for more";
    Failure::new(FailureKind::Misuse, message)
}

fn invalid(why: impl Display) -> Failure {
    let mut message = format!("the arguments are not those of a command: {why}");
    message.truncate(message.floor_char_boundary(MAX_REASON_BYTES));
    Failure::new(FailureKind::Misuse, message)
}

#[test]
fn a_list_keeps_its_empty_strings_but_cannot_have_millions() {
    assert_eq!(strings_in(b"a\0\0b c\0").unwrap(), ["a", "", "b c"]);
    assert_eq!(strings_in(&[0; 1 << 20]), Err(too_long()));
}
