//! The log as openraft sees it: read from memory, and written by a task that fsyncs in groups.

use std::{
    borrow::Cow,
    collections::VecDeque,
    io,
    ops::{Bound, RangeBounds},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    raft::AppendEntriesRequest,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};

use super::{
    Commit, LogContents, Outline, ReplicaFiles,
    log_file::{self, LogFile, LogRecord, Tail},
};
use crate::{
    config::{BATCH_BYTES, WRITE_TIMEOUT_S},
    raft::{LogId, RaftEntry, Types, Vote, entry_bytes},
};

/// A write's timeout grows by one second for each this many bytes.
const SLOW_BYTES_PER_S: usize = 10 << 20;

const FREE_BATCH_EVERY: Duration = Duration::from_millis(20);

/// A commit is recorded with the next write, so that it costs no fsync, or else after this long.
const RECORD_COMMIT_AFTER: Duration = Duration::from_secs(1);

type Waiter = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone)]
pub(crate) struct RaftLog(Arc<LogShared>);

struct LogShared {
    state: Mutex<LogBuffer>,
    wake_writer: Notify,
}

struct LogBuffer {
    contents: LogContents,
    last_durable: Option<LogId>,
    /// The encoded changes that the writer has not taken yet. The leader's limits on appends in
    /// flight bound their size.
    records: Vec<u8>,
    waiters: Vec<Waiter>,
    rewrite: bool,
    /// How much of the file is durable, and how many times a new file has been begun.
    durable_bytes: usize,
    rewrite_count: u64,
    /// When the write that is under way began, and how long the last few took.
    writing_since: Option<Instant>,
    write_times: [Duration; 3],
    closed: bool,
}

impl RaftLog {
    /// Makes `contents` durable, and starts the writer, which runs until [`RaftLog::close`] or an error.
    /// If the file has them already but for the vote, `tail` is its end.
    pub async fn open(
        files: &ReplicaFiles,
        contents: LogContents,
        tail: Option<Tail>,
    ) -> io::Result<(Self, JoinHandle<io::Result<()>>)> {
        let file = match tail {
            Some(tail) => LogFile::resume(files, &contents, tail).await?,
            None => LogFile::create(files, contents.clone()).await?,
        };
        let state = Mutex::new(LogBuffer {
            last_durable: contents.last(),
            contents,
            records: Vec::new(),
            waiters: Vec::new(),
            rewrite: false,
            durable_bytes: file.length_bytes(),
            rewrite_count: 0,
            writing_since: None,
            write_times: Default::default(),
            closed: false,
        });
        let log = Self(Arc::new(LogShared { state, wake_writer: Notify::new() }));
        Ok((log.clone(), tokio::spawn(log.write(files.clone(), file))))
    }

    pub fn close(&self) {
        self.0.state.lock().closed = true;
        self.0.wake_writer.notify_one();
    }

    pub fn last_durable(&self) -> Option<LogId> {
        self.0.state.lock().last_durable
    }

    /// The time of the quickest recent write, or of the one under way if that is longer.
    pub fn write_time(&self) -> Duration {
        let state = self.0.state.lock();
        let recent = state.write_times.into_iter().min();
        recent.max(state.writing_since.map(|it| it.elapsed())).unwrap_or_default()
    }

    /// A copy of all that it has, fsynced or not.
    pub fn contents(&self) -> LogContents {
        self.0.state.lock().contents.clone()
    }

    /// Its latest vote, fsynced or not.
    pub fn vote(&self) -> Option<Vote> {
        self.0.state.lock().contents.vote
    }

    /// See [`LogContents::committed`].
    pub fn committed(&self) -> Option<LogId> {
        self.0.state.lock().contents.committed
    }

    /// See [`LogContents::last_commit`].
    pub fn last_commit(&self) -> Option<Commit> {
        self.0.state.lock().contents.last_commit()
    }

    /// See [`LogContents::has_commit`].
    pub fn has_commit(&self, commit: Commit) -> bool {
        self.0.state.lock().contents.has_commit(commit)
    }

    /// See [`LogContents::contradicts`].
    pub fn contradicts(
        &self,
        append: &AppendEntriesRequest<Types>,
        outline: Option<&Outline>,
    ) -> bool {
        self.0.state.lock().contents.contradicts(append, outline)
    }

