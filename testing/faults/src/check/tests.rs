//! Histories made by hand, for the rules that no sabotage reaches.

use kiln_audit_plan::failure;
use serde_json::{Value, json};

use super::{Promise::*, *};
use crate::traces::Attempt;

const JOB: &str = "00000000000000000000000000000000";
const NONCE: u64 = 7;

/// One job of one step, which ran from 1 s to 2 s and was joined at 3 s.
fn sound() -> (Vec<Value>, Vec<Attempt>) {
    let spawns = vec![(1.0, format!("{JOB}/mark"))];
    let args = rmp_serde::to_vec(&(NONCE, "top")).unwrap();
    let attempts = vec![
        Attempt { spawns, ..attempt("", 1, 1.0, 2.0) },
        Attempt { entrypoint: "mark".into(), args, ..attempt("/mark", 1, 1.1, 1.2) },
    ];
    let began = at(0.0, json!({"event": "began", "unix_s": 0.0, "shards": 1}));
    (vec![began, submit(JOB), join(3.0, |_| ())], attempts)
}

fn attempt(key: &str, number: u32, start_s: f64, stop_s: f64) -> Attempt {
    let (task, node, stop_s) = (format!("{JOB}{key}"), "n0".into(), Some(stop_s));
    Attempt { task, node, number, start_s, stop_s, ..Attempt::default() }
}

fn at(at_s: f64, mut line: Value) -> Value {
    (line["from_s"], line["until_s"]) = (at_s.into(), at_s.into());
    line
}

fn submit(job: &str) -> Value {
    at(0.5, json!({"event": "submit", "job": job, "floods": false, "answer": {"Ok": null}}))
}

fn join(at_s: f64, change: impl FnOnce(&mut Value)) -> Value {
    let outputs = json!([{"path": "top", "nonce": NONCE, "signs": "All", "handle": "h"}]);
    let mut ended = json!({
        "outcome": {"succeeded": {"outputs": outputs, "complaints": []}},
        "published": {"top/output": "h", "top/by-0000000000000007": "h", "top/for-0000000000000007": "m"},
        "reused": 0,
    });
    change(&mut ended);
    at(at_s, json!({"event": "join", "task": JOB, "answer": {"Ok": ended}}))
}

fn fault(kind: &str, from_s: f64, until_s: f64) -> Value {
    json!({"event": "fault", "kind": kind, "nodes": ["n0"], "bit": true, "from_s": from_s, "until_s": until_s})
}

fn cancel(at_s: f64) -> Value {
    at(at_s, json!({"event": "cancel", "task": JOB, "answer": {"Ok": null}}))
}

#[track_caller]
fn check(broken: &[Promise], change: impl FnOnce(&mut Vec<Value>, &mut Vec<Attempt>)) {
    let (mut lines, mut attempts) = sound();
    change(&mut lines, &mut attempts);
    let verdict = all(&History::new(serde_json::from_value(lines.into()).unwrap(), attempts));
    assert_eq!(Vec::from_iter(verdict.violations.keys().copied()), broken, "{verdict}");
}

#[test]
fn a_sound_history_passes_but_proves_too_little() {
    check(&[], |_, _| ());
    let (lines, attempts) = sound();
    let history = History::new(serde_json::from_value(lines.into()).unwrap(), attempts);
    let mut verdict = all(&history);
    enough(&history, &Least { duration_s: 60.0, faults: 3, kinds_of_fault: 1 }, &mut verdict);
    assert!(verdict.violations.contains_key(&Enough));
}

#[test]
fn a_quota_that_is_passed_or_refuses_too_soon_is_caught() {
    let write = |answer: Value| {
        let mut line = json!({"event": "quota_write", "job": JOB, "user": "u", "answer": answer});
        (line["len_bytes"], line["quota_bytes"]) = (100.into(), 400.into());
        at(20.0, line)
    };
    let (kept, refused) =
        (json!({"Ok": null}), json!({"Err": {"code": "over_quota", "message": ""}}));
    check(&[], |lines, _| lines.extend(vec![write(kept.clone()); 5]));
    check(&[Quotas], |lines, _| lines.extend(vec![write(kept.clone()); 6]));
    // The job has two attempts, so each write tries 200 bytes.
    for (kept_count, broken) in [(0, &[Quotas][..]), (1, &[Quotas]), (2, &[])] {
        check(broken, |lines, _| {
            lines.extend(vec![write(kept.clone()); kept_count]);
            lines.push(write(refused.clone()));
        });
    }
}

