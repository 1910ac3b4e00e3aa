//! Gathers small requests that are made at about the same time into one call, which costs far less
//! than a call for each.

use std::{mem, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until, timeout_at},
};

use crate::express::PerClass;

/// Requests that come one after another are each sent at once. Once they overlap, batches are sent
/// a fixed gap apart, until one holds only a single request again.
///
/// No request waits for longer than that gap, however slow the previous batch is.
pub struct Batcher<Request, Reply> {
    gap: Duration,
    queues: PerClass<Queue<Request, Reply>>,
}

struct Queue<Request, Reply> {
    waiting: Mutex<Vec<(Request, oneshot::Sender<Reply>)>>,
    /// Held by the latest batch until the next may be sent.
    turn: tokio::sync::Mutex<()>,
}

impl<Request: Send + 'static, Reply: Send + 'static> Batcher<Request, Reply> {
    /// A batcher whose batches are at most `gap` apart.
    pub fn new(gap: Duration) -> Arc<Self> {
        let queue = || Queue { waiting: Mutex::default(), turn: tokio::sync::Mutex::default() };
        Arc::new(Self { gap, queues: PerClass::new(queue) })
    }

    /// Adds `request` to the next batch. If it is that batch's first, `send` is given the whole
    /// batch, and returns the replies in order. The answer is `None` if it left this one out.
    pub async fn call<F: Future<Output = Vec<Reply>> + Send + 'static>(
        self: &Arc<Self>,
        request: Request,
        send: impl FnOnce(Vec<Request>) -> F + Send + 'static,
    ) -> Option<Reply> {
        let (answer, reply) = oneshot::channel();
        let is_first = {
            let mut waiting = self.queues.current().waiting.lock();
            waiting.push((request, answer));
            waiting.len() == 1
        };
        if is_first {
            tokio::spawn(self.clone().send_batch(send));
        }
        reply.await.ok()
    }

    async fn send_batch<F: Future<Output = Vec<Reply>>>(
        self: Arc<Self>,
        send: impl FnOnce(Vec<Request>) -> F,
    ) {
        let queue = self.queues.current();
        let turn = queue.turn.lock().await;
        let batch = mem::take(&mut *queue.waiting.lock());
        let (is_alone, gap_ends) = (batch.len() == 1, Instant::now() + self.gap);
        let (requests, answers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let mut sending = pin!(async {
            for (answer, reply) in answers.into_iter().zip(send(requests).await) {
                _ = answer.send(reply);
            }
        });
        if timeout_at(gap_ends, &mut sending).await.is_err() {
            drop(turn);
            sending.await;
        } else if !is_alone {
            sleep_until(gap_ends).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Makes a request at each of `times_ms`, with a gap of 10 ms. Returns when each was sent.
    async fn sent_at_ms(times_ms: &[u64], answer_ms: u64) -> Vec<u64> {
        let (batcher, began) = (Batcher::new(Duration::from_millis(10)), Instant::now());
        let send = move |batch: Vec<u64>| async move {
            let sent_ms = began.elapsed().as_millis() as u64;
            sleep(Duration::from_millis(answer_ms)).await;
            batch.into_iter().map(|request| (request, sent_ms)).collect()
        };
        let ask = async |&time_ms: &u64| {
            sleep(Duration::from_millis(time_ms)).await;
            let (request, sent_ms) = batcher.call(time_ms, send).await.unwrap();
            assert_eq!(request, time_ms, "it got another's reply");
            sent_ms
        };
        join_all(times_ms.iter().map(ask)).await
    }

    #[tokio::test(start_paused = true)]
    async fn requests_wait_only_while_they_overlap_and_never_for_longer_than_the_gap() {
        assert_eq!(sent_at_ms(&[0, 4, 8], 3).await, [0, 4, 8]);
        assert_eq!(sent_at_ms(&[0, 1, 2, 7, 9, 15, 27], 3).await, [0, 3, 3, 13, 13, 23, 27]);
        assert_eq!(sent_at_ms(&[0, 1, 2, 11], 1_000).await, [0, 10, 10, 20]);
    }
}
