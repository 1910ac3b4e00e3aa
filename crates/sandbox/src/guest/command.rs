//! Runs a WASI command as a task. Its arguments and its result are ordinary payloads, so nothing
//! else in Kiln needs to know what it is. `docs/tools.md` describes both.

use kiln_types::{Failure, FailureKind, ObjectKind, Outcome};
use kiln_wasi::{HostItem, MAX_PARAMS, MODULE, ObjectId, Process, ProcessSetup, Stdin};
use serde::{Deserialize, Serialize};
use wasmtime::{Caller, Error, Extern, InstancePre, Linker, Module, Result, format_err};

use super::{
    Guest,
    failure::{self, misuse},
    store::GuestStore,
    wasi::{GuestExit, halt_to_error, unexpected},
    wit,
};
use crate::{line_table::LineTable, text::shorten};

/// What a shell reports for a program that aborted, and `wasmtime run` for one that trapped.
const CRASH_CODE: u32 = 134;
/// How much of standard error a failure quotes.
const QUOTED_BYTES: usize = 2048;
/// Go's scheduler cannot do without any of these, however the program is linked or stripped. The C
/// library takes a mount's name in either form, so it does no harm that other programs match.
const GO_IMPORTS: [&str; 4] = ["clock_time_get", "poll_oneoff", "random_get", "sched_yield"];

#[derive(Deserialize)]
struct CommandArgs {
    args: Vec<String>,
    env: Vec<String>,
    stdin: Option<HandleIndex>,
    mounts: Vec<(String, HandleIndex)>,
    #[serde(default)]
    withholds_stdin: bool,
    #[serde(default)]
    times: Option<HandleIndex>,
}

#[derive(Serialize)]
struct CommandResult {
    /// `None` if the command tried to read standard input, and that had been withheld.
    code: Option<u32>,
    stdout: HandleIndex,
    stderr: HandleIndex,
    files: HandleIndex,
    #[serde(skip_serializing_if = "Option::is_none")]
    moves: Option<HandleIndex>,
    /// Whether a client that has the files' real times should run it again with them.
    compares_times: bool,
}

/// An index into a payload's objects.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum HandleIndex {
    #[serde(rename = "$blob")]
    Blob(usize),
    #[serde(rename = "$tree")]
    Tree(usize),
}

pub(super) fn link(module: &Module) -> Result<InstancePre<Guest>> {
    let mut linker = Linker::new(module.engine());
    macro_rules! define {
        ($($number:literal $name:ident($($param:ident: $type:ty),*);)*) => {$(
            let (name, args) = (stringify!($name), |($($param,)*): ($($type,)*)| {
                let given: &[u64] = &[$($param.into()),*];
                std::array::from_fn(|index| given.get(index).copied().unwrap_or(0))
            });
            match kiln_wasi::FUNCTIONS[$number].returns() {
                true => linker.func_wrap_async(MODULE, name, move |caller, params| {
                    Box::new(call(caller, $number, args(params)))
                }),
                false => linker.func_wrap_async(MODULE, name, move |caller, params| {
                    Box::new(async move { call(caller, $number, args(params)).await.map(drop) })
                }),
            }?;
        )*};
    }
    kiln_wasi::with_functions!(define);
    linker.instantiate_pre(module)
}

async fn call(
    mut caller: Caller<'_, Guest>,
    function: u32,
    args: [u64; MAX_PARAMS],
) -> Result<u32> {
    let memory = match caller.data().wasi.memory {
        Some(memory) => memory,
        None => {
            let memory = caller.get_export("memory").and_then(Extern::into_memory);
            let memory = memory.ok_or_else(|| format_err!("the command exports no memory"))?;
            *caller.data_mut().wasi.memory.insert(memory)
        }
    };
    let (memory, guest) = memory.data_and_store_mut(&mut caller);
    guest.call_wasi(memory, function, args).await
}

pub(super) async fn run(
    mut owner: GuestStore,
    instance: &InstancePre<Guest>,
    lines: &LineTable,
) -> Result<Outcome> {
    let store = owner.get();
    store.data_mut().wasi.setup = Some(Box::new(store.data_mut().command_setup()?));
    let ended = async {
        let instance = instance.instantiate_async(&mut *store).await?;
        instance.get_typed_func::<(), ()>(&mut *store, "_start")?.call_async(&mut *store, ()).await
    };
    let ended = ended.await.map_err(|error| failure::noting_overflow(store, error));
    // Dropping the store frees the guest's linear memory, which is not needed to store its files.
    let mut guest = owner.into_guest();
    let (code, crash) = match ended {
        Ok(()) => (Some(0), None),
        Err(error) if let Some(&GuestExit(code)) = error.downcast_ref() => (code, None),
        Err(error) => match failure::trapped(&error, lines) {
            crash if crash.kind == FailureKind::Trap => (Some(CRASH_CODE), Some(crash)),
            _ => return Err(guest.quoting_stderr(error).await),
        },
    };
    // A failure that may have come of a deadline is not reused, or it would never pass again.
    if code.is_some_and(|code| code != 0) && guest.wasi.has_seen_time {
        guest.host.taint();
    }
    guest.checkpoint.pass().await?;
    let process = guest.take_process().await?;
    let result = guest.command_result(*process, code, crash).await?;
    Ok(guest.succeed(result)?)
}

