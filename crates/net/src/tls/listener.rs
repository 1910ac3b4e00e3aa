//! A node's one port. A thread of its own accepts connections and sorts them, which is cheap. Their
//! handshakes are done on the bulk runtime, so that a storm of them delays no lease, and each
//! connection then moves to its lane's runtime.
//!
//! A newcomer's first packet says what [`Precedence`] it claims. That decides whether it may keep its
//! descriptor (`descriptors`), and when its handshake begins (`turns`). A replica's is never refused,
//! and is done at once on the sorting thread.

use std::{io, net::SocketAddr, os::fd::AsFd, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};
use tokio::{
    io::{AsyncWriteExt, Interest, unix::AsyncFd},
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{
    LazyConfigAcceptor,
    server::{Accept, TlsStream},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    Credential, Identity, Runtimes,
    buffered::Buffered,
    descriptors::{Headroom, MIN_BAND},
    notices::NO_ROOM,
    overflow::Overflow,
    revocations::RevocationGuard,
    socket,
    strangers::{Place, Strangers},
    turns::{self, Lines},
};
use crate::{
    Backlog, NetError, Precedence, Role, Router, UserLimitsConfig,
    allowance::{Allowance, UserLimiters},
    crowd::Crowd,
    express,
    hello::Purpose,
    relay::Class,
    router::Visitor,
};

const BACKLOG: i32 = 4096;
const STRANGERS: usize = 2048;
/// While descriptors are scarce, strangers may take only half a band of them.
const STRANGERS_WHILE_SCARCE: usize = MIN_BAND as usize / 2;
/// Each role is counted apart, so that no user can lock out the nodes or the operators.
const NODE_CONNECTIONS: usize = 65_536;
const OPERATOR_CONNECTIONS: usize = 2048;
const USER_CONNECTIONS: usize = 8192;
/// The pause after `accept` fails, usually for want of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// A session that is refused counts as waiting for this long, in which idle connections make room for it.
/// If there is never room, its node must be given up in the end, so that its tasks run elsewhere.
const REFUSED_SESSION_WAITS: Duration = Duration::from_secs(5);
const LOG_REFUSALS_EVERY: Duration = Duration::from_secs(10);

/// A port that is bound, and not yet served.
pub struct Listener {
    socket: std::net::TcpListener,
    address: SocketAddr,
    limits: UserLimitsConfig,
    backlog: Backlog,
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
        let (limits, backlog) = Default::default();
        Ok(Self { address: socket.local_addr()?, socket, limits, backlog })
    }

    /// Holds each user to `limits`, in place of the usual ones.
    pub fn with_limits(self, limits: UserLimitsConfig) -> Self {
        Self { limits, ..self }
    }

    /// Shows in `backlog` how far behind it is.
    pub fn with_backlog(self, backlog: Backlog) -> Self {
        Self { backlog, ..self }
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
        let accepting = runtimes.accepting.clone();
        let _entered = accepting.enter();
        let listener = TcpListener::from_std(self.socket)?;
        let stop = CancellationToken::new();
        let acceptor = Acceptor {
            credential: credential.clone(),
            router: router.into(),
            overflow: Overflow::new(self.backlog.reads.clone()),
            runtimes,
            strangers: Strangers::new(STRANGERS),
            strangers_while_scarce: Strangers::new(STRANGERS_WHILE_SCARCE),
            lines: Lines::new(),
            backlog: self.backlog,
            crowd: Crowd::new().into(),
            refusal_logged_at: Mutex::default(),
            nodes: Semaphore::new(NODE_CONNECTIONS).into(),
            operators: Semaphore::new(OPERATOR_CONNECTIONS).into(),
            users: Semaphore::new(USER_CONNECTIONS).into(),
            user_limiters: UserLimiters::new(self.limits),
            stop: stop.clone(),
        };
        tokio::spawn(stop.clone().run_until_cancelled_owned(Arc::new(acceptor).accept(listener)));
        Ok(Server { _stop: stop.drop_guard() })
    }
}

struct Acceptor {
    credential: Credential,
    router: Arc<Router>,
    runtimes: Runtimes,
    strangers: Strangers,
    strangers_while_scarce: Strangers,
    lines: Lines,
    overflow: Overflow,
    backlog: Backlog,
    crowd: Arc<Crowd>,
    refusal_logged_at: Mutex<Option<Instant>>,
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
    precedence: Precedence,
    permits: ConnectionPermits,
}

/// What a connection holds for as long as it is open.
struct ConnectionPermits {
    revocation_guard: RevocationGuard,
    allowance: Option<Allowance>,
    permit: OwnedSemaphorePermit,
}

fn turn_away(from: SocketAddr, error: &NetError) {
    tracing::debug!(%from, %error, "turned a connection away");
}

impl Acceptor {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let headroom = Headroom::at(&socket);
                    if headroom != Headroom::Ample {
                        self.crowd.make_room(headroom >= Headroom::ForCalls);
                    }
                    let place = self.strangers(headroom).enter().await;
                    let admit = self.clone().admit(socket, from, headroom, place);
                    tokio::spawn(self.stop.clone().run_until_cancelled_owned(admit));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.crowd.make_room(true);
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    fn strangers(&self, headroom: Headroom) -> &Strangers {
        match headroom >= Headroom::ForOwnWork {
            true => &self.strangers_while_scarce,
            false => &self.strangers,
        }
    }

    async fn admit(
        self: Arc<Self>,
        socket: TcpStream,
        from: SocketAddr,
        headroom: Headroom,
        place: Place,
    ) {
        if let Err(error) = self.handshake(socket, from, headroom, place).await {
            turn_away(from, &error);
        }
    }

