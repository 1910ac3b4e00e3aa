//! Answers the kernel's requests, each from the view of the command that caused it.
//!
//! The owner never uses the file system itself. If it were killed while one of its threads waited
//! for another's answer, it could never exit.

use std::{
    collections::{HashMap, VecDeque},
    io,
    os::fd::OwnedFd,
    panic::AssertUnwindSafe,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;

use super::{
    Body, Chance, Halt, INDEX_BITS, Index, PROC, STDIN, TOP, View,
    files::{FILE_BIT, SharedFiles},
    proc::PROC_BIT,
    wire::{self, Attributes, FOREVER_S, Operation, REQUEST_BYTES, ROOT_NODE, Reply, Request},
};
use crate::cgroup;

/// One thread answers about 100,000 lookups a second, and a compile makes about 1,000.
const MAX_THREADS: usize = 4;
/// The kernel drops a file's pages with its last name. So this many ended views keep their names,
/// if they brought pages in. Those take about 300 KiB of the kernel's reclaimable memory each.
const KEPT_VIEWS: usize = 512;
/// Each command retires at most this many views before it attends to anything else.
const RETIRED_AT_ONCE: usize = 8;

pub(crate) struct Server {
    connection: Arc<OwnedFd>,
    views: RwLock<Views>,
    files: Mutex<SharedFiles>,
}

#[derive(Default)]
struct Views {
    by_number: HashMap<u64, Arc<View>>,
    by_cgroup: HashMap<String, Arc<View>>,
    opened_count: u64,
    kept: VecDeque<u64>,
    to_retire: VecDeque<u64>,
}

/// A view that is served until this is dropped.
pub(crate) struct OpenView {
    server: Arc<Server>,
    pub(crate) view: Arc<View>,
    pub(crate) number: u64,
    cgroup: String,
}

impl Drop for OpenView {
    fn drop(&mut self) {
        self.view.halt(Halt::Ended);
        let views = &mut *self.server.views.write();
        views.by_number.remove(&self.number);
        views.by_cgroup.remove(&self.cgroup);
        match self.view.has_read.load(Relaxed) {
            true => views.kept.push_back(self.number),
            false => views.to_retire.push_back(self.number),
        }
        views.to_retire.extend(views.kept.drain(..views.kept.len().saturating_sub(KEPT_VIEWS)));
    }
}

impl Server {
    /// Serves both connections until their file systems are unmounted.
    pub(crate) fn start(connection: OwnedFd, for_chance: OwnedFd) -> io::Result<Arc<Self>> {
        let (views, files) = Default::default();
        let this = Arc::new(Self { connection: Arc::new(connection), views, files });
        for _ in 0..thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS) {
            let this = this.clone();
            let serve = move || this.serve(&this.connection, |it| this.handle(it));
            thread::Builder::new().name("kiln-views".into()).spawn(serve)?;
        }
        let (server, for_chance) = (this.clone(), Arc::new(for_chance));
        let serve = move || server.serve(&for_chance, |it| server.handle_chance(&for_chance, it));
        thread::Builder::new().name("kiln-chance".into()).spawn(serve)?;
        Ok(this)
    }

    /// Serves a view to the processes of the cgroup that has this name.
    pub(crate) fn open(self: &Arc<Self>, view: View, cgroup: &str) -> OpenView {
        let (view, mut views) = (Arc::new(view), self.views.write());
        views.opened_count += 1;
        let number = views.opened_count;
        views.by_number.insert(number, view.clone());
        views.by_cgroup.insert(cgroup.into(), view.clone());
        OpenView { server: self.clone(), view, number, cgroup: cgroup.into() }
    }

    /// Ended views whose names the kernel should drop. If it is never told to, it drops them when
    /// it needs the memory.
    pub(crate) fn take_retired(&self) -> Vec<u64> {
        let to_retire = &mut self.views.write().to_retire;
        to_retire.drain(..to_retire.len().min(RETIRED_AT_ONCE)).collect()
    }

    fn serve(&self, connection: &OwnedFd, handle: impl Fn(Request)) {
        let mut buffer = vec![0; REQUEST_BYTES];
        loop {
            match rustix::io::read(connection, &mut buffer) {
                Ok(len) => Request::parse(&buffer[..len]).into_iter().for_each(&handle),
                Err(Errno::NODEV | Errno::CONNABORTED) => return,
                Err(Errno::INTR | Errno::NOENT | Errno::AGAIN) => {}
                // The kernel has failed a request, and it could be any command's.
                Err(error) => self.halt_all(&error.into(), |_| true),
            }
        }
    }

    /// Each view has one file there, whose name is its number.
    fn handle_chance(&self, connection: &Arc<OwnedFd>, request: Request) {
        let answer = match request.operation {
            Operation::Forget(_) => return,
            Operation::Init { read_ahead_bytes } => Ok(wire::init(read_ahead_bytes)),
            Operation::StatFs => Ok(wire::statfs()),
            Operation::Lookup(name) => {
                let number = String::from_utf8_lossy(name).parse::<u64>().or(Err(Errno::NOENT));
                number.map(|it| wire::changing_entry(ROOT_NODE + it, &Chance::attributes(), 0))
            }
            operation => {
                match self.views.read().by_number.get(&request.node.wrapping_sub(ROOT_NODE)) {
                    Some(view) => view.chance.answer(&operation),
                    None => Err(Errno::NOSYS),
                }
            }
        };
        let reply = Reply { connection: connection.clone(), unique: request.unique };
        reply.send(answer.as_deref().map_err(|it| *it));
    }

    fn handle(self: &Arc<Self>, request: Request) {
        let Request { unique, node, thread, operation } = request;
        let reply = Reply { connection: self.connection.clone(), unique };
        let answer = match operation {
            Operation::Forget(nodes) => {
                let mut files = self.files.lock();
                return nodes.into_iter().for_each(|(node, count)| files.release(node, count));
            }
            Operation::Init { read_ahead_bytes } => Ok(wire::init(read_ahead_bytes)),
            Operation::StatFs => Ok(wire::statfs()),
            Operation::Open | Operation::Other => Err(Errno::NOSYS),
            // After `NOSYS` the kernel would give this answer itself, and never ask again.
            Operation::ListAttributes => {
                self.note_attributes_listed(node, thread);
                Err(Errno::OPNOTSUPP)
            }
            Operation::Lookup(name) if node == ROOT_NODE => {
                self.find_view(name).ok_or(Errno::NOENT)
            }
            Operation::GetAttr if node == ROOT_NODE => {
                Ok(wire::attributes(&Attributes::of_folder(TOP)))
            }
            Operation::GetAttr if node & FILE_BIT != 0 => {
                self.files.lock().attributes(node).map(|it| wire::attributes(&it)).ok_or(Errno::IO)
            }
            operation if node & PROC_BIT != 0 => {
                return self.handle_in_proc(node - PROC_BIT, operation, reply);
            }
            Operation::Read { offset, len } if node & FILE_BIT != 0 => {
                return self.read(node, thread, offset, len, reply);
            }
            operation => return self.handle_in_view(node, operation, reply),
        };
        reply.send(answer.as_deref().map_err(|it| *it));
    }

    /// The kernel may not keep this answer, so that it can later be told that the view is gone.
    fn find_view(&self, name: &[u8]) -> Option<Vec<u8>> {
        let number: u64 = str::from_utf8(name).ok()?.parse().ok()?;
        let is_open = self.views.read().by_number.contains_key(&number);
        is_open.then(|| wire::entry(number << INDEX_BITS, &Attributes::of_folder(TOP), 0))
    }

    /// The view that a node is in, that view's number, and the node's index.
    fn locate(&self, node: u64) -> Option<(Arc<View>, u64, Index)> {
        let (number, index) = (node >> INDEX_BITS, node as Index % (1 << INDEX_BITS));
        Some((self.views.read().by_number.get(&number)?.clone(), number, index))
    }

    fn handle_in_proc(&self, node: u64, operation: Operation, reply: Reply) {
        let Some((view, number, index)) = self.locate(node) else {
            return reply.send(Err(Errno::IO));
        };
        let it = view.clone();
        match operation {
            Operation::Lookup(name) => {
                let name = String::from_utf8_lossy(name).into_owned();
                answer_soon(view, reply, async move {
                    it.note_look_in_proc(&name)?;
                    it.proc.lookup(number, index, &name).await
                });
            }
            Operation::ReadDir { offset, len } => {
                answer_soon(view, reply, async move { it.proc.list(offset, len).await });
            }
            Operation::Read { offset, len } => {
                let rest = view.proc.text(index).into_bytes().into_iter().skip(offset as usize);
                reply.send(Ok(&Vec::from_iter(rest.take(len as usize))));
            }
            Operation::ReadLink => reply.send(Ok(view.proc.text(index).as_bytes())),
            _ => reply.send(Ok(&wire::changing_attributes(&view.proc.attributes(index)))),
        }
    }

    fn handle_in_view(self: &Arc<Self>, node: u64, operation: Operation, reply: Reply) {
        let Some((view, number, index)) = self.locate(node) else {
            return reply.send(Err(Errno::IO));
        };
        let (this, it) = (self.clone(), view.clone());
        match operation {
            Operation::Lookup(name) if (index, name) == (0, PROC.as_bytes()) => {
                reply.send(Ok(&view.proc.entry(number, 0)));
            }
            Operation::Lookup(name) => {
                // No tree has a name that is not UTF-8, or is too long.
                let may_exist = str::from_utf8(name).is_ok() && name.len() <= 255;
                let name = String::from_utf8_lossy(name).into_owned();
                answer_soon(view, reply, async move {
                    let found = match may_exist {
                        true => it.lookup(index, &name).await?,
                        false => it.miss(index, &name)?,
                    };
                    found.map_or(Ok(wire::no_entry()), |index| this.entry(&it, number, index))
                });
            }
            Operation::ReadDir { offset, len } => answer_soon(view, reply, async move {
                Ok(wire::listing(it.list(index).await?.iter().zip(1..).skip(offset as usize), len))
            }),
            Operation::ReadLink => answer_soon(view, reply, async move {
                match &it.found()?.node(index)?.body {
                    Body::Symlink(target) => Ok(target.clone().into_bytes()),
                    _ => Err(Halt::Ended),
                }
            }),
            _ => answer_soon(view, reply, async move {
                let found = it.found()?;
                let node = found.node(index)?;
                match node.body {
                    Body::WithheldStdin if found.is_stdin_open => Err(Halt::WantedStdin),
                    Body::WithheldStdin => Ok(wire::changing_attributes(&node.attributes)),
                    _ => Ok(wire::attributes(&node.attributes)),
                }
            }),
        }
    }

    fn entry(&self, view: &View, number: u64, index: Index) -> Result<Vec<u8>, Halt> {
        let mut found = view.found()?;
        let attributes = found.node(index)?.attributes;
        let mut node = number << INDEX_BITS | index as u64;
        if let Body::WithheldStdin = found.node(index)?.body {
            return Ok(wire::changing_entry(node, &attributes, FOREVER_S));
        }
        if let Body::File(object, _) = &found.node(index)?.body {
            // No overlay covers standard input, so a lock on it would be one on the shared file.
            let is_stdin = found.child(0, STDIN) == Some(index);
            let only_view = (is_stdin || found.node(index)?.was_read.is_some()).then_some(number);
            node = self.files.lock().acquire((object.handle, attributes, only_view));
            found.files.insert(node, index);
        }
        Ok(wire::entry(node, &attributes, FOREVER_S))
    }

    /// A shared file's read belongs to the command whose thread asked. If that fails, the kernel has
    /// any other command that was waiting for the same pages ask for itself.
    fn read(&self, node: u64, thread: u32, offset: u64, len: u32, reply: Reply) {
        let view = self.view_of_thread(thread, node);
        // A thread cannot exit while it waits for a read, so this was only reading ahead.
        let Some(((file, row), view)) = view.and_then(|it| Some((it.file(node)?, it))) else {
            return reply.send(Err(Errno::IO));
        };
        let it = view.clone();
        let read =
            async move { it.read(&file, row, offset..offset.saturating_add(len.into())).await };
        view.runtime.clone().spawn(answer(view, reply, read));
    }

    /// The view of a thread that has asked about the shared file `node`.
    fn view_of_thread(&self, thread: u32, node: u64) -> Option<Arc<View>> {
        match cgroup::name_of_thread(thread) {
            Ok(name) => name.and_then(|it| self.views.read().by_cgroup.get(&it).cloned()),
            Err(error) => {
                self.halt_all(&error, |view| view.file(node).is_some());
                None
            }
        }
    }

    fn note_attributes_listed(&self, node: u64, thread: u32) -> Option<()> {
        let (view, index) = match node & FILE_BIT {
            0 if node & PROC_BIT != 0 => return None,
            0 => self.locate(node).map(|(view, _, index)| (view, Some(index)))?,
            _ => (self.view_of_thread(thread, node)?, None),
        };
        let mut found = view.found().ok()?;
        let index = index.or_else(|| found.files.get(&node).copied())?;
        found.nodes.get_mut(index).map(|it| it.had_attributes_listed = true)
    }

    fn halt_all(&self, error: &io::Error, is_affected: impl Fn(&View) -> bool) {
        for view in self.views.read().by_number.values().filter(|it| is_affected(it)) {
            view.halt(Halt::Machine(io::Error::other(format!("serving its files: {error}"))));
        }
    }
}

