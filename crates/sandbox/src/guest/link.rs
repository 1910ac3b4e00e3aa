//! Every host call, and the capability that it needs.

use kiln_types::{Cap, Failure, FailureKind};
use wasmtime::{
    Result, StoreContextMut,
    component::{Component, ComponentExportIndex, InstancePre, Linker, LinkerInstance},
    format_err,
};

use super::{Guest, arguments::HeapSize, command, files, wit};

pub(crate) const HOST_INTERFACE: &str = "kiln:task/host@0.2.0";

/// A module with its imports resolved.
#[allow(private_interfaces, reason = "only this module looks inside")]
pub(crate) enum LinkedModule {
    /// A component that exports tasks.
    Tasks { instance: InstancePre<Guest>, run: ComponentExportIndex },
    /// A WASI command.
    Command(wasmtime::InstancePre<Guest>),
}

impl LinkedModule {
    pub(crate) fn command(module: &wasmtime::Module) -> Result<Self> {
        command::link(module).map(Self::Command)
    }

    pub(crate) fn tasks(component: &Component) -> Result<Self> {
        let mut linker = Linker::new(component.engine());
        define(&mut linker.instance(HOST_INTERFACE)?)?;
        let run = component.get_export_index(None, "run");
        let run = run.ok_or_else(|| format_err!("it does not export `run`"))?;
        Ok(Self::Tasks { instance: linker.instantiate_pre(component)?, run })
    }
}

/// Links each host call to the method of [`Guest`] with the same name. A call marked `waits` also
/// passes the checkpoint when it returns, since the lease may have expired in the meantime.
macro_rules! calls {
    ($linker:ident: $($cap:expr => $call:ident($($arg:ident: $type:ty),*) $($waits:ident)? $(-> $reply:ident)?;)*) => {$(
        $linker.func_wrap_async(
            &stringify!($call).replace('_', "-"),
            |mut store: StoreContextMut<Guest>, ($($arg,)*): ($($type,)*)| Box::new(async move {
                let guest = store.data_mut();
                guest.handles.memory.charge_arguments(0 $(+ $arg.heap_bytes())*)?;
                if stringify!($call) != "cancel" {
                    guest.await_cancels().await?;
                }
                guest.checkpoint.pass().await?;
                guest.require($cap, stringify!($call))?;
                $(let $reply =)? guest.$call($($arg),*).await?;
                $(let $waits = guest.checkpoint.pass_after_wait(); $waits.await?;)?
                Ok(($($reply,)?))
            }),
        )?;
    )*};
}

fn define(linker: &mut LinkerInstance<Guest>) -> Result<()> {
    use Cap::{Clock, Join, Log, Publish, Read, Spawn, Write};
    calls! { linker:
        Some(Spawn) => spawn(child: wit::Child) waits -> reply;
        Some(Join) => watch(task: u32);
        None => wait(timeout_ns: Option<u64>) waits -> reply;
        None => recall(task: u32) waits -> reply;
        None => cancel(task: u32) waits;
        Some(Clock) => start_timer(duration_ns: u64) waits -> reply;
        None => describe(object: u32) -> reply;
        None => length(object: u32, at_most: u64) -> reply;
        Some(Read) => read(blob: u32, start: u64, end: u64) waits -> reply;
        Some(Read) => prefetch(blob: u32, start: u64, end: u64);
        Some(Read) => prefetch_path(tree: u32, path: String);
        Some(Read) => lookup(tree: u32, path: String) waits -> reply;
        Some(Read) => entries(tree: u32, after: Option<String>) waits -> reply;
        Some(Write) => create() waits -> reply;
        Some(Write) => write(writer: u32, bytes: Vec<u8>) waits -> reply;
        Some(Write) => finish(writer: u32) waits -> reply;
        Some(Write) => discard(writer: u32);
        Some(Write) => make_tree(entries: Vec<wit::Entry>) waits -> reply;
        Some(Publish) => publish(name: String, object: u32) -> reply;
        // It needs `read` too, for anything but an interpreter's own code.
        None => mount(path: String, object: u32) waits -> reply;
        Some(Write) => store_file(path: String) waits -> reply;
        Some(Write) => store_folder(path: String) waits -> reply;
        Some(Log) => log(line: String);
        Some(Clock) => monotonic_ns() -> reply;
        Some(Clock) => processor_ns() -> reply;
        Some(Clock) => sleep(duration_ns: u64) waits;
        None => forbid_reuse();
        None => seed_hash_tables();
        None => set_backtrace(lines: Vec<u8>);
        None => panic(message: String);
    }
    files::link(linker)
}

impl Guest {
    /// Fails the task if `call` needs a capability that the task has not declared.
    pub(super) fn require(&self, cap: Option<Cap>, call: &str) -> Result<(), Failure> {
        match cap.filter(|&cap| !self.spec.caps.allows(cap)) {
            None => Ok(()),
            Some(cap) => Err(Failure::new(
                FailureKind::Denied(cap),
                format!(
                    "`{}` called `{call}`, which needs the `{cap}` capability; \
                     add it to the task's `caps(..)`",
                    self.spec.entrypoint
                ),
            )),
        }
    }
}
