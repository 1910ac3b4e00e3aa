//! Slots are shared by user, and no job can keep them from another.

use crate::{
    harness::{Cluster, text, wait_until},
    trace::{events, is_of, owned, starts, traced},
};

/// Says of each of `count` tasks that finish while ada's one job competes with bob's whether it is
/// ada's. Her job is in shard 0, and comes last. Four nodes have `slots` each, and a task takes long
/// enough for about 27 to finish a second.
fn compete(count: usize, slots: u32, users: &str, bobs_shards: &[u16]) -> Vec<bool> {
    let cluster = traced(&format!("--nodes 4 --slots {slots} --set users={users}"));
    let call = format!("tree 1 1000 {}", 150 * slots);
    let submit = |user, shard| cluster.submit(&format!("{call} {}", owned(user, shard)));
    bobs_shards.iter().for_each(|&shard| drop(submit("bob", shard)));
    let adas = [submit("ada", 0)];
    let since_adas_first = || {
        let all = events(&cluster, "stop", "tree").into_iter().map(|line| is_of(&line, &adas));
        all.skip_while(|is_adas| !is_adas).skip(10 * slots as usize).take(count).collect::<Vec<_>>()
    };
    wait_until("enough tasks have finished", || since_adas_first().len() == count);
    since_adas_first()
}

fn adas_part(are_adas: &[bool]) -> f64 {
    are_adas.iter().filter(|&&is_adas| is_adas).count() as f64 / are_adas.len() as f64
}

#[test]
fn weights_hold_across_shards() {
    let are_adas = compete(960, 6, "{ada={weight=3}}", &[1]);
    let (at_first, part) = (adas_part(&are_adas[..160]), adas_part(&are_adas));
    println!("ada's part: {at_first:.3} at first, and {part:.3} in all");
    assert!((0.65..0.85).contains(&at_first), "{at_first} is not three quarters");
    assert!((0.72..=0.78).contains(&part), "{part} is not three quarters");
}

#[test]
fn priorities_hold_across_shards() {
    let part = adas_part(&compete(160, 2, "{ada={priority=1},bob={weight=9}}", &[1]));
    assert!(part > 0.9, "{part} is not all");
}

#[test]
fn a_user_gains_nothing_by_splitting_work_into_jobs_in_several_shards() {
    let part = adas_part(&compete(160, 6, "{}", &[0, 1, 0, 1, 0, 1]));
    assert!(
        (0.35..0.65).contains(&part),
        "{part} is not half; shared by job it would be a seventh"
    );
}

fn check_that_small_jobs_suspend(large: &str, leaf: &str) {
    let cluster = traced("--nodes 3 --slots 1");
    cluster.submit(&format!("{large} {}", owned("ada", 0)));
    let leaves = |event| {
        let lines = events(&cluster, event, leaf).into_iter();
        lines.filter(|line| text(&line["task"]).contains('/')).count()
    };
    wait_until("the idle farm has given the job every slot", || leaves("start") == 3);
    for (user, shard) in [("bob", 1), ("bob", 0), ("ada", 1), ("ada", 0)] {
        assert_eq!(cluster.result(&format!("fan 5 {}", owned(user, shard))), 10);
    }
    assert_eq!(leaves("stop"), 0);
}

#[test]
fn a_small_job_suspends_sleepers_and_spinners_and_kills_none() {
    check_that_small_jobs_suspend("tree 1 50 600000", "tree");
    check_that_small_jobs_suspend("spinners 50", "spin");
}

#[test]
fn a_straggler_gets_a_speculative_attempt_elsewhere_and_one_result_is_accepted() {
    let cluster = traced("--nodes 3 --slots 2");
    let result = cluster.result("straggle");
    let [first, second] = &events(&cluster, "start", "varying")[..] else {
        panic!("not two attempts")
    };
    assert!(first["task"] == second["task"] && first["node"] != second["node"]);
    wait_until("both have stopped", || events(&cluster, "stop", "varying").len() == 2);
    assert_eq!(cluster.kiln(&["join", &text(&first["task"])]).ok()["result"], result);
}

#[test]
fn a_job_that_spawns_without_end_is_refused_at_its_own_limit_and_others_carry_on() {
    let cluster = traced("--nodes 3 --slots 1");
    let endless = cluster.submit(&format!("spawn_without_end {}", owned("ada", 0)));
    wait_until("it has spawned much", || events(&cluster, "spawn", "spawn_without_end").len() > 99);
    assert_eq!(cluster.result(&format!("fan 20 {}", owned("bob", 0))), 190);
    let message = text(&cluster.kiln(&["join", &endless]).fails("error")["error"]["message"]);
    assert!(message.contains("3000 live children"), "{message}");
    wait_until("its children have stopped", || cluster.running() == 0);
}

/// The node's sandbox has room for 1,004 guests.
#[test]
fn guests_that_only_wait_for_timers_cannot_fill_a_node() {
    let cluster = traced("--nodes 3 --slots 0 --set n1:slots=2 --set max_waiting_guests=4");
    cluster.submit(&format!("timer_flood 1100 600000 {}", owned("ada", 0)));
    let mut seen = 0;
    wait_until("no more of them start", || {
        assert_eq!(cluster.result(&format!("fan 5 {}", owned("bob", 0))), 10);
        let now = starts(&cluster, "timer");
        std::mem::replace(&mut seen, now) == now && now >= 500
    });
    assert!(seen < 1_000, "{seen} have started");
}

#[test]
fn more_timers_than_a_node_lets_idle_all_end() {
    let cluster = Cluster::start_with("--nodes 3 --slots 0 --set n1:slots=2");
    assert_eq!(cluster.run("timer_flood 600 3000").ok()["tasks"], 601);
}

/// A parent mostly waits, and so does not count towards its user's share. These must.
#[test]
fn a_small_job_suspends_parents_that_compute() {
    let cluster = traced("--nodes 3 --slots 0 --set n1:slots=2");
    cluster.submit(&format!("sleeping_parents 2 {}", owned("ada", 0)));
    wait_until("their children have run", || events(&cluster, "stop", "add").len() == 2);
    wait_until("their children have ended", || cluster.running() == 3);
    for shard in [0, 1] {
        assert_eq!(cluster.result(&format!("fan 5 {}", owned("bob", shard))), 10);
    }
}
