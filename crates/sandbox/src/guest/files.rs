//! Gives a component the same file system as a WASI command. This answers its WASI calls, and the
//! host calls that mount and store files.

use kiln_types::{Cap, Manifest, ObjectKind};
use kiln_wasi::{HostItem, MAX_PARAMS, ObjectId, Process};
use wasmtime::{
    Result, Store, StoreContextMut,
    component::{LinkerInstance, WasmList},
};

use super::{
    CallResult, Guest,
    failure::misuse,
    wasi::{halt_to_error, unexpected},
};

type WasiArgs = (u64, u64, u64, u64, u64, u64, u64, u64, u64);
type WasiParams = (u32, WasiArgs, WasmList<u8>, WasmList<u8>);

// `call` relies on a list being a view of the guest's memory, and not a copy. These fail to compile
// if a list ever owns an allocation, or if its bytes are borrowed from it instead of from the store.
const _: () = assert!(!std::mem::needs_drop::<WasmList<u8>>());
const _: for<'a> fn(WasmList<u8>, &'a Store<()>) -> &'a [u8] =
    |list, store| list.as_le_slice(store);

pub(super) fn link(linker: &mut LinkerInstance<Guest>) -> Result<()> {
    linker.func_wrap_async("wasi", |store, params| Box::new(call(store, params)))
}

/// Answers one WASI call. WASI's functions take pointers, which the component model cannot pass.
/// Instead the guest passes the first and last byte of its memory as two lists, and the host
/// accesses everything between them in place. `journal/wasi.md` says why.
#[allow(unsafe_code)]
async fn call(mut store: StoreContextMut<'_, Guest>, params: WasiParams) -> Result<(u32,)> {
    let (function, args, first, last) = params;
    let (start, end) = match (first.as_le_slice(&store), last.as_le_slice(&store)) {
        ([first], [last]) if std::ptr::from_ref(first) <= last => {
            (std::ptr::from_ref(first).expose_provenance(), std::ptr::from_ref(last).addr() + 1)
        }
        _ => return Err(misuse("the task called `wasi` without the bounds of its memory").into()),
    };
    // SAFETY: Wasmtime has checked that both bytes are in the one linear memory that this call was
    // lowered with, so all between them is too. That is a mapping which the store owns, outside
    // `Guest` and outside any Rust allocation. It is not shared, and nothing can read, grow or free
    // it while this function holds the store. `Memory::data_and_store_mut` relies on the same facts.
    let memory = unsafe {
        std::slice::from_raw_parts_mut(std::ptr::with_exposed_provenance_mut(start), end - start)
    };
    let args: [u64; MAX_PARAMS] = args.into();
    Ok((store.data_mut().call_wasi(memory, function, args).await?,))
}

impl Guest {
    /// Whether this task is an interpreter, and `object` is the code that it runs.
    fn is_own_code(&self, object: u32) -> bool {
        self.manifest.is_interpreter() && object as usize + 1 == self.spec.args.objects.len()
    }

    /// Whether a child could read one of `objects` as its code, though this task may not let it read.
    pub(super) fn would_leak_as_code(&self, callee: &Manifest, objects: &[u32]) -> bool {
        callee.is_interpreter()
            && !self.spec.grantable().allows(Cap::Read)
            && objects.last().is_some_and(|&code| !self.is_own_code(code))
    }

    pub(super) async fn mount(&mut self, path: String, object: u32) -> CallResult<()> {
        self.require((!self.is_own_code(object)).then_some(Cap::Read), "mount")?;
        let item = match self.handles.granted(object)?.handle.kind {
            ObjectKind::Blob => HostItem::File { blob: ObjectId(object), executable: false },
            ObjectKind::Tree => HostItem::Folder(ObjectId(object)),
        };
        let mut process = self.take_process().await?;
        let mounted = process.mount(self, &path, item).await;
        self.file_reply(process, mounted)
    }

    pub(super) async fn store_file(&mut self, path: String) -> CallResult<u32> {
        let mut process = self.take_process().await?;
        let stored = process.store_file(self, &path).await;
        self.file_reply(process, stored.map(|blob| blob.0))
    }

    pub(super) async fn store_folder(&mut self, path: String) -> CallResult<u32> {
        let mut process = self.take_process().await?;
        let stored = process.store_folder(self, &path).await;
        self.file_reply(process, stored.map(|tree| tree.0))
    }

    fn file_reply<T>(
        &mut self,
        process: Box<Process>,
        result: kiln_wasi::Result<T>,
    ) -> CallResult<T> {
        self.wasi.process = Some(process);
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(kiln_wasi::Error::Errno(errno)) => Ok(Err(errno.describe())),
            Err(kiln_wasi::Error::Halt(halt)) => Err(halt_to_error(halt)),
        }
    }

    /// Logs what the task has printed since its last newline.
    pub(super) async fn flush_streams(&mut self) -> Result<()> {
        match self.wasi.process.take() {
            Some(mut process) => Box::pin(process.flush(self)).await.map_err(unexpected),
            None => Ok(()),
        }
    }
}
