//! A shard's part of the audit log. It is replicated, and bounded by dropping its oldest records.

use imbl::Vector;
use kiln_net::pool_of;
use kiln_protocol::audit::{AuditAction, AuditEvent, AuditPage, AuditRecord, Category};
use serde::{Deserialize, Serialize};

/// For each category. A record takes under 500 bytes, and typically 150.
const MAX_RECORDS: usize = if cfg!(test) { 100 } else { 20_000 };
const PAGE_RECORDS: usize = if cfg!(test) { 7 } else { 1_000 };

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

    pub(crate) fn page(&self, before: u64) -> AuditPage {
        let shares = self.records.iter().chain([&self.joins]);
        let newest_first = shares.clone().flat_map(|records| {
            let found = records.binary_search_by_key(&before, |record| record.sequence);
            let end = found.unwrap_or_else(|end| end);
            (0..end).rev().take(PAGE_RECORDS).map(move |index| &records[index])
        });
        let mut records = Vec::from_iter(newest_first);
        records.sort_by_key(|record| std::cmp::Reverse(record.sequence));
        let kept: usize = shares.map(Vector::len).sum();
        AuditPage {
            records: records.into_iter().take(PAGE_RECORDS).cloned().collect(),
            dropped: self.appended - kept as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn details(log: &AuditLog) -> Vec<String> {
        let (mut all, mut before) = (Vec::new(), u64::MAX);
        while let page @ [.., last] = &log.page(before).records[..] {
            all.extend(page.iter().map(|record| record.event.detail.clone()));
            before = last.sequence;
        }
        all
    }

    #[test]
    fn a_retry_is_recorded_once_but_a_change_back_is_recorded() {
        let mut log = AuditLog::default();
        for (quota, unix_us) in [(1, 0), (1, 1), (2, 2), (1, 3), (1, 3 + RETRY_WINDOW_US)] {
            log.append(AuditEvent::new("boss", AuditAction::SetQuota, "ada", quota), unix_us);
        }
        assert_eq!(details(&log), ["1", "1", "2", "1"]);
    }

    #[test]
    fn each_operator_s_reads_of_a_user_s_jobs_are_recorded_once_an_hour() {
        let mut log = AuditLog::default();
        let reads = [
            ("boss", "ada", 0),
            ("aide", "ada", 1),
            ("boss", "ada", 2),
            ("boss", "eve", 3),
            ("boss", "ada", ACCESS_WINDOW_US),
        ];
        for (job, (actor, owner, unix_us)) in reads.into_iter().enumerate() {
            log.append(AuditEvent::new(actor, AuditAction::ReadJobs, owner, job), unix_us);
        }
        assert_eq!(details(&log), ["4", "3", "1", "0"]);
    }

    #[test]
    fn a_flood_in_one_category_drops_only_that_category_s_oldest_records() {
        for (actor, action) in
            [("boss", AuditAction::CancelJob), ("spot+", AuditAction::RedeemInvitation)]
        {
            let mut log = AuditLog::default();
            log.append(AuditEvent::new("boss", AuditAction::Revoke, "eve", "kept"), 0);
            for job in 0..3 * MAX_RECORDS {
                log.append(AuditEvent::new(actor, action, "ada", job), 0);
            }
            let newest = (2 * MAX_RECORDS..3 * MAX_RECORDS).rev().map(|job| job.to_string());
            assert_eq!(details(&log), Vec::from_iter(newest.chain(["kept".into()])));
            assert_eq!(log.page(0).dropped, 2 * MAX_RECORDS as u64);
        }
    }
}
