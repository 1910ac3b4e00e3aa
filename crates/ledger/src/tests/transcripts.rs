//! A parent's cancels stand for as long as its next attempt is bound to repeat them.

use std::time::Duration;

use kiln_protocol::events::{MAX_TRANSCRIPT_BYTES, TranscriptPart};

use super::{restarts::Parent, *};

fn transcribe(rig: &mut Rig, parent: &Parent, offset: u32, steps: &[u8]) {
    let part = TranscriptPart {
        offset,
        steps: steps.to_vec().into(),
        is_complete: true,
        clock: Duration::ZERO,
    };
    rig.send_event(parent.attempt, Action::Transcribe(part));
}

fn steps(rig: &Rig, task: TaskId) -> Vec<u8> {
    rig.ledger.job(JOB).unwrap().replay_for(task, Duration::ZERO).steps.into()
}

/// Starts `task` again. It gives a helper to a worker, and cancels the helper.
fn campaign(rig: &mut Rig, task: TaskId) -> (Parent, [TaskId; 2]) {
    let mut parent = Parent::start(rig, task).transcribed();
    let helper = parent.spawn(rig, "helper");
    let worker = parent.spawn_given(rig, "worker", &[helper]);
    rig.send_event(parent.attempt, Action::Cancel(helper));
    (parent, [helper, worker])
}

#[test]
fn a_cancel_in_the_transcript_stands_until_an_attempt_may_not_repeat_it() {
    let failure = Outcome::from(Failure::new(FailureKind::Error, "late"));
    let by_old_node = Spawn::of(JOB.root().child(SpecHash([0; 32]), 0), spec("any").into());
    for release in [Action::Depart, Action::Finish(failure.into()), Action::Spawn(by_old_node)] {
        let mut rig = Rig::new();
        let options = Options { retries: 1, ..Options::default() };
        let root = rig.assign(JOB.root(), 0);
        let (task, _) = rig.spawn_spec(root, Spec { options, ..spec("campaign") });
        let (first, children) = campaign(&mut rig, task);
        transcribe(&mut rig, &first, 0, b"cancel");
        campaign(&mut rig, task);
        let (third, again) = campaign(&mut rig, task);
        assert_eq!((again, rig.state(children[1])), (children, &TaskState::Waiting));

        rig.send_event(third.attempt, release);
        assert!(!rig.ledger.is_live(third.attempt));
        let (_, renewed) = campaign(&mut rig, task);
        assert!(renewed.iter().all(|it| !children.contains(it)));
        assert!(!rig.ledger.job(JOB).unwrap().replay_for(task, Duration::ZERO).is_binding);
    }
}

#[test]
fn a_cancel_after_the_transcripts_end_is_renewed_and_its_witnesses_end() {
    let mut rig = Rig::new();
    let first = Parent::start(&mut rig, JOB.root());
    transcribe(&mut rig, &first, 0, b"start");
    let (_, old) = campaign(&mut rig, JOB.root());
    let (_, new) = campaign(&mut rig, JOB.root());
    assert_eq!(rig.ledger.outcome(old[1]), Some(&Outcome::Cancelled));
    assert_eq!(rig.state(new[1]), &TaskState::Waiting);
}

#[test]
fn parts_that_are_sent_again_change_nothing_and_a_later_attempts_first_replaces_the_rest() {
    let mut rig = Rig::new();
    let first = Parent::start(&mut rig, JOB.root());
    for (offset, part) in [(0, b"ab"), (2, b"cd"), (0, b"ab")] {
        transcribe(&mut rig, &first, offset, part);
    }
    assert_eq!(steps(&rig, JOB.root()), b"abcd");
    let second = Parent::start(&mut rig, JOB.root());
    transcribe(&mut rig, &second, 1, b"xyz");
    transcribe(&mut rig, &first, 4, b"ef");
    assert_eq!(steps(&rig, JOB.root()), b"axyz");
}

#[test]
fn transcripts_take_about_half_of_a_users_room_at_most_and_give_it_back() {
    let mut rig = Rig::new();
    rig.apply(LedgerCommand::SetRoom { size_bytes: 64 << 20 });
    let mut root = Parent::start(&mut rig, JOB.root());
    for round in 0..2 {
        let tasks = Vec::from_iter((0..8).map(|it| root.spawn(&mut rig, 8 * round + it)));
        for &task in &tasks {
            let parent = Parent::start(&mut rig, task);
            transcribe(&mut rig, &parent, 0, &vec![0; MAX_TRANSCRIPT_BYTES]);
        }
        assert_eq!(tasks.iter().filter(|&&it| !steps(&rig, it).is_empty()).count(), 4);
        tasks.into_iter().for_each(|it| drop(rig.send_event(root.attempt, Action::Cancel(it))));
    }
}