#[test]
fn a_join_that_changes_or_is_forgotten_is_caught() {
    check(&[DurableJoin], |lines, _| {
        lines.push(join(4.0, |it| it["outcome"] = "cancelled".into()))
    });
    let unknown = json!({"Err": {"code": "unknown_task", "message": ""}});
    let forgotten = at(4.0, json!({"event": "join", "task": JOB, "answer": unknown}));
    check(&[DurableJoin, NothingLost], |lines, _| lines.push(forgotten));
}

#[test]
fn a_zombies_name_or_cancel_is_caught() {
    let with =
        |change: fn(&mut Value)| check(&[OneAttempt], |lines, _| lines[2] = join(3.0, change));
    with(|it| it["published"]["top/for-0000000000000008"] = "m".into());
    with(|it| it["published"]["top/output"] = "another".into());
    with(|it| it["published"] = json!({}));
    with(|it| {
        it["outcome"]["succeeded"]["complaints"] = json!([{"WantedChildCancelled": "top/left"}])
    });
}

#[test]
fn a_result_from_beyond_a_lease_is_caught() {
    check(&[], |lines, _| lines.push(fault("isolate", 1.5, 12.0)));
    for start_s in [4.5, 12.5] {
        check(&[OneAttempt], |lines, attempts| {
            lines.push(fault("isolate", 1.5, 12.0));
            // A second fault, so that the restart has no deadline.
            lines.push(fault("fill", 1.5, 1.6));
            attempts.push(Attempt { node: "n1".into(), ..attempt("", 2, start_s, 13.0) });
        });
    }
    check(&[OneAttempt], |lines, attempts| {
        lines.push(fault("isolate", 1.5, 12.0));
        attempts[0].stop_s = Some(11.6);
    });
}

#[test]
fn a_zombies_nonce_may_be_accepted_only_from_an_attempt_that_has_replayed_it() {
    for (offer_s, broken) in [(Some(13.0), &[][..]), (None, &[OneAttempt])] {
        check(broken, |lines, attempts| {
            lines.extend([fault("isolate", 1.5, 12.0), fault("fill", 1.5, 1.6)]);
            lines[2]["until_s"] = 14.into();
            attempts[0].offer_s = Some(2.0);
            let (node, spawns) = ("n1".into(), vec![(4.6, format!("{JOB}/mark"))]);
            attempts.push(Attempt { node, spawns, offer_s, ..attempt("", 2, 4.5, 13.0) });
        });
    }
}

#[test]
fn of_a_zombie_and_its_replacement_that_both_offer_one_nonce_only_the_replacement_may_be_accepted()
{
    for (accepted, broken) in
        [([false, true], &[][..]), ([true, false], &[OneAttempt]), ([true, true], &[OneAttempt])]
    {
        check(broken, |lines, attempts| {
            lines.extend([fault("isolate", 1.5, 12.0), fault("fill", 1.5, 1.6)]);
            lines[2]["until_s"] = 14.into();
            (attempts[0].offer_s, attempts[0].is_accepted) = (Some(2.0), accepted[0]);
            let (node, spawns) = ("n1".into(), vec![(4.6, format!("{JOB}/mark"))]);
            let (offer_s, is_accepted) = (Some(13.0), accepted[1]);
            attempts.push(Attempt {
                node,
                spawns,
                offer_s,
                is_accepted,
                ..attempt("", 2, 4.5, 13.0)
            });
        });
    }
}

#[test]
fn the_ledger_is_believed_about_two_offers_whose_nodes_heard_nothing() {
    for (number, broken) in [(2, &[][..]), (1, &[OneAttempt])] {
        check(broken, |lines, attempts| {
            lines.extend([fault("isolate", 1.5, 12.0), fault("fill", 1.5, 1.6)]);
            lines[2]["until_s"] = 14.into();
            lines.push(at(15.0, json!({"event": "accepted", "task": JOB, "number": number})));
            attempts[0].offer_s = Some(2.0);
            let (node, spawns) = ("n1".into(), vec![(4.6, format!("{JOB}/mark"))]);
            let offer_s = Some(13.0);
            attempts.push(Attempt { node, spawns, offer_s, ..attempt("", 2, 4.5, 13.0) });
        });
    }
}

