//! Tracks which credentials are revoked, and closes their open connections.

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

/// The holder of a credential that can be revoked. Nodes and people have separate namespaces.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Principal {
    /// A user or an operator.
    Person(String),
    /// A node, or one that is invited.
    Node(String),
}

impl Principal {
    /// Stands for all people in a list of the [`Revoked`]. No credential can have this name.
    pub fn everyone() -> Self {
        Self::Person("*".into())
    }

    /// Likewise for all nodes, but for a pool's and those that are [spared](Self::spared).
    pub fn every_node() -> Self {
        Self::Node("*".into())
    }

    /// The entry that exempts a node from [`Self::every_node`], up to the entry's generation. It sorts
    /// before that one, so that a list which is sent in parts has it first.
    pub fn spared(node: &str) -> Self {
        Self::Node(format!("!{node}"))
    }
}

impl From<&Peer> for Principal {
    fn from(Peer { name, role }: &Peer) -> Self {
        match role {
            Role::User | Role::Operator => Self::Person(name.clone()),
            Role::Node | Role::Invitee => Self::Node(name.clone()),
        }
    }
}

/// For each principal that was ever revoked, the first generation of its credentials that is still
/// valid. The numbers only grow, so lists can be merged in any order and an old one does no harm.
pub type Revoked = BTreeMap<Principal, u32>;

/// A generation that no credential has reached, even one whose record a cluster has lost. Each name's
/// generations are the times of its revocations, in seconds, so this is the time now.
pub fn fresh_generation() -> u32 {
    /// Leaves generations for later revocations, however wrong the clock is.
    const LATEST: u64 = u32::MAX as u64 - (1 << 24);
    (super::identity::since_1970().as_secs() + 1).min(LATEST) as u32
}

/// What one process knows to be revoked. Clones share it.
#[derive(Clone, Default)]
pub struct Revocations(Arc<Mutex<RevocationState>>);

#[derive(Default)]
struct RevocationState {
    revoked: Revoked,
    may_be_stale: bool,
    open: BTreeMap<u64, (Vouchers, Arc<CloseSignal>)>,
    opened: u64,
}

/// A credential's holder and sponsors, each with their generation. Revoking any of them ends it.
type Vouchers = Vec<(Principal, u32)>;

impl RevocationState {
    fn revokes(&self, vouchers: &Vouchers) -> bool {
        let is_spared = || match &vouchers[0].0 {
            Principal::Node(name) => {
                self.revoked.get(&Principal::spared(name))
                    >= self.revoked.get(&Principal::every_node())
            }
            Principal::Person(_) => false,
        };
        vouchers.iter().any(|(subject, generation)| {
            self.revoked.get(subject) > Some(generation)
                && !(*subject == Principal::every_node() && is_spared())
        })
    }
}

#[derive(Default)]
struct CloseSignal {
    is_revoked: AtomicBool,
    waker: AtomicWaker,
}

impl Revocations {
    /// Turns users away until [`Self::mark_complete`]. Operators and nodes are still let in, since
    /// they may be needed to bring back the shard that has the list.
    pub fn mark_stale(&self) {
        self.0.lock().may_be_stale = true;
    }

    /// Lets users in, now that shard 0's whole list has been merged.
    pub fn mark_complete(&self) {
        self.0.lock().may_be_stale = false;
    }

    /// Merges `update` into the list, and closes the connections that it revokes. Returns the whole
    /// list if anything was new.
    pub fn merge(&self, update: &Revoked) -> Option<Revoked> {
        let state = &mut *self.0.lock();
        let known = |subject| state.revoked.get(subject);
        let update = Vec::from_iter(update.iter().filter(|it| known(it.0) < Some(it.1)));
        if update.is_empty() {
            return None;
        }
        state.revoked.extend(update.into_iter().map(|(subject, first)| (subject.clone(), *first)));
        for (vouchers, close_signal) in state.open.values() {
            if state.revokes(vouchers) {
                close_signal.is_revoked.store(true, Ordering::Release);
                close_signal.waker.wake();
            }
        }
        Some(state.revoked.clone())
    }

