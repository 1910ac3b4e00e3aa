//! Keeps idle connections from taking the descriptors that sessions and files need.
//!
//! A caller keeps its connection for minutes, in case it calls again. That costs it one descriptor,
//! but a leader one for every node of the cluster.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{sync::Semaphore, time::sleep};

/// A connection that is wanted closes only if nothing comes for this long. One that is in use would
/// be opened again at once.
const QUIET_FOR: Duration = Duration::from_secs(1);

/// The connections that a node has accepted.
pub(crate) struct Crowd {
    room: usize,
    open: AtomicUsize,
    /// A permit for each that came when there was no room. It is fair, so the longest idle get them.
    excess: Semaphore,
}

/// One connection's place in a [`Crowd`].
pub(crate) struct Seat(Arc<Crowd>);

impl Crowd {
    /// A quarter of `descriptors` is left for files, handshakes and the connections that it dials.
    pub fn new(descriptors: usize) -> Arc<Self> {
        Arc::new(Self { room: descriptors / 4 * 3, open: 0.into(), excess: Semaphore::new(0) })
    }

    /// Nobody is refused, since the newcomer may be a replica or an operator.
    pub fn join(self: &Arc<Self>) -> Seat {
        if self.open.fetch_add(1, Relaxed) >= self.room {
            self.excess.add_permits(1);
        }
        Seat(self.clone())
    }
}

impl Seat {
    /// Returns when the connection should close. Drop the future whenever that is used.
    pub async fn until_wanted(&self, is_flushed: impl Fn() -> bool) {
        let Crowd { room, open, excess } = &*self.0;
        while let Ok(permit) = excess.acquire().await {
            if open.load(Relaxed) <= *room {
                permit.forget();
                continue;
            }
            sleep(QUIET_FOR).await;
            if is_flushed() {
                return permit.forget();
            }
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.open.fetch_sub(1, Relaxed);
    }
}
