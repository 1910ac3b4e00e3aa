//! A node's one port. Handshakes are done on the bulk runtime, so that a storm of them delays no
//! lease, and each connection then moves to its lane's runtime.

use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc, time::Duration};

use socket2::{Domain, Socket, Type};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::AbortHandle,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Credential, Identity, Runtimes, revocations::Admission, socket};
use crate::{
    Lane, Limits, NetError, Role, Router,
    allowance::{Accounts, Allowance},
    hello::Purpose,
};

const BACKLOG: i32 = 4096;
const HANDSHAKES: usize = 2048;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each role is counted apart, so that no user can lock out the nodes or the operators.
const NODE_CONNECTIONS: usize = 16_384;
const OPERATOR_CONNECTIONS: usize = 2048;
const USER_CONNECTIONS: usize = 8192;
/// The pause after `accept` fails, usually for want of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A port that is bound, and not yet served.
pub struct Listener {
    socket: std::net::TcpListener,
    address: SocketAddr,
    limits: Limits,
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
        Ok(Self { address: socket.local_addr()?, socket, limits: Limits::default() })
    }

    /// Holds each user to `limits`, in place of the usual ones.
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    /// The address, with the port that was chosen if 0 was asked for.
    pub fn address(&self) -> SocketAddr {
        self.address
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
        let gate = Gate {
            credential: credential.clone(),
            router,
            runtimes,
            nodes: Semaphore::new(NODE_CONNECTIONS).into(),
            operators: Semaphore::new(OPERATOR_CONNECTIONS).into(),
            users: Semaphore::new(USER_CONNECTIONS).into(),
            accounts: Accounts::new(self.limits),
            stop: stop.clone(),
        };
        bulk.spawn(stop.clone().run_until_cancelled_owned(Arc::new(gate).accept(listener)));
        Ok(Server { _stop: stop.drop_guard() })
    }
}

struct Gate {
    credential: Credential,
    router: Router,
    runtimes: Runtimes,
    nodes: Arc<Semaphore>,
    operators: Arc<Semaphore>,
    users: Arc<Semaphore>,
    accounts: Accounts,
    stop: CancellationToken,
}

/// A connection that has been let in.
struct Greeted {
    pipe: TlsStream<TcpStream>,
    who: Identity,
    purpose: Purpose,
    entry: Entry,
}

/// What a connection holds for as long as it is open.
struct Entry {
    admission: Admission,
    allowance: Option<Allowance>,
    place: OwnedSemaphorePermit,
}

impl Gate {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            let accepted = listener.accept().await;
            while handshakes.pop_front_if(|oldest| oldest.is_finished()).is_some() {}
            // The oldest gives way, so strangers who connect and say nothing cannot hold the door.
            if accepted.is_err() || handshakes.len() >= HANDSHAKES {
                handshakes.pop_front().iter().for_each(AbortHandle::abort);
            }
            match accepted {
                Ok((socket, from)) => {
                    handshakes
                        .push_back(tokio::spawn(self.clone().admit(socket, from)).abort_handle());
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn admit(self: Arc<Self>, socket: TcpStream, from: SocketAddr) {
        let greeted = timeout(HANDSHAKE_TIMEOUT, self.handshake(socket)).await;
        let greeted = match greeted.unwrap_or(Err(NetError::Silent)) {
            Ok(greeted) => greeted,
            Err(error) => return tracing::debug!(%from, %error, "turned a connection away"),
        };
        let is_bulk = matches!(greeted.purpose, Purpose::BulkCalls);
        let lane = if is_bulk { Lane::Bulk } else { Lane::Control };
        let serve = self.stop.clone().run_until_cancelled_owned(self.clone().serve(greeted));
        self.runtimes.of(lane).spawn(serve);
    }

    async fn handshake(&self, socket: TcpStream) -> Result<Greeted, NetError> {
        let acceptor = TlsAcceptor::from(self.credential.server());
        let mut pipe = match acceptor.accept(socket::tune(socket)?).into_fallible().await {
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
        let who = self.credential.far_end(pipe.get_ref().1)?.identity;
        let entry = self.enter(&who);
        let verdict = entry.as_ref().map(drop).map_err(NetError::clone);
        let purpose = self.router.greet(&mut pipe, &who.holder, verdict).await?;
        Ok(Greeted { pipe, who, purpose, entry: entry? })
    }

    fn enter(&self, who: &Identity) -> Result<Entry, NetError> {
        let admission = self.credential.revocations().admit(who)?;
        let (places, allowance) = match who.holder.role {
            Role::Node => (&self.nodes, None),
            Role::Operator => (&self.operators, None),
            Role::User | Role::Invitee => {
                (&self.users, Some(self.accounts.open(&who.holder.name)?))
            }
        };
        let place = places.clone().try_acquire_owned().or(Err(NetError::TooManyConnections))?;
        Ok(Entry { admission, allowance, place })
    }

    async fn serve(self: Arc<Self>, Greeted { mut pipe, who, purpose, entry }: Greeted) {
        let Entry { admission, allowance, place: _place } = entry;
        if !matches!(purpose, Purpose::BulkCalls) && socket::adopt(pipe.get_mut().0).is_err() {
            return;
        }
        // A node's credential is renewed under its open connections, so only a person's ends them.
        let lasts = if who.holder.role == Role::Node { Duration::MAX } else { who.time_left() };
        let pipe = admission.guard(pipe);
        let _ =
            timeout(lasts, self.router.serve_greeted(pipe, who.holder, purpose, allowance)).await;
    }
}
