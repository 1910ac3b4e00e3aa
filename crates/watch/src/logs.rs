//! Reads logs: from the store for attempts that finished, and from their nodes for the rest.
//!
//! A command's two streams are read as two more logs. They have the same offsets on its node as in its result.

use std::collections::{BTreeMap, HashMap};

use futures::{StreamExt, stream};
use kiln_client::{Client, Error};
use kiln_command::{KEPT_STREAM_BYTES, KeptStreams, LOGGED_BYTES};
use kiln_protocol::watch::{AttemptRecord, Fate, LogStream, PEEK_ATTEMPTS, PEEK_BYTES, TaskView};
use kiln_types::{AttemptId, NodeId, Object};

use crate::{Tasks, fate_word, is_failed_command, queries::peek};

const READ_BYTES: u64 = 1 << 20;
const NODES_AT_ONCE: usize = 16;
/// A command may print faster than it can be read, so a pass asks for its streams only this often.
const STREAM_PEEKS: usize = 16;

/// One line of one attempt's log.
pub struct LogLine<'a> {
    /// The task that wrote the line.
    pub task: &'a TaskView,
    /// The attempt that wrote the line.
    pub attempt: &'a AttemptRecord,
    /// Where it wrote it.
    pub stream: LogStream,
    /// The text, without its line ending.
    pub text: &'a str,
    /// Whether this is Kiln's remark about the log, and not a line of the log itself.
    pub is_remark: bool,
}

/// Follows the logs of many attempts, and remembers how much of each has been shown.
pub struct LogFollower {
    with_superseded: bool,
    cursors: HashMap<(AttemptId, LogStream), LogCursor>,
    has_made_a_pass: bool,
}

/// How far one attempt's log has been read.
#[derive(Default)]
struct LogCursor {
    seen_bytes: u64,
    /// The start of a line whose end has not come.
    partial: Vec<u8>,
    is_done: bool,
    /// Whether the log is stored, and could not be read.
    is_unreadable: bool,
    /// Whether the attempt was listed as live, but had left its node with a part of its log unread,
    /// or that node did not answer. A later listing will say where that part is.
    is_behind: bool,
    /// Whether the attempt was in the first listing. A busy job always has some that are leaving their
    /// nodes, so a reader could never catch up with all the later ones.
    was_listed_first: bool,
}

#[derive(Clone, Copy)]
struct LogSource<'a> {
    task: &'a TaskView,
    attempt: &'a AttemptRecord,
    stream: LogStream,
}

impl<'a> LogSource<'a> {
    /// The logs of a task's attempts, but for the streams that are in its result or in a stored log.
    ///
    /// A task that may not log still gets Kiln's own notes, such as that its printing was dropped. Those
    /// are read once they are stored, since asking every such task's node would cost too much.
    fn all_of(task: &'a TaskView) -> impl Iterator<Item = Self> {
        task.history.attempts.iter().flat_map(move |attempt| {
            let log = (task.may_log || attempt.log.is_some()).then_some(LogStream::Log);
            let prints = task.is_command && !matches!(attempt.fate, Fate::Accepted | Fate::Retried);
            let streams =
                log.into_iter().chain(LogStream::PRINTED.into_iter().filter(move |_| prints));
            streams.map(move |stream| Self { task, attempt, stream })
        })
    }

    fn key(self) -> (AttemptId, LogStream) {
        (AttemptId { task: self.task.id, number: self.attempt.number }, self.stream)
    }

    fn is_live(self) -> bool {
        self.attempt.fate == Fate::Live
    }

    fn line<'b>(self, text: &'b str, is_remark: bool) -> LogLine<'b>
    where
        'a: 'b,
    {
        LogLine { task: self.task, attempt: self.attempt, stream: self.stream, text, is_remark }
    }
}

impl LogFollower {
    /// Leaves superseded attempts out unless `with_superseded`.
    pub fn new(with_superseded: bool) -> Self {
        Self { with_superseded, cursors: HashMap::new(), has_made_a_pass: false }
    }

    /// Whether every stored log that was to be shown could be read.
    pub fn is_whole(&self) -> bool {
        !self.cursors.values().any(|cursor| cursor.is_unreadable)
    }

    /// Whether a log could not be read on, because the listing of tasks was out of date.
    pub fn is_behind(&self) -> bool {
        self.cursors.values().any(|cursor| cursor.is_behind)
    }

