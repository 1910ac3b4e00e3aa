//! Decides whose handshake is next, when connections come faster than they can be let in.
//!
//! If thousands of handshakes shared the processor, all would be late, their diallers would give up
//! and dial again, and none would ever finish. So only a few are begun at a time, and the rest wait in
//! line at almost no cost. The dialler names its line in its first packet, before any cryptography.

use std::{io, sync::Arc, time::Duration};

use rustls::pki_types::ServerName;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

use super::{
    credential::NODE_DNS_NAME,
    notices::{WAIT, WAIT_EVERY},
};
use crate::{NetError, Precedence};

const FIRST_WAIT_AFTER: Duration = Duration::from_millis(250);
/// How many of a line's handshakes may wait in the bulk runtime's queue. So they begin only as fast as
/// that gets through its work.
const TURNS_PER_LINE: usize = 32;
const MAX_WAITING: usize = 32_768;

/// The name that a dialler asks for, in TLS's server name indication, says which line it joins.
const NAMES: [(Precedence, &str); 6] = [
    (Precedence::Replica, "replica.node.kiln"),
    (Precedence::Person, "person.node.kiln"),
    (Precedence::Node, "call.node.kiln"),
    (Precedence::Express, "express.node.kiln"),
    (Precedence::BusySession, "busy.node.kiln"),
    (Precedence::IdleSession, "idle.node.kiln"),
];

/// A dialler that names no line waits in that of people, and is sent nothing but TLS.
pub(super) fn name_of(precedence: Option<Precedence>) -> ServerName<'static> {
    let named = NAMES.iter().find(|it| Some(it.0) == precedence);
    ServerName::try_from(named.map_or(NODE_DNS_NAME, |it| it.1)).expect("it is a DNS name")
}

pub(super) fn precedence_of(name: Option<&str>) -> Option<Precedence> {
    NAMES.iter().find(|it| Some(it.1) == name).map(|it| it.0)
}

/// The lines get equal turns, so that a flood in one only slows the others.
pub(super) struct Lines {
    people: Arc<Semaphore>,
    nodes: Arc<Semaphore>,
    express: Arc<Semaphore>,
    sessions: Arc<Semaphore>,
    /// Only one idle session at a time joins the sessions' line, so the busy ones pass all the rest.
    idle_sessions: Semaphore,
    places: Semaphore,
}

impl Lines {
    pub(super) fn new() -> Self {
        let [people, nodes, express, sessions] =
            [(); 4].map(|()| Semaphore::new(TURNS_PER_LINE).into());
        let (idle_sessions, places) = (Semaphore::new(1), Semaphore::new(MAX_WAITING));
        Self { people, nodes, express, sessions, idle_sessions, places }
    }

    /// Waits until the handshake on `socket` may begin. Hold the turn only while computing its answer,
    /// so that a dialler who goes silent holds up nobody.
    pub(super) async fn turn(
        &self,
        socket: &mut TcpStream,
        named: Option<Precedence>,
    ) -> Result<Option<OwnedSemaphorePermit>, NetError> {
        let precedence = named.unwrap_or(Precedence::Person);
        let line = match precedence {
            Precedence::Replica => return Ok(None),
            Precedence::Person => &self.people,
            Precedence::Node => &self.nodes,
            Precedence::Express => &self.express,
            Precedence::BusySession | Precedence::IdleSession => &self.sessions,
        };
        let _place = self.places.try_acquire().or(Err(NetError::Overloaded))?;
        let turn = async {
            let _behind_busy = match precedence {
                Precedence::IdleSession => self.idle_sessions.acquire().await.ok(),
                _ => None,
            };
            line.clone().acquire_owned().await.ok()
        };
        tokio::select! {
            biased;
            _ = until_gone(socket, named.is_some()) => Err(NetError::Closed),
            turn = turn => Ok(turn),
        }
    }
}

/// A dialler has nothing to send until it is answered, so whatever can be read is its hanging up.
async fn until_gone(socket: &mut TcpStream, takes_notices: bool) -> io::Result<usize> {
    let (mut pause, mut byte) = (FIRST_WAIT_AFTER, [0]);
    loop {
        tokio::select! {
            biased;
            read = socket.peek(&mut byte) => return read,
            () = sleep(pause), if takes_notices => socket.write_all(&WAIT).await?,
        }
        pause = WAIT_EVERY;
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream::FuturesUnordered};
    use tokio::{io::AsyncReadExt, net::TcpListener};

    use super::*;

    async fn connection() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind(("127.0.0.1", 0)).await.unwrap();
        let dialler = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (dialler, listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn busy_sessions_pass_idle_ones_and_no_other_line_waits_for_either() {
        use Precedence::*;
        let lines = &Lines::new();
        let taken = lines.sessions.acquire_many(TURNS_PER_LINE as u32).await.unwrap();
        let (mut turns, mut diallers) = (FuturesUnordered::new(), Vec::new());
        let sessions = [[IdleSession; 3], [BusySession; 3]].concat();
        for precedence in sessions.into_iter().chain([Replica, Person, Node]) {
            let (dialler, mut socket) = connection().await;
            diallers.push(dialler);
            turns.push(async move {
                lines.turn(&mut socket, Some(precedence)).await.map(|_| precedence)
            });
        }
        for _ in 0..3 {
            assert!(matches!(turns.next().await, Some(Ok(Replica | Person | Node))));
        }
        let mut notice = [1; WAIT.len()];
        tokio::select! {
            early = turns.next() => panic!("{early:?}"),
            _ = diallers[0].read_exact(&mut notice) => assert_eq!(notice, WAIT),
        }
        drop(diallers.remove(1));
        assert_eq!(turns.next().await, Some(Err(NetError::Closed)));

        taken.forget();
        lines.sessions.add_permits(1);
        let order = turns.map(Result::unwrap).collect::<Vec<_>>().await;
        assert_eq!(order, [IdleSession, BusySession, BusySession, BusySession, IdleSession]);
    }
}
