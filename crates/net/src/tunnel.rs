//! One node carries a stream's bytes for another, whose own link to the far end is down.
//!
//! The two ends shake hands with each other inside the tunnel. So the node between can neither read
//! the stream nor speak for either, and the far end knows who has opened it.

use std::{net::SocketAddr, sync::Arc};

use futures::FutureExt;
use tokio::{
    io::{copy, split},
    sync::Semaphore,
};

use crate::{
    NetError, Network, Pipe, Precedence, Receiver, Router, Sender, Stream, Transport,
    hello::{self, Purpose},
};

/// A node carries no more than this at once. Each takes two descriptors.
const MAX_TUNNELS: usize = 128;

/// Makes every connection by way of the node at `via`.
struct Tunnelled {
    transport: Arc<dyn Transport>,
    via: SocketAddr,
}

#[async_trait::async_trait]
impl Transport for Tunnelled {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        self.connect_as(to, Precedence::Node).await
    }

    async fn connect_as(
        &self,
        to: SocketAddr,
        precedence: Precedence,
    ) -> Result<Box<dyn Pipe>, NetError> {
        let mut pipe = self.transport.connect_as(self.via, precedence).await?;
        hello::write(&mut pipe, &Purpose::Tunnel { to }).await?;
        hello::verdict(&mut pipe).await?;
        self.transport.connect_inside(pipe).await
    }
}

impl Network {
    /// Like [`Self::open`], but by way of the node at `via`. An error may be that of either link.
    pub async fn open_via<S: Stream>(
        &self,
        via: SocketAddr,
        to: SocketAddr,
    ) -> Result<(Sender<S::Up>, Receiver<S::Down>), NetError> {
        let tunnelled = Tunnelled { transport: self.transport.clone(), via };
        Self::new(Arc::new(tunnelled)).open::<S>(to).await
    }

    /// Lets other nodes open streams by way of this one, to those addresses that it `may_reach`.
    pub fn serve_tunnels(
        &self,
        router: &mut Router,
        may_reach: impl Fn(SocketAddr) -> bool + Send + Sync + 'static,
    ) {
        let (transport, room) = (self.transport.clone(), Arc::new(Semaphore::new(MAX_TUNNELS)));
        router.tunnels = Some(Box::new(move |peer, to, near| {
            let permit = room.clone().try_acquire_owned().ok().filter(|_| may_reach(to));
            let transport = transport.clone();
            let carry = async move {
                let _permit = permit?;
                let mut far = split(transport.connect_for(&peer, to).await.ok()?);
                let mut near = split(near);
                tokio::select! {
                    biased;
                    ended = copy(&mut near.0, &mut far.1) => ended.ok(),
                    ended = copy(&mut far.0, &mut near.1) => ended.ok(),
                }
            };
            carry.map(drop).boxed()
        }));
    }
}