/// Answers on this thread if that needs no waiting, which saves waking another.
fn answer_soon(
    view: Arc<View>,
    reply: Reply,
    work: impl Future<Output = Result<Vec<u8>, Halt>> + Send + 'static,
) {
    let runtime = view.runtime.clone();
    let _context = runtime.enter();
    let mut answer = Box::pin(answer(view, reply, work.map(|it| it.map(Bytes::from))));
    if answer.as_mut().now_or_never().is_none() {
        runtime.spawn(answer);
    }
}

/// A view is halted before its command sees any error, so the command can have no result.
fn answer(
    view: Arc<View>,
    reply: Reply,
    work: impl Future<Output = Result<Bytes, Halt>>,
) -> impl Future<Output = ()> {
    let mut request = Unanswered { view: view.clone(), reply: Some(reply) };
    async move {
        match view.halted.run_until_cancelled(AssertUnwindSafe(work).catch_unwind()).await {
            Some(Ok(Ok(bytes))) => request.send(&bytes),
            Some(Ok(Err(why))) => view.halt(why),
            Some(Err(_)) => view.halt(Halt::Source("it panicked".into())),
            None => {}
        }
    }
}

/// A request that fails if it is dropped, even by a runtime that is shutting down.
struct Unanswered {
    view: Arc<View>,
    reply: Option<Reply>,
}

impl Unanswered {
    fn send(&mut self, bytes: &[u8]) {
        if let Some(reply) = self.reply.take() {
            reply.send(Ok(bytes));
        }
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        if let Some(reply) = self.reply.take() {
            self.view.halt(Halt::Ended);
            reply.send(Err(Errno::IO));
        }
    }
}
