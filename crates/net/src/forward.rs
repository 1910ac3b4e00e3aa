//! One node makes a call for another, whose own link to the callee is down.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Access, Call, Lane, NetError, Network, Router,
    frame::{EncodedFrame, FrameKind},
    shared_bytes,
};

/// Asks a node to make a control call, once. The callee takes that node for the caller.
#[derive(Serialize, Deserialize)]
pub struct Forward {
    to: SocketAddr,
    /// The body of the request's frame.
    request: Bytes,
}

impl Call for Forward {
    const METHOD: &'static str = "net.forward";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = Result<Bytes, NetError>;
}

/// The same for a bulk call, whose reply must not hold up either node's control connections.
#[derive(Serialize, Deserialize)]
pub struct ForwardBulk(Forward);

impl Call for ForwardBulk {
    const METHOD: &'static str = "net.forward_bulk";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Forward::ACCESS;
    type Reply = <Forward as Call>::Reply;
}

impl Network {
    /// Like [`Self::call`], but by way of the node at `via`. It is for calls whose answer
    /// does not depend on which node asks. An error may be that of either link.
    pub async fn call_via<C: Call>(
        &self,
        via: SocketAddr,
        to: SocketAddr,
        request: &C,
    ) -> Result<C::Reply, NetError> {
        let request = postcard::to_stdvec(&(C::METHOD, request))?.into();
        let reply = match C::LANE {
            Lane::Control => self.call(via, &Forward { to, request }).await??,
            Lane::Bulk => self.call(via, &ForwardBulk(Forward { to, request })).await??,
        };
        Ok(shared_bytes::decode(&reply)?)
    }

    /// Lets other nodes call by way of this one, those methods that it `may_forward`. They must be
    /// ones whose callee does not go by the caller's name, since that will be this node's.
    pub fn serve_forwarding(&self, router: &mut Router, may_forward: fn(&str) -> bool) {
        let this = self.clone();
        let pass_on = move |lane, Forward { to, request }| {
            let this = this.clone();
            async move {
                if !may_forward(postcard::take_from_bytes(&request)?.0) {
                    return Err(NetError::Denied(Forward::METHOD.into()));
                }
                let frame = EncodedFrame::of_body(FrameKind::Request, request);
                this.send(to, lane, frame).await
            }
        };
        let pass_on_bulk = pass_on.clone();
        router.on_call(move |_, call: Forward| pass_on(Lane::Control, call));
        router.on_call(move |_, ForwardBulk(call)| pass_on_bulk(Lane::Bulk, call));
    }
}
