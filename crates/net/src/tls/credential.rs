//! A credential: the certificate and key of a node or a person, and the authority that they trust.

use std::{path::Path, sync::Arc, time::Duration};

use parking_lot::RwLock;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, WebPkiClientVerifier},
    time_provider::TimeProvider,
    version::TLS13,
};

use super::{Certified, Identity, Revocations};
use crate::{NetError, Peer};

pub(super) const NODE_DNS_NAME: &str = "node.kiln";

/// A credential or an authority that cannot be made or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum CredentialError {
    #[error("cannot read the credential {path}: {error}")]
    Unreadable { path: String, error: std::io::Error },
    #[error("the credential is damaged ({0}); ask for a new one")]
    Damaged(String),
    #[error(
        "`{0}` cannot be a name; use 1 to 64 letters, digits and `-_.@`, beginning with a letter or digit"
    )]
    BadName(String),
}

pub(super) fn damaged(error: impl ToString) -> CredentialError {
    CredentialError::Damaged(error.to_string())
}

/// One PEM file: the authority's certificate, the holder's, the invitation's if the holder joined
/// by one, and the holder's key. Clones share their revocations, and are renewed together.
#[derive(Clone)]
pub struct Credential {
    pem: String,
    own: Arc<Certified>,
    /// The subject of the authority's certificate.
    authority: Arc<[u8]>,
    cluster_id: u64,
    configs: Arc<RwLock<(Arc<ClientConfig>, Arc<ServerConfig>)>>,
    revocations: Revocations,
}

impl Credential {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        let unreadable =
            |error| CredentialError::Unreadable { path: path.display().to_string(), error };
        Self::from_pem(&std::fs::read_to_string(path).map_err(unreadable)?)
    }

    /// Reads what [`Self::pem`] gave.
    pub fn from_pem(pem: &str) -> Result<Self, CredentialError> {
        let certificates: Result<Vec<_>, _> =
            CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
        let mut chain = certificates.map_err(damaged)?;
        if chain.len() < 2 {
            return Err(damaged("it should hold two certificates"));
        }
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(damaged)?;
        let mut roots = RootCertStore::empty();
        roots.add(chain.remove(0)).map_err(damaged)?;
        let key_end = roots.roots[0].subject_public_key_info.last_chunk();
        let cluster_id = key_end.map_or(0, |&bytes| u64::from_be_bytes(bytes));
        let (authority, roots) = (Arc::<[u8]>::from(&*roots.roots[0].subject), Arc::new(roots));
        let own = certified(&chain, &authority).ok_or_else(|| damaged("it names nobody"))?.into();
        let client = client_config(roots.clone(), chain.clone(), key.clone_key());
        let configs = (client.map_err(damaged)?.into(), server_config(roots, chain, key)?.into());
        let (configs, revocations) = (Arc::new(configs.into()), Revocations::default());
        Ok(Self { pem: pem.into(), own, authority, cluster_id, configs, revocations })
    }

    /// The file's text, which is a secret.
    pub fn pem(&self) -> &str {
        &self.pem
    }

    /// Whom it was issued to.
    pub fn holder(&self) -> &Peer {
        &self.own.identity.holder
    }

    /// Tells its cluster from others. It is part of the authority's public key.
    pub fn cluster_id(&self) -> u64 {
        self.cluster_id
    }

    /// What its certificate says.
    pub fn certified(&self) -> &Certified {
        &self.own
    }

    /// The revocation list that is applied to connections made or accepted with this credential.
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// A credential with the same key, and the certificates from
    /// [`Authority::renew`](super::Authority::renew).
    pub fn renewed(&self, certificates_pem: &str) -> Result<Self, CredentialError> {
        let authority = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).ok();
        let renewed = Self::from_pem(&[certificates_pem, split_key(&self.pem)?.1].concat())?;
        if authority(&renewed.pem) != authority(&self.pem) || renewed.holder() != self.holder() {
            return Err(damaged("its renewal is for another holder or cluster"));
        }
        Ok(renewed)
    }

    /// Makes and accepts later connections with `renewed`'s certificate.
    pub fn switch_to(&self, renewed: &Self) {
        let configs = renewed.configs.read().clone();
        *self.configs.write() = configs;
    }

    pub(super) fn client(&self) -> Arc<ClientConfig> {
        self.configs.read().0.clone()
    }

    pub(super) fn server(&self) -> Arc<ServerConfig> {
        self.configs.read().1.clone()
    }

    /// The identity and key of the peer of a connection that was made or accepted with this
    /// credential.
    pub(super) fn peer_certificate(
        &self,
        tls: &rustls::CommonState,
    ) -> Result<Certified, NetError> {
        let found = tls.peer_certificates().and_then(|chain| certified(chain, &self.authority));
        found.ok_or_else(|| NetError::Untrusted("the certificate names nobody".into()))
    }
}

fn certified(chain: &[CertificateDer], authority: &[u8]) -> Option<Certified> {
    let key_info = webpki::EndEntityCert::try_from(chain.first()?).ok()?.subject_public_key_info();
    Some(Certified {
        identity: Identity::of_chain(chain, authority)?,
        key: *key_info.last_chunk()?,
    })
}

/// The certificates of a PEM file, and its key.
pub(super) fn split_key(pem: &str) -> Result<(&str, &str), CredentialError> {
    let key_at = pem.find("-----BEGIN PRIVATE KEY").ok_or_else(|| damaged("it has no key"))?;
    Ok(pem.split_at(key_at))
}

pub(super) fn random<const N: usize>() -> Result<[u8; N], CredentialError> {
    let mut bytes = [0; N];
    provider().secure_random.fill(&mut bytes).or(Err(damaged("the system has no randomness")))?;
    Ok(bytes)
}

/// TLS checks certificates at one fixed moment in the past. Expiry is checked after the handshake,
/// where a refusal can say why, and a resumed session cannot skip it.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000)))
    }
}

/// One suite and one group, so that a handshake computes no key share in vain.
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites =
        vec![rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    provider.kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
    Arc::new(provider)
}

fn client_config(
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<ClientConfig, rustls::Error> {
    let mut config = ClientConfig::builder_with_details(provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)?;
    config.resumption = Resumption::disabled();
    Ok(config)
}

fn server_config(
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<ServerConfig, CredentialError> {
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider()).build();
    let mut config = ServerConfig::builder_with_details(provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&TLS13])
        .map_err(damaged)?
        .with_client_cert_verifier(verifier.map_err(damaged)?)
        .with_single_cert(chain, key)
        .map_err(damaged)?;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}
