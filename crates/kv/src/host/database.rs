//! Wraps an open [`Table`] for async callers. It is discarded at its first fault.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use kiln_types::ShardId;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot, watch};

use super::{
    panic_pool::PanicPool,
    table::{Fault, Table},
};
use crate::{
    Key,
    set::{OnConflict, ValueSet},
    wire::{BATCH_KEYS, HostUnavailable},
};

/// Writes are refused while this much is waiting to be written.
const QUEUED_WRITE_BYTES: usize = 64 << 20;
/// Each may hold a full answer.
const READS_AT_ONCE: usize = 8;
/// A file with a byte for each opening in a row that its process did not outlive.
const UNFINISHED_OPENINGS: &str = "unfinished-openings";
/// One may be chance, as when the power fails just then.
const MAX_UNFINISHED_OPENINGS: usize = 2;

pub(super) struct Database {
    /// `None` only while this is dropped.
    table: Option<Arc<Table>>,
    threads: PanicPool,
    fault: watch::Sender<Option<Fault>>,
    reads: Semaphore,
    write_room: Arc<Semaphore>,
    queued_writes: Mutex<Vec<QueuedWrite>>,
    /// Lets one write through at a time, so that writes do not occupy every thread while they wait
    /// for the table's lock. Its holder performs all the queued writes.
    writing: tokio::sync::Mutex<()>,
    /// Notified after each write.
    pub needs_sync: Arc<Notify>,
    /// Notified after each write that leaves the budget nearly spent.
    pub needs_eviction: Arc<Notify>,
}

struct QueuedWrite {
    sets: Vec<(Key, ValueSet)>,
    on_conflict: OnConflict,
    done: oneshot::Sender<()>,
    _room: OwnedSemaphorePermit,
}

impl Database {
    /// Opens the table in `dir`, or makes one.
    pub async fn open(dir: &Path, shard_count: u16, budget_bytes: u64) -> Result<Self, Fault> {
        let threads = PanicPool::new().map_err(|error| Fault::Transient(error.to_string()))?;
        let dir = dir.to_owned();
        let open = threads.run(move || {
            unless_it_aborts(&dir, || Table::open(&table_dir(&dir), shard_count, budget_bytes))
        });
        Ok(Self {
            table: Some(Arc::new(open.await.map_err(Fault::Damage)??)),
            threads,
            fault: watch::Sender::new(None),
            reads: Semaphore::new(READS_AT_ONCE),
            write_room: Semaphore::new(QUEUED_WRITE_BYTES).into(),
            queued_writes: Mutex::default(),
            writing: tokio::sync::Mutex::new(()),
            needs_sync: Arc::default(),
            needs_eviction: Arc::default(),
        })
    }

    /// Runs `work` on the database's threads.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Table) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, HostUnavailable> {
        let table = self.table.clone().ok_or(HostUnavailable)?;
        let outcome = self.threads.run(move || work(&table)).await.map_err(Fault::Damage);
        outcome.flatten().map_err(|fault| {
            self.fault.send_modify(|first| _ = first.get_or_insert(fault));
            HostUnavailable
        })
    }

    /// Like [`Self::run`], but limits how many run at once, since each may build a large reply.
    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Table) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, HostUnavailable> {
        let _turn = self.reads.acquire().await;
        self.run(work).await
    }

    /// The sets of as many of the first `keys` as fit. If the table has none, no other thread is woken.
    pub async fn get(
        &self,
        keys: Vec<Key>,
        max_bytes: usize,
    ) -> Result<Vec<ValueSet>, HostUnavailable> {
        if keys.len() <= BATCH_KEYS && self.table.as_ref().is_some_and(|it| it.lacks_all(&keys)) {
            return Ok(vec![ValueSet::default(); keys.len()]);
        }
        self.read(move |table| table.get(&keys, max_bytes)).await
    }

    pub async fn merge(
        &self,
        sets: Vec<(Key, ValueSet)>,
        on_conflict: OnConflict,
    ) -> Result<(), HostUnavailable> {
        let size_bytes: usize = sets.iter().map(|(_, set)| set.size_bytes()).sum();
        let size_bytes = size_bytes.min(QUEUED_WRITE_BYTES) as u32;
        let room = self.write_room.clone().try_acquire_many_owned(size_bytes);
        let (_room, (done, mut written)) = (room.or(Err(HostUnavailable))?, oneshot::channel());
        self.queued_writes.lock().push(QueuedWrite { sets, on_conflict, done, _room });
        let turn = tokio::select! {
            biased;
            outcome = &mut written => return outcome.or(Err(HostUnavailable)),
            turn = self.writing.lock() => turn,
        };
        self.write_queued().await?;
        drop(turn);
        written.await.or(Err(HostUnavailable))
    }

    /// Performs all the queued writes as one batch. Handing a small write to another thread costs
    /// more than the write itself, so without batching a busy host would fall behind, and lookups
    /// would queue behind the writes on their connections.
    async fn write_queued(&self) -> Result<(), HostUnavailable> {
        let writes = std::mem::take(&mut *self.queued_writes.lock());
        let (needs_sync, needs_eviction) = (self.needs_sync.clone(), self.needs_eviction.clone());
        // The replies are sent from the database's thread too, because the caller that started the
        // batch may hang up.
        self.run(move |table| {
            for write in writes {
                table.merge(write.sets, write.on_conflict)?;
                _ = write.done.send(());
            }
            if table.usage.lock().needs_eviction() {
                needs_eviction.notify_one();
            }
            needs_sync.notify_one();
            Ok(())
        })
        .await
    }

    pub async fn set_backfilled(
        &self,
        shard: ShardId,
        is_backfilled: bool,
    ) -> Result<(), HostUnavailable> {
        self.run(move |table| table.sync().map(|()| table.set_backfilled(shard, is_backfilled)))
            .await
    }

    /// Ends at the first fault.
    pub async fn failed(&self) -> Fault {
        let mut faults = self.fault.subscribe();
        let reported = async { faults.wait_for(Option::is_some).await.ok()?.clone() };
        tokio::select! {
            Some(fault) = reported => fault,
            message = self.threads.panicked() => Fault::Damage(message),
        }
    }
}

