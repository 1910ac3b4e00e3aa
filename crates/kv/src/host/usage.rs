//! Keeps a host within its budget, and decides whose values go when it is nearly spent.
//!
//! Nothing expires while there is room. After that, values that nobody has used for a month go
//! first. Then users are cut to a max-min fair level, each losing their least recently used values.
//! So a user who takes less than an equal share loses nothing recent, whatever the others write.

use std::collections::{BTreeMap, HashMap};

use crate::set::{Use, UserTag, ValueSet, now_unix_s};

/// Eviction starts at the second of these shares of the budget, and goes down to the first.
const LOW_WATER: f64 = 0.75;
const HIGH_WATER: f64 = 0.85;
/// If writes outrun eviction and reach this, users with more than an equal share are refused.
const THROTTLE_FROM: f64 = 0.92;
const ABANDONED_AFTER_S: u64 = 30 * 24 * 3600;

/// What each user is charged. It is counted afresh by each [`UsageScan`], and kept up in between.
pub(super) struct HostUsage {
    budget_bytes: u64,
    total_bytes: u64,
    by_user: HashMap<UserTag, u64>,
}

impl HostUsage {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes, total_bytes: 0, by_user: HashMap::new() }
    }

    fn share_of_budget(&self, share: f64) -> u64 {
        (self.budget_bytes as f64 * share) as u64
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn needs_eviction(&self) -> bool {
        self.total_bytes > self.share_of_budget(HIGH_WATER)
    }

    pub fn admits(&self, set: &ValueSet) -> bool {
        let equal_share = self.share_of_budget(THROTTLE_FROM) / (self.by_user.len() as u64 + 1);
        let is_under_share = |(it, _): (Use, u64)| self.by_user.get(&it.user) < Some(&equal_share);
        let after_bytes = self.total_bytes + set.size_bytes() as u64;
        after_bytes <= self.share_of_budget(THROTTLE_FROM)
            || after_bytes <= self.budget_bytes && set.charges().any(is_under_share)
    }

    /// Applies `change` to `set`, and charges the difference.
    pub fn change<T>(&mut self, set: &mut ValueSet, change: impl FnOnce(&mut ValueSet) -> T) -> T {
        for (Use { user, .. }, size_bytes) in set.charges() {
            let charged = self.by_user.entry(user).or_default();
            let refund_bytes = size_bytes.min(*charged);
            *charged -= refund_bytes;
            self.total_bytes -= refund_bytes;
        }
        let outcome = change(set);
        set.charges().for_each(|(it, size_bytes)| self.charge(it.user, size_bytes));
        outcome
    }

    fn charge(&mut self, user: UserTag, size_bytes: u64) {
        *self.by_user.entry(user).or_default() += size_bytes;
        self.total_bytes += size_bytes;
    }

    pub fn begin_scan(&self) -> UsageScan {
        UsageScan {
            now_s: now_unix_s(),
            by_user: HashMap::new(),
            charged_before: self.by_user.clone(),
        }
    }

    /// Takes over the scan's counts, and plans an eviction if one is due.
    ///
    /// What was written during the scan is added, although it may have been counted. That errs
    /// on the side of the budget, and the next scan puts it right.
    pub fn end_scan(&mut self, usage_scan: UsageScan) -> Option<Eviction> {
        let charged_now = std::mem::take(&mut self.by_user);
        self.total_bytes = 0;
        for (&user, ages) in &usage_scan.by_user {
            self.charge(user, ages.values().sum());
        }
        let scanned_bytes = self.total_bytes;
        for (user, now_bytes) in charged_now {
            let before_bytes = usage_scan.charged_before.get(&user).copied().unwrap_or(0);
            if now_bytes > before_bytes {
                self.charge(user, now_bytes - before_bytes);
            }
        }
        let target_bytes = self.share_of_budget(LOW_WATER);
        (self.needs_eviction() && scanned_bytes > target_bytes)
            .then(|| usage_scan.plan(target_bytes))
    }
}

/// Ages are told apart to within 4%, so a user's scan has a few hundred counts at most.
fn age_class(age_s: u64) -> u16 {
    ((age_s as f64 + 1.0).log2() * 16.0) as u16
}

/// A count of the whole table: each user's bytes, by class of age.
pub(super) struct UsageScan {
    now_s: u64,
    by_user: HashMap<UserTag, BTreeMap<u16, u64>>,
    charged_before: HashMap<UserTag, u64>,
}

impl UsageScan {
    pub fn add(&mut self, set: &ValueSet) {
        for (Use { user, unix_s }, size_bytes) in set.charges() {
            let class = age_class(self.now_s.saturating_sub(unix_s));
            *self.by_user.entry(user).or_default().entry(class).or_default() += size_bytes;
        }
    }

