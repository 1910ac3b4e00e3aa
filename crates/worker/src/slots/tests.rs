//! Tests of which attempts hold slots, and which are asked to yield.

use tokio::time::advance;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Admits an attempt and requests a slot. Each job has its own user, who is within their share if
/// `user_load` is below 100.
fn arrive(slots: &mut Slots, job: u8, user_load: u64) -> AttemptId {
    let id = AttemptId { task: JobId([job; 16]).root(), number: slots.request_count as u32 };
    let share_rank = FairShareRank {
        user_load,
        user: job.into(),
        entitled: user_load < 100,
        ..FairShareRank::default()
    };
    slots.admit(id, Arc::default(), share_rank);
    slots.request(id);
    id
}

fn large(slots: &mut Slots) -> AttemptId {
    arrive(slots, 1, 1_000)
}

fn small(slots: &mut Slots) -> AttemptId {
    arrive(slots, 2, 1)
}

fn is(slots: &Slots, id: AttemptId, hold: SlotHold) -> bool {
    slots.entries[&id].signal.is(hold)
}

#[tokio::test(start_paused = true)]
async fn a_small_job_suspends_the_youngest_which_stands_still_and_then_resumes_first() {
    let slots = &mut Slots::new(2);
    let old = large(slots);
    advance(SECOND).await;
    let [young, queued] = [large(slots), large(slots)];
    advance(SECOND).await;

    let newcomer = small(slots);
    assert!(is(slots, old, SlotHold::Held) && is(slots, young, SlotHold::YieldRequested));
    assert!(is(slots, newcomer, SlotHold::None), "the slot is not free until the next checkpoint");
    slots.request(young);
    assert!(is(slots, newcomer, SlotHold::Held) && is(slots, old, SlotHold::Held));

    advance(SECOND * 60).await;
    assert_eq!(slots.held_time(young), (SECOND, None));
    assert_eq!(slots.overdue(), [queued], "only what has never run is handed back");
    slots.remove(newcomer);
    assert!(is(slots, young, SlotHold::Held));
    assert_eq!(slots.peak(false), 2);
}

