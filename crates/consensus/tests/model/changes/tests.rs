//! The bounds that are searched, and a counterexample for each rule that is taken out.

use stateright::{Checker, HasDiscoveries, Model as _};

use super::{
    Action::{self, *},
    CARRIES_ON, Model, NOTHING_LOST, OUTLIVES_A_RACK, Rule,
    log::Ids,
    state::State,
};
use crate::threads;

/// One replacement in a shard of three, with an election and an old disk.
const THREE: Model = Model {
    voters: 3,
    least_voters: 3,
    most_voters: 3,
    changes: 1,
    elections: 1,
    old_disks: 1,
    restarts: 0,
    wipes: 0,
    forcings: 0,
    has_late_append: false,
    most_at_once: 1,
    second_rack: None,
    trusts_lost_voters: false,
    without: None,
};
const FOUR: Model = Model { voters: 4, most_voters: 4, ..THREE };
const LATE: Model = Model { most_voters: 3, restarts: 1, has_late_append: true, ..FOUR };
const TRUSTING: Model = Model { trusts_lost_voters: true, ..THREE };
const FORCED: Model = Model { forcings: 1, ..THREE };

fn check_whole(model: Model) {
    let checker = model.checker().symmetry_fn(State::sorted).threads(threads()).spawn_dfs().join();
    println!("{} states in {model:?}", checker.unique_state_count());
    checker.assert_properties();
}

fn check_breaks(rule: Rule, whole: Model) {
    let checker = Model { without: Some(rule), ..whole }.checker().symmetry_fn(State::sorted);
    let checker = checker.finish_when(HasDiscoveries::AnyOf([NOTHING_LOST].into()));
    let checker = checker.threads(threads()).spawn_dfs().join();
    let history = checker.assert_any_discovery(NOTHING_LOST).into_actions();
    println!("without {rule:?}, after {} states: {history:?}", checker.unique_state_count());
    // The whole model may not have been searched to these bounds.
    assert!(!loses(whole, &history), "it is lost with {rule:?} too");
}

/// Whether the history is possible, and loses a commit.
fn loses(model: Model, history: &[Action]) -> bool {
    let step = |state, &action| model.next_state(&state, action);
    history.iter().try_fold(State::new(&model), step).is_some_and(|it| it.lost_commit)
}

#[test]
fn a_replacement_loses_nothing_to_an_old_disk_and_an_empty_one() {
    check_whole(Model { wipes: 1, ..THREE });
    check_whole(Model { restarts: 1, ..THREE });
}

#[test]
fn growing_and_shrinking_lose_nothing() {
    check_whole(Model { most_voters: 4, ..THREE });
    check_whole(Model { least_voters: 2, voters: 2, wipes: 1, ..THREE });
    check_whole(FOUR);
    check_whole(Model { voters: 5, least_voters: 4, elections: 0, ..FOUR });
}

/// A farm with a replica in each rack that `racks` names, of which the first `voters` vote at first.
fn in_two_racks(racks: &str, voters: usize) -> Model {
    let second = racks.match_indices('b').map(|it| it.0).fold(Ids::default(), Ids::with);
    Model { voters, least_voters: 2, old_disks: 0, second_rack: Some(second), ..FOUR }
}

/// Without the first rule, a leader excuses a silent rack after a timeout, which may end at any step.
#[test]
fn a_rack_with_most_of_the_voters_takes_confirmed_commands_with_it() {
    for (rule, racks, voters) in
        [(Rule::HoldingCommands, "aab", 3), (Rule::StayingSpread, "aabba", 4)]
    {
        let model = Model { without: Some(rule), ..in_two_racks(racks, voters) };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([OUTLIVES_A_RACK].into()));
        let history = checker.spawn_bfs().join().assert_any_discovery(OUTLIVES_A_RACK);
        println!("without {rule:?}: {:?}", history.into_actions());
    }
}

#[test]
fn either_of_two_racks_has_every_confirmed_command_however_the_voters_change() {
    check_whole(in_two_racks("aabb", 3));
    check_whole(in_two_racks("aabba", 4));
    check_whole(Model { most_at_once: 2, ..in_two_racks("abab", 2) });
    check_whole(Model { most_at_once: 2, most_voters: 2, ..in_two_racks("aabb", 4) });
    check_whole(Model { changes: 2, elections: 0, ..in_two_racks("aaabb", 3) });
}

/// Two racks keep equal numbers of voters, so those come and go in pairs.
#[test]
fn changing_two_voters_at_once_loses_nothing() {
    let pairs = Model { least_voters: 2, most_at_once: 2, wipes: 1, ..FOUR };
    check_whole(Model { voters: 2, ..pairs });
    check_whole(Model { voters: 3, elections: 0, ..pairs });
    check_whole(Model { most_voters: 2, elections: 0, ..pairs });
}

