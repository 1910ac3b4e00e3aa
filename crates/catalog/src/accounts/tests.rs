use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::*;

/// Room for 1,000 bytes, in three copies.
fn accounts() -> StorageAccounts {
    let mut accounts = StorageAccounts::default();
    accounts.set_disks([1000; 3].into_iter());
    accounts
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Admitted,
    Waits,
    Refused,
}
use Verdict::{Admitted, Refused, Waits};

fn new_id() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_add(1, Relaxed)
}

fn ask_for(accounts: &mut StorageAccounts, request: Admission) -> Verdict {
    match accounts.apply(AccountCommand::Admit(request), 0) {
        Reply::Admitted { .. } => Admitted,
        Reply::OverQuotaForNow { .. } => Waits,
        Reply::OverQuota(_) => Refused,
        other => panic!("{other:?}"),
    }
}

fn ask(accounts: &mut StorageAccounts, user: &str, purpose: Purpose, size_bytes: u64) -> Verdict {
    let user = user.into();
    ask_for(
        accounts,
        Admission {
            id: new_id(),
            user,
            purpose,
            size_bytes,
            accepted_quota_bytes: 0,
            awaited_recounts: 0,
        },
    )
}

fn keep(accounts: &mut StorageAccounts, user: &str, size_bytes: u64) -> Verdict {
    ask(accounts, user, Purpose::Keep, size_bytes)
}

/// Asks for all of an attempt's writes at once.
fn write(accounts: &mut StorageAccounts, user: &str, loose_bytes: u64) -> Verdict {
    ask(accounts, user, Purpose::Write { loose_bytes, may_use_margin: false }, loose_bytes)
}

fn upload(accounts: &mut StorageAccounts, size_bytes: u64) -> Verdict {
    ask(accounts, "ada", Purpose::Upload(PackId([1; 16])), size_bytes)
}

fn begin(accounts: &mut StorageAccounts) -> u64 {
    match accounts.apply(AccountCommand::BeginRecount { is_periodic: true }, 0) {
        Reply::Round(round) => round,
        other => panic!("{other:?}"),
    }
}

fn end(accounts: &mut StorageAccounts, round: u64, figures: &[(&str, Recounted)]) {
    let figures = figures.iter().map(|(user, found)| ((*user).into(), found.clone())).collect();
    accounts.apply(AccountCommand::EndRecount { round, figures }, 0);
}

fn recount(accounts: &mut StorageAccounts, figures: &[(&str, Recounted)]) {
    let round = begin(accounts);
    end(accounts, round, figures);
}

fn pinned(pinned_bytes: u64) -> Recounted {
    let usage = StorageUsage { pinned_bytes, ..StorageUsage::default() };
    Recounted { usage, ..Recounted::default() }
}

fn loose(loose_bytes: u64) -> Recounted {
    Recounted { loose_bytes, ..Recounted::default() }
}

fn set_quota(accounts: &mut StorageAccounts, user: &str, size_bytes: u64) {
    let (user, quota_bytes) = (user.into(), Some(size_bytes));
    accounts.apply(AccountCommand::SetQuota { user, quota_bytes, seen_version: 0 }, 0);
}

fn statement(accounts: &StorageAccounts, user: &str) -> Statement {
    accounts.statements(Some(user.into())).remove(0)
}

#[test]
fn a_request_waits_for_what_is_in_doubt_and_is_refused_only_for_what_is_kept() {
    for (found, verdict) in [(pinned(300), Refused), (loose(300), Admitted)] {
        let mut accounts = accounts();
        assert_eq!(keep(&mut accounts, "ada", 300), Admitted);
        assert!(!accounts.is_recount_wanted());
        assert_eq!(keep(&mut accounts, "ada", 300), Waits);
        assert!(accounts.is_recount_wanted());
        recount(&mut accounts, &[("ada", found)]);
        assert_eq!(keep(&mut accounts, "ada", 300), verdict);
    }
}