    /// Moves a connection to its lane's runtime.
    fn dispatch(self: Arc<Self>, accepted: AcceptedConnection) {
        let (purpose, precedence) = (&accepted.purpose, accepted.precedence);
        let is_bulk =
            matches!(purpose, Purpose::BulkCalls | Purpose::Trunk { class: Class::Bulk, .. });
        let is_relays = matches!(purpose, Purpose::Trunk { is_relays: true, .. });
        let is_urgent = self.router.is_urgent(purpose);
        let serve = self.stop.clone().run_until_cancelled_owned(self.clone().serve(accepted));
        let serve = serve.map(drop);
        match (is_bulk, precedence) {
            (true, Precedence::Express) => express::runtime_or(&self.runtimes.bulk).spawn(serve),
            (true, _) => self.runtimes.bulk.spawn(serve),
            (false, Precedence::Replica) => self.runtimes.raft.spawn(serve),
            (false, _) if is_urgent => self.runtimes.control.spawn(Overflow::run_urgent(serve)),
            (false, _) => self.runtimes.control.spawn(self.overflow.clone().run(is_relays, serve)),
        };
    }

    /// Returns once the handshake has had its turn, and is under way on its own runtime.
    async fn handshake(
        self: Arc<Self>,
        socket: TcpStream,
        from: SocketAddr,
        headroom: Headroom,
        place: Place,
    ) -> Result<(), NetError> {
        let first_packet = LazyConfigAcceptor::new(Default::default(), Buffered::new(socket));
        let mut start = place.wait_for(async { Ok(first_packet.await?) }).await?;
        let named = turns::precedence_of(start.client_hello().server_name());
        let precedence = named.unwrap_or(Precedence::Person);
        socket::tune(start.io.socket(), precedence)?;
        let is_session = matches!(precedence, Precedence::BusySession | Precedence::IdleSession);
        let mut waiting = is_session.then(|| self.backlog.handshakes.enter());
        if is_session && !headroom.admits(precedence) {
            self.crowd.on_session_refused();
        }
        let is_for_calls = matches!(precedence, Precedence::Node | Precedence::Express);
        let must_yield = is_for_calls
            && headroom.admits(Precedence::IdleSession)
            && self.crowd.must_calls_yield();
        let turn = match headroom.admits(precedence) && !must_yield {
            true => tokio::select! {
                biased;
                turn = self.lines.turn(start.io.socket(), named) => turn,
                // Otherwise calls that are still in line could take the descriptors that sessions need.
                () = self.crowd.until_wanted(|| true), if is_for_calls => {
                    Err(NetError::Overloaded)
                }
            },
            false => Err(NetError::Overloaded),
        };
        if named.is_some() && matches!(turn, Err(NetError::Overloaded)) {
            if let Some(waiting) = waiting.take() {
                tokio::spawn(sleep(REFUSED_SESSION_WAITS).map(|()| drop(waiting)));
            }
            self.log_refusal();
            start.io.write_u8(NO_ROOM).await?;
        }
        let turn = turn?;
        let place = self.strangers(headroom).enter().await;
        let runtime = match precedence {
            Precedence::Replica => self.runtimes.accepting.clone(),
            Precedence::Express => express::runtime_or(&self.runtimes.bulk).clone(),
            _ => self.runtimes.bulk.clone(),
        };
        let handshake = async move {
            start.io.move_to_this_runtime()?;
            let answered = start.into_stream(self.credential.server());
            drop((turn, waiting));
            let accepted = place.wait_for(self.finish_handshake(answered, precedence)).await;
            accepted.map(|it| self.dispatch(it))
        };
        runtime.spawn(handshake.map(move |it| it.inspect_err(|error| turn_away(from, error))));
        Ok(())
    }

    fn log_refusal(&self) {
        let mut logged_at = self.refusal_logged_at.lock();
        if logged_at.is_none_or(|at| at.elapsed() > LOG_REFUSALS_EVERY) {
            *logged_at = Some(Instant::now());
            tracing::warn!("refusing connections for lack of room; raise the limit on open files");
        }
    }

    async fn finish_handshake(
        &self,
        answered: Accept<Buffered>,
        precedence: Precedence,
    ) -> Result<AcceptedConnection, NetError> {
        let mut pipe = match answered.into_fallible().await {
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
        // Anyone can claim any precedence, so a false claim ends here.
        let permits = match precedence == Precedence::Person || who.holder.role == Role::Node {
            true => self.acquire_permits(&who),
            false => Err(NetError::Denied("a node's precedence".into())),
        };
        let verdict = permits.as_ref().map(drop).map_err(NetError::clone);
        let purpose = self.router.exchange_hello(&mut pipe, &who.holder, verdict).await?;
        Ok(AcceptedConnection { pipe, who, purpose, precedence, permits: permits? })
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
        AcceptedConnection { mut pipe, who, purpose, precedence, permits }: AcceptedConnection,
    ) {
        let ConnectionPermits { revocation_guard, allowance, permit: _permit } = permits;
        if pipe.get_mut().0.move_to_this_runtime().is_err() {
            return;
        }
        // A person's connection ends when their credential expires. A node's does not, because its
        // credential is renewed while its connections stay open. The guard ends a pool's node's.
        let lasts = if who.holder.role == Role::Node { Duration::MAX } else { who.time_left() };
        let pipe = revocation_guard.guard(pipe);
        let (is_endorsed, crowd) =
            (who.is_endorsed, (precedence != Precedence::Replica).then(|| self.crowd.clone()));
        let visitor = Visitor { peer: who.holder.into(), is_endorsed, crowd };
        _ = timeout(lasts, self.router.serve_after_hello(pipe, visitor, purpose, allowance)).await;
    }
}
