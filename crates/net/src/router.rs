//! Which handler answers which method, and who may use it.

use std::{collections::BTreeMap, sync::Arc};

use futures::{FutureExt, future::BoxFuture};

use crate::{
    Access, Call, Lane, NetError, Peer, Pipe, Receiver, Sender, Stream,
    allowance::Allowance,
    frame::{Encoded, Kind},
    hello::{self, Purpose, Verdict},
    responder, stream,
};

pub(crate) type Answer = BoxFuture<'static, Result<Encoded, NetError>>;
type CallHandler = dyn Fn(Arc<Peer>, &[u8]) -> Result<Answer, NetError> + Send + Sync;
type StreamHandler = dyn Fn(Arc<Peer>, Box<dyn Pipe>) -> BoxFuture<'static, ()> + Send + Sync;

/// The methods that a node serves.
#[derive(Default)]
pub struct Router {
    calls: BTreeMap<&'static str, (Lane, Access, Box<CallHandler>)>,
    streams: BTreeMap<&'static str, (Access, Box<StreamHandler>)>,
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
        let handler = move |peer, body: &[u8]| {
            let reply = handler(peer, postcard::from_bytes(body)?);
            Ok(reply.map(|reply| Encoded::new(Kind::Reply, &reply)).boxed())
        };
        let earlier = self.calls.insert(C::METHOD, (C::LANE, C::ACCESS, Box::new(handler)));
        assert!(earlier.is_none(), "`{}` has two handlers", C::METHOD);
    }

    /// Hands each `S` that is opened to `handler`, on the control runtime. The stream lasts as long
    /// as its two ends, which may outlive the handler.
    pub fn on_stream<S: Stream, F>(
        &mut self,
        handler: impl Fn(Arc<Peer>, Sender<S::Down>, Receiver<S::Up>) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let handler = move |peer, pipe| {
            let (sender, receiver, drive) = stream::new(pipe);
            futures::future::join(handler(peer, sender, receiver), drive).map(drop).boxed()
        };
        let earlier = self.streams.insert(S::METHOD, (S::ACCESS, Box::new(handler)));
        assert!(earlier.is_none(), "`{}` has two handlers", S::METHOD);
    }

    /// Every method so far, with its lane. A stream has none.
    pub fn methods(&self) -> Vec<(String, Option<Lane>)> {
        let calls = self.calls.iter().map(|(&method, route)| (method.into(), Some(route.0)));
        calls.chain(self.streams.keys().map(|&method| (method.into(), None))).collect()
    }

    /// Serves one connection from `peer` until it closes. For transports with a single runtime.
    pub async fn serve(self: Arc<Self>, mut pipe: impl Pipe, peer: Peer) {
        if let Ok(purpose) = self.greet(&mut pipe, &peer, Ok(())).await {
            self.serve_greeted(Box::new(pipe), peer, purpose, None).await;
        }
    }

    /// The listener's half of the preamble. `verdict` is on the peer's credential.
    pub(crate) async fn greet(
        &self,
        pipe: &mut impl Pipe,
        peer: &Peer,
        verdict: Verdict,
    ) -> Result<Purpose, NetError> {
        let purpose = hello::read(pipe).await.and_then(|purpose| {
            verdict?;
            if let Purpose::Stream { method } = &purpose {
                admit(self.streams.get(&**method).map(|(access, _)| *access), method, peer)?;
            }
            Ok(purpose)
        });
        hello::write(pipe, &purpose.as_ref().map(drop)).await?;
        purpose
    }

    pub(crate) async fn serve_greeted(
        &self,
        pipe: Box<dyn Pipe>,
        peer: Peer,
        purpose: Purpose,
        allowance: Option<Allowance>,
    ) {
        let peer = Arc::new(peer);
        match purpose {
            Purpose::ControlCalls => {
                responder::serve(self, pipe, peer, Lane::Control, allowance).await
            }
            Purpose::BulkCalls => responder::serve(self, pipe, peer, Lane::Bulk, allowance).await,
            Purpose::Stream { method } => {
                if let Some((_, handler)) = self.streams.get(&*method) {
                    handler(peer, pipe).await;
                }
            }
        }
    }

    /// Starts on the answer to an encoded request.
    pub(crate) fn answer(
        &self,
        peer: &Arc<Peer>,
        lane: Lane,
        body: &[u8],
    ) -> Result<Answer, NetError> {
        let (method, request) = postcard::take_from_bytes::<&str>(body)?;
        let route = self.calls.get(method).filter(|route| route.0 == lane);
        let (_, access, handler) = route.ok_or_else(|| unknown(method))?;
        admit(Some(*access), method, peer)?;
        handler(peer.clone(), request)
    }
}

fn admit(access: Option<Access>, method: &str, peer: &Peer) -> Verdict {
    match access.ok_or_else(|| unknown(method))?.admits(peer.role) {
        true => Ok(()),
        false => Err(NetError::Denied(method.into())),
    }
}

fn unknown(method: &str) -> NetError {
    NetError::UnknownMethod(method.chars().take(64).collect())
}
