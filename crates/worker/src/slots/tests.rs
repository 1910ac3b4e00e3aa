//! Who holds a slot, and who is asked to make way.

use tokio::time::advance;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Each job is another user's. A lighter one is within its share.
fn arrive(slots: &mut Slots, job: u8, user_load: u64) -> AttemptId {
    let id = AttemptId { task: JobId([job; 16]).root(), number: slots.tickets as u32 };
    let standing =
        Standing { user_load, user: job.into(), entitled: user_load < 100, ..Standing::default() };
    slots.admit(id, Arc::default(), standing);
    slots.ask(id);
    id
}

fn large(slots: &mut Slots) -> AttemptId {
    arrive(slots, 1, 1_000)
}

fn small(slots: &mut Slots) -> AttemptId {
    arrive(slots, 2, 1)
}

fn is(slots: &Slots, id: AttemptId, hold: Hold) -> bool {
    slots.seats[&id].signal.is(hold)
}

#[tokio::test(start_paused = true)]
async fn a_small_job_suspends_the_youngest_which_stands_still_and_then_resumes_first() {
    let slots = &mut Slots::new(2);
    let old = large(slots);
    advance(SECOND).await;
    let [young, queued] = [large(slots), large(slots)];
    advance(SECOND).await;

    let newcomer = small(slots);
    assert!(is(slots, old, Hold::Held) && is(slots, young, Hold::Wanted));
    assert!(is(slots, newcomer, Hold::None), "the slot is not free until the next checkpoint");
    slots.ask(young);
    assert!(is(slots, newcomer, Hold::Held) && is(slots, old, Hold::Held));

    advance(SECOND * 60).await;
    assert_eq!(slots.tenure(young), (SECOND, None));
    assert_eq!(slots.overdue(), [queued], "only what has never run is handed back");
    slots.remove(newcomer);
    assert!(is(slots, young, Hold::Held));
    assert_eq!(slots.peak(false), 2);
}

#[tokio::test(start_paused = true)]
async fn a_job_over_its_share_preempts_nothing_but_gets_the_next_slot_before_a_heavier() {
    let slots = &mut Slots::new(1);
    let [holder, _] = [large(slots), large(slots)];
    let lighter = arrive(slots, 2, 500);
    assert!(is(slots, holder, Hold::Held));
    slots.leave(holder, Absence::Long);
    assert!(is(slots, lighter, Hold::Held));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_preempted_while_memory_is_full() {
    let slots = &mut Slots::new(1);
    slots.memory_is_full = true;
    let [holder, _] = [large(slots), small(slots)];
    assert!(is(slots, holder, Hold::Held));
    assert_eq!(slots.load(0).heaviest, None);
}

#[tokio::test(start_paused = true)]
async fn a_stopped_attempt_keeps_its_slot_until_it_has_gone_and_then_leaves_nothing() {
    let slots = &mut Slots::new(1);
    let [holder, withdrawn, next] = [(); 3].map(|()| large(slots));
    slots.withdraw(holder);
    slots.withdraw(withdrawn);
    assert!(is(slots, next, Hold::None));
    slots.remove(holder);
    assert!(is(slots, next, Hold::Held));
    [withdrawn, next].into_iter().for_each(|id| slots.remove(id));
    assert!(slots.seats.is_empty() && slots.jobs.is_empty() && slots.asking.is_empty());
    assert_eq!(slots.load(0).free, 1);
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_data_lends_the_slot_but_asks_for_no_other_work() {
    let slots = &mut Slots::new(1);
    let reader = large(slots);
    slots.leave(reader, Absence::Brief);
    assert_eq!(slots.load(0).free, 0);
    let other = large(slots);
    assert!(is(slots, other, Hold::Held));
    slots.leave(reader, Absence::Long);
    slots.leave(other, Absence::Long);
    assert_eq!(slots.load(0).free, 1);
}

#[tokio::test(start_paused = true)]
async fn a_woken_parent_gets_a_slot_from_its_endless_child_and_is_not_preempted_back() {
    let slots = &mut Slots::new(1);
    let [parent, child] = [large(slots), large(slots)];
    slots.leave(parent, Absence::Long);
    slots.ask(parent);
    slots.make_way_for_woken();
    assert!(is(slots, child, Hold::Held), "the child may be about to end");

    advance(SECOND).await;
    slots.make_way_for_woken();
    assert!(is(slots, child, Hold::Wanted));
    slots.ask(child);
    advance(SECOND).await;
    slots.make_way_for_woken();
    assert!(is(slots, parent, Hold::Held));
}
