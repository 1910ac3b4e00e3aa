//! Bounds the connections that a node is waiting on, before it knows whose they are.
//!
//! The oldest makes way for a newcomer, so that peers who connect and send nothing cannot keep
//! others out.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, timeout, timeout_at},
};

use crate::NetError;

const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// Nobody makes way sooner than this, or a burst of honest diallers would push each other out.
const LEAST_STAY: Duration = Duration::from_millis(250);

pub(super) struct Strangers {
    places: Arc<Semaphore>,
    /// When each came, oldest first. Dropping its sender closes it.
    present: Mutex<VecDeque<(Instant, oneshot::Sender<()>)>>,
}

/// One connection's place among the [`Strangers`].
pub(super) struct Place {
    _permit: OwnedSemaphorePermit,
    pushed_out: oneshot::Receiver<()>,
}

impl Strangers {
    pub(super) fn new(count: usize) -> Self {
        Self { places: Semaphore::new(count).into(), present: Mutex::default() }
    }

    pub(super) async fn enter(&self) -> Place {
        let mut place = std::pin::pin!(self.places.clone().acquire_owned());
        let mut waiting_since = self.oldest_came_at().unwrap_or_else(Instant::now);
        let permit = loop {
            if let Ok(permit) = timeout_at(waiting_since + LEAST_STAY, &mut place).await {
                break permit.expect("it is never closed");
            }
            self.present.lock().pop_front_if(|(came_at, _)| came_at.elapsed() >= LEAST_STAY);
            waiting_since = Instant::now();
        };
        let (push_out, pushed_out) = oneshot::channel();
        self.present.lock().push_back((Instant::now(), push_out));
        Place { _permit: permit, pushed_out }
    }

    fn oldest_came_at(&self) -> Option<Instant> {
        let mut present = self.present.lock();
        while present.pop_front_if(|(_, push_out)| push_out.is_closed()).is_some() {}
        present.front().map(|it| it.0)
    }
}

impl Place {
    /// Waits for the stranger's part of the handshake. `work` owns the socket, which is therefore
    /// closed before the place is free.
    pub(super) async fn wait_for<T>(
        mut self,
        work: impl Future<Output = Result<T, NetError>>,
    ) -> Result<T, NetError> {
        tokio::select! {
            biased;
            done = timeout(ANSWER_WITHIN, work) => done.unwrap_or(Err(NetError::Silent)),
            _ = &mut self.pushed_out => Err(NetError::Silent),
        }
    }
}
