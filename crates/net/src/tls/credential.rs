//! A credential: the certificate and key of a node or a person, and the authority that they trust.

use std::{path::Path, sync::Arc, time::Duration};

use parking_lot::RwLock;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, danger::ClientCertVerifier},
    time_provider::TimeProvider,
    version::TLS13,
};

use super::{Certified, Identity, Revocations, verifier::ChainVerifier};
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
    #[error("this credential was altered, or the cluster's authority did not sign it")]
    NotSigned,
    #[error("a token cannot be renewed; make a new one with `kiln cluster invite`")]
    IsToken,
    #[error("a node of a pool cannot be renewed; have its machine join again, in an empty folder")]
    IsInPool,
    #[error(
        "the cluster's authority did not make this pool's token; run `kiln cluster add-pool` in the \
         folder that has authority.pem, and join with the new token in an empty folder"
    )]
    PoolNotAllowed,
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
    /// See [`Prover::secret`](crate::Prover::secret).
    pub(super) pass_secret: [u8; 32],
    pub(super) trusts_expired_nodes: bool,
}

impl Credential {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        let unreadable =
            |error| CredentialError::Unreadable { path: path.display().to_string(), error };
        let bytes = std::fs::read(path).map_err(unreadable)?;
        Self::from_pem(kiln_types::saved_text(&bytes).map_err(unreadable)?)
    }

    /// Reads what [`Self::pem`] gave.
    pub fn from_pem(pem: &str) -> Result<Self, CredentialError> {
        let (chain, roots) = (chain_of(pem)?, roots_of(pem)?);
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(damaged)?;
        let key_end = roots.roots[0].subject_public_key_info.last_chunk();
        let cluster_id = key_end.map_or(0, |&bytes| u64::from_be_bytes(bytes));
        let authority = Arc::<[u8]>::from(&*roots.roots[0].subject);
        let own = match (certified(&chain, &authority), &chain[..]) {
            (Some(own), _) => own.into(),
            (None, [_, _pool, _sponsor]) => return Err(CredentialError::PoolNotAllowed),
            (None, _) => return Err(damaged("it names nobody")),
        };
        let pass_secret = blake3::derive_key("kiln 2027-01 passes for relays", key.secret_der());
        let client = client_config(roots.clone(), chain.clone(), key.clone_key());
        let configs = (client.map_err(damaged)?.into(), server_config(roots, chain, key)?.into());
        let (configs, revocations) = (Arc::new(configs.into()), Revocations::default());
        Ok(Self {
            pem: pem.into(),
            own,
            authority,
            cluster_id,
            configs,
            revocations,
            pass_secret,
            trusts_expired_nodes: false,
        })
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

    /// What its certificate says. Whoever has the file can edit that, so see [`Self::verify`].
    pub fn identity(&self) -> &Identity {
        &self.own.identity
    }

    /// Fails unless the authority that the file itself trusts has signed its certificate.
    pub fn verify(&self) -> Result<(), CredentialError> {
        self.verified_by(&self.pem).map(drop)
    }

    /// Checks the certificate as a node does in a handshake, against the first one in `authority_pem`.
    pub(super) fn verified_by(&self, authority_pem: &str) -> Result<Certified, CredentialError> {
        let (chain, roots) = (chain_of(&self.pem)?, roots_of(authority_pem)?);
        let verifier = client_verifier(roots.clone())?;
        let verdict = verifier.verify_client_cert(&chain[0], &chain[1..], FixedTime::NOW);
        let certified = verdict.ok().and_then(|_| certified(&chain, &roots.roots[0].subject));
        certified.ok_or(CredentialError::NotSigned)
    }

    /// The revocation list that is applied to connections made or accepted with this credential.
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// The same, but it dials even a node whose credential has expired. That is for renewing it.
    pub fn trusting_expired_nodes(&self) -> Self {
        Self { trusts_expired_nodes: true, ..self.clone() }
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

/// The certificates that follow the authority's. There is at least one.
fn chain_of(pem: &str) -> Result<Vec<CertificateDer<'static>>, CredentialError> {
    let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).skip(1).collect();
    let chain = Some(chain.map_err(damaged)?).filter(|chain| !chain.is_empty());
    chain.ok_or_else(|| damaged("it should hold two certificates"))
}

/// Trusts only the first certificate in `pem`.
fn roots_of(pem: &str) -> Result<Arc<RootCertStore>, CredentialError> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(pem.as_bytes()).map_err(damaged)?).map_err(damaged)?;
    Ok(roots.into())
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

impl FixedTime {
    const NOW: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000));
}

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::NOW)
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
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ChainVerifier::new(roots, provider())?))
        .with_client_auth_cert(chain, key)?;
    config.resumption = Resumption::disabled();
    config.alpn_protocols = vec![crate::hello::PROTOCOL.into()];
    Ok(config)
}

fn client_verifier(
    roots: Arc<RootCertStore>,
) -> Result<Arc<dyn ClientCertVerifier>, CredentialError> {
    Ok(Arc::new(ChainVerifier::new(roots, provider()).map_err(damaged)?))
}

fn server_config(
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<ServerConfig, CredentialError> {
    let mut config = ServerConfig::builder_with_details(provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&TLS13])
        .map_err(damaged)?
        .with_client_cert_verifier(client_verifier(roots)?)
        .with_single_cert(chain, key)
        .map_err(damaged)?;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.alpn_protocols = vec![crate::hello::PROTOCOL.into()];
    Ok(config)
}
