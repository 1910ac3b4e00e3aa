//! A node's one port. Handshakes are done on the bulk runtime, so that a storm of them delays no
//! lease, and each connection then moves to its lane's runtime.

use std::{collections::VecDeque, io, net::SocketAddr, os::fd::AsFd, sync::Arc, time::Duration};

use futures::FutureExt;
use socket2::{Domain, Socket, Type};
use tokio::{
    io::{Interest, unix::AsyncFd},
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    Credential, Identity, Runtimes, buffered::Buffered, overflow::Overflow,
    revocations::RevocationGuard, socket,
};
use crate::{
    Dialect, NetError, Role, Router, UserLimitsConfig,
    allowance::{Allowance, UserLimiters},
    crowd::Crowd,
    hello::Purpose,
    router::Visitor,
};

const BACKLOG: i32 = 4096;
const HANDSHAKES: usize = 2048;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each role is counted apart, so that no user can lock out the nodes or the operators.
const NODE_CONNECTIONS: usize = 65_536;
const OPERATOR_CONNECTIONS: usize = 2048;
const USER_CONNECTIONS: usize = 8192;
/// The pause after `accept` fails, usually for want of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A port that is bound, and not yet served.
pub struct Listener {
    socket: std::net::TcpListener,
    address: SocketAddr,
    limits: UserLimitsConfig,
    descriptors: usize,
}

/// Closes the port and its connections when it is dropped.
#[must_use]
pub struct Server {
    _stop: DropGuard,
}

impl Listener {
    /// Binds `address`, even if connections of an earlier process linger there.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        let socket = std::net::TcpListener::from(socket);
        let (limits, descriptors) = (UserLimitsConfig::default(), usize::MAX);
        Ok(Self { address: socket.local_addr()?, socket, limits, descriptors })
    }

    /// Holds each user to `limits`, in place of the usual ones.
    pub fn with_limits(self, limits: UserLimitsConfig) -> Self {
        Self { limits, ..self }
    }

    /// Closes idle connections, rather than take most of the `descriptors` that the process may have.
    pub fn with_descriptors(self, descriptors: usize) -> Self {
        Self { descriptors, ..self }
    }

    /// The address, with the port that was chosen if 0 was asked for.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Ends once a connection is waiting, and leaves it for [`Self::serve`].
    #[allow(unsafe_code, reason = "Tokio has no safe way to wait for a listener without accepting")]
    pub async fn until_dialled(&self) -> io::Result<()> {
        // SAFETY: the borrow keeps the descriptor open, and the same, for as long as it is registered.
        let socket =
            unsafe { AsyncFd::register_with_interest(self.socket.as_fd(), Interest::READABLE) }?;
        socket.readable().await.map(drop)
    }

    /// Serves `router` to holders of credentials from the same authority as `credential`.
    pub fn serve(
        self,
        credential: &Credential,
        router: Router,
        runtimes: Runtimes,
    ) -> io::Result<Server> {
        let bulk = runtimes.bulk.clone();
        let _entered = bulk.enter();
        let listener = TcpListener::from_std(self.socket)?;
        let stop = CancellationToken::new();
        let acceptor = Acceptor {
            credential: credential.clone(),
            router,
            runtimes,
            overflow: Overflow::new(),
            crowd: Crowd::new(self.descriptors),
            nodes: Semaphore::new(NODE_CONNECTIONS).into(),
            operators: Semaphore::new(OPERATOR_CONNECTIONS).into(),
            users: Semaphore::new(USER_CONNECTIONS).into(),
            user_limiters: UserLimiters::new(self.limits),
            stop: stop.clone(),
        };
        bulk.spawn(stop.clone().run_until_cancelled_owned(Arc::new(acceptor).accept(listener)));
        Ok(Server { _stop: stop.drop_guard() })
    }
}

struct Acceptor {
    credential: Credential,
    router: Router,
    runtimes: Runtimes,
    overflow: Overflow,
    crowd: Arc<Crowd>,
    nodes: Arc<Semaphore>,
    operators: Arc<Semaphore>,
    users: Arc<Semaphore>,
    user_limiters: UserLimiters,
    stop: CancellationToken,
}

/// A connection that has been let in.
struct AcceptedConnection {
    pipe: TlsStream<Buffered>,
    who: Identity,
    purpose: Purpose,
    dialect: Dialect,
    permits: ConnectionPermits,
}

