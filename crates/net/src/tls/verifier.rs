//! Checks the signatures in a peer's certificates.
//!
//! An operator's certificate is no authority's by the rules of X.509. So a [sponsored](super::pool)
//! chain is checked as two ordinary ones: the operator's against the cluster's authority, and the rest
//! against the operator's.

use std::sync::Arc;

use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::CryptoProvider,
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        ParsedCertificate, WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
};

#[derive(Debug)]
pub(super) struct ChainVerifier {
    roots: Arc<RootCertStore>,
    provider: Arc<CryptoProvider>,
    ordinary: Arc<dyn ClientCertVerifier>,
}

impl ChainVerifier {
    pub(super) fn new(
        roots: Arc<RootCertStore>,
        provider: Arc<CryptoProvider>,
    ) -> Result<Self, Error> {
        let ordinary = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let ordinary = ordinary.build().map_err(|error| Error::General(error.to_string()))?;
        Ok(Self { roots, provider, ordinary })
    }

    /// A verifier that trusts only `sponsor`, provided that the authority itself has certified that.
    fn under(&self, sponsor: &CertificateDer, now: UnixTime) -> Result<Self, Error> {
        self.ordinary.verify_client_cert(sponsor, &[], now)?;
        let mut roots = RootCertStore::empty();
        roots.add(sponsor.clone())?;
        Self::new(roots.into(), self.provider.clone())
    }
}

/// Both ends check the handshake's own signature in the ordinary way.
macro_rules! ordinary_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            own: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.ordinary.verify_tls12_signature(message, own, signed)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            own: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.ordinary.verify_tls13_signature(message, own, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.ordinary.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for ChainVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.ordinary.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        match rest {
            [_, sponsor] => self.under(sponsor, now)?.verify_client_cert(own, &rest[..1], now),
            _ => self.ordinary.verify_client_cert(own, rest, now),
        }
    }

    ordinary_signatures!();
}

impl ServerCertVerifier for ChainVerifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        // The name that was asked for says only which line the handshake waits in.
        let name = &super::turns::name_of(None);
        if let [_, sponsor] = rest {
            return self.under(sponsor, now)?.verify_server_cert(own, &rest[..1], name, &[], now);
        }
        let own = ParsedCertificate::try_from(own)?;
        let algorithms = self.provider.signature_verification_algorithms.all;
        verify_server_cert_signed_by_trust_anchor(&own, &self.roots, rest, now, algorithms)?;
        verify_server_name(&own, name).map(|()| ServerCertVerified::assertion())
    }

    ordinary_signatures!();
}
