//! The production transport: mutual TLS 1.3 over TCP.

mod credential;
mod listener;
mod socket;

use std::{net::SocketAddr, sync::Arc};

pub use credential::{Authority, Credential, CredentialError};
use futures::future::BoxFuture;
pub use listener::{Listener, Server};
use rustls::pki_types::ServerName;
use tokio::runtime::Handle;
use tokio_rustls::TlsConnector;

use crate::{Lane, NetError, Network, Pipe, Transport};

/// Where each lane's connections and handlers run.
#[derive(Clone)]
pub struct Runtimes {
    /// For control calls and streams.
    pub control: Handle,
    /// For bulk calls, and for the handshakes of incoming connections.
    pub bulk: Handle,
}

impl Runtimes {
    /// Everything on the runtime that the caller is in.
    pub fn current() -> Self {
        Self { control: Handle::current(), bulk: Handle::current() }
    }

    fn of(&self, lane: Lane) -> &Handle {
        match lane {
            Lane::Control => &self.control,
            Lane::Bulk => &self.bulk,
        }
    }
}

/// Dials nodes, and accepts no listener but a node of the credential's cluster.
pub struct Tls {
    connector: TlsConnector,
    runtimes: Runtimes,
}

impl Tls {
    /// A network whose connections are made with `credential`.
    pub fn network(credential: &Credential, runtimes: Runtimes) -> Network {
        Network::new(Arc::new(Self { connector: credential.client.clone().into(), runtimes }))
    }
}

#[async_trait::async_trait]
impl Transport for Tls {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        let name = ServerName::try_from(credential::NODE_DNS_NAME).expect("it is a DNS name");
        Ok(Box::new(self.connector.connect(name, socket::connect(to).await?).await?))
    }

    fn spawn(&self, lane: Lane, task: BoxFuture<'static, ()>) {
        self.runtimes.of(lane).spawn(task);
    }
}
