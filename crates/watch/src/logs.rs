//! Reads logs: from the store for attempts that finished, and from their nodes for the rest.

use std::collections::{BTreeMap, HashMap, HashSet};

use futures::{StreamExt, stream};
use kiln_client::{Client, Error};
use kiln_protocol::watch::{AttemptRecord, Fate, PEEK_ATTEMPTS, PEEK_BYTES, TaskStatus, TaskView};
use kiln_types::{AttemptId, NodeId, Object, TaskId};

use crate::{Tasks, exit::streams, fate_word, is_failed_command, output_tail, queries::peek};

const READ_BYTES: u64 = 1 << 20;
const NODES_AT_ONCE: usize = 16;
/// Enough for a log of the default limit.
const TAIL_PEEKS: usize = 9;

/// One line of one attempt's log.
pub struct LogLine<'a> {
    /// The task that wrote the line.
    pub task: &'a TaskView,
    /// The attempt that wrote the line.
    pub attempt: &'a AttemptRecord,
    /// The text, without its line ending.
    pub text: &'a str,
    /// Whether this is Kiln's remark about the log, and not a line of the log itself.
    pub is_remark: bool,
}

/// Follows the logs of many attempts, and remembers how much of each has been shown.
pub struct LogFollower {
    with_superseded: bool,
    cursors: HashMap<AttemptId, LogCursor>,
    /// The failed commands whose output has been shown.
    failed_commands: HashSet<TaskId>,
    /// Whether what one of them printed could not be read.
    lacks_output: bool,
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

type LogSource<'a> = (&'a TaskView, &'a AttemptRecord);

/// A task that may not log still gets Kiln's own notes, such as that its printing was dropped. Those
/// are read once they are stored, since asking every such task's node would cost too much.
fn may_have_log((task, attempt): LogSource) -> bool {
    task.may_log || attempt.log.is_some()
}

fn id((task, attempt): LogSource) -> AttemptId {
    AttemptId { task: task.id, number: attempt.number }
}

impl LogFollower {
    /// Leaves superseded attempts out unless `with_superseded`.
    pub fn new(with_superseded: bool) -> Self {
        Self {
            with_superseded,
            cursors: HashMap::new(),
            failed_commands: HashSet::new(),
            lacks_output: false,
            has_made_a_pass: false,
        }
    }

    /// Whether every stored log that was to be shown could be read.
    pub fn is_whole(&self) -> bool {
        !self.lacks_output && !self.cursors.values().any(|cursor| cursor.is_unreadable)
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
        let sources =
            tasks.iter().flat_map(|&task| task.history.attempts.iter().map(move |it| (task, it)));
        for source in sources.filter(|&source| may_have_log(source)) {
            let cursor = self.cursors.entry(id(source)).or_default();
            cursor.is_behind = false;
            cursor.was_listed_first |= !self.has_made_a_pass;
            let attempt = source.1;
            let is_superseded = source.1.fate.is_superseded();
            match &attempt.log {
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
        let batches = on_nodes.values().flat_map(|all| all.chunks(PEEK_ATTEMPTS));
        let mut batches: Vec<_> = batches.map(<[_]>::to_vec).collect();
        while !batches.is_empty() {
            batches = self.peek_once(client, batches, &mut show).await?;
        }
        for task in tasks {
            if is_failed_command(task) && self.failed_commands.insert(task.id) {
                self.lacks_output |= !show_output(client, task, &mut show).await?;
            }
        }
        Ok(())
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
            let from = batch.iter().map(|&it| (id(it), self.cursors[&id(it)].seen_bytes)).collect();
            let (job, node) = (batch[0].0.id.job, batch[0].1.node);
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
                let cursor = self.cursors.entry(id(source)).or_default();
                match glimpses.as_ref().and_then(|all| all.get(index)) {
                    Some(it) if it.log_from > cursor.seen_bytes && source.1.fate == Fate::Live => {
                        cursor.is_behind = true;
                    }
                    Some(glimpse) => {
                        cursor.take(source, glimpse.log_from, &glimpse.log, show);
                        // A node that has dropped a log answers as if it were empty.
                        let has_left = source.1.fate == Fate::Live && glimpse.phase.is_none();
                        cursor.is_behind = has_left && cursor.was_listed_first;
                    }
                    None if source.1.fate == Fate::Live => cursor.is_behind = true,
                    None => remark(source, "its node has its log, and does not answer", show),
                }
                if source.1.fate != Fate::Live && !is_full {
                    cursor.close(source, show);
                }
            }
            batch.retain(|&it| !self.cursors[&id(it)].is_behind);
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
            remark(source, &format!("{} bytes were not kept", from - self.seen_bytes), show);
        }
        self.seen_bytes = from + bytes.len() as u64;
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.partial.extend(piece);
            if let Some(line) = self.partial.strip_suffix(b"\n") {
                let (task, attempt) = source;
                show(LogLine {
                    task,
                    attempt,
                    text: &String::from_utf8_lossy(line),
                    is_remark: false,
                });
                self.partial.clear();
            }
        }
    }

