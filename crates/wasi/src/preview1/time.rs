//! The calls that read clocks and wait.
//!
//! Many libraries read a clock in passing, to seed a hash or to time themselves. So a task without
//! the `clock` capability does not fail here. It gets a simulated clock, which tells it nothing.

use std::time::Duration;

use kiln_format::times::UNDATED_NS;

use super::{functions::WasiCall, memory::field};
use crate::{ClockKind, Errno, Result, WasiHost};

/// Each reading advances a simulated clock, so that a loop that watches it comes to an end.
const SIMULATED_TICK: Duration = Duration::from_micros(1);

const MAX_SUBSCRIPTIONS: u32 = 1 << 16;
const SUBSCRIPTION_BYTES: u32 = 48;
const EVENT_BYTES: u32 = 32;
const CLOCK_EVENT: u8 = 0;
const READ_EVENT: u8 = 1;
const WRITE_EVENT: u8 = 2;
const ABSOLUTE: u8 = 1;

/// One thing that a guest polls for.
struct Subscription {
    user_data: u64,
    event: u8,
    error: Option<Errno>,
    /// How long until it is ready. Descriptors always are.
    due_in: Duration,
}

impl<H: WasiHost> WasiCall<'_, H> {
    pub(super) async fn clock_res_get(&mut self, clock: u32, resolution: u32) -> Result<()> {
        clock_numbered(clock)?;
        Ok(self.memory.put_words(resolution, &[1])?)
    }

    pub(super) async fn clock_time_get(&mut self, clock: u32, _: u64, time: u32) -> Result<()> {
        let now_ns = self.now(clock_numbered(clock)?).as_nanos().try_into().unwrap_or(u64::MAX);
        Ok(self.memory.put_words(time, &[now_ns])?)
    }

    fn now(&mut self, clock: ClockKind) -> Duration {
        let Some(time) = &mut self.process.simulated_time else { return self.host.now(clock) };
        *time = time.saturating_add(SIMULATED_TICK);
        match clock {
            // This clock and the one that dates files never fall behind each other.
            ClockKind::Wall => {
                let simulated_ns = u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
                let latest_ns = &mut self.process.fs.times.latest_ns;
                *latest_ns = simulated_ns.saturating_add(UNDATED_NS).max(*latest_ns);
                Duration::from_nanos(*latest_ns)
            }
            ClockKind::Monotonic | ClockKind::Processor => *time,
        }
    }

    pub(super) async fn poll_oneoff(
        &mut self,
        subscriptions: u32,
        events: u32,
        count: u32,
        done: u32,
    ) -> Result<()> {
        if count > MAX_SUBSCRIPTIONS {
            return Err(Errno::Inval.into());
        }
        self.memory.bytes((events, count * EVENT_BYTES))?;
        let records = self.memory.bytes((subscriptions, count * SUBSCRIPTION_BYTES))?.to_vec();
        let records = records.chunks(SUBSCRIPTION_BYTES as usize);
        let all = records.map(|record| self.subscription(record)).collect::<Result<Vec<_>, _>>()?;
        let wait = all.iter().map(|it| it.due_in).min().ok_or(Errno::Inval)?;
        match &mut self.process.simulated_time {
            Some(time) => *time = time.saturating_add(wait),
            None if wait.is_zero() => {}
            None => self.host.sleep(wait).await?,
        }
        let mut ready_count = 0;
        for it in all.iter().filter(|it| it.due_in <= wait) {
            let error_and_event =
                it.error.map_or(0, |errno| errno as u64) | u64::from(it.event) << 16;
            // Always report one ready byte. The true number would reveal the file's length.
            let ready_bytes = u64::from(it.event != CLOCK_EVENT);
            let event = [it.user_data, error_and_event, ready_bytes, 0];
            self.memory.put_words(events + ready_count * EVENT_BYTES, &event)?;
            ready_count += 1;
        }
        Ok(self.memory.put_u32(done, ready_count)?)
    }

    fn subscription(&mut self, record: &[u8]) -> Result<Subscription, Errno> {
        let user_data = u64::from_le_bytes(field(record, 0));
        let event = record[8];
        let clock_or_fd = u32::from_le_bytes(field(record, 16));
        let (error, due_in) = match event {
            CLOCK_EVENT => {
                let clock = clock_numbered(clock_or_fd)?;
                let timeout = Duration::from_nanos(u64::from_le_bytes(field(record, 24)));
                let from =
                    if record[40] & ABSOLUTE == 0 { Duration::ZERO } else { self.now(clock) };
                (None, timeout.saturating_sub(from))
            }
            READ_EVENT | WRITE_EVENT => {
                (self.process.descriptors.get(clock_or_fd).err(), Duration::ZERO)
            }
            _ => return Err(Errno::Inval),
        };
        Ok(Subscription { user_data, event, error, due_in })
    }
}

fn clock_numbered(number: u32) -> Result<ClockKind, Errno> {
    match number {
        0 => Ok(ClockKind::Wall),
        1 => Ok(ClockKind::Monotonic),
        2 | 3 => Ok(ClockKind::Processor),
        _ => Err(Errno::Inval),
    }
}
