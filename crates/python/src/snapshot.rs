//! Starts the interpreter here, and writes its memory back into the module. Each task then begins
//! with Python started and `asyncio` imported.
//!
//! The interpreter starts under a WASI that has no files, no time and no randomness. So the
//! snapshot is the same on every machine, and holds nothing of this one.

use wasmtime::{
    Caller, Config, Engine, Extern, Instance, Linker, Module, OptLevel, Result, Store, Val, bail,
    error::Context as _,
};
use wasmtime_wizer::{InstanceState, SnapshotVal, ValType, Wizer};

const WASI: &str = "wasi_snapshot_preview1";
const SUCCESS: i32 = 0;
const BAD_DESCRIPTOR: i32 = 8;
const IO_ERROR: i32 = 29;

/// What the interpreter has printed, which says why if it fails to start.
type Printed = Vec<u8>;

/// Gives the core module `wasm` as it is once its `wizer-initialize` has returned.
pub(crate) fn take(wasm: &[u8]) -> Result<Vec<u8>> {
    let wizer = Wizer::new();
    let (context, instrumented) = wizer.instrument(wasm)?;
    // The code runs for a second, so the quickest compile is the best.
    let engine = Engine::new(Config::new().cranelift_opt_level(OptLevel::None))?;
    let module = Module::new(&engine, instrumented)?;
    let mut store = Store::new(&engine, Printed::new());
    let instance = linker(&module)?.instantiate(&mut store, &module)?;
    for name in ["_initialize", wizer.get_init_func()] {
        let called = instance.get_typed_func::<(), ()>(&mut store, name)?.call(&mut store, ());
        let printed = String::from_utf8_lossy(store.data());
        called.with_context(|| format!("Python did not start:\n{printed}"))?;
    }
    futures::executor::block_on(wizer.snapshot(&context, &mut Started { store, instance }))
}

fn linker(module: &Module) -> Result<Linker<Printed>> {
    let mut linker = Linker::new(module.engine());
    linker.func_wrap(WASI, "clock_time_get", |caller: Caller<_>, _: u32, _: u64, time: u32| {
        write(caller, time, &[0; 8])
    })?;
    linker.func_wrap(
        WASI,
        "environ_sizes_get",
        |mut caller: Caller<_>, count: u32, size: u32| {
            memory(&mut caller)?.write(&mut caller, count as usize, &[0; 4])?;
            write(caller, size, &[0; 4])
        },
    )?;
    linker.func_wrap(WASI, "fd_write", print_first_buffer)?;
    for name in ["fd_fdstat_get", "fd_filestat_get", "fd_prestat_get"] {
        linker.func_wrap(WASI, name, |_: u32, _: u32| BAD_DESCRIPTOR)?;
    }
    // `selectors` tries this as it is imported.
    linker.func_wrap(WASI, "poll_oneoff", |_: u32, _: u32, _: u32, _: u32| IO_ERROR)?;
    // No secret can get into the snapshot. Only `random` goes on without one: see `guest/boot.py`.
    linker.func_wrap(WASI, "random_get", |_: u32, _: u32| IO_ERROR)?;
    linker.define_unknown_imports_as_traps(module)?;
    Ok(linker)
}

fn print_first_buffer(
    mut caller: Caller<Printed>,
    _descriptor: u32,
    buffers: u32,
    _count: u32,
    written: u32,
) -> Result<i32> {
    let memory = memory(&mut caller)?;
    let mut words = [[0; 4]; 2];
    memory.read(&caller, buffers as usize, words.as_flattened_mut())?;
    let [start, len] = words.map(|it| u32::from_le_bytes(it) as usize);
    let (bytes, printed) = memory.data_and_store_mut(&mut caller);
    printed.extend(&bytes[start..start + len]);
    write(caller, written, &words[1])
}

fn write(mut caller: Caller<Printed>, address: u32, bytes: &[u8]) -> Result<i32> {
    memory(&mut caller)?.write(&mut caller, address as usize, bytes)?;
    Ok(SUCCESS)
}

fn memory(caller: &mut Caller<Printed>) -> Result<wasmtime::Memory> {
    let Some(Extern::Memory(memory)) = caller.get_export("memory") else {
        bail!("the interpreter exports no memory")
    };
    Ok(memory)
}

/// Wizer has its own version of this, behind a feature that would add garbage collection and
/// threads to the Wasmtime that nodes run.
struct Started {
    store: Store<Printed>,
    instance: Instance,
}

impl InstanceState for Started {
    async fn global_get(&mut self, name: &str, _: ValType) -> SnapshotVal {
        let global = self.instance.get_global(&mut self.store, name).expect("Wizer exported it");
        match global.get(&mut self.store) {
            Val::I32(value) => SnapshotVal::I32(value),
            other => unreachable!("C's globals are addresses, and {name} is {other:?}"),
        }
    }

    async fn memory_contents(&mut self, name: &str, contents: impl FnOnce(&[u8]) + Send) {
        let memory = self.instance.get_memory(&mut self.store, name).expect("Wizer exported it");
        contents(memory.data(&self.store));
    }
}
