//! TCP sockets: how they are connected, tuned and moved between runtimes.

use std::{io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use socket2::{SockRef, TcpKeepalive};
use tokio::{net::TcpStream, time::timeout};

const CONNECT_TRIES: usize = 6;
const CONNECT_INTERVAL: Duration = Duration::from_millis(500);
const KEEPALIVE_IDLE: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// The kernel resends a lost SYN ever more slowly, so fresh tries race the earlier ones.
pub(super) async fn connect(to: SocketAddr) -> io::Result<TcpStream> {
    let mut tries = FuturesUnordered::new();
    for _ in 0..CONNECT_TRIES {
        tries.push(TcpStream::connect(to));
        if let Ok(Some(socket)) = timeout(CONNECT_INTERVAL, tries.next()).await {
            return socket.and_then(tune);
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Returns once the machine at `to` accepts or refuses a connection. It also returns after a local
/// error, such as a lack of descriptors, since that is no evidence against the machine.
pub(super) async fn probe_machine(to: SocketAddr) {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    let error = TcpStream::connect(to).await.err().map(|error| error.kind());
    if let Some(HostUnreachable | NetworkUnreachable | TimedOut) = error {
        std::future::pending().await
    }
}

/// Turns on `TCP_NODELAY`, and keepalives, which close the streams of peers that have lost power.
pub(super) fn tune(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    Ok(socket)
}

/// Has the current runtime watch `socket`, in place of the one that accepted it. Otherwise a busy
/// bulk runtime would still delay a control connection's wake-ups.
pub(super) fn adopt(socket: &mut TcpStream) -> io::Result<()> {
    *socket = TcpStream::from_std(SockRef::from(&*socket).try_clone()?.into())?;
    Ok(())
}
