//! TCP sockets: how they are connected and tuned.

use std::{io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rustix::io::Errno;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpSocket, TcpStream},
    time::timeout,
};

use super::descriptors::is_in_reserve;
use crate::Precedence;

const CONNECT_TRIES: usize = 6;
const CONNECT_INTERVAL: Duration = Duration::from_millis(500);
const KEEPALIVE_IDLE: Duration = Duration::from_secs(30);
/// A node has dozens of idle connections for calls, which notice silence themselves. They need keepalives
/// only so that a firewall remembers them.
const KEEPALIVE_IDLE_FOR_CALLS: Duration = Duration::from_secs(200);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// The kernel resends a lost SYN ever more slowly, so fresh tries race the earlier ones.
pub(super) async fn connect(to: SocketAddr, precedence: Precedence) -> io::Result<TcpStream> {
    let mut tries = FuturesUnordered::new();
    for _ in 0..CONNECT_TRIES {
        tries.push(connect_once(to, precedence));
        if let Ok(Some(socket)) = timeout(CONNECT_INTERVAL, tries.next()).await {
            return socket.and_then(|it| tune(&it, precedence).map(|()| it));
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

async fn connect_once(to: SocketAddr, precedence: Precedence) -> io::Result<TcpStream> {
    let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A node's own sessions take only two descriptors for each shard, and without them it is lost.
    if matches!(precedence, Precedence::Node | Precedence::Express | Precedence::Person)
        && is_in_reserve(&socket)
    {
        return Err(Errno::MFILE.into());
    }
    socket.connect(to).await
}

/// Returns once the machine at `to` accepts or refuses a connection. It also returns after a local
/// error, such as a lack of descriptors, since that is no evidence against the machine.
pub(super) async fn probe_machine(to: SocketAddr) {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    let error = connect_once(to, Precedence::Node).await.err().map(|error| error.kind());
    if let Some(HostUnreachable | NetworkUnreachable | TimedOut) = error {
        std::future::pending().await
    }
}

/// Turns on `TCP_NODELAY`, and keepalives, which close the streams of peers that have lost power.
pub(super) fn tune(socket: &TcpStream, precedence: Precedence) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let is_for_calls = matches!(precedence, Precedence::Node | Precedence::Express);
    let idle = if is_for_calls { KEEPALIVE_IDLE_FOR_CALLS } else { KEEPALIVE_IDLE };
    let keepalive = TcpKeepalive::new().with_time(idle).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}
