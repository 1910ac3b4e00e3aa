//! A build that reuses results gives what the same build gives without, and all of it can be read.

use super::{Promise::TrueReuse, Verdict};
use crate::{history::History, record::Event};

pub fn check(history: &History, verdict: &mut Verdict) {
    for line in &history.lines {
        let Event::Rebuild { jobs: [job, _], with_reuse, without } = &line.event else { continue };
        let at = history.clock(line.until_s);
        match (with_reuse, without) {
            (Ok(reusing), Ok(fresh)) if reusing.digest == fresh.digest => {
                verdict.saw("rebuilds compared");
                (0..reusing.reused).for_each(|_| verdict.saw("hits in rebuilds"));
            }
            (Ok(_), Ok(_)) => {
                verdict.broken(TrueReuse, format!("{job} gave a wrong result at {at}"))
            }
            (Err(problem), _) | (_, Err(problem)) => {
                verdict.broken(
                    TrueReuse,
                    format!("{job} or its uncached rerun failed at {at}: {problem:?}"),
                );
            }
        }
    }
}
