//! A circuit outlives its way. When its relay fails or is left, the node asks for the same circuit through another,
//! and both ends go on from where they were. Sessions and calls notice only the pause.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, time::sleep};

use super::{
    Relays,
    circuit::Circuit,
    serve::{Aim, Opening},
    terminal::{Place, Terminal},
    trunk::{Class, Trunk},
    ways::Field,
};
use crate::NetError;

/// A replica keeps a circuit for this long after its relay has died. The node may have died too, and its tasks must
/// then start again within 2 s.
const RESUME_WITHIN: Duration = Duration::from_secs(1);

/// The circuits that nodes have opened to this replica, by its nonce, each with the key that proves a [`Move`].
pub(super) type Movable = BTreeMap<u128, (Weak<Terminal>, [u8; 32])>;

/// A node's request to go on with a circuit by the way that this comes.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Move {
    nonce: u128,
    /// Greater for each later move, so that a relay cannot take the circuit back by repeating one.
    count: u64,
    proof: [u8; 32],
}

/// No frame's tag is made of the same bytes, since frames are numbered from one.
fn proof(key: &[u8; 32], count: u64) -> blake3::Hash {
    blake3::keyed_hash(key, &[0, count].map(u64::to_le_bytes).concat())
}

/// Removes a circuit from [`Movable`] when it is dropped.
struct Listed(Relays, u128);

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.0.movable.lock().remove(&self.1);
    }
}

impl Relays {
    /// Has the node's end of a circuit find another way whenever it loses one.
    pub(super) fn keep_moving(
        &self,
        circuit: &Circuit,
        goal: (SocketAddr, Class),
        (nonce, key): (u128, [u8; 32]),
    ) {
        let (this, runtime) = (self.clone(), Handle::current());
        _ = circuit.terminal.on_adrift.set(Box::new(move |terminal| {
            let this = this.clone();
            runtime.spawn(async move {
                if let Err(error) = this.move_on(&terminal, goal, (nonce, key)).await {
                    terminal.close(error);
                }
            });
        }));
    }

    async fn move_on(
        &self,
        terminal: &Arc<Terminal>,
        goal @ (replica, class): (SocketAddr, Class),
        (nonce, key): (u128, [u8; 32]),
    ) -> Result<(), NetError> {
        if self.ways().taken(goal).is_none_or(|way| !self.has_open_trunk(way, class)) {
            self.race(goal, Aim::Probe, Field::Any).await?;
        }
        let way = self.ways().taken(goal).ok_or(NetError::Closed)?;
        let count = terminal.adrift_after().ok_or(NetError::Closed)? + 1;
        tracing::debug!(%replica, ?class, %way, "moving a circuit");
        let aim = Aim::Move(Move { nonce, count, proof: proof(&key, count).into() });
        let opening = Opening::by(way, replica, aim).encode()?;
        terminal.attach((&self.trunk(way, class), way != replica), Place::Opening(opening), count)
    }

    fn has_open_trunk(&self, to: SocketAddr, class: Class) -> bool {
        self.dialled(to, class).is_some_and(|it| it.heard_count() > 0 && it.closed_at().is_none())
    }

    /// Lets the node move the circuit of which this replica has the other end.
    pub(super) fn allow_moves(&self, circuit: &Circuit, (nonce, key): (u128, [u8; 32])) {
        self.0.movable.lock().insert(nonce, (Arc::downgrade(&circuit.terminal), key));
        let (listed, runtime) = (Listed(self.clone(), nonce), Handle::current());
        _ = circuit.terminal.on_adrift.set(Box::new(move |terminal| {
            let _kept_with_the_terminal = &listed;
            let Some(move_count) = terminal.adrift_after() else { return };
            runtime.spawn(async move {
                sleep(RESUME_WITHIN).await;
                terminal.close_if_adrift(move_count);
            });
        }));
    }

    /// The replica's half of a move, which has been opened as circuit `id` of `trunk`.
    pub(super) fn accept_move(
        &self,
        request: &Move,
        trunk: (&Arc<Trunk>, bool),
        id: u64,
    ) -> Result<(), NetError> {
        let listed = self.0.movable.lock().get(&request.nonce).cloned();
        let proven = listed
            .filter(|(_, key)| request.count > 0 && proof(key, request.count) == request.proof);
        let terminal = proven.and_then(|(terminal, _)| terminal.upgrade());
        terminal.ok_or(NetError::Closed)?.attach(trunk, Place::Opened(id), request.count)
    }
}
