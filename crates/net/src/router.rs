//! Which handler answers which method, and who may use it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};

use crate::{
    Access, Call, Lane, NetError, Peer, Pipe, Receiver, Role, Sender, Stream,
    allowance::Allowance,
    bounded,
    crowd::Crowd,
    frame::{EncodedFrame, FrameKind},
    hello::{self, Purpose, Verdict},
    relay::Class,
    responder, shared_bytes, stream,
};

pub(crate) type ReplyFuture = BoxFuture<'static, Result<EncodedFrame, NetError>>;
type CallHandler = dyn Fn(Arc<Peer>, Bytes) -> Result<ReplyFuture, NetError> + Send + Sync;
type StreamHandler = dyn Fn(Arc<Peer>, Box<dyn Pipe>) -> BoxFuture<'static, ()> + Send + Sync;
type TunnelHandler =
    dyn Fn(Arc<Peer>, SocketAddr, Box<dyn Pipe>) -> BoxFuture<'static, ()> + Send + Sync;
type TrunkHandler =
    dyn Fn(Arc<Router>, Class, Box<dyn Pipe>) -> BoxFuture<'static, ()> + Send + Sync;
type Gate = dyn Fn(&Peer, &str) -> bool + Send + Sync;

/// Whose connection is being served.
pub(crate) struct Visitor {
    pub peer: Arc<Peer>,
    /// Whether they pass the gate unasked.
    pub is_endorsed: bool,
    /// Set if the connection closes when it is idle and descriptors are short.
    pub crowd: Option<Arc<Crowd>>,
}

/// The methods that a node serves.
#[derive(Default)]
pub struct Router {
    calls: BTreeMap<&'static str, (Lane, Access, Box<CallHandler>)>,
    streams: BTreeMap<&'static str, (Access, Box<StreamHandler>)>,
    urgent_streams: BTreeSet<&'static str>,
    pub(crate) tunnels: Option<Box<TunnelHandler>>,
    pub(crate) trunks: Option<Box<TrunkHandler>>,
    gate: Option<Box<Gate>>,
}

impl Router {
    /// A router that serves nothing yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Answers each `C` in a task on its lane's runtime. The task is dropped if the caller hangs up.
    pub fn on_call<C: Call, F>(
        &mut self,
        handler: impl Fn(Arc<Peer>, C) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let handler = move |peer: Arc<Peer>, request: Bytes| {
            let request = match (C::LANE, peer.role) {
                (Lane::Control, Role::User | Role::Invitee) => bounded::decode(&request)?,
                _ => shared_bytes::decode(&request)?,
            };
            let encode = |reply| EncodedFrame::new(FrameKind::Reply, &reply);
            Ok(handler(peer, request).map(encode).boxed())
        };
        let earlier = self.calls.insert(C::METHOD, (C::LANE, C::ACCESS, Box::new(handler)));
        assert!(earlier.is_none(), "`{}` has two handlers", C::METHOD);
    }

    /// Hands each `S` that is opened to `handler`, on a control thread. The stream lasts as long
    /// as its two ends, which may outlive the handler.
    pub fn on_stream<S: Stream, F>(
        &mut self,
        handler: impl Fn(Arc<Peer>, Sender<S::Down>, Receiver<S::Up>) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let handler = move |peer, pipe| {
            let (sender, receiver, drive) = stream::new(pipe, false);
            futures::future::join(handler(peer, sender, receiver), drive).map(drop).boxed()
        };
        let earlier = self.streams.insert(S::METHOD, (S::ACCESS, Box::new(handler)));
        assert!(earlier.is_none(), "`{}` has two handlers", S::METHOD);
        self.urgent_streams.extend(S::IS_URGENT.then_some(S::METHOD));
    }

    /// Whether a connection for `purpose` brings this node [urgent](Stream::IS_URGENT) streams.
    pub(crate) fn is_urgent(&self, purpose: &Purpose) -> bool {
        match purpose {
            Purpose::Stream { method } => self.urgent_streams.contains(&**method),
            Purpose::Trunk { class, is_relays } => *is_relays && *class == Class::Urgent,
            _ => false,
        }
    }

