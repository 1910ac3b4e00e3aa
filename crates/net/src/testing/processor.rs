//! A processor's time, on a paused clock. With it a test can overload a farm, and get the same result each time.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    io::{
        AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, copy_bidirectional, split,
    },
    time::{Instant, sleep},
};

/// All that has come meanwhile is read at once, as from a socket, up to this much.
const PACKET_BYTES: usize = 64 << 10;

/// What a processor spends at its end of a connection.
#[derive(Clone, Copy, Default)]
pub struct Costs {
    /// On opening it, or on a pass.
    pub handshake: Duration,
    /// On each read or write, whatever its size.
    pub packet: Duration,
    /// On each byte of those.
    pub byte: Duration,
    /// How long everything waits behind other work, besides.
    pub backlog: Duration,
}

/// It does one thing at a time, in the order in which they come. Handshakes first wait in a line, as they do at a
/// node's port. Several endpoints may share one.
#[derive(Clone, Default)]
pub struct Processor(Arc<Mutex<State>>, Arc<tokio::sync::Mutex<()>>);

#[derive(Default)]
struct State {
    costs: Costs,
    busy_until: Option<Instant>,
    handshake_count: usize,
    byte_count: usize,
}

impl Processor {
    /// Everything is free until this is called.
    pub fn set_costs(&self, costs: Costs) {
        self.0.lock().costs = costs;
    }

    /// How many handshakes it has been given since the last call, and how many bytes.
    pub fn take_counts(&self) -> (usize, usize) {
        let state = &mut *self.0.lock();
        (std::mem::take(&mut state.handshake_count), std::mem::take(&mut state.byte_count))
    }

    pub(super) async fn shake_hands(&self) {
        let turn = self.1.lock().await;
        self.0.lock().handshake_count += 1;
        let backlog = self.spend(|costs| costs.handshake).await;
        drop(turn);
        wait(backlog).await;
    }

    /// Returns the backlog, which is still to be waited for.
    async fn spend(&self, cost: impl FnOnce(Costs) -> Duration) -> Duration {
        let now = Instant::now();
        let (done_at, backlog) = {
            let mut state = self.0.lock();
            let end = state.busy_until.map_or(now, |it| it.max(now)) + cost(state.costs);
            (*state.busy_until.insert(end), state.costs.backlog)
        };
        wait(done_at - now).await;
        backlog
    }
}

async fn wait(time: Duration) {
    if !time.is_zero() {
        sleep(time).await;
    }
}

/// Moves bytes both ways between `pipes`, whose ends run on `processors`.
pub(super) async fn carry(pipes: [&mut DuplexStream; 2], processors: [Option<Processor>; 2]) {
    let ([near, far], [ours, theirs]) = (pipes, &processors);
    if ours.is_none() && theirs.is_none() {
        return drop(copy_bidirectional(near, far).await);
    }
    let (near, far) = (split(near), split(far));
    _ = tokio::try_join!(biased; copy(near.0, far.1, [ours, theirs]), copy(far.0, near.1, [theirs, ours]));
}

async fn copy(
    mut from: ReadHalf<&mut DuplexStream>,
    mut to: WriteHalf<&mut DuplexStream>,
    processors: [&Option<Processor>; 2],
) -> std::io::Result<()> {
    let mut packet = Vec::with_capacity(PACKET_BYTES);
    while from.read_buf(&mut packet).await? > 0 {
        for processor in processors.into_iter().flatten() {
            processor.0.lock().byte_count += packet.len();
            wait(processor.spend(|costs| costs.packet + costs.byte * packet.len() as u32).await)
                .await;
        }
        to.write_all(&packet).await?;
        packet.clear();
    }
    to.shutdown().await
}