/// Go picks a preopened folder by a bare prefix. It would find `/index.js` at `/in/dex.js` and, if
/// the root were called `.`, `.gen` at `gen`.
fn mount_name_for_go(path: String) -> String {
    if !path.is_empty() && path.split('/').all(|name| matches!(name, "" | ".")) {
        "/".into()
    } else if path.starts_with('/') && !path.ends_with('/') {
        path + "/"
    } else {
        path
    }
}

impl Guest {
    fn command_setup(&mut self) -> Result<ProcessSetup, Failure> {
        let spec = self.spec.clone();
        let invalid = |why: &dyn std::fmt::Display| {
            misuse(shorten(format!("the arguments are not those of a command: {why}")))
        };
        let CommandArgs { mut args, env, stdin, mounts, withholds_stdin, times } =
            rmp_serde::from_slice(&spec.args.value).map_err(|error| invalid(&error))?;
        args.insert(0, spec.entrypoint.clone());
        if args.iter().chain(&env).any(|string| string.contains('\0')) {
            return Err(invalid(&"an argument or a variable has a NUL in it"));
        }
        // The id of each object argument is its index in the payload's table.
        self.handles.receive_args(&spec.args)?;
        let item = |handle| {
            let (HandleIndex::Blob(index) | HandleIndex::Tree(index)) = handle;
            let kind = spec.args.objects.get(index).map(|object| object.handle.kind);
            match (handle, kind) {
                (HandleIndex::Blob(_), Some(ObjectKind::Blob)) => {
                    Ok(HostItem::File { blob: ObjectId(index as u32), executable: false })
                }
                (HandleIndex::Tree(_), Some(ObjectKind::Tree)) => {
                    Ok(HostItem::Folder(ObjectId(index as u32)))
                }
                _ => Err(invalid(&"a handle is not in their table")),
            }
        };
        let stdin = match stdin.map(item).transpose()? {
            Some(HostItem::File { blob, .. }) => Stdin::Blob(blob),
            Some(_) => return Err(invalid(&"standard input is a tree")),
            None if withholds_stdin => Stdin::Withheld,
            None => Stdin::Empty,
        };
        let times = match times.map(item).transpose()? {
            Some(HostItem::Folder(table)) => Some(table),
            Some(_) => return Err(invalid(&"the table of times is a blob")),
            None => None,
        };
        let may_be_go = GO_IMPORTS.iter().all(|name| self.manifest.imports(name));
        let mounts = mounts.into_iter().map(|(path, handle): (String, _)| {
            let item = item(handle)?;
            let is_renamed = may_be_go && matches!(item, HostItem::Folder(_));
            Ok((if is_renamed { mount_name_for_go(path) } else { path }, item))
        });
        let mounts = mounts.collect::<Result<_, Failure>>()?;
        Ok(ProcessSetup {
            args,
            env,
            stdin,
            mounts,
            times,
            prints_to_log: false,
            ..self.task_setup()
        })
    }

    async fn command_result(
        &mut self,
        mut process: Process,
        code: Option<u32>,
        crash: Option<Failure>,
    ) -> Result<wit::Sent> {
        if let Some(Failure { message, backtrace, .. }) = crash {
            let frames: String =
                backtrace.iter().map(|frame| format!("    at {frame}\n")).collect();
            let report = format!("the program crashed: {message}\n{frames}");
            process.print_error(self, &report).await.map_err(unexpected)?;
        }
        let made = process.finish(self).await.map_err(halt_to_error)?;
        let objects = [made.stdout, made.stderr, made.files].into_iter().chain(made.moves);
        let objects = objects.map(|ObjectId(id)| id).collect();
        let stdout = HandleIndex::Blob(0);
        let stderr = HandleIndex::Blob(1);
        let files = HandleIndex::Tree(2);
        let moves = made.moves.map(|_| HandleIndex::Blob(3));
        let compares_times = made.compares_times;
        let result = CommandResult { code, stdout, stderr, files, moves, compares_times };
        let value = rmp_serde::to_vec_named(&result)?;
        Ok(wit::Sent { value, objects, tasks: Vec::new() })
    }

    /// Adds the end of standard error to `error`. A failed task has no result, so the failure
    /// message is the only place where that output can be shown.
    async fn quoting_stderr(&mut self, error: Error) -> Error {
        let Some(process) = self.wasi.process.take() else { return error };
        match process.stderr_tail(self, QUOTED_BYTES).await {
            Ok(tail) if !tail.is_empty() && !error.is::<kiln_types::Stopped>() => {
                let mut failure = failure::cause(&error);
                failure.message +=
                    &format!("\nIts standard error ended with:\n{}", tail.trim_end());
                error.context(failure)
            }
            _ => error,
        }
    }
}