/// Closing a table blocks, and after a panic may never end. So it has a thread of its own.
impl Drop for Database {
    fn drop(&mut self) {
        let table = self.table.take();
        _ = PanicPool::spawn_detached(move || drop(table));
    }
}

/// The library allocates by a count in its files before it checks them, so damage can abort the
/// process at every start. No hook sees that, so the openings that never returned are counted.
fn unless_it_aborts(
    dir: &Path,
    open: impl FnOnce() -> Result<Table, Fault>,
) -> Result<Table, Fault> {
    let tally = dir.join(UNFINISHED_OPENINGS);
    let unfinished = fs::read(&tally).unwrap_or_default().len();
    if unfinished >= MAX_UNFINISHED_OPENINGS {
        return Err(Fault::Damage("the node died each time that it opened it".into()));
    }
    // This fails where there is no table yet, or no room, and neither should stop the opening.
    _ = fs::write(&tally, ".".repeat(unfinished + 1));
    let opened = open();
    _ = fs::remove_file(tally);
    opened
}

/// Each new table has a folder with a new name, since the threads of one that was discarded may
/// still be writing to the old.
fn table_dir(dir: &Path) -> PathBuf {
    let folders = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let existing = folders.filter(|path| path.is_dir()).min();
    existing.unwrap_or_else(|| dir.join(format!("{:016x}", rand::random::<u64>())))
}

#[test]
fn damage_that_aborts_the_process_as_it_opens_is_found_within_three_starts() {
    use std::{env, process::Command};
    const DIR_VARIABLE: &str = "KILN_TEST_DATABASE";
    const FOUND_DAMAGED: i32 = 42;

    let open = |dir: &Path| futures::executor::block_on(Database::open(dir, 1, 1 << 30));
    if let Some(dir) = env::var_os(DIR_VARIABLE) {
        let is_damaged = matches!(open(dir.as_ref()), Err(Fault::Damage(_)));
        std::process::exit(if is_damaged { FOUND_DAMAGED } else { 0 });
    }
    let dir = tempfile::tempdir().unwrap();
    let start = || {
        let mut child = Command::new("sh");
        child.args(["-c", r#"ulimit -c 0; ulimit -d 4000000; exec "$0" damage_that_aborts"#]);
        child.arg(env::current_exe().unwrap()).env(DIR_VARIABLE, dir.path());
        child.output().unwrap().status.code()
    };
    assert_eq!([start(), start(), start()], [Some(0); 3]);
    let mut unvisited = vec![dir.path().to_owned()];
    while let Some(path) = unvisited.pop() {
        unvisited.extend(fs::read_dir(&path).into_iter().flatten().map(|it| it.unwrap().path()));
        let mut bytes = fs::read(&path).unwrap_or_default();
        if let Some(at) = bytes.windows(4).position(|it| it == b"TOC!") {
            bytes[at + 7] |= 0x80;
            fs::write(path, bytes).unwrap();
        }
    }
    assert_eq!([start(), start(), start()], [None, None, Some(FOUND_DAMAGED)]);
}