    fn plan(mut self, target_bytes: u64) -> Eviction {
        let abandoned = age_class(ABANDONED_AFTER_S);
        self.by_user.values_mut().for_each(|ages| _ = ages.split_off(&abandoned));
        let totals = self.by_user.values().map(|ages| ages.values().sum());
        let level_bytes = fair_level(totals.collect(), target_bytes);
        let cutoff = |ages: BTreeMap<u16, u64>| {
            let mut room_bytes = level_bytes;
            for (class, size_bytes) in ages {
                match room_bytes.checked_sub(size_bytes) {
                    Some(left_bytes) => room_bytes = left_bytes,
                    None => return Cutoff { class, room_bytes },
                }
            }
            Cutoff { class: abandoned, room_bytes: 0 }
        };
        let cutoffs = self.by_user.into_iter().map(|(user, ages)| (user, cutoff(ages)));
        Eviction { now_s: self.now_s, cutoffs: cutoffs.collect() }
    }
}

/// The most that each of `demands` may keep, if together they are to keep `capacity` at most.
fn fair_level(mut demands: Vec<u64>, mut capacity: u64) -> u64 {
    demands.sort_unstable();
    for (served, &demand) in demands.iter().enumerate() {
        let level = capacity / (demands.len() - served) as u64;
        if demand > level {
            return level;
        }
        capacity -= demand;
    }
    u64::MAX
}

/// A user keeps all that is younger than `class`, and `room_bytes` of that class.
struct Cutoff {
    class: u16,
    room_bytes: u64,
}

/// Which uses are to go. A value goes with its last use.
pub(super) struct Eviction {
    now_s: u64,
    cutoffs: HashMap<UserTag, Cutoff>,
}

impl Eviction {
    /// Says whether `set` has changed.
    pub fn apply(&mut self, set: &mut ValueSet) -> bool {
        let mut evicted = 0;
        for value in &mut set.0 {
            let size_bytes = value.share_bytes();
            evicted += value.uses.extract_if(.., |it| !self.keeps(*it, size_bytes)).count();
        }
        set.0.retain(|value| !value.uses.is_empty());
        evicted > 0
    }

    fn keeps(&mut self, Use { user, unix_s }: Use, size_bytes: u64) -> bool {
        let Some(cutoff) = self.cutoffs.get_mut(&user) else { return true };
        let class = age_class(self.now_s.saturating_sub(unix_s));
        if class == cutoff.class && size_bytes <= cutoff.room_bytes {
            cutoff.room_bytes -= size_bytes;
            return true;
        }
        class < cutoff.class
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::set::SetValue;

    const DAY_S: u64 = 24 * 3600;

    /// A thousand bytes that `users` last used `days` ago.
    fn used(users: &[&str], days: u64) -> ValueSet {
        let use_by = |user: &&str| Use { unix_s: now_unix_s() - days * DAY_S, ..Use::now(user) };
        let uses = users.iter().map(use_by).collect();
        ValueSet(vec![SetValue { id: 0, bytes: vec![0; 920].into(), uses }])
    }

    /// Which of `sets` outlast an eviction.
    fn kept(budget_bytes: u64, mut sets: Vec<ValueSet>) -> Vec<bool> {
        let mut usage = HostUsage::new(budget_bytes);
        let mut usage_scan = usage.begin_scan();
        sets.iter().for_each(|set| usage_scan.add(set));
        if let Some(mut eviction) = usage.end_scan(usage_scan) {
            sets.iter_mut().for_each(|set| _ = eviction.apply(set));
        }
        sets.iter().map(|set| !set.0.is_empty()).collect()
    }

    #[test]
    fn nothing_expires_while_there_is_room() {
        assert_eq!(kept(4_000, vec![used(&["ada"], 400), used(&["ada"], 0)]), [true, true]);
    }

    #[test]
    fn a_user_loses_what_they_used_longest_ago() {
        let sets = [3, 9, 1, 8].map(|days| used(&["ada"], days));
        assert_eq!(kept(3_000, sets.into()), [true, false, true, false]);
    }

    #[test]
    fn a_flood_pushes_out_only_its_own_values_and_abandoned_ones() {
        let others = [used(&["ada"], 7), used(&["mallory", "ada"], 7), used(&["bob"], 40)];
        let flood = vec![used(&["mallory"], 0); 20];
        let kept = kept(10_000, [&others[..], &flood].concat());
        assert_eq!(kept[..3], [true, true, false]);
        assert_eq!(kept[3..].iter().filter(|&&it| it).count(), 6);
    }
}