#[test]
fn a_join_below_the_top_shows_its_jobs_names_or_none_yet() {
    let shows = |at_s, names: Value, broken| {
        let mut line = join(at_s, |it| it["published"] = names);
        line["task"] = format!("{JOB}/mark").into();
        check(broken, |lines, _| lines.push(line));
    };
    shows(1.5, json!({}), &[]);
    shows(1.5, json!({"top/output": "h"}), &[DurableJoin]);
    shows(4.0, json!({}), &[DurableJoin]);
}

#[test]
fn a_cut_from_a_node_excuses_others_only_if_that_node_led() {
    let led_by = |node: &str, broken| {
        check(broken, |lines, attempts| {
            let mut cut = fault("cut-from-ledger", 2.2, 20.0);
            cut["cut_from"] = json!(["n1"]);
            let led = at(0.1, json!({"event": "led", "shard": 0, "node": node}));
            lines.extend([cut, led, cancel(2.5)]);
            attempts.push(Attempt { node: "n1".into(), ..attempt("/child", 1, 1.5, 4.6) });
        });
    };
    led_by("n0", &[]);
    led_by("n2", &[BoundedCancel]);
}

#[test]
fn a_late_stop_is_caught_and_an_unreachable_node_has_longer() {
    let stops_at = |stop_s, cut, broken| {
        check(broken, |lines, attempts| {
            attempts.push(attempt("/child", 1, 1.5, stop_s));
            lines.push(cancel(2.5));
            lines.extend(Some(fault("isolate", 2.2, 20.0)).filter(|_| cut));
        });
    };
    stops_at(4.4, false, &[]);
    stops_at(4.6, false, &[BoundedCancel]);
    stops_at(12.4, true, &[]);
    stops_at(12.6, true, &[BoundedCancel]);
}

#[test]
fn a_start_after_a_guests_cancel_is_caught() {
    check(&[BoundedCancel], |_, attempts| attempts[0].cancels.push((1.05, format!("{JOB}/mark"))));
}

#[test]
fn a_lost_job_or_a_repeated_task_is_caught() {
    check(&[NothingLost], |lines, _| lines.push(submit("another")));
    check(&[NothingLost], |_, attempts| attempts.push(attempt("/mark", 2, 5.0, 5.1)));
}

#[test]
fn a_killed_speculative_attempt_needs_no_restart_only_if_the_other_runs_past_the_deadline() {
    let other_stops_at = |stop_s, broken| {
        check(broken, |lines, attempts| {
            lines.extend([fault("kill", 4.0, 5.0), fault("fill", 7.0, 7.1)]);
            attempts.push(Attempt { node: "n1".into(), ..attempt("/child", 1, 1.5, stop_s) });
            attempts.push(Attempt { stop_s: None, ..attempt("/child", 2, 3.0, 0.0) });
            attempts.push(attempt("/child", 3, 8.0, 8.1));
            lines[2] = join(9.0, |_| ());
            attempts[0].stop_s = Some(8.5);
            attempts[0].node = "n1".into();
        });
    };
    other_stops_at(7.0, &[]);
    other_stops_at(5.5, &[NothingLost]);
}

#[test]
fn once_all_is_well_a_join_that_gets_no_answer_is_caught() {
    let unanswered = |at_s, code: &str, broken| {
        let answer = json!({"Err": {"code": code, "message": ""}});
        let join = at(at_s, json!({"event": "join", "task": JOB, "answer": answer}));
        check(broken, |lines, _| lines.extend([at(5.0, json!({"event": "settled"})), join]));
    };
    unanswered(4.0, "no_quorum", &[]);
    unanswered(6.0, "no_quorum", &[NothingLost]);
    unanswered(6.0, "no_answer", &[DurableJoin, NothingLost]);
}

#[test]
fn a_drained_node_starts_nothing_and_its_wipe_excuses_no_read() {
    check(&[NothingLost], |lines, _| lines.push(fault("retire", 1.05, 1.5)));
    let unreadable_after = |kind, broken| {
        let (mut wipe, answer) =
            (fault(kind, 3.5, 4.5), json!({"Err": {"code": "", "message": ""}}));
        wipe["nodes"] = json!(["n1", "n2"]);
        let (content, range) = (json!({"seed": 0, "len_bytes": 1}), json!({"start": 0, "end": 1}));
        let read = json!({"event": "read", "what": "h", "content": content, "range": range, "answer": answer});
        check(broken, |lines, _| lines.extend([wipe, at(4.0, read)]));
    };
    unreadable_after("kill", &[]);
    unreadable_after("retire", &[DurableJoin]);
}

