//! Which credentials no longer count, and the open connections that must end when one stops.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll},
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Identity;
use crate::{NetError, Peer, Pipe, Role};

/// Whom a revocation is about. Nodes and people are named apart.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// A user or an operator.
    Person(String),
    /// A node, or one that is invited.
    Node(String),
}

impl From<&Peer> for Subject {
    fn from(Peer { name, role }: &Peer) -> Self {
        match role {
            Role::User | Role::Operator => Self::Person(name.clone()),
            Role::Node | Role::Invitee => Self::Node(name.clone()),
        }
    }
}

/// For each subject that was ever revoked, the first generation of credentials that still counts.
/// The numbers only grow, so lists can be merged in any order and an old one does no harm.
pub type Revoked = BTreeMap<Subject, u32>;

/// What one process knows to be revoked. Clones share it.
#[derive(Clone, Default)]
pub struct Revocations(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    revoked: Revoked,
    may_be_stale: bool,
    open: BTreeMap<u64, (Subject, u32, Arc<Cut>)>,
    opened: u64,
}

#[derive(Default)]
struct Cut {
    is_due: AtomicBool,
    waker: AtomicWaker,
}

impl Revocations {
    /// Turns users away until the next [`Self::merge`]. Operators and nodes are still let in, since
    /// they may be needed to bring back the shard that has the list.
    pub fn doubt(&self) {
        self.0.lock().may_be_stale = true;
    }

    /// Takes in `news`, and ends the connections that it condemns. If any of it was new, gives the
    /// whole list.
    pub fn merge(&self, news: &Revoked) -> Option<Revoked> {
        let state = &mut *self.0.lock();
        state.may_be_stale = false;
        let known = |subject| state.revoked.get(subject);
        let news = Vec::from_iter(news.iter().filter(|it| known(it.0) < Some(it.1)));
        if news.is_empty() {
            return None;
        }
        state.revoked.extend(news.into_iter().map(|(subject, first)| (subject.clone(), *first)));
        for (subject, generation, cut) in state.open.values() {
            if state.revoked.get(subject) > Some(generation) {
                cut.is_due.store(true, Ordering::Release);
                cut.waker.wake();
            }
        }
        Some(state.revoked.clone())
    }

    /// Lets `who` have a connection, unless their credential has expired or is revoked.
    pub(super) fn admit(&self, who: &Identity) -> Result<Admission, NetError> {
        if who.time_left().is_zero() {
            return Err(NetError::Expired(who.holder.name.clone()));
        }
        let (subject, mut state) = (Subject::from(&who.holder), self.0.lock());
        if state.revoked.get(&subject) > Some(&who.generation) {
            return Err(NetError::Revoked(who.holder.name.clone()));
        }
        if state.may_be_stale && who.holder.role == Role::User {
            return Err(NetError::Starting);
        }
        state.opened += 1;
        let (number, cut) = (state.opened, Arc::<Cut>::default());
        state.open.insert(number, (subject, who.generation, cut.clone()));
        Ok(Admission { revocations: self.clone(), number, cut })
    }
}

/// One connection's place in the list of those that are open.
pub(super) struct Admission {
    revocations: Revocations,
    number: u64,
    cut: Arc<Cut>,
}

impl Admission {
    /// Makes `pipe` break once its far end is revoked.
    pub(super) fn guard(self, pipe: impl Pipe) -> Box<dyn Pipe> {
        Box::new(Guarded { pipe, admission: self })
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.revocations.0.lock().open.remove(&self.number);
    }
}

struct Guarded<P> {
    pipe: P,
    admission: Admission,
}

impl<P: Pipe> Guarded<P> {
    fn unless_cut(&mut self) -> io::Result<Pin<&mut P>> {
        match self.admission.cut.is_due.load(Ordering::Acquire) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(Pin::new(&mut self.pipe)),
        }
    }
}

impl<P: Pipe> AsyncRead for Guarded<P> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.admission.cut.waker.register(cx.waker());
        self.get_mut().unless_cut()?.poll_read(cx, to)
    }
}

impl<P: Pipe> AsyncWrite for Guarded<P> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().unless_cut()?.poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().unless_cut()?.poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().unless_cut()?.poll_shutdown(cx)
    }
}