    /// Shows the new lines of `top` and its descendants. `tasks` must have been fetched with their
    /// logs.
    pub async fn show_new_lines(
        &mut self,
        client: &Client,
        tasks: &Tasks,
        top: &TaskView,
        mut show: impl FnMut(LogLine),
    ) -> Result<(), Error> {
        let mut on_nodes = BTreeMap::<NodeId, Vec<LogSource>>::new();
        let tasks = tasks.subtree(top);
        self.cursors.values_mut().for_each(|cursor| cursor.is_behind = false);
        for source in tasks.iter().flat_map(|task| LogSource::all_of(task)) {
            let LogSource { attempt, stream, .. } = source;
            let log = attempt.log.as_deref().filter(|_| stream == LogStream::Log);
            if let Some(log) = log {
                self.finish_streams_from_log(client, source, log, &mut show).await;
            }
            let cursor = self.cursors.entry(source.key()).or_default();
            cursor.was_listed_first |= !self.has_made_a_pass;
            let is_superseded = attempt.fate.is_superseded();
            match log {
                _ if cursor.is_done => continue,
                _ if is_superseded && !self.with_superseded && cursor.seen_bytes == 0 => {}
                Some(log) => cursor.read(client, source, log, &mut show).await,
                None if matches!(attempt.fate, Fate::Accepted | Fate::Retried) => {}
                None => {
                    on_nodes.entry(attempt.node).or_default().push(source);
                    continue;
                }
            }
            cursor.close(source, &mut show);
        }
        self.has_made_a_pass = true;
        for task in tasks {
            self.show_result(client, task, &mut show).await;
        }
        let batches = on_nodes.values().flat_map(|all| all.chunks(PEEK_ATTEMPTS));
        let (mut batches, mut peek_count) = (Vec::from_iter(batches.map(<[_]>::to_vec)), 0);
        while !batches.is_empty() {
            batches = self.peek_once(client, batches, &mut show).await?;
            peek_count += 1;
            if peek_count == STREAM_PEEKS {
                let is_finite = |it: &LogSource| it.stream == LogStream::Log || !it.is_live();
                batches.iter_mut().for_each(|batch| batch.retain(is_finite));
                batches.retain(|batch| !batch.is_empty());
            }
        }
        Ok(())
    }

    /// Shows the rest of what a command that has a result printed.
    async fn show_result(
        &mut self,
        client: &Client,
        task: &TaskView,
        show: &mut impl FnMut(LogLine),
    ) {
        let Some(streams) = &task.streams else { return };
        let (ended, node) = (task.history.ended, NodeId::from_name(""));
        let (fate, phases) = (Fate::Accepted, Default::default());
        let reuse = AttemptRecord { number: 0, node, began: ended, ended, fate, phases, log: None };
        let attempt = task.attempt().filter(|it| it.fate == fate).unwrap_or(&reuse);
        for ((stream, blob), most_bytes) in
            LogStream::PRINTED.into_iter().zip(&**streams).zip(LOGGED_BYTES)
        {
            let (source, len_bytes) = (LogSource { task, attempt, stream }, blob.handle.len_bytes);
            let cursor = (len_bytes > 0).then(|| self.cursors.entry(source.key()).or_default());
            let Some(cursor) = cursor.filter(|cursor| !cursor.is_done) else { continue };
            let name = if stream == LogStream::Stdout { "output" } else { "error" };
            if is_failed_command(task) {
                cursor.read(client, source, blob, show).await;
            } else if blob.home == kiln_types::Home::Unknown {
                show(source.line(&format!("its standard {name} is no longer stored"), true));
            } else if len_bytes.saturating_sub(cursor.seen_bytes) <= most_bytes {
                cursor.read(client, source, blob, show).await;
            } else {
                let advice = format!("`kiln get {} --in {} -o FILE`", blob.handle, task.id.job);
                show(source.line(&format!("for all of its standard {name}, run {advice}"), true));
            }
            cursor.close(source, show);
        }
    }

    /// A command that fails as a task has its streams in its `log`. If they have been followed, this shows
    /// the rest of each, so that nothing is shown twice.
    async fn finish_streams_from_log(
        &mut self,
        client: &Client,
        source: LogSource<'_>,
        log: &Object,
        show: &mut impl FnMut(LogLine),
    ) {
        let printed = LogStream::PRINTED.map(|stream| LogSource { stream, ..source });
        let is_begun = |it: &LogSource| {
            self.cursors.get(&it.key()).is_some_and(|it| it.seen_bytes > 0 && !it.is_done)
        };
        if !printed.iter().any(is_begun) {
            return;
        }
        let log = client.store().read(log, 0..log.handle.len_bytes).await.unwrap_or_default();
        let kept = KeptStreams::from_log(&log).map(|it| [it.stdout, it.stderr]);
        // The offsets in a stream that has lost its start are unknown.
        let whole = kept.filter(|both| both.iter().all(|it| it.len() < KEPT_STREAM_BYTES));
        for (at, source) in printed.into_iter().enumerate() {
            let cursor = self.cursors.entry(source.key()).or_default();
            let rest = whole.and_then(|both| both[at].get(cursor.seen_bytes as usize..));
            cursor.take(source, cursor.seen_bytes, rest.unwrap_or_default(), show);
            cursor.close(source, show);
        }
        self.cursors.entry(source.key()).or_default().is_done = whole.is_some();
    }