/// What a connection holds for as long as it is open.
struct ConnectionPermits {
    revocation_guard: RevocationGuard,
    allowance: Option<Allowance>,
    permit: OwnedSemaphorePermit,
}

impl Acceptor {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::<JoinHandle<()>>::new();
        loop {
            let accepted = listener.accept().await;
            while handshakes.pop_front_if(|oldest| oldest.is_finished()).is_some() {}
            // The oldest handshake is aborted, so that peers who connect and send nothing cannot
            // keep others out.
            if (accepted.is_err() || handshakes.len() >= HANDSHAKES)
                && let Some(oldest) = handshakes.pop_front()
            {
                oldest.abort();
                // Its socket stays open until the runtime has dropped the task. Without this wait, a
                // flood could be accepted faster than that, and exceed the limit.
                _ = oldest.await;
            }
            match accepted {
                Ok((socket, from)) => {
                    handshakes.push_back(tokio::spawn(self.clone().admit(socket, from)));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn admit(self: Arc<Self>, socket: TcpStream, from: SocketAddr) {
        let accepted = timeout(HANDSHAKE_TIMEOUT, self.handshake(socket)).await;
        let accepted = match accepted.unwrap_or(Err(NetError::Silent)) {
            Ok(accepted) => accepted,
            Err(error) => return tracing::debug!(%from, %error, "turned a connection away"),
        };
        let is_bulk = matches!(accepted.purpose, Purpose::BulkCalls);
        let serve = self.stop.clone().run_until_cancelled_owned(self.clone().serve(accepted));
        let serve = serve.map(drop);
        match is_bulk {
            true => self.runtimes.bulk.spawn(serve),
            false => self.runtimes.control.spawn(self.overflow.clone().run(serve)),
        };
    }

    async fn handshake(&self, socket: TcpStream) -> Result<AcceptedConnection, NetError> {
        let acceptor = TlsAcceptor::from(self.credential.server());
        let mut pipe =
            match acceptor.accept(Buffered::new(socket::tune(socket)?)).into_fallible().await {
                Ok(pipe) => pipe,
                Err((error, mut socket)) => {
                    // Closing with bytes unread would reset the connection, and lose the alert that says why.
                    let _ = tokio::io::copy(
                        &mut tokio::io::AsyncReadExt::take(&mut socket, 4096),
                        &mut tokio::io::sink(),
                    )
                    .await;
                    return Err(error.into());
                }
            };
        let who = self.credential.peer_certificate(pipe.get_ref().1)?.identity;
        let permits = self.acquire_permits(&who);
        let verdict = permits.as_ref().map(drop).map_err(NetError::clone);
        let (dialect, purpose) =
            self.router.exchange_hello(&mut pipe, &who.holder, verdict).await?;
        Ok(AcceptedConnection { pipe, who, purpose, dialect, permits: permits? })
    }

    fn acquire_permits(&self, who: &Identity) -> Result<ConnectionPermits, NetError> {
        let revocation_guard = self.credential.revocations().admit(who)?;
        let (semaphore, allowance) = match who.holder.role {
            Role::Node => (&self.nodes, None),
            Role::Operator => (&self.operators, None),
            Role::User | Role::Invitee => {
                (&self.users, Some(self.user_limiters.open(&who.holder.name)?))
            }
        };
        let permit = semaphore.clone().try_acquire_owned().or(Err(NetError::TooManyConnections))?;
        Ok(ConnectionPermits { revocation_guard, allowance, permit })
    }

    async fn serve(
        self: Arc<Self>,
        AcceptedConnection { mut pipe, who, purpose, dialect, permits }: AcceptedConnection,
    ) {
        let ConnectionPermits { revocation_guard, allowance, permit: _permit } = permits;
        if !matches!(purpose, Purpose::BulkCalls)
            && socket::adopt(&mut pipe.get_mut().0.socket).is_err()
        {
            return;
        }
        // A person's connection ends when their credential expires. A node's does not, because its
        // credential is renewed while its connections stay open. The guard ends a pool's node's.
        let lasts = if who.holder.role == Role::Node { Duration::MAX } else { who.time_left() };
        let pipe = revocation_guard.guard(pipe);
        let (is_endorsed, seat) = (who.is_endorsed, Some(self.crowd.join()));
        let visitor = Visitor { peer: who.holder.into(), is_endorsed, seat, dialect };
        _ = timeout(lasts, self.router.serve_after_hello(pipe, visitor, purpose, allowance)).await;
    }
}
