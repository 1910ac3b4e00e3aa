//! Keeps idle connections from taking the descriptors that sessions and files need.
//!
//! A caller keeps its connection for minutes, in case it calls again. That costs it one descriptor,
//! but a leader one for every node of the cluster.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

/// A connection that is wanted closes only if nothing has come for this long. One that is in use would
/// be opened again at once.
const QUIET_FOR: Duration = Duration::from_secs(1);
/// The same, while newcomers are being refused. It leaves a newcomer the time to send its first call.
const URGENT_QUIET_FOR: Duration = Duration::from_millis(100);
/// A shortage is taken to be over once no newcomer has met it for this long.
const SHORTAGE_LASTS: Duration = Duration::from_secs(5);
/// Nodes' calls yield for this long after a session has been refused, which is about when it tries again.
const CALLS_YIELD_FOR: Duration = Duration::from_millis(500);

/// The connections for calls that a node has accepted.
pub(crate) struct Crowd {
    /// A permit for each newcomer that met a shortage. It is fair, so the longest idle get them.
    wanted: Semaphore,
    /// When the latest of those came, and how long a connection must be quiet to close for it.
    shortage: Mutex<Option<(Instant, Duration)>>,
    /// When the first and the latest session of a shortage were refused.
    refused_sessions: Mutex<Option<(Instant, Instant)>>,
}

impl Crowd {
    pub fn new() -> Self {
        Self {
            wanted: Semaphore::new(0),
            shortage: Mutex::default(),
            refused_sessions: None.into(),
        }
    }

    pub fn on_session_refused(&self) {
        let (mut refused, now) = (self.refused_sessions.lock(), Instant::now());
        let ongoing = refused.filter(|&(_, latest)| now < latest + SHORTAGE_LASTS);
        *refused = Some((ongoing.map_or(now, |(first, _)| first), now));
    }

    /// Whether the descriptors that idle connections give up are being left to sessions. Otherwise calls
    /// would take them again, and a session would get in only by chance. If the sessions can never all fit,
    /// calls yield only at the start of the shortage.
    pub fn must_calls_yield(&self) -> bool {
        self.refused_sessions.lock().is_some_and(|(first, latest)| {
            Instant::now() < (latest + CALLS_YIELD_FOR).min(first + SHORTAGE_LASTS)
        })
    }

    /// Has one idle connection close.
    pub fn make_room(&self, is_urgent: bool) {
        let mut shortage = self.shortage.lock();
        // Those that found nothing to close in an earlier shortage are owed nothing now.
        if shortage.is_some_and(|(at, _)| at.elapsed() > SHORTAGE_LASTS) {
            self.wanted.forget_permits(usize::MAX);
        }
        *shortage = Some((Instant::now(), if is_urgent { URGENT_QUIET_FOR } else { QUIET_FOR }));
        self.wanted.add_permits(1);
    }

    /// Returns when a connection that is idle should close. Drop the future whenever that is used.
    pub async fn until_wanted(&self, is_flushed: impl Fn() -> bool) {
        let mut idle_since = Instant::now();
        while let Ok(permit) = self.wanted.acquire().await {
            let shortage = self.shortage.lock().filter(|(at, _)| at.elapsed() <= SHORTAGE_LASTS);
            let Some((_, quiet_for)) = shortage else {
                permit.forget();
                continue;
            };
            sleep_until(idle_since + quiet_for).await;
            if is_flushed() {
                return permit.forget();
            }
            idle_since = Instant::now();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn calls_yield_to_refused_sessions_but_not_for_ever() {
    let (crowd, mut yields) = (Crowd::new(), Vec::new());
    for (is_refused, seconds) in [
        (false, 0.0),
        (true, 0.4),
        (false, 0.2),
        (true, 4.0),
        (true, 0.3),
        (true, 0.3),
        (false, 6.0),
        (true, 0.0),
    ] {
        if is_refused {
            crowd.on_session_refused();
        }
        tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
        yields.push(crowd.must_calls_yield());
    }
    assert_eq!(yields, [false, true, false, false, true, false, false, true]);
}