    /// Asks each batch's node once for more of its logs. Returns the batches that have more to
    /// read.
    async fn peek_once<'a>(
        &mut self,
        client: &Client,
        batches: Vec<Vec<LogSource<'a>>>,
        show: &mut impl FnMut(LogLine),
    ) -> Result<Vec<Vec<LogSource<'a>>>, Error> {
        let ask = |batch: Vec<LogSource<'a>>| {
            let from = |it: &LogSource| (it.key().0, it.stream, self.cursors[&it.key()].seen_bytes);
            let from = batch.iter().map(from).collect();
            let (job, node) = (batch[0].task.id.job, batch[0].attempt.node);
            async move { (batch, peek(client, job, node, from).await) }
        };
        let asks: Vec<_> = batches.into_iter().map(ask).collect();
        let mut answers = stream::iter(asks).buffered(NODES_AT_ONCE);
        let mut unfinished = Vec::new();
        while let Some((mut batch, glimpses)) = answers.next().await {
            let glimpses = glimpses?;
            let is_full =
                glimpses.iter().flatten().map(|it| it.log.len()).sum::<usize>() >= PEEK_BYTES;
            for (index, &source) in batch.iter().enumerate() {
                let cursor = self.cursors.entry(source.key()).or_default();
                match glimpses.as_ref().and_then(|all| all.get(index)) {
                    // The node drops the start of a stream while it runs, and of a log only afterwards.
                    Some(it)
                        if it.log_from > cursor.seen_bytes
                            && source.is_live()
                            && (source.stream == LogStream::Log || it.phase.is_none()) =>
                    {
                        cursor.is_behind = true;
                    }
                    Some(glimpse) => {
                        cursor.take(source, glimpse.log_from, &glimpse.log, show);
                        // A node that has dropped a log answers as if it were empty.
                        let has_left = source.is_live() && glimpse.phase.is_none();
                        cursor.is_behind = has_left && cursor.was_listed_first;
                    }
                    None if source.is_live() => cursor.is_behind = true,
                    None if source.stream == LogStream::Stdout => {}
                    None => remark(source, "its node has its log, and does not answer", show),
                }
                if !source.is_live() && !is_full {
                    cursor.close(source, show);
                }
            }
            batch.retain(|&it| !self.cursors[&it.key()].is_behind);
            if is_full && !batch.is_empty() {
                unfinished.push(batch);
            }
        }
        Ok(unfinished)
    }
}

impl LogCursor {
    async fn read(
        &mut self,
        client: &Client,
        source: LogSource<'_>,
        log: &Object,
        show: &mut impl FnMut(LogLine),
    ) {
        while self.seen_bytes < log.handle.len_bytes {
            let from = self.seen_bytes;
            match client.store().read(log, from..from + READ_BYTES).await {
                Ok(bytes) => self.take(source, from, &bytes, show),
                Err(error) => {
                    self.is_unreadable = true;
                    return remark(source, &format!("cannot read its log: {error}"), show);
                }
            }
        }
    }

    fn take(&mut self, source: LogSource, from: u64, bytes: &[u8], show: &mut impl FnMut(LogLine)) {
        if from > self.seen_bytes {
            self.partial.clear();
            let fate = if source.is_live() {
                "can be shown only once it has ended"
            } else {
                "were not kept"
            };
            remark(source, &format!("{} bytes {fate}", from - self.seen_bytes), show);
        }
        self.seen_bytes = from + bytes.len() as u64;
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.partial.extend(piece);
            if let Some(line) = self.partial.strip_suffix(b"\n") {
                show(source.line(&String::from_utf8_lossy(line), false));
                self.partial.clear();
            }
        }
    }

    /// Marks the log as finished. If any lines of a superseded attempt were shown, it adds a remark
    /// that they do not count.
    fn close(&mut self, source: LogSource, show: &mut impl FnMut(LogLine)) {
        if source.stream != LogStream::Log && !self.partial.is_empty() {
            show(source.line(&String::from_utf8_lossy(&std::mem::take(&mut self.partial)), false));
        }
        let fate = source.attempt.fate;
        if !std::mem::replace(&mut self.is_done, true)
            && self.seen_bytes > 0
            && fate.is_superseded()
        {
            remark(source, &format!("this attempt was superseded ({})", fate_word(fate)), show);
        }
    }
}

fn remark(source: LogSource, text: &str, show: &mut impl FnMut(LogLine)) {
    show(source.line(text, true));
}