#[test]
fn a_late_restart_after_sigterm_and_a_drain_that_never_ends_are_caught() {
    for (start_s, broken) in [(3.4, &[][..]), (3.6, &[NothingLost])] {
        check(broken, |lines, attempts| {
            lines.push(fault("stop", 1.5, 2.5));
            attempts.extend([attempt("/child", 1, 1.2, 1.6), attempt("/child", 2, start_s, 3.7)]);
        });
    }
    check(&[Enough], |lines, _| lines.push(at(4.0, json!({"event": "gave_up", "why": ""}))));
}

#[test]
fn only_a_doomed_job_fails_and_then_it_shows_no_names() {
    let fails = |doomed: bool, why: String, names: Value, broken| {
        check(broken, |lines, _| {
            lines[1]["doomed"] = doomed.into();
            lines[2] =
                join(3.0, |it| (it["outcome"], it["published"]) = (json!({"failed": why}), names));
        });
    };
    fails(true, failure(NONCE), json!({}), &[]);
    fails(true, failure(NONCE), json!({"top/output": "h"}), &[OneAttempt]);
    fails(true, "a node was lost".into(), json!({}), &[NothingLost]);
    fails(false, failure(NONCE), json!({}), &[NothingLost]);
    check(&[NothingLost], |lines, _| lines[1]["doomed"] = true.into());
}

#[test]
fn a_reused_failure_a_wrong_error_or_another_attempts_log_is_caught() {
    check(&[OneAttempt], |lines, _| {
        let mut other = join(4.0, |it| {
            (it["outcome"], it["published"]) = (json!({"failed": failure(NONCE)}), json!({}));
        });
        other["task"] = "another".into();
        lines.push(other);
    });
    check(&[NothingLost], |lines, _| {
        lines[2] =
            join(3.0, |it| it["outcome"]["succeeded"]["complaints"] = json!([{"WrongError": ""}]));
    });
    for (text, broken) in [("7\n", &[][..]), ("9\n", &[OneAttempt]), ("9\n7\n", &[OneAttempt])] {
        let log = json!({"event": "log", "task": JOB, "answer": {"Ok": text}});
        check(broken, |lines, _| lines.push(at(4.0, log)));
    }
}

fn event(at_s: f64, event: &str) -> Value {
    at(at_s, json!({"event": event, "shard": 0, "node": "n0"}))
}

#[test]
fn a_sick_node_that_is_not_named_or_keeps_its_tasks_is_caught() {
    let cut = || fault("cut-from-peers", 10.0, 30.0);
    let named = || event(21.0, "quarantined");
    check(&[Quarantine], |lines, _| lines.push(cut()));
    check(&[Quarantine], |lines, _| lines.push(named()));
    for (stop_s, suspected_s, broken) in [
        (24.0, None, &[][..]),
        (26.0, None, &[Quarantine]),
        (26.0, Some(20.0), &[]),
        (29.0, Some(16.0), &[Quarantine]),
    ] {
        check(broken, |lines, attempts| {
            lines.extend([cut(), named()]);
            lines.extend(suspected_s.map(|at_s| event(at_s, "suspected")));
            let task = "1".repeat(JOB.len());
            attempts.push(Attempt { task, ..attempt("", 1, 11.0, stop_s) });
        });
    }
}

#[test]
fn a_late_small_job_or_a_lease_lost_to_an_attack_is_caught() {
    for (joined_s, broken) in [(5.0, &[][..]), (6.0, &[Isolation])] {
        check(broken, |lines, _| {
            lines[2] = join(joined_s, |_| ());
            lines.push(at(0.5, json!({"event": "small", "job": JOB})));
        });
    }
    check(&[Isolation], |lines, _| {
        let mut attack =
            at(4.0, json!({"event": "attack", "name": "", "jobs": [], "floods": false}));
        attack["until_s"] = 9.0.into();
        lines.extend([attack, event(8.0, "suspected")]);
    });
}

