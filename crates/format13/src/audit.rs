//! A shard's part of the audit log. It is replicated, and bounded by dropping its oldest records.

use crate::net::pool_of;
use crate::protocol::{AuditAction, AuditEvent, AuditRecord, Category};
use imbl::Vector;
use serde::{Deserialize, Serialize};
/// For each category. A record takes under 500 bytes, and typically 150.
const MAX_RECORDS: usize = 20_000;

/// A change that is asked for again within this time is taken for a retry.
const RETRY_WINDOW_US: u64 = 60_000_000;

/// A web page reads a job every second, so one record stands for all accesses in this time.
const ACCESS_WINDOW_US: u64 = 3_600_000_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AuditLog {
    /// One for each category, oldest first.
    records: [Vector<AuditRecord>; 3],
    appended: u64,
    /// The joins of pools' nodes, which are so many that they would push out any category's records.
    #[serde(default)]
    joins: Vector<AuditRecord>,
}

impl AuditLog {
    pub(crate) fn append(&mut self, event: AuditEvent, unix_us: u64) {
        if self.has_recent_record(&event, unix_us) {
            return;
        }
        let is_join =
            event.action == AuditAction::RedeemInvitation && pool_of(&event.actor).is_some();
        let records = match is_join {
            true => &mut self.joins,
            false => &mut self.records[event.action.category() as usize],
        };
        records.push_back(AuditRecord { sequence: self.appended, unix_us, event });
        self.appended += 1;
        if records.len() > MAX_RECORDS {
            records.pop_front();
        }
    }

    /// Whether a recent record stands for `event` already.
    pub(crate) fn has_recent_record(&self, event: &AuditEvent, unix_us: u64) -> bool {
        let category = event.action.category();
        let within = |window_us| {
            let newest_first = self.records[category as usize].iter().rev();
            let recent =
                newest_first.take_while(move |it| unix_us.abs_diff(it.unix_us) < window_us);
            recent.map(|record| &record.event).filter(|earlier| earlier.target == event.target)
        };
        match category {
            Category::Access => within(ACCESS_WINDOW_US)
                .any(|earlier| earlier.actor == event.actor && earlier.action == event.action),
            // Only the latest counts, or a quota that is changed and changed back would be missed.
            _ => within(RETRY_WINDOW_US).next() == Some(event),
        }
    }
}
