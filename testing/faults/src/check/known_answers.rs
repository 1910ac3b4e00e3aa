//! Where a client can work out the right answer for itself, the cluster gives that answer.

use super::{Promise, Verdict};
use crate::{
    history::History,
    record::{Event, Question},
};

pub fn check(history: &History, verdict: &mut Verdict) {
    for line in &history.lines {
        let Event::Asked { question, about, expected, answer } = &line.event else { continue };
        let (promise, what) = match question {
            Question::Command => (Promise::TrueCommands, "commands that ran"),
            Question::ReusedCommand => (Promise::TrueReuse, "commands that were reused"),
            Question::NativeCommand => (Promise::TrueCommands, "native commands that ran"),
            Question::ReusedNativeCommand => {
                (Promise::TrueReuse, "native commands that were reused")
            }
            Question::ArchivedKey => (Promise::DurableJoin, "keys of archived jobs"),
            Question::DeletedJob => (Promise::DurableJoin, "joins of deleted jobs"),
            Question::CacheSurvives => (Promise::WarmRestart, "caches after a restart"),
            Question::RecordSurvives => (Promise::WarmRestart, "reuse records after a restart"),
        };
        verdict.saw(what);
        if answer.as_ref().ok() != Some(expected) {
            let at = history.clock(line.until_s);
            let how = format!("{question:?} of {about} gave {answer:?} at {at}, not {expected:?}");
            verdict.broken(promise, how);
        }
    }
}
