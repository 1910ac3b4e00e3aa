//! Authenticated calls and streams, with control kept apart from bulk.
//!
//! A [`Network`] makes [`Call`]s and opens [`Stream`]s, and a [`Router`] answers them. Both work on
//! any ordered byte pipe. The [`Transport`] supplies the pipes: [`Tls`] in production, and
//! [`testing`] or a simulator elsewhere.

mod allowance;
mod backlog;
mod batcher;
mod bounded;
mod caller;
mod canary;
mod crowd;
mod error;
pub mod express;
mod forward;
mod frame;
mod hello;
mod links;
mod network;
mod outbox;
mod patience;
mod problems;
mod relay;
mod responder;
mod router;
mod self_wakes;
pub mod shared_bytes;
mod stream;
pub mod testing;
mod tls;
mod tunnel;
mod turns;

use std::net::SocketAddr;

pub use allowance::UserLimitsConfig;
pub use backlog::{Backlog, Queue, Waiting};
pub use batcher::Batcher;
pub use canary::{Finding, examine};
pub use error::NetError;
pub use forward::{Forward, ForwardBulk};
pub use frame::MAX_FRAME_BYTES;
use futures::future::BoxFuture;
pub use hello::WIRE_VERSION;
pub use network::Network;
pub use patience::Patience;
pub use problems::{MAX_PROBLEM_BYTES, MAX_PROBLEMS, Problem, Problems};
pub use relay::{Prover, Relays};
pub use router::Router;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use stream::{Arrivals, Receiver, Sender};
pub use tls::{
    Authority, Certified, Credential, CredentialError, Identity, Invitation, InvitationShare,
    Listener, PoolApplication, Principal, Revocations, Revoked, Runtimes, Server, Tls,
    fresh_generation, pool_of, pool_prefix,
};
use tokio::io::{AsyncRead, AsyncWrite};
pub use turns::{Turn, Turns};

/// Each lane has its own connections and its own runtime, so that a lease never waits for a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Small, urgent messages, such as lease renewals and votes.
    Control,
    /// The contents of objects.
    Bulk,
}

/// What a connection is for, as far as that decides its place when a node has more than it can let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    /// Raft's own traffic. It waits for no other handshake, and may have a process's last descriptors.
    Replica,
    /// Every connection of a user or an operator.
    Person,
    /// A node's calls.
    Node,
    /// A node's bulk calls for [`express`] work.
    Express,
    /// The session of a node whose tasks will stop unless its lease is renewed.
    BusySession,
    /// Any other session.
    IdleSession,
}

/// What a certificate says that its holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Someone who runs jobs.
    User,
    /// Someone who runs the cluster.
    Operator,
    /// A node. Only nodes may listen.
    Node,
    /// The holder of a join token, which lets a new node enrol.
    Invitee,
}

impl Role {
    fn as_str(self) -> &'static str {
        match self {
            Self::User => "user",
            Self::Operator => "operator",
            Self::Node => "node",
            Self::Invitee => "invitee",
        }
    }
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(self.as_str())
    }
}

/// Who is at the other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// The user's or the node's name.
    pub name: String,
    /// What it is.
    pub role: Role,
}

/// Who may use a method.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Anyone with a credential, or with a token.
    Invitee,
    /// Anyone with a credential.
    Anyone,
    /// Operators and nodes.
    Operator,
    /// Operators, and not nodes.
    OperatorOnly,
    /// Nodes alone.
    Node,
}

impl Access {
    fn admits(self, role: Role) -> bool {
        match self {
            Self::Invitee => true,
            Self::Anyone => role != Role::Invitee,
            Self::Operator => matches!(role, Role::Operator | Role::Node),
            Self::OperatorOnly => role == Role::Operator,
            Self::Node => role == Role::Node,
        }
    }
}

/// A request that gets one reply.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Its name on the wire, such as `store.fetch`.
    const METHOD: &'static str;
    /// Which connection it travels on.
    const LANE: Lane;
    /// Who may make it.
    const ACCESS: Access;
    /// What comes back.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Messages in order both ways, on a control connection of their own.
///
/// An idle stream sends nothing, so its users must notice silence themselves and open another.
pub trait Stream: 'static {
    /// Its name on the wire.
    const METHOD: &'static str;
    /// Who may open it.
    const ACCESS: Access;
    /// Whether it carries only small messages with deadlines. Those wait behind no others, whether in a relay or
    /// for the thread of the node that accepts the stream.
    const IS_URGENT: bool = false;
    /// What the side that opened it sends.
    type Up: Serialize + DeserializeOwned + Send + 'static;
    /// What the side that accepted it sends.
    type Down: Serialize + DeserializeOwned + Send + 'static;
}

/// An ordered, authenticated byte pipe.
pub trait Pipe: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Pipe for T {}

/// Makes pipes to nodes. The far end hands each to [`Router::serve`].
#[async_trait::async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Connects to the node at `to`. It is called from a task that [`Self::spawn`] started.
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError>;

    /// Like [`Self::connect`], for a connection that claims `_precedence` at a busy node.
    async fn connect_as(
        &self,
        to: SocketAddr,
        _precedence: Precedence,
    ) -> Result<Box<dyn Pipe>, NetError> {
        self.connect(to).await
    }

    /// Connects to the node at `to`, as the far half of a tunnel in which `_peer` will say who it is.
    async fn connect_for(&self, _peer: &Peer, _to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        Err(NetError::Refused)
    }

    /// Like [`Self::connect`], with the node at the far end of `tunnel`.
    async fn connect_inside(&self, tunnel: Box<dyn Pipe>) -> Result<Box<dyn Pipe>, NetError> {
        Ok(tunnel)
    }

    /// Returns once the machine at `to` has accepted or refused a bare TCP connection. Its kernel
    /// answers however busy the node is. A transport that cannot tell returns at once.
    async fn probe_machine(&self, _to: SocketAddr) {}

    /// How many connections a pool may keep open, for all that this transport knows.
    fn room_for_pool(&self) -> usize {
        usize::MAX
    }

    /// Whether `_node` has just said that it is too busy to let a connection in.
    fn is_busy(&self, _node: SocketAddr) -> bool {
        false
    }

    /// Runs `task` where the connections of `_lane` and `_precedence` live.
    fn spawn(&self, _lane: Lane, _precedence: Precedence, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}