    /// What a follower needs to check that this log continues its own.
    pub fn outline(&self) -> Option<Outline> {
        let contents = &self.0.state.lock().contents;
        Some(Outline { eras: contents.eras.clone(), last_index: contents.last()?.index })
    }

    /// Gives it the eras to keep when a snapshot from the log with this `outline` takes its place.
    pub fn expect_snapshot(&self, outline: Option<Outline>) {
        self.0.state.lock().contents.offered_eras = outline.map(|it| it.eras);
    }

    /// The highest index that can be purged while keeping about `kept_bytes` of the log up to
    /// `index`.
    pub fn index_behind(&self, index: u64, kept_bytes: u64) -> Option<u64> {
        let contents = &self.0.state.lock().contents;
        let mut total_bytes = 0;
        let found = contents.entries.range(..contents.count_before(index + 1)).rfind(|entry| {
            total_bytes += entry_bytes(entry) as u64;
            total_bytes > kept_bytes
        });
        found.map(|entry| entry.log_id.index)
    }

    async fn write(self, files: ReplicaFiles, mut file: LogFile) -> io::Result<()> {
        let mut recorded = self.committed();
        loop {
            _ = timeout(RECORD_COMMIT_AFTER, self.0.wake_writer.notified()).await;
            let (records, waiters, whole, last, closed) = {
                let state = &mut *self.0.state.lock();
                let whole = std::mem::take(&mut state.rewrite).then(|| state.contents.clone());
                if whole.is_some() {
                    (state.durable_bytes, state.rewrite_count) = (0, state.rewrite_count + 1);
                }
                let mut records = std::mem::take(&mut state.records);
                if let Some(id) = state.contents.committed.filter(|&it| Some(it) > recorded) {
                    LogRecord::Commit(id).encode(&mut records)?;
                    recorded = Some(id);
                }
                state.writing_since = (whole.is_some() || !records.is_empty()).then(Instant::now);
                let waiters = std::mem::take(&mut state.waiters);
                (records, waiters, whole, state.contents.last(), state.closed)
            };
            let rewritten = whole.iter().flat_map(|contents| &contents.entries).map(entry_bytes);
            let size_bytes = records.len() + rewritten.sum::<usize>();
            let mut write = pin!(async {
                match whole {
                    _ if closed => Err(stopped()),
                    Some(contents) => LogFile::create(&files, contents).await.map(|new| file = new),
                    None if records.is_empty() => Ok(()),
                    None => file.append(&records).await,
                }?;
                io::Result::Ok(file.length_bytes())
            });
            let durable_bytes = tokio::select! {
                biased;
                // An fsync that failed is never retried: the kernel may have dropped the data, and
                // would call the second try a success.
                result = &mut write => match result {
                    Ok(durable_bytes) => durable_bytes,
                    Err(error) => {
                        self.stop(waiters);
                        return if closed { Ok(()) } else { Err(error) };
                    }
                },
                () = until_hung(size_bytes) => {
                    self.stop(waiters);
                    // It may yet land, so the files must not be used again before it is over.
                    return write.await.and(Err(io::Error::other("a write hung")));
                }
            };
            self.note_durable(last, durable_bytes);
            waiters.into_iter().for_each(|waiter| waiter(Ok(())));
        }
    }

    fn note_durable(&self, last: Option<LogId>, durable_bytes: usize) {
        let mut state = self.0.state.lock();
        (state.last_durable, state.durable_bytes) = (last, durable_bytes);
        if let Some(since) = state.writing_since.take() {
            state.write_times.rotate_left(1);
            state.write_times[0] = since.elapsed();
        }
    }

    /// Reads the file back, and writes it again from memory if it is damaged or gone. Returns its size.
    pub async fn scrub(&self, files: &ReplicaFiles) -> usize {
        let (id, length_bytes, rewrite_count) = {
            let state = self.0.state.lock();
            (state.contents.identity.id, state.durable_bytes, state.rewrite_count)
        };
        let file = files.disk.read(&files.log_name()).await.ok().flatten().unwrap_or_default();
        let is_sound = log_file::is_sound(&file, id, length_bytes).await;
        let mut state = self.0.state.lock();
        if !is_sound && state.rewrite_count == rewrite_count {
            tracing::warn!(shard = %files.shard, "writing a log again, since its file is damaged or gone");
            state.rewrite = true;
            self.0.wake_writer.notify_one();
        }
        length_bytes
    }

