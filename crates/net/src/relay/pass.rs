//! A *pass* lets a node prove who it is to one replica, through any relay and with no handshake.
//!
//! The two shake hands once, with TLS inside a circuit. The replica then gives the node a secret, which is a
//! keyed hash of what the node's certificate said. So the replica stores nothing, and passes outlast its
//! restarts. Each later circuit names that identity, and both ends derive its keys from the secret and a nonce
//! of each. They check the other's identity for revocation and expiry as they would after a handshake.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::circuit::Circuit;
use crate::{Identity, NetError, Peer, Pipe, Role, hello};

/// A node's means to prove who it is, and to judge others. In production it is a [`crate::Credential`].
#[async_trait::async_trait]
pub trait Prover: Send + Sync + 'static {
    /// Only this node knows it, and it is the same after a restart.
    fn secret(&self) -> [u8; 32];

    /// Returns a private pipe within `pipe`, and who is at its far end.
    async fn shake_hands(
        &self,
        pipe: Box<dyn Pipe>,
        is_dialler: bool,
    ) -> Result<(Box<dyn Pipe>, Identity), NetError>;

    /// Fails if `who` is revoked or has expired. Otherwise `pipe` will break when they are revoked.
    fn guard(&self, who: &Identity, pipe: Box<dyn Pipe>) -> Result<Box<dyn Pipe>, NetError>;
}

/// What a node shows when it opens a circuit. It is no secret, and proves nothing.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Claim {
    /// The node's [`Identity`], as the replica encoded it.
    identity: Bytes,
    /// Shows at once if the replica has another key now.
    check: [u8; 8],
}

pub(super) struct Pass {
    pub claim: Claim,
    secret: [u8; 32],
    replica: Identity,
}

impl Pass {
    /// The node's half of the handshake.
    pub async fn fetch(prover: &dyn Prover, circuit: Circuit) -> Result<Self, NetError> {
        let (pipe, replica) = prover.shake_hands(Box::new(circuit), true).await?;
        let mut pipe = prover.guard(&replica, pipe).map_err(distrust)?;
        let (identity, secret) = hello::read::<Result<_, NetError>>(&mut pipe).await??;
        Ok(Self { claim: Claim { identity, check: check_of(&secret) }, secret, replica })
    }

    /// The replica's half.
    pub async fn issue(prover: &dyn Prover, circuit: Circuit) -> Result<(), NetError> {
        let (mut pipe, who) = prover.shake_hands(Box::new(circuit), false).await?;
        let identity = Bytes::from(postcard::to_stdvec(&who)?);
        let secret = secret_for(prover, &identity);
        let verdict = match who.holder.role {
            Role::Node => prover.guard(&who, Box::new(tokio::io::empty())).map(drop),
            _ => Err(NetError::Denied("relays".into())),
        };
        hello::write(&mut pipe, &verdict.map(|()| (identity, secret))).await
    }

    /// See [`keys`].
    pub fn keys(&self, nonces: [u128; 2]) -> [[u8; 32]; 2] {
        keys(&self.secret, nonces)
    }

    /// Makes the node's end of a circuit that was opened with this pass.
    pub fn secure(
        &self,
        prover: &dyn Prover,
        circuit: Circuit,
        [up, down]: [[u8; 32]; 2],
    ) -> Result<Box<dyn Pipe>, NetError> {
        prover.guard(&self.replica, Box::new(circuit.with_keys(up, down))).map_err(distrust)
    }
}

impl Claim {
    /// Who the node says that it is, and the secret that it has if so.
    pub fn examine(&self, prover: &dyn Prover) -> Result<(Identity, [u8; 32]), NetError> {
        let secret = secret_for(prover, &self.identity);
        if self.check != check_of(&secret) {
            return Err(NetError::Untrusted("the pass is another node's".into()));
        }
        let who = postcard::from_bytes(&self.identity)?;
        prover.guard(&who, Box::new(tokio::io::empty()))?;
        Ok((who, secret))
    }
}

/// Makes the replica's end of a circuit. Nothing can be read from it unless its sender has the same keys.
pub(super) fn admit(
    prover: &dyn Prover,
    who: Identity,
    circuit: Circuit,
    [up, down]: [[u8; 32]; 2],
) -> Result<(Box<dyn Pipe>, Peer), NetError> {
    Ok((prover.guard(&who, Box::new(circuit.with_keys(down, up)))?, who.holder))
}

fn secret_for(prover: &dyn Prover, identity: &[u8]) -> [u8; 32] {
    blake3::keyed_hash(&prover.secret(), identity).into()
}

fn check_of(secret: &[u8; 32]) -> [u8; 8] {
    *blake3::keyed_hash(secret, b"check").as_bytes().first_chunk().expect("a hash is longer")
}

/// The keys for what the node sends, and for what the replica does. `nonces` has the node's first.
pub(super) fn keys(secret: &[u8; 32], nonces: [u128; 2]) -> [[u8; 32]; 2] {
    let nonces = nonces.map(u128::to_le_bytes).concat();
    [0, 1].map(|side| blake3::keyed_hash(secret, &[&nonces[..], &[side]].concat()).into())
}

/// Passed on as it is, the error would seem to be about this side's credential.
fn distrust(error: NetError) -> NetError {
    NetError::Untrusted(error.to_string())
}

#[tokio::test]
async fn only_a_node_gets_a_pass_and_only_its_issuer_accepts_it() {
    use std::sync::Arc;

    use super::trunk::Trunk;

    let authority = crate::Authority::generate().unwrap();
    let [replica, other] = ["replica", "other"].map(|it| authority.issue(it, Role::Node).unwrap());
    for role in [Role::Node, Role::Operator] {
        let (trunks, (near, far)) = (<[Arc<Trunk>; 2]>::default(), tokio::io::duplex(1 << 16));
        let [ours, theirs] = trunks.each_ref().map(|it| it.accept(1, true).unwrap());
        let holder = authority.issue("holder", role).unwrap();
        let shake =
            futures::future::join(Pass::fetch(&holder, ours), Pass::issue(&replica, theirs));
        let fetched = tokio::select! {
            (fetched, _) = shake => fetched,
            error = trunks[0].carry(Box::new(near), drop) => panic!("{error}"),
            error = trunks[1].carry(Box::new(far), drop) => panic!("{error}"),
        };
        let name_at = |at| {
            fetched.as_ref().map_err(NetError::clone)?.claim.examine(at).map(|it| it.0.holder.name)
        };
        match role {
            Role::Node => {
                assert!(name_at(&replica).unwrap() == "holder" && name_at(&other).is_err())
            }
            _ => assert_eq!(name_at(&replica), Err(NetError::Denied("relays".into()))),
        }
    }
}
