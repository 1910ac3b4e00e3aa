//! Runs a WASI command as a task.

use kiln_command::{CommandResult, Invocation, KEPT_STREAM_BYTES, KeptStreams, strings_in};
use kiln_format::hard_links::{TABLE, check_mount, entries, table_of_list};
use kiln_types::{Failure, FailureKind, ObjectKind, Outcome};
use kiln_wasi::{HostItem, MAX_PARAMS, MODULE, ObjectId, Process, ProcessSetup, Stdin};
use wasmtime::{Caller, Error, Extern, InstancePre, Linker, Module, Result, format_err};

use super::{
    Guest,
    failure::{self, misuse},
    store::GuestStore,
    wasi::{GuestExit, halt_to_error, unexpected},
    wit,
};
use crate::{HostError, line_table::LineTable};

/// What a shell reports for a program that aborted, and `wasmtime run` for one that trapped.
const CRASH_CODE: u32 = 134;
/// Go's scheduler cannot do without any of these, however the program is linked or stripped. The C
/// library takes a mount's name in either form, so it does no harm that other programs match.
const GO_IMPORTS: [&str; 4] = ["clock_time_get", "poll_oneoff", "random_get", "sched_yield"];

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
    store.data_mut().wasi.setup = Some(Box::new(store.data_mut().command_setup().await?));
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
            _ => return Err(guest.keeping_streams(error).await),
        },
    };
    // A failure that may have come of a deadline is not reused, or it would never pass again.
    let may_be_late = code.is_some_and(|code| code != 0) && guest.wasi.has_seen_time;
    let may_differ = guest.wasi.has_seen_time || guest.randomness.has_drawn();
    let is_dated = guest.wasi.has_seen_time && guest.wasi.must_be_undated;
    if may_be_late || is_dated || may_differ && guest.wasi.must_be_fresh {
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
    async fn command_setup(&mut self) -> Result<ProcessSetup> {
        let spec = self.spec.clone();
        let Invocation { mut args, mut env, stdin, mounts, withholds_stdin, times, settings } =
            Invocation::decode(&spec.args)?;
        if settings.cwd != "/" || settings.cores != 1 {
            let message = "only a native command has a working folder or several cores";
            return Err(misuse(message).into());
        }
        // The id of each object argument is its index in the payload's table.
        self.handles.receive_args(&spec.args)?;
        args.insert(0, spec.entrypoint.clone());
        args.extend(self.strings(settings.more_args).await?);
        let known = kiln_command::Known::wasi_command(&spec.entrypoint, &args[1..]);
        let is_compile = known.is_some_and(|it| it.is_compile());
        self.randomness.is_harmless = settings.shared || is_compile;
        self.wasi.must_be_undated = is_compile && !settings.shared && !settings.repeats_luck;
        self.randomness.is_unasked = settings.unasked && !self.randomness.is_harmless;
        let is_unasked = settings.unasked || self.host.task().is_root() && !settings.repeats_luck;
        self.wasi.must_be_fresh = is_unasked && !self.randomness.is_harmless;
        env.extend(self.strings(settings.more_env).await?);
        for (path, index) in &mounts {
            check_mount(path, spec.args.objects[*index as usize].handle)
                .map_err(|why| misuse(format!("cannot mount at {path:?}: {why}")))?;
        }
        let table = self.table_of_links(settings.hard_links).await?;
        let item = |index: u32| match spec.args.objects[index as usize].handle.kind {
            ObjectKind::Blob => HostItem::File { blob: ObjectId(index), executable: false },
            ObjectKind::Tree => HostItem::Folder(ObjectId(index)),
        };
        let stdin = match stdin {
            Some(blob) => Stdin::Blob(ObjectId(blob)),
            None if withholds_stdin => Stdin::Withheld,
            None => Stdin::Empty,
        };
        let may_be_go = GO_IMPORTS.iter().all(|name| self.manifest.imports(name));
        let mounts = mounts.into_iter().map(|(path, handle): (String, _)| {
            let item = item(handle);
            let is_renamed = may_be_go && matches!(item, HostItem::Folder(_));
            (if is_renamed { mount_name_for_go(path) } else { path }, item)
        });
        Ok(ProcessSetup {
            args,
            env,
            stdin,
            mounts: mounts.chain(table).collect(),
            times: times.map(ObjectId),
            observes: settings.observes,
            keeps_tmp: settings.keeps_tmp,
            prints_to_log: false,
            ..self.task_setup()
        })
    }

    /// The mount that stands for a list of hard links from a client of format 9.
    async fn table_of_links(&mut self, list: Option<u32>) -> Result<Option<(String, HostItem)>> {
        let list = self.strings(list).await?;
        if list.is_empty() {
            return Ok(None);
        }
        let table = self.host.make_tree(entries(table_of_list(&list))).await;
        let id = self.made(table).await?.map_err(|why| Failure::new(FailureKind::Error, why))?;
        Ok(Some((format!("/{TABLE}"), HostItem::Folder(ObjectId(id)))))
    }

    /// The arguments or the variables that came in a blob.
    async fn strings(&mut self, blob: Option<u32>) -> Result<Vec<String>> {
        let blob = blob.map(|id| self.handles.observe_whole(id)).transpose()?;
        let Some(blob) = blob.filter(|it| it.handle.len_bytes > 0) else { return Ok(Vec::new()) };
        let strings = match self.host.read(&blob, 0..blob.handle.len_bytes).await {
            Ok(pieces) => strings_in(&pieces.concat())?,
            Err(HostError::Stopped(stopped)) => return Err(stopped.into()),
            Err(HostError::Data(why)) => return Err(Failure::new(FailureKind::Error, why).into()),
        };
        self.handles.memory.grow(blob.handle.len_bytes as usize + size_of_val(&strings[..]))?;
        Ok(strings)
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
        let kiln_command::Settings { lists_removals, lists_times, .. } =
            Invocation::decode(&self.spec.args)?.settings;
        if lists_times {
            process.list_times();
        }
        let (mut removed, mut scratch_sources) = (None, None);
        if lists_removals {
            removed = process.store_removals(self).await.map_err(halt_to_error)?;
            scratch_sources = process.store_scratch_sources(self).await.map_err(halt_to_error)?;
        }
        let made = process.finish(self).await.map_err(halt_to_error)?;
        let result = CommandResult {
            code,
            stdout: made.stdout.0,
            stderr: made.stderr.0,
            files: made.files.0,
            moves: made.moves.map(|it| it.0),
            compares_times: made.compares_times,
            removed: removed.map(|it| it.0),
            observed: made.observed.map(|it| it.0),
            modes: None,
            hard_links: None,
            stdin_offset: None,
            has_empty_scratch: lists_removals && scratch_sources.is_none(),
            scratch_sources: scratch_sources.map(|it| it.0),
            fifo: None,
            times: made.times.map(|it| it.0),
            edited: made.edited.map(|it| it.0),
            attributes_listed: None,
        };
        let (value, objects) = result.encode();
        Ok(wit::Sent { value, objects, tasks: Vec::new() })
    }

    /// A failed task has no result, so its output goes to its log, and to the end of `error`.
    async fn keeping_streams(&mut self, error: Error) -> Error {
        let process = self.wasi.process.take().filter(|_| !error.is::<kiln_types::Stopped>());
        let Some(mut process) = process else { return error };
        let Ok([stdout, stderr]) = &process.stream_tails(self, KEPT_STREAM_BYTES).await else {
            return error;
        };
        let streams = KeptStreams { stdout, stderr };
        self.host.keep_streams(streams);
        let failure = streams.quoted_in(failure::cause(&error));
        error.context(failure)
    }
}
