//! Promise 3. A read gives exactly the bytes that were written, or an error.

use kiln_audit_plan::Complaint;

use super::{Promise::TrueBytes, Verdict};
use crate::{history::History, record::Event};

pub fn check(history: &History, verdict: &mut Verdict) {
    for line in &history.lines {
        if let Event::Read { what, content, range, answer: Ok(digest) } = &line.event {
            verdict.saw("reads");
            if *blake3::hash(&content.slice(range.clone())).to_hex() != *digest {
                let at = history.clock(line.until_s);
                verdict.broken(TrueBytes, format!("{range:?} of {what} read wrong at {at}"));
            }
        }
    }
    for (task, (_, ended)) in history.first_joins() {
        for complaint in
            ended.complaints().iter().filter(|it| matches!(it, Complaint::WrongBytes(_)))
        {
            verdict.broken(TrueBytes, format!("in {task}, a guest saw {complaint:?}"));
        }
    }
}
