//! Model-checks the recovery rule, and shows that each part of it is needed. `changes` does the same for
//! changes of voters and forced recoveries.

mod changes;
mod raft;
#[path = "../../src/recovery/rule.rs"]
mod rule;

use raft::{Action::*, NO_DEADLOCK, NOTHING_LOST, ONE_LEADER, Raft, Rule, State};
use stateright::{Checker, HasDiscoveries, Model};

const SMALL: Raft<3> = small();
const FOUR: Raft<4> = small();

const fn small<const N: usize>() -> Raft<N> {
    Raft { rule: Rule::Whole, max_term: 2, max_entries: 1, max_restarts: 2, power_loss: false }
}

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

fn check_whole<const N: usize>(model: Raft<N>) {
    let checker = model.checker().symmetry_fn(State::sorted).threads(threads()).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn check_breaks(rule: Rule, property: &'static str) {
    let model = Raft { rule, max_restarts: 3, ..SMALL };
    let checker = model.checker().threads(threads());
    let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    let history = checker.assert_any_discovery(property).into_actions();
    println!("{rule:?}: {history:?}");
    // This history may be longer than those that the whole rule is searched for.
    assert!(!loses_in(Raft { rule: Rule::Whole, ..model }, &history), "the whole rule loses too");
}

#[test]
fn the_rule_loses_nothing_and_does_not_deadlock() {
    check_whole(SMALL);
    check_whole(Raft { max_restarts: 1, power_loss: true, ..SMALL });
}

#[test]
fn four_replicas_lose_nothing_and_do_without_one() {
    check_whole(Raft { max_restarts: 1, power_loss: true, ..FOUR });
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn four_replicas_lose_nothing_in_longer_histories() {
    check_whole(FOUR);
    check_whole(Raft { power_loss: true, ..FOUR });
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn the_rule_holds_for_longer_histories() {
    check_whole(Raft { max_restarts: 3, ..SMALL });
    check_whole(Raft { max_term: 3, ..SMALL });
    check_whole(Raft { max_entries: 2, power_loss: true, ..SMALL });
    changes::tests::check_longer_histories();
}

#[test]
fn plain_raft_loses_commits() {
    check_breaks(Rule::NoFloor, NOTHING_LOST);
}

#[test]
fn without_the_term_floor_a_term_has_two_leaders_and_commits_are_lost() {
    check_breaks(Rule::NoTermFloor, ONE_LEADER);
    check_breaks(Rule::NoTermFloor, NOTHING_LOST);
}

#[test]
fn without_the_log_floor_commits_are_lost() {
    check_breaks(Rule::NoLogFloor, NOTHING_LOST);
}

#[test]
fn asking_only_once_loses_commits() {
    check_breaks(Rule::AskOnce, NOTHING_LOST);
}

#[test]
fn asking_only_a_majority_loses_commits() {
    check_breaks(Rule::SpareOneOfAnOddNumber, NOTHING_LOST);
}

#[test]
fn replicas_that_are_silent_while_asking_deadlock() {
    let model = Raft { rule: Rule::SilentWhileAsking, max_restarts: 1, power_loss: true, ..SMALL };
    model.checker().threads(threads()).spawn_dfs().join().assert_no_discovery(NO_DEADLOCK);
}

/// Replica 0 leads, and 1 acknowledges its entry, forgets it, and does without 0's answer.
fn forget_an_acknowledgement(replica_count: usize) -> Vec<raft::Action> {
    let mut history = vec![Campaign(0)];
    history.extend([1, 2].map(|voter| Vote { voter, candidate: 0 }));
    history.extend([Win(0), Propose(0), Fsync(0), Append { to: 1, term: 1, length: 1 }]);
    history.extend(roll_back(1, replica_count));
    history.extend([Append { to: 2, term: 1, length: 1 }, Commit(0)]);
    history
}

fn roll_back(replica: usize, replica_count: usize) -> Vec<raft::Action> {
    let others = (1..replica_count).filter(|&other| other != replica);
    let round = others.map(|other| Ask { asker: replica, other }).chain([Spare(replica)]);
    [RollBack { replica, term: 1, length: 0 }]
        .into_iter()
        .chain(round.clone())
        .chain(round)
        .collect()
}

fn elect(candidate: usize, voters: [usize; 2]) -> Vec<raft::Action> {
    let votes = voters.map(|voter| Vote { voter, candidate });
    [Campaign(candidate)].into_iter().chain(votes).chain([Win(candidate)]).collect()
}

/// Whether the history is possible, and loses a commit.
fn loses<const N: usize>(rule: Rule, history: &[raft::Action]) -> bool {
    loses_in(Raft::<N> { rule, ..small() }, history)
}

fn loses_in<const N: usize>(model: Raft<N>, history: &[raft::Action]) -> bool {
    let step = |state, &action| model.next_state(&state, action);
    history
        .iter()
        .try_fold(model.init_states().remove(0), step)
        .is_some_and(|it| it.has_lost_a_commit())
}

#[test]
fn five_replicas_could_not_spare_an_answer() {
    let history = [forget_an_acknowledgement(5), elect(1, [3, 4])].concat();
    assert!(loses::<5>(Rule::SpareOneOfAnOddNumber, &history));
    assert!(!loses::<5>(Rule::Whole, &history));
}

#[test]
fn an_old_disk_that_spared_an_answer_is_not_sound_just_because_it_has_reached_its_floor() {
    let history = [forget_an_acknowledgement(4), roll_back(2, 4), elect(1, [2, 3])].concat();
    assert!(loses::<4>(Rule::SoundAtItsFloor, &history));
    assert!(!loses::<4>(Rule::Whole, &history));
}