#[test]
fn no_number_of_lost_attempts_gets_a_write_refused_or_shrinks_anothers_quota() {
    let mut accounts = accounts();
    for lost_count in 0..10 {
        recount(&mut accounts, &[("ada", loose(500 * lost_count))]);
        for _ in 0..10 {
            assert_ne!(write(&mut accounts, "ada", 500), Refused);
            assert_ne!(keep(&mut accounts, "ada", 500), Refused);
        }
        assert_eq!(statement(&accounts, "bob").quota_bytes, 500);
    }
    recount(&mut accounts, &[]);
    assert_eq!(write(&mut accounts, "ada", 501), Refused);
    assert_eq!(write(&mut accounts, "ada", 500), Admitted);
}

#[test]
fn a_job_keeps_the_default_quota_that_it_was_accepted_under_while_the_disks_have_room() {
    let mut accounts = accounts();
    recount(&mut accounts, &[("bob", pinned(450))]);
    assert_eq!(keep(&mut accounts, "ada", 400), Refused);
    let of_job = |size_bytes| Admission {
        awaited_recounts: 0,
        id: new_id(),
        user: "ada".into(),
        purpose: Purpose::Keep,
        size_bytes,
        accepted_quota_bytes: 500,
    };
    assert_eq!(ask_for(&mut accounts, of_job(400)), Admitted);
    recount(&mut accounts, &[("bob", pinned(450)), ("ada", pinned(400))]);
    assert_eq!(ask_for(&mut accounts, of_job(50)), Refused, "an eighth must be left");
    assert_eq!(keep(&mut accounts, "alice", 60), Admitted);
}

#[test]
fn data_with_two_copies_leaves_others_a_quota_on_disks_that_are_mostly_full() {
    let mut accounts = accounts();
    let usage = StorageUsage { running_bytes: 1170, ..StorageUsage::default() };
    recount(&mut accounts, &[("operator", Recounted { usage, ..Recounted::default() })]);
    // The disks are 78% full.
    assert_eq!(statement(&accounts, "ada").quota_bytes, 55);
}

#[test]
fn a_pack_that_waits_through_two_recounts_must_still_fit_before_it_is_kept() {
    let mut accounts = accounts();
    assert_eq!(write(&mut accounts, "ada", 200), Admitted);
    recount(&mut accounts, &[]);
    recount(&mut accounts, &[("ada", pinned(400))]);
    assert_eq!(keep(&mut accounts, "ada", 200), Refused);
}

#[test]
fn users_who_write_garbage_never_fill_the_disks() {
    let (mut accounts, mut written_bytes) = (accounts(), Vec::new());
    set_quota(&mut accounts, "small", 10);
    for user in ["small", "a", "b", "c", "d"] {
        let count = (0..).take_while(|_| write(&mut accounts, user, 5) == Admitted).count();
        written_bytes.push(5 * count);
    }
    assert_eq!(written_bytes[..3], [135, 565, 330]);
    assert!(written_bytes.iter().sum::<usize>() * 2 < 3000);
    assert_eq!(write(&mut accounts, "alice", 60), Admitted);
}

#[test]
fn the_margin_takes_what_only_stands_in_for_memory_and_no_more() {
    let mut accounts = accounts();
    set_quota(&mut accounts, "ada", 10);
    for (loose_bytes, verdict) in [(136, Refused), (135, Admitted)] {
        let purpose = Purpose::Write { loose_bytes, may_use_margin: true };
        assert_eq!(ask(&mut accounts, "ada", purpose, loose_bytes), verdict);
    }
}

#[test]
fn greedy_users_leave_room_for_another() {
    let mut accounts = accounts();
    for user in ["a", "b", "c", "a", "b", "c"] {
        while keep(&mut accounts, user, 10) == Admitted {}
    }
    let statements = accounts.statements(None);
    assert_eq!(statements.iter().map(|it| it.usage.total_bytes()).sum::<u64>(), 870);
    assert_eq!(keep(&mut accounts, "alice", 60), Admitted);
}

#[test]
fn all_nodes_allowances_are_a_quarter_of_the_room() {
    let mut accounts = accounts();
    recount(&mut accounts, &[("ada", pinned(200))]);
    assert_eq!(keep(&mut accounts, "ada", 60), Admitted);
    assert_eq!(accounts.allowances().by_user, [("ada".into(), 240 / 4 / 3)]);
}

#[test]
fn a_user_without_an_account_has_the_allowance_of_an_empty_one() {
    assert_eq!(StorageAccounts::default().allowances().others_bytes, 0);
    let mut accounts = accounts();
    recount(&mut accounts, &[("ada", pinned(200))]);
    let Allowances { others_bytes, default_quota_bytes, .. } = accounts.allowances();
    assert_eq!((default_quota_bytes, others_bytes), (400, 400 / 4 / 3));
}

