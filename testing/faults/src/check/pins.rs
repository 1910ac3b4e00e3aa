//! An object is pinned just if its user last asked for that, whatever became of earlier requests.

use std::collections::BTreeMap;

use super::{Promise::Pins, Verdict};
use crate::{
    history::History,
    record::{Event, Line},
};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    for line in &history.lines {
        if let Event::Pin { handle, keeps, answer } = &line.event {
            requests.entry(handle).or_default().push((line, answer.is_ok().then_some(*keeps)));
        }
    }
    for Line { from_s, until_s, event } in &history.lines {
        let at = history.clock(*until_s);
        let listed = match event {
            Event::Pins { answer: Ok(listed) } => listed,
            Event::Pins { answer: Err(problem) } if !problem.is_outage() => {
                verdict.broken(Pins, format!("no pins were listed at {at}: {}", problem.message));
                continue;
            }
            _ => continue,
        };
        for (handle, requests) in &requests {
            let sent = &requests[..requests.partition_point(|it| it.0.from_s < *until_s)];
            let last = sent.last().filter(|it| it.0.until_s < *from_s);
            let Some(&(_, Some(keeps))) = last else { continue };
            verdict.saw("pins compared");
            if sent.iter().any(|it| it.1 == Some(!keeps)) && sent.iter().any(|it| it.1.is_none()) {
                verdict.saw("pins compared after an unanswered request");
            }
            if listed.contains(*handle) != keeps {
                let how = if keeps { "pinned, and not listed" } else { "unpinned, and listed" };
                verdict.broken(Pins, format!("{handle} was {how} at {at}"));
            }
        }
    }
}