    /// Fails every change that is not durable yet, which stops Raft.
    fn stop(&self, waiters: Vec<Waiter>) {
        let late = {
            let mut state = self.0.state.lock();
            state.closed = true;
            std::mem::take(&mut state.waiters)
        };
        waiters.into_iter().chain(late).for_each(|waiter| waiter(Err(stopped())));
    }

    fn change<'a>(
        &self,
        records: impl IntoIterator<Item = LogRecord<'a>>,
        waiter: Option<Waiter>,
    ) -> io::Result<()> {
        let mut state = self.0.state.lock();
        if state.closed {
            return Err(stopped());
        }
        for record in records {
            state.rewrite |= matches!(record, LogRecord::Purge(_));
            let before_bytes = state.records.len();
            record.encode(&mut state.records)?;
            state.contents.apply(record).inspect_err(|_| state.records.truncate(before_bytes))?;
        }
        state.waiters.extend(waiter);
        self.0.wake_writer.notify_one();
        Ok(())
    }

    /// Returns once `records`, and every change before them, are durable.
    async fn save<'a>(&self, records: impl IntoIterator<Item = LogRecord<'a>>) -> io::Result<()> {
        let (tell, flushed) = oneshot::channel();
        self.change(records, Some(Box::new(|result| _ = tell.send(result))))?;
        flushed.await.map_err(|_| stopped())?
    }

    fn read(&self, start: u64, end: u64, limit_bytes: usize) -> Vec<RaftEntry> {
        let contents = &self.0.state.lock().contents;
        let range = contents.count_before(start)..contents.count_before(end.max(start));
        let mut total_bytes = 0;
        let fits = |entry: &&RaftEntry| {
            let first = total_bytes == 0;
            total_bytes += entry_bytes(entry);
            first || total_bytes <= limit_bytes
        };
        contents.entries.range(range).take_while(fits).cloned().collect()
    }
}

/// Returns when a write of this size has timed out. It sleeps a second at a time, so that a pause
/// of the whole process counts as only one second.
async fn until_hung(size_bytes: usize) {
    for _ in 0..WRITE_TIMEOUT_S + size_bytes / SLOW_BYTES_PER_S {
        sleep(Duration::from_secs(1)).await;
    }
}

/// Frees purged entries gradually. The allocator returns freed memory to the kernel on whichever
/// thread next calls it, which is the control thread. Freeing a whole log at once would stall that
/// thread for a tenth of a second.
async fn free_slowly(entries: VecDeque<RaftEntry>) {
    let mut freed_bytes = 0;
    for entry in entries {
        freed_bytes += entry_bytes(&entry);
        if freed_bytes > BATCH_BYTES {
            sleep(FREE_BATCH_EVERY * (std::mem::take(&mut freed_bytes) / BATCH_BYTES) as u32).await;
        }
    }
}

fn stopped() -> io::Error {
    io::Error::other("a write to its log failed or hangs")
}

impl RaftLogReader<Types> for RaftLog {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<RaftEntry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        Ok(self.read(start, end, usize::MAX))
    }

    /// A leader reads here what it sends. A membership goes out only once it is on this disk, since an append
    /// can outlive its sender, and a restart takes a membership that no answer has for one that nobody will get.
    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<RaftEntry>> {
        let (entries, durable) = (self.read(start, end, BATCH_BYTES), self.last_durable());
        let mut unwritten = entries.iter().filter(|it| Some(it.log_id) > durable);
        if unwritten.any(|it| matches!(it.payload, EntryPayload::Membership(_))) {
            self.save([]).await?;
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = &self.0.state.lock().contents;
        Ok(LogState { last_purged_log_id: contents.purged, last_log_id: contents.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.save([LogRecord::Vote(*vote)]).await
    }

    /// Raft is never given this back, since a restarted replica applies nothing until it has a leader.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let contents = &mut self.0.state.lock().contents;
        committed.map_or(Ok(()), |id| contents.apply(LogRecord::Commit(id)))
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry>,
    {
        let records = entries.into_iter().map(|entry| LogRecord::Append(Cow::Owned(entry)));
        self.change(records, Some(Box::new(|result| flushed.io_completed(result))))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.change([LogRecord::Truncate(last.next_index())], None)
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        tokio::spawn(free_slowly(self.0.state.lock().contents.purge(last)));
        self.change([LogRecord::Purge(last)], None)
    }
}