#[test]
fn no_user_who_is_left_off_the_list_of_allowances_gets_more_than_their_own() {
    let mut accounts = accounts();
    for number in 0..MAX_ALLOWANCES + 2 {
        let (user, quota_bytes) = (format!("u{number:05}").into(), 24 - 12 * (number as u64 % 2));
        accounts.apply(AccountCommand::RestoreQuota { user, quota_bytes }, 0);
    }
    let Allowances { by_user, others_bytes, .. } = accounts.allowances();
    assert_eq!(by_user.iter().filter(|it| it.1 == 1).count(), MAX_ALLOWANCES / 2 + 1);
    assert_eq!((by_user.len(), others_bytes), (MAX_ALLOWANCES, 2));
}

/// If each admission summed all the accounts, this would take hours.
#[test]
fn admitting_a_hundred_thousand_users_keeps_the_sums_that_a_snapshot_gives() {
    let mut accounts = StorageAccounts::default();
    accounts.set_disks([1 << 40; 3].into_iter());
    for number in 0..100_000 {
        assert_eq!(keep(&mut accounts, &format!("u{}", number % 90_000), number + 1), Admitted);
    }
    let restored = postcard::from_bytes(&postcard::to_stdvec(&accounts).unwrap()).unwrap();
    assert!(accounts == restored);
    assert_eq!(accounts.by_user.stored(Extent::Admitted).lasting_bytes, 100_000 * 100_001 / 2);
}

#[test]
fn a_recount_replaces_only_what_was_admitted_before_it_began() {
    let mut accounts = accounts();
    assert_eq!(keep(&mut accounts, "ada", 300), Admitted);
    // This one never ends.
    begin(&mut accounts);
    let round = begin(&mut accounts);
    assert_eq!(keep(&mut accounts, "ada", 20), Admitted);
    assert_eq!(statement(&accounts, "ada").usage.recent_bytes, 320);
    end(&mut accounts, round, &[("ada", pinned(100))]);
    let usage = StorageUsage { recent_bytes: 20, ..pinned(100).usage };
    assert_eq!(statement(&accounts, "ada").usage, usage);
}

#[test]
fn a_late_recount_puts_back_no_older_figures() {
    let mut accounts = accounts();
    let old = begin(&mut accounts);
    end(&mut accounts, old, &[("ada", pinned(500))]);
    let new = begin(&mut accounts);
    end(&mut accounts, old, &[("ada", pinned(500))]);
    end(&mut accounts, new, &[]);
    end(&mut accounts, old, &[("ada", pinned(500))]);
    assert_eq!((accounts.statements(None), accounts.recounts), (Vec::new(), 2));
}

#[test]
fn the_room_of_an_ended_pin_comes_back_while_smaller_ones_are_renewed() {
    let mut accounts = accounts();
    let borrow = |size_bytes| AccountCommand::Borrow { user: "ada".into(), size_bytes };
    accounts.apply(borrow(800), 0);
    for _ in 0..2 {
        accounts.apply(borrow(100), 0);
        assert_eq!(statement(&accounts, "ada").reserved_bytes, 400);
        let found = Recounted { most_borrowed_bytes: 100, ..Recounted::default() };
        recount(&mut accounts, &[("ada", found)]);
    }
    assert_eq!(statement(&accounts, "ada").reserved_bytes, 50);
}

#[test]
fn the_copies_of_an_upload_count_once() {
    let mut accounts = accounts();
    (0..3).for_each(|_| assert_eq!(upload(&mut accounts, 400), Admitted));
    assert_eq!(statement(&accounts, "ada").usage.total_bytes(), 400);
}

#[test]
fn a_repeated_upload_is_not_a_further_copy() {
    let (mut accounts, ids) = (accounts(), [new_id(), new_id(), new_id()]);
    for id in [0, 1, 2, 2, 0].map(|it| ids[it]) {
        let (user, purpose) = ("ada".into(), Purpose::Upload(PackId([1; 16])));
        let request = Admission {
            id,
            user,
            purpose,
            size_bytes: 300,
            accepted_quota_bytes: 0,
            awaited_recounts: 0,
        };
        assert_eq!(ask_for(&mut accounts, request), Admitted);
    }
    assert_eq!(statement(&accounts, "ada").usage.total_bytes(), 300);
}