    /// Marks the log as finished. If any lines of a superseded attempt were shown, it adds a remark
    /// that they do not count.
    fn close(&mut self, source: LogSource, show: &mut impl FnMut(LogLine)) {
        let fate = source.1.fate;
        if !std::mem::replace(&mut self.is_done, true)
            && self.seen_bytes > 0
            && fate.is_superseded()
        {
            remark(source, &format!("this attempt was superseded ({})", fate_word(fate)), show);
        }
    }
}

/// Shows what a command printed, and says whether all of that could be read.
async fn show_output(
    client: &Client,
    task: &TaskView,
    show: &mut impl FnMut(LogLine),
) -> Result<bool, Error> {
    let mut is_whole = true;
    let (ended, node) = (task.history.ended, NodeId::from_name(""));
    let (fate, phases) = (Fate::Accepted, Default::default());
    let reuse = AttemptRecord { number: 0, node, began: ended, ended, fate, phases, log: None };
    let source = (task, task.attempt().unwrap_or(&reuse));
    for stream in streams(&client.join(task.id).await?)? {
        let mut cursor = LogCursor::default();
        cursor.read(client, source, &stream, show).await;
        if !cursor.partial.is_empty() {
            cursor.take(source, cursor.seen_bytes, b"\n", show);
        }
        is_whole &= !cursor.is_unreadable;
    }
    Ok(is_whole)
}

fn remark((task, attempt): LogSource, text: &str, show: &mut impl FnMut(LogLine)) {
    show(LogLine { task, attempt, text, is_remark: true });
}

/// The end of a log.
#[derive(Default)]
pub struct LogTail {
    /// Its text.
    pub text: String,
    /// Whether the log has more before that.
    pub is_cut: bool,
}

/// The last `most_bytes` of the log of the attempt that counts: the accepted one, or else the latest that
/// is not superseded. `task` must have been fetched with its logs. A failed command gives what it printed.
pub async fn log_tail(
    client: &Client,
    task: &TaskView,
    most_bytes: usize,
) -> Result<LogTail, Error> {
    if is_failed_command(task) {
        return output_tail(client, &client.join(task.id).await?, most_bytes).await;
    }
    let mut attempts = task.history.attempts.iter().rev().filter(|it| !it.fate.is_superseded());
    let Some(attempt) = attempts.next().filter(|it| may_have_log((task, it))) else {
        return Ok(LogTail::default());
    };
    let (mut bytes, mut len_bytes) = (Vec::new(), 0);
    if let Some(log) = &attempt.log {
        len_bytes = log.handle.len_bytes;
        bytes.extend(
            client
                .store()
                .read(log, len_bytes.saturating_sub(most_bytes as u64)..len_bytes)
                .await?,
        );
    } else if task.history.status != TaskStatus::Succeeded {
        for _ in 0..TAIL_PEEKS {
            let asked = vec![(id((task, attempt)), len_bytes)];
            let glimpse = peek(client, task.id.job, attempt.node, asked).await?;
            let Some(glimpse) = glimpse.and_then(|mut all| all.pop()) else { break };
            len_bytes = glimpse.log_from + glimpse.log.len() as u64;
            bytes.extend(&glimpse.log);
            if glimpse.log.len() < PEEK_BYTES {
                break;
            }
        }
    }
    let tail = &bytes[bytes.len().saturating_sub(most_bytes)..];
    Ok(LogTail {
        text: String::from_utf8_lossy(tail).into(),
        is_cut: len_bytes > tail.len() as u64,
    })
}
