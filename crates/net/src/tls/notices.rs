//! What a busy node tells a dialler before it answers the handshake.
//!
//! With these, a dialler can tell a busy node from a broken link. So it neither dials again nor looks
//! for a way round, which would only add to the load. They are not authenticated, but whoever could
//! forge one could as well drop the connection.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::TcpStream,
    time::Instant,
};

use crate::NetError;

/// Says that the handshake waits for its turn. It has the shape of an empty TLS record, of a type that
/// none has.
pub(super) const WAIT: [u8; 5] = [0; 5];
pub(super) const WAIT_EVERY: Duration = Duration::from_secs(1);
/// Says that the node has no room for the connection, and closes it.
pub(super) const NO_ROOM: u8 = 0xff;
/// A node counts as busy for this long after its latest notice.
const BUSY_LASTS: Duration = WAIT_EVERY.saturating_mul(2);

/// When each node last sent this process a notice.
#[derive(Default)]
pub(super) struct BusyNodes(Mutex<BTreeMap<SocketAddr, Instant>>);

impl BusyNodes {
    pub(super) fn contains(&self, node: SocketAddr) -> bool {
        self.0.lock().get(&node).is_some_and(|at| at.elapsed() < BUSY_LASTS)
    }

    fn insert(&self, node: SocketAddr) {
        let mut nodes = self.0.lock();
        nodes.retain(|_, at| at.elapsed() < BUSY_LASTS);
        nodes.insert(node, Instant::now());
    }
}

/// Takes the notices off the front of what one node sends.
pub(super) struct NoticeReader {
    pub(super) node: SocketAddr,
    pub(super) busy: Arc<BusyNodes>,
}

impl NoticeReader {
    /// Is ready once all that is left to read from `socket` is TLS.
    pub(super) fn poll_skip(
        &self,
        socket: &mut TcpStream,
        cx: &mut Context,
    ) -> Poll<io::Result<()>> {
        loop {
            let mut next = [0; WAIT.len()];
            let len_bytes = ready!(socket.poll_peek(cx, &mut ReadBuf::new(&mut next)))?;
            let wait_bytes = next[..len_bytes].iter().take_while(|&&byte| byte == WAIT[0]).count();
            if wait_bytes == 0 && next[0] != NO_ROOM {
                return Poll::Ready(Ok(()));
            }
            self.busy.insert(self.node);
            if wait_bytes == 0 {
                return Poll::Ready(Err(io::Error::other(NetError::Overloaded)));
            }
            let mut skipped = ReadBuf::new(&mut next[..wait_bytes]);
            ready!(Pin::new(&mut *socket).poll_read(cx, &mut skipped))?;
        }
    }
}
