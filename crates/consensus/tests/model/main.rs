//! Model-checks the recovery rule, and shows that each part of it is needed.

mod raft;

use raft::{NO_DEADLOCK, NOTHING_LOST, ONE_LEADER, Raft, Rule};
use stateright::{Checker, HasDiscoveries, Model};

const SMALL: Raft =
    Raft { rule: Rule::Whole, max_term: 2, max_entries: 1, max_restarts: 2, power_loss: false };

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

fn check_whole(model: Raft) {
    let checker = model.checker().threads(threads()).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn check_breaks(rule: Rule, property: &'static str) {
    let checker = Raft { rule, max_restarts: 3, ..SMALL }.checker().threads(threads());
    let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    println!("{rule:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn the_rule_loses_nothing_and_does_not_deadlock() {
    check_whole(SMALL);
    check_whole(Raft { max_restarts: 1, power_loss: true, ..SMALL });
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn the_rule_holds_for_longer_histories() {
    check_whole(Raft { max_restarts: 3, ..SMALL });
    check_whole(Raft { max_term: 3, ..SMALL });
    check_whole(Raft { max_entries: 2, power_loss: true, ..SMALL });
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
    check_breaks(Rule::AskOnlyAMajority, NOTHING_LOST);
}

#[test]
fn replicas_that_are_silent_while_asking_deadlock() {
    let model = Raft { rule: Rule::SilentWhileAsking, max_restarts: 1, power_loss: true, ..SMALL };
    model.checker().threads(threads()).spawn_dfs().join().assert_no_discovery(NO_DEADLOCK);
}