    /// Makes each call fail with [`NetError::Starting`] unless `lets_in` its caller and its method,
    /// or the caller is [endorsed](crate::Authority::endorse).
    pub fn gate(&mut self, lets_in: impl Fn(&Peer, &str) -> bool + Send + Sync + 'static) {
        self.gate = Some(Box::new(lets_in));
    }

    /// Every method so far, with its lane. A stream has none.
    pub fn methods(&self) -> Vec<(String, Option<Lane>)> {
        let calls = self.calls.iter().map(|(&method, route)| (method.into(), Some(route.0)));
        calls.chain(self.streams.keys().map(|&method| (method.into(), None))).collect()
    }

    /// Serves one connection from `peer` until it closes. For transports with a single runtime.
    pub async fn serve(self: Arc<Self>, mut pipe: impl Pipe, peer: Peer) {
        if let Ok(purpose) = Box::pin(self.exchange_hello(&mut pipe, &peer, Ok(()))).await {
            let visitor = Visitor { peer: peer.into(), is_endorsed: false, crowd: None };
            self.serve_after_hello(Box::new(pipe), visitor, purpose, None).await;
        }
    }

    /// The server's half of the hello. `verdict` says whether the peer's credential was accepted.
    pub(crate) async fn exchange_hello(
        &self,
        pipe: &mut impl Pipe,
        peer: &Peer,
        verdict: Verdict,
    ) -> Result<Purpose, NetError> {
        let purpose = hello::read(pipe).await.and_then(|purpose| {
            verdict?;
            if let Purpose::Stream { method } = &purpose {
                let (access, _) = self.streams.get(&**method).ok_or_else(|| unknown(method))?;
                admit(*access, method, peer)?;
            }
            if let Purpose::Tunnel { .. } = purpose {
                admit(Access::Node, "tunnels", peer)?;
            }
            if let Purpose::Trunk { .. } = purpose {
                admit(Access::Node, "relays", peer)?;
                self.trunks.as_ref().ok_or_else(|| unknown("relays"))?;
            }
            Ok(purpose)
        });
        hello::write(pipe, &purpose.as_ref().map(drop)).await?;
        purpose
    }

    pub(crate) async fn serve_after_hello(
        self: &Arc<Self>,
        pipe: Box<dyn Pipe>,
        visitor: Visitor,
        purpose: Purpose,
        allowance: Option<Allowance>,
    ) {
        match purpose {
            Purpose::ControlCalls | Purpose::BulkCalls => {
                let lane =
                    if matches!(purpose, Purpose::BulkCalls) { Lane::Bulk } else { Lane::Control };
                // It is boxed, or each of a leader's thousands of streams would have room for it.
                Box::pin(responder::serve(self, pipe, visitor, lane, allowance)).await
            }
            Purpose::Tunnel { to } => {
                if let Some(handler) = &self.tunnels {
                    handler(visitor.peer, to, pipe).await;
                }
            }
            Purpose::Trunk { class, .. } => {
                if let Some(handler) = &self.trunks {
                    handler(self.clone(), class, pipe).await;
                }
            }
            Purpose::Stream { method } => {
                if let Some((.., handler)) = self.streams.get(&*method) {
                    handler(visitor.peer, pipe).await;
                }
            }
        }
    }

    /// Decodes a request, checks the peer's access, and returns the future of its reply.
    pub(crate) fn answer(
        &self,
        Visitor { peer, is_endorsed, .. }: &Visitor,
        lane: Lane,
        body: &Bytes,
    ) -> Result<ReplyFuture, NetError> {
        let (method, request) = postcard::take_from_bytes::<&str>(body)?;
        let route = self.calls.get(method).filter(|route| route.0 == lane);
        let (_, access, handler) = route.ok_or_else(|| unknown(method))?;
        admit(*access, method, peer)?;
        if !is_endorsed && self.gate.as_ref().is_some_and(|lets_in| !lets_in(peer, method)) {
            return Err(NetError::Starting);
        }
        handler(peer.clone(), body.slice_ref(request))
    }
}

fn admit(access: Access, method: &str, peer: &Peer) -> Verdict {
    match access.admits(peer.role) {
        true => Ok(()),
        false => Err(NetError::Denied(method.into())),
    }
}

fn unknown(method: &str) -> NetError {
    NetError::UnknownMethod(method.chars().take(64).collect())
}
