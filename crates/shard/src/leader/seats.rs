//! Trades seats with shard 0, and frees those of attempts that have stopped. `ledger/seats.rs` has the rules.

use std::{collections::BTreeMap, time::Duration};

use kiln_ledger::{Ledger, LedgerCommand};
use kiln_protocol::{
    session::RUN_LEASE,
    settings::{MAX_LIMITS, SeatReport, SeatTally, TradeSeats},
};
use kiln_types::AttemptId;
use tokio::time::{Instant, timeout};

use super::{AfterCommit, Finished, Leader};

/// Promise 4: an attempt is gone this long after its node has heard that it must stop, or its lease has ended.
const STOPS_WITHIN: Duration = Duration::from_secs(2);
/// A late copy of a report may have won seats that this shard has not heard of, so it asks now and then.
const REPORT_ALL_EVERY: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub(super) struct SeatTrade {
    is_under_way: bool,
    /// The reports that shard 0 has answered with nothing new, while no task waited.
    settled: BTreeMap<String, SeatTally>,
    report_all_at: Instant,
    /// When each stopping attempt's seat may be freed.
    free_at: BTreeMap<AttemptId, Instant>,
}

impl SeatTrade {
    /// A new leader does not know what leases its predecessor gave, so it waits for the longest.
    pub(super) fn new(ledger: &Ledger, now: Instant) -> Self {
        let free_at = ledger.seats().stopping().map(|it| (it.0, now + RUN_LEASE + STOPS_WITHIN));
        Self {
            is_under_way: false,
            settled: BTreeMap::new(),
            report_all_at: now,
            free_at: free_at.collect(),
        }
    }
}

impl Leader {
    /// Call this at each tick.
    pub(super) fn attend_to_seats(&mut self, ledger: &Ledger, now: Instant) {
        self.free_stopped(ledger, now);
        let trade = &mut self.seats;
        if trade.is_under_way {
            return;
        }
        if trade.report_all_at <= now {
            (trade.settled, trade.report_all_at) = (BTreeMap::new(), now + REPORT_ALL_EVERY);
        }
        let is_due =
            |it: &SeatReport| it.waiting > 0 || trade.settled.get(&it.name) != Some(&it.tally);
        // A guest can make up any number of names, and each is gone once it has been refused.
        let reports = Vec::from_iter(ledger.seats().reports().filter(is_due).take(2 * MAX_LIMITS));
        if reports.is_empty() {
            return;
        }
        trade.is_under_way = true;
        let (call, leaders) =
            (TradeSeats { from: self.io.shard, reports }, self.io.leaders.clone());
        self.io.spawn(async move {
            let tallies = timeout(ANSWER_WITHIN, leaders.call(&call)).await;
            Finished::Seats(call.reports, tallies.ok().and_then(Result::ok))
        });
    }

    pub(super) fn on_seats(
        &mut self,
        reports: Vec<SeatReport>,
        told: Option<Vec<Option<SeatTally>>>,
    ) {
        self.seats.is_under_way = false;
        let (mut told, mut commands) = (told.into_iter().flatten(), Vec::new());
        for SeatReport { name, tally, waiting } in reports {
            self.seats.settled.remove(&name);
            match told.next() {
                Some(new) if new != Some(tally) => {
                    commands.push(LedgerCommand::TakeSeats { limit: name, tally: new })
                }
                Some(_) if waiting == 0 => _ = self.seats.settled.insert(name, tally),
                _ => {}
            }
        }
        if !commands.is_empty() {
            self.proposals.propose(commands, AfterCommit::Nothing);
        }
    }

    fn free_stopped(&mut self, ledger: &Ledger, now: Instant) {
        let (earlier, mut stopped) = (std::mem::take(&mut self.seats.free_at), Vec::new());
        for (attempt, node) in ledger.seats().stopping() {
            let mut free_at = earlier.get(&attempt).copied().unwrap_or(now + STOPS_WITHIN);
            if self.cancels.is_unconfirmed(node, attempt) {
                free_at = free_at.max(now + STOPS_WITHIN);
            } else if free_at <= now {
                stopped.push(attempt);
                continue;
            }
            self.seats.free_at.insert(attempt, free_at);
        }
        if !stopped.is_empty() {
            self.proposals.propose(vec![LedgerCommand::FreeSeats(stopped)], AfterCommit::Nothing);
        }
    }
}