#[tokio::test(start_paused = true)]
async fn a_long_task_is_stranded_by_one_long_wait_and_not_by_many_short_ones() {
    let slots = &mut Slots::new(1);
    let long = large(slots);
    for (wait, is_stranded) in [1, 2, 3, 4, 6].map(|it| (SECOND * it, it == 6)) {
        advance(SECOND).await;
        let newcomer = small(slots);
        slots.request(long);
        advance(wait).await;
        assert_eq!(slots.stranded().any(|it| it == long), is_stranded);
        slots.remove(newcomer);
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_over_its_share_preempts_nothing_but_gets_the_next_slot_before_a_heavier() {
    let slots = &mut Slots::new(1);
    let [holder, _] = [large(slots), large(slots)];
    let lighter = arrive(slots, 2, 500);
    assert!(is(slots, holder, SlotHold::Held));
    slots.release_slot(holder, AwayReason::Waiting);
    assert!(is(slots, lighter, SlotHold::Held));
}

#[tokio::test(start_paused = true)]
async fn a_stopped_attempt_keeps_its_slot_until_it_has_gone_and_then_leaves_nothing() {
    let slots = &mut Slots::new(1);
    let [holder, withdrawn, next] = [(); 3].map(|()| large(slots));
    slots.withdraw(holder);
    slots.withdraw(withdrawn);
    assert!(is(slots, next, SlotHold::None));
    slots.remove(holder);
    assert!(is(slots, next, SlotHold::Held));
    [withdrawn, next].into_iter().for_each(|id| slots.remove(id));
    assert!(slots.entries.is_empty() && slots.jobs.is_empty() && slots.queued_jobs.is_empty());
    assert_eq!(slots.load(&[]).free, 1);
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_data_lends_the_slot_but_asks_for_no_other_work() {
    let slots = &mut Slots::new(1);
    let reader = large(slots);
    slots.release_slot(reader, AwayReason::Fetching);
    assert_eq!(slots.load(&[]).free, 0);
    let other = large(slots);
    assert!(is(slots, other, SlotHold::Held));
    slots.release_slot(reader, AwayReason::Waiting);
    slots.release_slot(other, AwayReason::Waiting);
    assert_eq!(slots.load(&[]).free, 1);
}

#[tokio::test(start_paused = true)]
async fn a_woken_parent_gets_a_slot_from_its_endless_child_and_is_not_preempted_back() {
    let slots = &mut Slots::new(1);
    let [parent, child] = [large(slots), large(slots)];
    slots.release_slot(parent, AwayReason::Waiting);
    slots.request(parent);
    slots.preempt_for_woken();
    assert!(is(slots, child, SlotHold::Held), "the child may be about to end");

    advance(SECOND).await;
    slots.preempt_for_woken();
    assert!(is(slots, child, SlotHold::YieldRequested));
    slots.request(child);
    advance(SECOND).await;
    slots.preempt_for_woken();
    assert!(is(slots, parent, SlotHold::Held));
}

#[tokio::test(start_paused = true)]
async fn attempts_that_never_become_ready_do_not_keep_a_lighter_user_away() {
    let slots = &mut Slots::new(2);
    for id in [large(slots), large(slots)] {
        slots.release_slot(id, AwayReason::Fetching);
    }
    let load = slots.load(&[]);
    assert_eq!((load.free, load.heaviest.map(|(job, slots)| (job.user, slots))), (0, Some((1, 2))));
}

#[tokio::test(start_paused = true)]
async fn a_large_job_offers_only_the_slots_that_lighter_ones_have_not_claimed() {
    let slots = &mut Slots::new(2);
    for id in [large(slots), large(slots)] {
        slots.release_slot(id, AwayReason::Fetching);
    }
    let heaviest = |slots: &Slots| slots.load(&[]).heaviest.map(|(job, slots)| (job.user, slots));
    small(slots);
    assert_eq!(heaviest(slots), Some((1, 1)));
    small(slots);
    assert_eq!(heaviest(slots), Some((2, 2)));
}

/// How much of 3 s each of some modest users computes on two slots, the lightest first.
async fn time_for_modest(users: u8) -> Vec<Duration> {
    let slots = &mut Slots::new(2);
    let ids = Vec::from_iter((0..users).rev().map(|user| {
        let id = arrive(slots, user, user.into());
        slots
            .set_share_rank(id.task.job, FairShareRank { is_modest: true, ..slots.share_rank(id) });
        yield_all(slots);
        id
    }));
    for _ in 0..60 {
        advance(SECOND / 20).await;
        slots.end_time_slices();
        yield_all(slots);
    }
    ids.iter().rev().map(|&id| slots.phases(id).unwrap()[Phase::Computing].into()).collect()
}

/// Makes every holder that is asked to yield do so, until none is asked.
fn yield_all(slots: &mut Slots) {
    for _ in 0..100 {
        let wanted = slots.holders.keys().find(|&&id| is(slots, id, SlotHold::YieldRequested));
        let Some(&id) = wanted else { return };
        slots.request(id);
    }
    panic!("a slot goes round for ever");
}

#[tokio::test(start_paused = true)]
async fn slots_settle_whatever_the_ranks_of_the_jobs_that_share_time_slices() {
    // Each job takes two bits for its user's load, and one each for being entitled and modest.
    for case in 0..1_u32 << 16 {
        let slots = &mut Slots::new(1 + case.count_ones() % 3);
        for job in 0..4 {
            let bits = case >> (4 * job);
            let (user, user_load) = (job, u64::from(bits & 3));
            let (entitled, is_modest) = (bits & 12 != 0, bits & 8 != 0);
            let id = AttemptId { task: JobId([job as u8; 16]).root(), number: 1 };
            let share_rank =
                FairShareRank { user, user_load, entitled, is_modest, ..FairShareRank::default() };
            slots.admit(id, Arc::default(), share_rank);
            slots.request(id);
            yield_all(slots);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn modest_users_share_time_slices_if_one_slot_is_lacking_but_not_if_many_are() {
    let shared = time_for_modest(3).await;
    assert!(shared.iter().all(|&time| time > SECOND * 9 / 5), "{shared:?}");
    assert_eq!(time_for_modest(5).await[..2], [3 * SECOND; 2]);
}

/// Expected to fail: see `journal/crowding.md`.
#[tokio::test(start_paused = true)]
#[should_panic = "it waits for over a second"]
async fn a_small_job_keeps_its_slot_when_the_release_that_it_suspended_becomes_modest() {
    let slots = &mut Slots::new(1);
    let [suspended, newcomer] = [large(slots), small(slots)];
    yield_all(slots);
    for id in [suspended, newcomer] {
        slots
            .set_share_rank(id.task.job, FairShareRank { is_modest: true, ..slots.share_rank(id) });
    }
    for _ in 0..100 {
        advance(SECOND / 20).await;
        slots.end_time_slices();
        yield_all(slots);
    }
    assert!(
        slots.entries[&newcomer].time_in(Phase::Queueing) <= SECOND,
        "it waits for over a second"
    );
}

#[tokio::test(start_paused = true)]
async fn a_queued_attempt_is_overtaken_only_by_one_whose_path_is_much_longer() {
    let slots = &mut Slots::new(1);
    let holder = large(slots);
    let [short, slightly_longer, much_longer] = [20, 200, 5_000].map(|path_ms| {
        let id = large(slots);
        slots.withdraw(id);
        slots.set_expected_path(id, Duration::from_millis(path_ms));
        slots.request(id);
        id
    });
    for pair in [holder, much_longer, short, slightly_longer].windows(2) {
        slots.remove(pair[0]);
        assert!(is(slots, pair[1], SlotHold::Held));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_permit_is_not_counted_as_a_wait_for_data() {
    let slots = &mut Slots::new(1);
    let id = large(slots);
    slots.release_slot(id, AwayReason::Fetching);
    advance(SECOND).await;
    assert!(!slots.awaits_permit(id));

    slots.request(id);
    slots.release_slot(id, AwayReason::Permit);
    advance(5 * SECOND).await;
    assert!(slots.awaits_permit(id));
    assert_eq!(slots.phases(id).unwrap()[Phase::Fetching], SECOND.into());
    slots.request(id);
    assert_eq!(slots.phases(id).unwrap()[Phase::Fetching], SECOND.into());
}

#[tokio::test(start_paused = true)]
async fn turns_reach_every_attempt_that_has_begun_and_take_a_tenth_of_a_slot() {
    let slots = &mut Slots::new(1);
    let woken = [1, 1, 1, 1, 3].map(|job| {
        let id = arrive(slots, job, 1_000);
        slots.release_slot(id, AwayReason::Waiting);
        id
    });
    let (holder, fresh) = (small(slots), large(slots));
    woken.into_iter().for_each(|id| slots.request(id));
    for _ in 0..2_000 {
        advance(SECOND / 20).await;
        slots.give_turns();
        yield_all(slots);
    }
    let computed = |id| Duration::from(slots.phases(id).unwrap()[Phase::Computing]);
    assert!(computed(holder) >= 89 * SECOND && computed(fresh).is_zero());
    assert!(woken.into_iter().all(|id| computed(id) > SECOND / 2));
    assert!(computed(woken[4]) > 3 * SECOND, "a user gains nothing by having more attempts");
}

#[tokio::test(start_paused = true)]
async fn an_attempt_with_several_cores_keeps_new_ones_out_unless_they_outrank_it() {
    let slots = &mut Slots::new(3);
    let wide = large(slots);
    slots.set_cores(wide, 100);
    let next = large(slots);
    assert!(is(slots, next, SlotHold::None) && slots.free() == -1);

    let newcomer = small(slots);
    assert!(is(slots, wide, SlotHold::YieldRequested));
    slots.request(wide);
    assert!(is(slots, newcomer, SlotHold::Held) && is(slots, next, SlotHold::None));
    slots.remove(wide);
    assert!(is(slots, next, SlotHold::Held) && slots.free() == 1);
}
