//! Sends short reads of large blobs through a caching proxy, which a few dozen nodes share.
//!
//! A task reads a little from each of many holders, and a connection to one costs more than its
//! reply does. Through a proxy, all of those reads take one call on one connection. The proxy is
//! only a shortcut: the reader verifies what it receives, and asks the holders for anything that
//! the proxy does not supply.

use std::{net::SocketAddr, sync::Arc};

use futures::channel::oneshot;
use kiln_net::express::PerClass;
use kiln_types::PackId;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Cluster;
use crate::wire::{FetchByProxy, MAX_RANGE_PROOFS, Proxied, ProxyItem, ProxyRequest};

type UnsentRequest = (ProxyRequest, oneshot::Sender<Proxied>);

pub(super) struct ProxyClient {
    /// A client has none, and nor has a node of a small cluster.
    address: watch::Receiver<Option<SocketAddr>>,
    /// The requests that the next call will carry.
    unsent: PerClass<Mutex<Vec<UnsentRequest>>>,
}

impl ProxyClient {
    pub fn new(address: watch::Receiver<Option<SocketAddr>>) -> Self {
        Self { address, unsent: PerClass::default() }
    }
}

impl Cluster {
    /// This node's proxy, unless it has recently failed or been slow.
    pub fn proxy(&self) -> Option<SocketAddr> {
        let proxy = *self.proxy.address.borrow();
        proxy.filter(|&proxy| Some(proxy) != self.address && !self.is_suspect(proxy))
    }

    /// The proxy's answer, which is not verified. Requests that are made together share a call.
    pub fn ask_proxy(
        self: &Arc<Self>,
        proxy: SocketAddr,
        pack: PackId,
        piece: ProxyItem,
    ) -> impl Future<Output = Option<Proxied>> + use<> {
        let request = ProxyRequest { pack, holders: self.holders(pack), piece };
        let (reply, answer) = oneshot::channel();
        let mut unsent = self.proxy.unsent.current().lock();
        if unsent.is_empty() {
            self.runtime().spawn(self.clone().send_to_proxy(proxy));
        }
        unsent.push((request, reply));
        async { answer.await.ok() }
    }

    async fn send_to_proxy(self: Arc<Self>, proxy: SocketAddr) {
        tokio::task::yield_now().await;
        let mut unsent = std::mem::take(&mut *self.proxy.unsent.current().lock()).into_iter();
        let mut calls = Vec::new();
        while unsent.len() > 0 {
            calls.push(self.call_proxy(proxy, unsent.by_ref().take(MAX_RANGE_PROOFS).collect()));
        }
        futures::future::join_all(calls).await;
    }

    async fn call_proxy(&self, proxy: SocketAddr, batch: Vec<UnsentRequest>) {
        let (requests, replies): (_, Vec<_>) = batch.into_iter().unzip();
        let answers = self.try_proxy(proxy, &FetchByProxy(requests)).await.unwrap_or_default();
        for (reply, answer) in replies.into_iter().zip(answers) {
            if let Some(answer) = answer {
                _ = reply.send(answer);
            }
        }
    }
}