#[test]
fn an_upload_that_a_recount_has_not_found_admits_no_later_copy() {
    let mut accounts = accounts();
    upload(&mut accounts, 400);
    recount(&mut accounts, &[("ada", pinned(1))]);
    upload(&mut accounts, 400);
    assert_eq!(statement(&accounts, "ada").usage.total_bytes(), 401);
}

#[test]
fn an_upload_to_every_node_meets_the_quota() {
    let mut accounts = accounts();
    assert_eq!((0..100).filter(|_| upload(&mut accounts, 300) == Admitted).count(), 5);
}

#[test]
fn an_upload_waits_while_its_users_garbage_fills_the_quota_and_the_margin() {
    let mut accounts = accounts();
    recount(&mut accounts, &[("ada", loose(600))]);
    assert_eq!(upload(&mut accounts, 500), Waits);
    recount(&mut accounts, &[("ada", loose(125)), ("bob", loose(600))]);
    assert_eq!(upload(&mut accounts, 500), Admitted, "others' garbage does not count");
}

#[test]
fn what_a_recount_counts_twice_takes_none_of_the_others_room() {
    let mut accounts = accounts();
    let round = begin(&mut accounts);
    assert_eq!(write(&mut accounts, "mallory", 500), Admitted);
    assert_eq!(keep(&mut accounts, "mallory", 500), Admitted);
    end(&mut accounts, round, &[("mallory", pinned(500))]);
    assert_eq!(keep(&mut accounts, "mallory", 1), Refused);
    assert_eq!(statement(&accounts, "alice").quota_bytes, 250);
    assert_eq!(write(&mut accounts, "alice", 250), Admitted);
    assert_eq!(keep(&mut accounts, "alice", 250), Admitted);
    assert_eq!(keep(&mut accounts, "alice", 1), Waits);
}

#[test]
fn anothers_garbage_takes_only_the_room_of_its_two_copies() {
    let mut accounts = accounts();
    recount(&mut accounts, &[("eve", loose(600))]);
    assert_eq!(write(&mut accounts, "ada", 375), Admitted);
    assert_eq!(write(&mut accounts, "ada", 1), Waits);
}

fn running(running_bytes: u64, leftover_bytes: u64) -> Recounted {
    let usage = StorageUsage { running_bytes, ..StorageUsage::default() };
    Recounted { usage, leftover_bytes, ..Recounted::default() }
}

#[test]
fn leftovers_are_excused_up_to_four_quotas_and_half_of_the_room_beyond_the_quota() {
    for (quota_bytes, most_bytes) in [(50, 200), (400, 300)] {
        for (leftover_bytes, verdict) in [(most_bytes, Admitted), (most_bytes + 1, Refused)] {
            let mut accounts = accounts();
            set_quota(&mut accounts, "ada", quota_bytes);
            recount(&mut accounts, &[("ada", running(leftover_bytes, leftover_bytes))]);
            assert_eq!(keep(&mut accounts, "ada", quota_bytes), verdict);
            assert_eq!(statement(&accounts, "bob").quota_bytes, (1000 - leftover_bytes) / 2);
        }
    }
}

#[test]
fn what_live_jobs_keep_gets_a_task_refused_only_by_a_later_recount() {
    for (leftover_bytes, verdict) in [(90, Admitted), (0, Refused)] {
        let mut accounts = accounts();
        set_quota(&mut accounts, "ada", 100);
        recount(&mut accounts, &[("ada", running(90, 0))]);
        let request = |size_bytes| Admission {
            id: new_id(),
            user: "ada".into(),
            purpose: Purpose::Keep,
            size_bytes,
            accepted_quota_bytes: 0,
            awaited_recounts: 2,
        };
        assert_eq!(ask_for(&mut accounts, request(101)), Refused);
        assert_eq!(ask_for(&mut accounts, request(90)), Waits);
        assert!(accounts.is_recount_wanted());
        recount(&mut accounts, &[("ada", running(90, leftover_bytes))]);
        assert_eq!(ask_for(&mut accounts, request(90)), verdict);
    }
}