    /// Whether `subject`'s credentials from before `generation` are turned away.
    pub fn has(&self, subject: &Principal, generation: u32) -> bool {
        self.0.lock().revoked.get(subject) >= Some(&generation)
    }

    /// Lets `who` have a connection, unless their credential has expired or is revoked.
    pub(super) fn admit(&self, who: &Identity) -> Result<RevocationGuard, NetError> {
        if who.time_left().is_zero() {
            return Err(NetError::Expired(who.holder.name.clone()));
        }
        self.admit_even_if_expired(who)
    }

    pub(super) fn admit_even_if_expired(
        &self,
        who: &Identity,
    ) -> Result<RevocationGuard, NetError> {
        let mut vouchers = vec![(Principal::from(&who.holder), who.generation)];
        vouchers.extend_from_slice(&who.sponsors);
        // Whoever has the authority's key could make a new credential, and must be able to end the rest.
        let people =
            vouchers.iter().filter(|it| matches!(it.0, Principal::Person(_)) && !who.is_endorsed);
        vouchers.extend(people.map(|it| it.1).min().map(|it| (Principal::everyone(), it)));
        // A pool's node ends with the person who made its token.
        if matches!(vouchers[..], [(Principal::Node(_), _)]) {
            vouchers.push((Principal::every_node(), who.generation));
        }
        let mut state = self.0.lock();
        if state.revokes(&vouchers) {
            return Err(NetError::Revoked(who.holder.name.clone()));
        }
        if state.may_be_stale && who.holder.role == Role::User {
            return Err(NetError::Starting);
        }
        state.opened += 1;
        let (number, close_signal) = (state.opened, Arc::<CloseSignal>::default());
        state.open.insert(number, (vouchers, close_signal.clone()));
        let in_pool = (!who.sponsors.is_empty()).then(|| who.clone());
        Ok(RevocationGuard { revocations: self.clone(), number, close_signal, in_pool })
    }
}

/// Registers one open connection, so that a revocation can close it.
pub(super) struct RevocationGuard {
    revocations: Revocations,
    number: u64,
    close_signal: Arc<CloseSignal>,
    /// The far end, if it is a pool's. Unlike other nodes, it is never renewed, so its expiry is final.
    in_pool: Option<Identity>,
}

impl RevocationGuard {
    /// Makes `pipe` break once its far end is revoked, or is a pool's and has expired.
    pub(super) fn guard(self, pipe: impl Pipe) -> Box<dyn Pipe> {
        Box::new(Guarded { pipe, revocation_guard: self })
    }
}

impl Drop for RevocationGuard {
    fn drop(&mut self) {
        self.revocations.0.lock().open.remove(&self.number);
    }
}

struct Guarded<P> {
    pipe: P,
    revocation_guard: RevocationGuard,
}

impl<P: Pipe> Guarded<P> {
    fn unless_revoked(&mut self) -> io::Result<Pin<&mut P>> {
        let RevocationGuard { close_signal, in_pool, .. } = &self.revocation_guard;
        let has_expired = in_pool.as_ref().is_some_and(|it| it.time_left().is_zero());
        match has_expired || close_signal.is_revoked.load(Ordering::Acquire) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(Pin::new(&mut self.pipe)),
        }
    }
}

impl<P: Pipe> AsyncRead for Guarded<P> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.revocation_guard.close_signal.waker.register(cx.waker());
        self.get_mut().unless_revoked()?.poll_read(cx, to)
    }
}

impl<P: Pipe> AsyncWrite for Guarded<P> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().unless_revoked()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().unless_revoked()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.pipe.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().unless_revoked()?.poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().unless_revoked()?.poll_shutdown(cx)
    }
}