#[test]
fn a_disk_that_is_older_than_two_replacements_loses_nothing() {
    check_whole(Model { changes: 2, elections: 0, wipes: 1, ..THREE });
}

#[test]
fn a_forced_recovery_loses_only_what_it_warns_of_and_nothing_after() {
    check_whole(FORCED);
    check_whole(Model { changes: 0, elections: 2, restarts: 1, forcings: 1, ..FOUR });
}

#[test]
fn sound_disks_carry_on_after_a_power_loss_in_the_middle_of_a_change() {
    let five = Model { voters: 5, least_voters: 4, elections: 0, ..FOUR };
    for model in [THREE, Model { most_voters: 4, ..THREE }, FOUR, five] {
        check_whole(Model { old_disks: 0, ..model });
    }
    for model in [THREE, FOUR] {
        let model = Model { old_disks: 0, without: Some(Rule::SparingBySet), ..model };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([CARRIES_ON].into()));
        checker.spawn_bfs().join().assert_any_discovery(CARRIES_ON);
    }
}

#[test]
fn a_late_append_loses_nothing_if_its_sender_wrote_it_first() {
    let (leader, leaver, heard) = (0, 1, Ids::first(4).without(1));
    let history = [
        Begin { leader, leavers: Ids::default().with(leaver) },
        Append { leader, to: 1, length: 2 },
        Append { leader, to: 2, length: 2 },
        Append { leader, to: 3, length: 2 },
        Conclude(leader),
        Crash(leader),
        Recover { id: 0, heard },
        Elect(leaver, Ids::first(3)),
        Append { leader: leaver, to: 0, length: 3 },
        RollBack { id: 0, like: 0, length: 1, generation: 0 },
        Recover { id: 0, heard },
        Append { leader: leaver, to: 2, length: 3 },
        Deliver(3),
        Elect(3, Ids::first(1).with(3)),
    ];
    assert!(loses(Model { without: Some(Rule::WritingFirst), ..LATE }, &history));
    assert!(!loses(LATE, &history));
    check_whole(Model { restarts: 0, ..LATE });
}

/// This takes many minutes.
pub fn check_longer_histories() {
    check_whole(LATE);
    check_whole(Model { least_voters: 2, most_voters: 2, most_at_once: 2, wipes: 1, ..FOUR });
    check_whole(Model { voters: 3, most_voters: 4, ..LATE });
    check_whole(Model { elections: 2, wipes: 1, ..THREE });
    check_whole(Model { wipes: 1, ..FOUR });
    check_whole(Model { old_disks: 2, ..THREE });
    check_whole(Model { changes: 2, wipes: 1, ..THREE });
    check_whole(Model { changes: 2, elections: 0, wipes: 1, ..FOUR });
    check_whole(Model {
        changes: 2,
        elections: 0,
        wipes: 2,
        least_voters: 2,
        most_voters: 4,
        ..THREE
    });
}

#[test]
fn a_change_needs_its_witnesses_and_its_joint_membership() {
    check_breaks(Rule::Witnesses, Model { elections: 0, wipes: 1, ..TRUSTING });
    check_breaks(Rule::Joint, Model { elections: 0, ..FOUR });
}

#[test]
fn a_leader_must_commit_in_its_term_before_it_changes_anything_and_never_undo() {
    check_breaks(Rule::OwnTermFirst, Model { elections: 2, wipes: 1, ..THREE });
    check_breaks(Rule::NeverUndoing, Model { wipes: 1, ..THREE });
}

#[test]
fn whoever_may_lead_must_be_named_asked_and_counted() {
    check_breaks(Rule::LeaverAsLearner, THREE);
    check_breaks(Rule::AskingLearners, THREE);
    check_breaks(Rule::Announcing, THREE);
    check_breaks(Rule::AwaitingResignation, Model { most_voters: 3, ..FOUR });
    check_breaks(Rule::HandingOver, THREE);
}

#[test]
fn a_disk_that_is_older_than_two_replacements_needs_notes_or_doubt_of_a_lost_voter() {
    check_breaks(Rule::Notes, Model { changes: 2, ..TRUSTING });
    check_breaks(Rule::DoubtingLostVoters, Model { changes: 2, elections: 0, wipes: 1, ..THREE });
}

#[test]
fn a_forced_recovery_needs_each_of_its_rules() {
    check_breaks(Rule::Generations, Model { changes: 0, ..FORCED });
    check_breaks(Rule::BothSetsKept, Model { elections: 0, old_disks: 0, ..FORCED });
    check_breaks(Rule::LoneWait, FORCED);
    check_breaks(Rule::NoteOfForcing, Model { forcings: 1, ..TRUSTING });
}
