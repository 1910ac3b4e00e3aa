//! A credential's part in [relays](crate::Relays): TLS inside a circuit, and the checks that follow a handshake.

use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::{Credential, Identity, turns};
use crate::{NetError, Pipe, Prover};

#[async_trait::async_trait]
impl Prover for Credential {
    fn secret(&self) -> [u8; 32] {
        self.pass_secret
    }

    async fn shake_hands(
        &self,
        pipe: Box<dyn Pipe>,
        is_dialler: bool,
    ) -> Result<(Box<dyn Pipe>, Identity), NetError> {
        let pipe: TlsStream<_> = match is_dialler {
            true => {
                TlsConnector::from(self.client()).connect(turns::name_of(None), pipe).await?.into()
            }
            false => TlsAcceptor::from(self.server()).accept(pipe).await?.into(),
        };
        let who = self.peer_certificate(pipe.get_ref().1)?.identity;
        Ok((Box::new(pipe), who))
    }

    fn guard(&self, who: &Identity, pipe: Box<dyn Pipe>) -> Result<Box<dyn Pipe>, NetError> {
        Ok(self.revocations().admit(who)?.guard(pipe))
    }
}
