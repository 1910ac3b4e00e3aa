//! Gives the collector's plans a disk to swap to, and threads on which they may wait for it.

use std::{fs::File, io, os::unix::fs::FileExt, sync::Arc};

use kiln_collector::{PlanError, Swap, SwapFile};
use kiln_disk::Disk;
use kiln_objects::{Result, StoreError};
use parking_lot::Mutex;
use tokio::{runtime::Handle, task::spawn_blocking};

/// Something of [`kiln_collector`]'s. It is used and dropped only on blocking threads.
pub(super) struct Plan<T: Send + 'static>(Option<Arc<Mutex<T>>>);

/// Runs a step of a plan.
pub(super) async fn run<R: Send + 'static>(
    step: impl FnOnce() -> Result<R, PlanError> + Send + 'static,
) -> Result<R> {
    spawn_blocking(step).await?.map_err(StoreError::unavailable)
}

impl<T: Send + 'static> Plan<T> {
    pub fn new(plan: T) -> Self {
        Self(Some(Arc::new(Mutex::new(plan))))
    }

    pub async fn with<R: Send + 'static>(
        &self,
        step: impl FnOnce(&mut T) -> Result<R, PlanError> + Send + 'static,
    ) -> Result<R> {
        let plan = self.shared();
        run(move || step(&mut plan.lock())).await
    }

    /// Runs its last step. All the others must have ended.
    pub async fn end<R: Send + 'static>(
        mut self,
        step: impl FnOnce(T) -> Result<R, PlanError> + Send + 'static,
    ) -> Result<R> {
        let plan = self.0.take().and_then(Arc::into_inner).expect("no other step is under way");
        run(move || step(plan.into_inner())).await
    }

    /// For use within another plan's step.
    pub fn shared(&self) -> Arc<Mutex<T>> {
        self.0.clone().expect("it has not ended")
    }
}

impl<T: Send + 'static> Drop for Plan<T> {
    fn drop(&mut self) {
        if let (Some(plan), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            runtime.spawn_blocking(|| drop(plan));
        }
    }
}

pub(super) struct DiskSwap(pub Arc<Disk>);

struct UnnamedFile {
    file: File,
    disk: Arc<Disk>,
    written_pages: u64,
}

/// Asking how much is free costs as much as a write does.
const PAGES_PER_CHECK: u64 = 64;

impl Swap for DiskSwap {
    fn create(&self) -> io::Result<Box<dyn SwapFile>> {
        self.0.check_room_to_swap()?;
        Ok(Box::new(UnnamedFile {
            file: self.0.create_unnamed_file()?,
            disk: self.0.clone(),
            written_pages: 0,
        }))
    }
}

impl SwapFile for UnnamedFile {
    fn read(&mut self, offset: u64, page: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(page, offset)
    }

    fn write(&mut self, offset: u64, page: &[u8]) -> io::Result<()> {
        if self.written_pages.is_multiple_of(PAGES_PER_CHECK) {
            self.disk.check_room_to_swap()?;
        }
        self.written_pages += 1;
        self.file.write_all_at(page, offset)
    }
}
