//! A user keeps no more than their quota allows, and is refused only for that reason.

use std::collections::BTreeMap;

use super::{Promise::Quotas, Verdict};
use crate::{history::History, record::Event};

#[derive(Default)]
struct Account {
    /// Their results that are not yet deleted.
    kept_bytes: u64,
    /// What all their attempts have tried to write.
    attempted_bytes: u64,
    has_freed: bool,
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut accounts = BTreeMap::<_, Account>::new();
    for line in &history.lines {
        if let Event::QuotaFreed { user } = &line.event {
            let account = accounts.entry(user).or_default();
            (account.kept_bytes, account.has_freed) = (0, true);
        }
        let Event::QuotaWrite { job, user, len_bytes, quota_bytes, answer } = &line.event else {
            continue;
        };
        let (account, at) = (accounts.entry(user).or_default(), history.clock(line.until_s));
        account.attempted_bytes += len_bytes * history.attempts_in(job).count() as u64;
        match answer {
            Ok(()) => {
                if std::mem::take(&mut account.has_freed) {
                    verdict.saw("writes after a quota was freed");
                }
                verdict.saw("writes held to a quota");
                account.kept_bytes += len_bytes;
                // A user may overshoot by a quarter of the room that they had.
                if account.kept_bytes > quota_bytes + quota_bytes / 4 {
                    let kept = account.kept_bytes;
                    let how = format!("{user} kept {kept} bytes at {at}, of {quota_bytes} allowed");
                    verdict.broken(Quotas, how);
                }
            }
            Err(problem)
                if problem.code == "over_quota" && account.attempted_bytes > *quota_bytes =>
            {
                verdict.saw("writes refused by a quota")
            }
            Err(problem) => verdict.broken(Quotas, format!("{job} failed at {at}: {problem:?}")),
        }
    }
}