#[test]
fn a_rebuild_must_give_what_it_gives_without_reuse() {
    let built = |digest| json!({"Ok": {"digest": digest, "reused": 1}});
    let lost = json!({"Err": {"code": "lost", "message": ""}});
    for (broken, with_reuse) in
        [(&[][..], built("a")), (&[TrueReuse], built("b")), (&[TrueReuse], lost)]
    {
        let rebuild = json!({"event": "rebuild", "jobs": ["x", "y"], "with_reuse": with_reuse, "without": built("a")});
        check(broken, |lines, _| lines.push(at(4.0, rebuild)));
    }
}

#[test]
fn a_node_that_is_back_when_a_cancel_is_acknowledged_has_no_longer_than_any_other() {
    check(&[BoundedCancel], |lines, attempts| {
        attempts.push(attempt("/child", 1, 1.5, 4.6));
        lines.extend([fault("isolate", 2.2, 2.4), cancel(2.5)]);
    });
}

#[test]
fn only_a_fault_that_could_have_cost_its_result_excuses_a_repeated_task() {
    for (kind, node, from_s, broken) in [
        ("isolate", "n0", 11.0, &[][..]),
        ("isolate", "n1", 11.0, &[NothingLost]),
        ("isolate", "n1", 19.5, &[]),
        ("slow-link", "n1", 19.5, &[NothingLost]),
    ] {
        check(broken, |lines, attempts| {
            let mut fault = fault(kind, from_s, from_s + 1.0);
            fault["nodes"] = json!([node]);
            lines.push(fault);
            for (number, start_s, stop_s) in [(1, 10.0, 20.0), (2, 23.0, 24.0)] {
                let task = "1".repeat(JOB.len());
                attempts.push(Attempt { task, ..attempt("", number, start_s, stop_s) });
            }
        });
    }
}

#[test]
fn a_guest_that_stops_with_its_lease_may_run_again_and_one_that_had_a_result_may_not() {
    for (from_s, offer_s, broken) in
        [(12.0, None, &[][..]), (12.0, Some(20.1), &[NothingLost]), (15.0, None, &[NothingLost])]
    {
        check(broken, |lines, attempts| {
            let mut fault = fault("isolate", from_s, from_s + 1.0);
            fault["nodes"] = json!(["n1", "n2"]);
            lines.push(fault);
            let task = "1".repeat(JOB.len());
            attempts.push(Attempt { task: task.clone(), offer_s, ..attempt("", 1, 10.0, 20.0) });
            attempts.push(Attempt { task, ..attempt("", 2, 23.0, 24.0) });
        });
    }
}

#[test]
fn a_task_that_is_fenced_on_a_sick_node_must_still_be_elsewhere_in_time() {
    for (start_s, broken) in [(24.0, &[][..]), (25.5, &[Quarantine])] {
        check(broken, |lines, attempts| {
            lines.push(fault("cut-from-peers", 10.0, 30.0));
            lines.extend([event(20.0, "suspected"), event(21.0, "quarantined")]);
            let (task, node) = ("1".repeat(JOB.len()), "n1".into());
            attempts.push(Attempt { task: task.clone(), ..attempt("", 1, 11.0, 26.0) });
            attempts.push(Attempt { task, node, ..attempt("", 2, start_s, 27.0) });
        });
    }
}

#[test]
fn a_pin_that_vanishes_or_returns_is_caught_unless_its_last_request_got_no_answer() {
    let abandoned = json!({"Err": {"code": "abandoned", "message": ""}});
    let confirmed = json!({"Ok": null});
    for (keeps, last, is_listed, broken) in [
        (true, &confirmed, true, &[][..]),
        (true, &confirmed, false, &[Pins]),
        (false, &confirmed, false, &[]),
        (false, &confirmed, true, &[Pins]),
        (false, &abandoned, true, &[]),
    ] {
        let pin = |at_s, keeps: bool, answer| {
            at(at_s, json!({"event": "pin", "handle": "h", "keeps": keeps, "answer": answer}))
        };
        let listed = Vec::from_iter(is_listed.then_some("h"));
        let list = at(6.0, json!({"event": "pins", "answer": {"Ok": listed}}));
        check(broken, |lines, _| {
            lines.extend([pin(4.0, !keeps, &abandoned), pin(5.0, keeps, last), list]);
        });
    }
}
