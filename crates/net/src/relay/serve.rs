//! The accepting end of a trunk. As a relay, a node extends each circuit to its replica. As a replica, it
//! serves each like any other connection.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::{
    Relays,
    moves::Move,
    pass::{self, Claim, Pass},
    trunk::{Class, Closing, ECHO, Trunk},
    ways::{BUSY_AFTER, Way},
};
use crate::{
    NetError, Pipe, Router,
    frame::{Frame, FrameKind},
};

/// A replica does this many of one trunk's handshakes at a time. So a whole farm's arrival queues at almost
/// no cost, and a relay that stalls holds up only its own nodes.
const HANDSHAKES_AT_ONCE: usize = 4;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// The body of the frame that opens a circuit.
#[derive(Serialize, Deserialize)]
pub(super) struct Opening {
    /// The replica, unless that is the trunk's far end.
    beyond: Option<SocketAddr>,
    /// Whether a relay has passed it on.
    is_relayed: bool,
    aim: Aim,
}

/// What a circuit is for.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Aim {
    /// It only shows that the way works. A relay answers it, so that a late replica is not given more to do.
    Probe,
    /// A handshake, to get a pass.
    Handshake,
    /// Calls or a stream.
    Traffic { claim: Claim, nonce: u128 },
    /// To go on with those, by another way.
    Move(Move),
}

impl Opening {
    pub fn by(way: Way, replica: SocketAddr, aim: Aim) -> Self {
        Self { beyond: (way != replica).then_some(replica), is_relayed: false, aim }
    }

    pub fn encode(&self) -> Result<Bytes, NetError> {
        Ok(postcard::to_stdvec(self)?.into())
    }
}

struct Accepted {
    relays: Relays,
    router: Arc<Router>,
    trunk: Arc<Trunk>,
    class: Class,
    handshakes: Arc<Semaphore>,
}

impl Relays {
    /// Accepts trunks, so that this node can be a relay, and can be reached through one.
    pub fn serve(&self, router: &mut Router) {
        let relays = self.clone();
        router.trunks = Some(Box::new(move |router, class, pipe| {
            let (trunk, handshakes) = (Arc::default(), Semaphore::new(HANDSHAKES_AT_ONCE).into());
            Accepted { relays: relays.clone(), router, trunk, class, handshakes }.run(pipe).boxed()
        }));
    }
}

impl Accepted {
    async fn run(self, pipe: Box<dyn Pipe>) {
        let _closing = Closing(self.trunk.clone());
        let on_frame = |Frame { kind, id, body }| {
            if (kind, id) == (FrameKind::Ping, ECHO) {
                self.trunk.send(FrameKind::Pong, ECHO, Bytes::new());
            } else if let (FrameKind::Ping, Some(&name)) = (kind, body.first_chunk()) {
                self.relays.0.pulses.lock().add(name);
                self.trunk.send(FrameKind::Pong, 0, Bytes::new());
            } else if let Err(error) = self.open(id, &body) {
                self.trunk.refuse(id, &error);
            }
        };
        tokio::select! {
            biased;
            _ = self.trunk.carry(pipe, on_frame) => {}
            () = self.send_news(), if self.class == Class::Urgent => {}
        }
    }

    async fn send_news(&self) {
        let mut news = self.relays.0.own_news.subscribe();
        loop {
            let latest = news.borrow_and_update().clone();
            self.trunk.send(FrameKind::News, 0, latest);
            _ = news.changed().await;
        }
    }

    fn open(&self, id: u64, body: &[u8]) -> Result<(), NetError> {
        let Opening { beyond, is_relayed, aim } = postcard::from_bytes(body)?;
        let Some(replica) = beyond else { return self.accept(id, is_relayed, aim) };
        if !self.relays.may_reach(replica) {
            return Err(NetError::Unreachable("the relay knows no such replica".into()));
        }
        // The node learns from this that any delay lies beyond its relay.
        self.trunk.send(FrameKind::Pong, 0, Bytes::new());
        let onward = self.relays.trunk(replica, self.class);
        match aim {
            Aim::Probe => self.answer_probe(id, replica, onward),
            _ => {
                let opening = Opening { beyond: None, is_relayed: true, aim };
                self.trunk.extend(id, &onward, opening.encode()?)
            }
        }
    }

    /// Confirms the probe once the replica has answered on `onward`, or has shown on any trunk that it is only busy.
    fn answer_probe(
        &self,
        id: u64,
        replica: SocketAddr,
        onward: Arc<Trunk>,
    ) -> Result<(), NetError> {
        let (trunk, circuit) = (self.trunk.clone(), self.trunk.accept(id, false)?);
        let trunks = Class::ALL.map(|class| self.relays.dialled(replica, class));
        let heard_count = move || trunks.iter().flatten().map(|it| it.heard_count()).sum::<u64>();
        tokio::spawn(async move {
            let until_busy = async {
                let count_before = heard_count();
                while heard_count() == count_before {
                    sleep(BUSY_AFTER).await;
                }
            };
            tokio::select! {
                biased;
                answer = onward.round_trip() => match answer {
                    Ok(()) => circuit.confirm(0),
                    Err(error) => trunk.hang_up(id, error),
                },
                () = until_busy => circuit.confirm(0),
                // The node sends nothing, so this ends when it hangs up.
                _ = circuit.confirmation() => {}
            }
        });
        Ok(())
    }

    fn accept(&self, id: u64, is_relayed: bool, aim: Aim) -> Result<(), NetError> {
        let (prover, own_nonce) = (self.relays.0.prover.clone(), self.relays.next_nonce());
        let confirmed = || self.trunk.accept(id, is_relayed).inspect(|it| it.confirm(own_nonce));
        match aim {
            Aim::Probe => drop(confirmed()?),
            Aim::Handshake => {
                let (circuit, turns) = (confirmed()?, self.handshakes.clone());
                let waiting = self.relays.0.network.backlog().handshakes.enter();
                tokio::spawn(async move {
                    let _turn = turns.acquire().await;
                    drop(waiting);
                    timeout(HANDSHAKE_TIMEOUT, Pass::issue(&*prover, circuit)).await
                });
            }
            Aim::Traffic { claim, nonce } => {
                let (who, secret) = claim.examine(&*prover)?;
                let (circuit, keys) = (confirmed()?, pass::keys(&secret, [nonce, own_nonce]));
                self.relays.allow_moves(&circuit, (own_nonce, keys[0]));
                let (pipe, peer) = pass::admit(&*prover, who, circuit, keys)?;
                tokio::spawn(self.router.clone().serve(pipe, peer));
            }
            Aim::Move(request) => {
                self.relays.accept_move(&request, (&self.trunk, is_relayed), id)?
            }
        }
        Ok(())
    }
}
