//! `.ninja_log`: for each output, the command that made it, and how new its inputs may be.

use std::{path::PathBuf, process::Command, sync::LazyLock};

use ahash::{AHashMap, RandomState};
use indexmap::IndexSet;

use super::LogFile;
use crate::error::Result;

const SIGNATURE: &str = "# ninja log v";
/// The versions that Ninja 1.11 and earlier, 1.12, and 1.13 write.
const VERSIONS: [u32; 3] = [5, 6, 7];
const MURMUR_SEED: u64 = 0xDECA_FBAD_DECA_FBAD;

/// A Ninja throws away a log of another version, so a new log is for the Ninja that is installed.
static INSTALLED_VERSION: LazyLock<u32> = LazyLock::new(|| {
    let printed = Command::new("ninja").arg("--version").output().map(|it| it.stdout);
    let printed = String::from_utf8_lossy(&printed.unwrap_or_default()).into_owned();
    match printed.strip_prefix("1.").and_then(|it| it.split('.').next()?.parse().ok()) {
        Some(..=11_u32) => VERSIONS[0],
        Some(12) => VERSIONS[1],
        _ => VERSIONS[2],
    }
});

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    /// These two count from the start of the build.
    pub start_ms: u64,
    pub end_ms: u64,
    /// The output is stale if an input is newer than this.
    pub time_ns: i64,
    pub command_hash: u64,
}

pub struct CommandLog {
    file: LogFile,
    version: u32,
    entries: AHashMap<String, Entry>,
    /// The outputs at the end of the log that seem to be of one build by Ninja, in order.
    pub ninjas_last_run: IndexSet<String, RandomState>,
    /// Whether it has no others.
    pub has_one_run: bool,
}

impl CommandLog {
    pub fn load(path: PathBuf) -> Result<Self> {
        let (mut file, bytes) = LogFile::read(path)?;
        let whole_bytes = bytes.iter().rposition(|&it| it == b'\n').map_or(0, |it| it + 1);
        let text = String::from_utf8_lossy(&bytes[..whole_bytes]);
        let version = text.lines().next().and_then(|it| it.strip_prefix(SIGNATURE)?.parse().ok());
        let version = version.filter(|it| VERSIONS.contains(it));
        let text = if version.is_some() { &*text } else { "" };
        file.valid_bytes = version.map_or(0, |_| whole_bytes as u64);
        let ninjas_last_run = last_run(text);
        Ok(Self {
            file,
            version: version.unwrap_or_else(|| *INSTALLED_VERSION),
            entries: text.lines().filter_map(parse).collect(),
            has_one_run: text.lines().nth(1 + ninjas_last_run.len()).is_none(),
            ninjas_last_run,
        })
    }

    /// Whether Ninja logs the time of a step's output. Later releases log when the step began.
    pub fn has_outputs_times(&self) -> bool {
        self.version == VERSIONS[0]
    }

    pub fn get(&self, output: &str) -> Option<&Entry> {
        self.entries.get(output)
    }

    pub fn outputs(&self) -> impl Iterator<Item = &str> {
        self.entries.keys().map(String::as_str)
    }

    /// `response` is the text of the command's response file, and is empty if it has none.
    pub fn hash(&self, command: &str, response: &str) -> u64 {
        match response {
            "" if self.version < VERSIONS[2] => murmur2::murmur64a(command.as_bytes(), MURMUR_SEED),
            "" => rapidhash::rapidhash(command.as_bytes()),
            _ => self.hash(&format!("{command};rspfile={response}"), ""),
        }
    }

    pub fn add(&mut self, output: &str, entry: Entry) -> Result<()> {
        self.entries.insert(output.into(), entry);
        self.file.append(self.header().as_bytes(), line(output, &entry).as_bytes())
    }

    /// Writes the log afresh, with only the latest entry of each output, as `change` leaves it.
    pub fn rewrite(self, mut change: impl FnMut(&str, &mut Entry)) -> Result<()> {
        let (mut text, mut entries) = (self.header(), Vec::from_iter(self.entries));
        entries.sort_by(|a, b| (a.1.end_ms, &a.0).cmp(&(b.1.end_ms, &b.0)));
        for (output, mut entry) in entries {
            change(&output, &mut entry);
            text += &line(&output, &entry);
        }
        self.file.replace(text.as_bytes())
    }

    fn header(&self) -> String {
        format!("{SIGNATURE}{}\n", self.version)
    }
}

/// Within one build, steps are logged in the order in which they end, and each only once.
fn last_run(text: &str) -> IndexSet<String, RandomState> {
    let is_ninjas = |line: &&str| !line.starts_with('0') || line.starts_with("0\t");
    let (mut outputs, mut end_ms) = (IndexSet::default(), u64::MAX);
    for (output, entry) in text.lines().rev().take_while(is_ninjas).map_while(parse) {
        if entry.end_ms > std::mem::replace(&mut end_ms, entry.end_ms) || !outputs.insert(output) {
            break;
        }
    }
    outputs.reverse();
    outputs
}

/// A leading zero tells Kiln's lines from Ninja's, and changes nothing for those who read them.
fn line(output: &str, Entry { start_ms, end_ms, time_ns, command_hash }: &Entry) -> String {
    format!("0{start_ms}\t{end_ms}\t{time_ns}\t{output}\t{command_hash:x}\n")
}

fn parse(line: &str) -> Option<(String, Entry)> {
    let mut fields = line.split('\t');
    let (start_ms, end_ms) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
    let (time_ns, output) = (fields.next()?.parse().ok()?, fields.next()?);
    let command_hash = u64::from_str_radix(fields.next()?, 16).ok()?;
    Some((output.into(), Entry { start_ms, end_ms, time_ns, command_hash }))
}
