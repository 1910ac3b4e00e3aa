//! The line that tells a client that a step has ended.
//!
//! A step may run more than once, and the job has a task for each run. A report says which of them
//! counts, by a digest of its result. The client then joins that task.

use std::{fmt, str::FromStr};

/// The job's error when its reports say all that went wrong.
pub const STEP_FAILED: &str = "a step of the build failed";

/// What a report says of its step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum News {
    /// It has ended.
    #[default]
    Ended,
    /// It has ended, but a folder that it listed has changed meanwhile. Whether that matters
    /// is not known until the job ends.
    Provisional,
    /// It has the same effect after the steps in `also_after`. Only that run's observations count.
    Confirmed,
    /// It ran too soon. What it did is to be undone, and it will run again.
    Retracted,
    /// It failed for want of the file that the text names, which another step may yet make.
    Held,
}

const NEWS_WORDS: [(News, &str); 4] = [
    (News::Provisional, "provisional"),
    (News::Confirmed, "confirmed"),
    (News::Retracted, "retracted"),
    (News::Held, "held"),
];

/// How a step ended. As text it is one line, such as `7 result=00ff00ff00ff00ff after=3: main.o`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Its index in the plan.
    pub step: u32,
    /// What has become of it.
    pub news: News,
    /// The [`digest`] of the run that counts, unless that had no exit code.
    pub result: Option<u64>,
    /// The memory that it was given, if that is more than steps begin with.
    pub memory_bytes: Option<u64>,
    /// The steps that it was found to depend on, besides those in the plan.
    pub also_after: Vec<u32>,
    /// Its task's name if it has a result, and otherwise why it has none.
    pub text: String,
}

/// Tells apart the results of one step, by their exit codes and the texts of their handles.
pub fn digest(code: i32, handles: impl IntoIterator<Item = String>) -> u64 {
    // This is FNV-1a, which is the same in a guest and in a client. The handles are hashes already.
    let bytes = handles.into_iter().flat_map(String::into_bytes).chain(code.to_le_bytes());
    bytes.fold(0xcbf2_9ce4_8422_2325, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.step)?;
        let mut words = NEWS_WORDS.iter().filter(|it| it.0 == self.news);
        words.try_for_each(|(_, word)| write!(f, " is={word}"))?;
        self.result.iter().try_for_each(|digest| write!(f, " result={digest:016x}"))?;
        self.memory_bytes.iter().try_for_each(|bytes| write!(f, " memory={bytes}"))?;
        self.also_after.iter().try_for_each(|step| write!(f, " after={step}"))?;
        write!(f, ": {}", self.text.replace(char::is_control, " "))
    }
}

impl FromStr for Report {
    type Err = ();

    fn from_str(line: &str) -> Result<Self, ()> {
        let (fields, text) = line.split_once(": ").ok_or(())?;
        let mut fields = fields.split(' ');
        let step = fields.next().ok_or(())?.parse().map_err(drop)?;
        let mut report = Self { step, text: text.into(), ..Self::default() };
        for field in fields {
            match field.split_once('=').ok_or(())? {
                ("result", hex) => {
                    report.result = Some(u64::from_str_radix(hex, 16).map_err(drop)?)
                }
                ("is", word) => {
                    report.news = NEWS_WORDS.iter().find(|it| it.1 == word).ok_or(())?.0
                }
                ("memory", bytes) => report.memory_bytes = Some(bytes.parse().map_err(drop)?),
                ("after", step) => report.also_after.push(step.parse().map_err(drop)?),
                _ => return Err(()),
            }
        }
        Ok(report)
    }
}
