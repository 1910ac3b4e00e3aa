//! The part of `kiln why` that says why cached tasks ran.

use std::time::Duration;

use kiln_watch::{CauseTotal, MissCause, Misses, cause_text, time};

use crate::output::table;

const SHOWN_OWN_CAUSES: usize = 3;
const SHOWN_TOTALS: usize = 10;

/// Paragraphs to follow the critical path. It is empty if no cached task ran.
pub fn text(misses: &Misses) -> String {
    let mut text = String::new();
    if let Some(first) = misses.own.first() {
        let again =
            if matches!(first, MissCause::FirstRun | MissCause::NoCache) { "" } else { " again" };
        let shown = Vec::from_iter(misses.own.iter().take(SHOWN_OWN_CAUSES).map(cause_text));
        let more = if misses.own.len() > SHOWN_OWN_CAUSES { ", and more" } else { "" };
        text += &format!("\n\nIt ran{again} because {}{more}.", shown.join(", and "));
    }
    if misses.tasks_run > u64::from(!misses.own.is_empty()) {
        let row = |total: &CauseTotal| {
            let compute = time(Duration::from_millis(total.compute_ms).into());
            [compute, total.tasks.to_string(), total.example.to_string(), cause_text(&total.cause)]
        };
        let rows = misses.costliest.iter().take(SHOWN_TOTALS).map(row);
        let rows = table(["COMPUTE", "TASKS", "SUCH AS", "BECAUSE"], rows);
        let count = misses.tasks_run;
        text +=
            &format!("\n\nCached tasks that ran: {count}. What caused the most work:\n\n{rows}");
    }
    if misses.unexplained > 0 {
        text += &format!("\nThere was no time to look into the {} shortest.", misses.unexplained);
    }
    text
}
