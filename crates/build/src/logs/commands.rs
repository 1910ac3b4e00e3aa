//! `.ninja_log`: for each output, the command that made it, and how new its inputs may be.

use std::{path::PathBuf, process::Command, sync::LazyLock};

use ahash::AHashMap;
use serde::{Deserialize, Serialize};

use super::LogFile;
use crate::error::Result;

const SIGNATURE: &str = "# ninja log v";
/// The versions that Ninja 1.11 and earlier, 1.12, and 1.13 write.
const VERSIONS: [u32; 3] = [5, 6, 7];
const LONG_LINES: usize = 100;
const LONG_LINES_PER_OUTPUT: usize = 3;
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// How many entries the file had when it was read, with those that later ones replace.
    line_count: usize,
}

impl CommandLog {
    pub fn load(path: PathBuf) -> Result<Self> {
        let (mut file, bytes) = LogFile::read(path)?;
        let whole_bytes = bytes.iter().rposition(|&it| it == b'\n').map_or(0, |it| it + 1);
        let text = String::from_utf8_lossy(&bytes[..whole_bytes]);
        let version = text.lines().next().and_then(|it| it.strip_prefix(SIGNATURE)?.parse().ok());
        let Some(version) = version.filter(|it| VERSIONS.contains(it)) else {
            return Ok(Self {
                file,
                version: *INSTALLED_VERSION,
                entries: AHashMap::new(),
                line_count: 0,
            });
        };
        file.valid_bytes = whole_bytes as u64;
        let (entries, line_count) =
            (text.lines().filter_map(parse).collect(), text.lines().count() - 1);
        Ok(Self { file, version, entries, line_count })
    }

    /// Whether Ninja would compact it before using it.
    pub fn is_long(&self) -> bool {
        self.line_count > LONG_LINES.max(LONG_LINES_PER_OUTPUT * self.entries.len())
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
            "" => rapidhash::v1::rapidhash_v1(command.as_bytes()),
            _ => self.hash(&format!("{command};rspfile={response}"), ""),
        }
    }

    pub fn add(&mut self, output: &str, entry: Entry) -> Result<()> {
        self.entries.insert(output.into(), entry);
        self.file.append(self.header().as_bytes(), line(output, &entry).as_bytes())
    }

    /// Writes the log afresh, with only the latest entry of each output, as `change` leaves it.
    /// It keeps those for which that returns true.
    pub fn rewrite(self, mut change: impl FnMut(&str, &mut Entry) -> bool) -> Result<()> {
        let (mut text, mut entries) = (self.header(), Vec::from_iter(self.entries));
        entries.sort_by(|a, b| (a.1.end_ms, &a.0).cmp(&(b.1.end_ms, &b.0)));
        for (output, mut entry) in entries {
            if change(&output, &mut entry) {
                text += &line(&output, &entry);
            }
        }
        self.file.replace(text.as_bytes())
    }

    fn header(&self) -> String {
        format!("{SIGNATURE}{}\n", self.version)
    }
}

fn line(output: &str, Entry { start_ms, end_ms, time_ns, command_hash }: &Entry) -> String {
    format!("{start_ms}\t{end_ms}\t{time_ns}\t{output}\t{command_hash:x}\n")
}

fn parse(line: &str) -> Option<(String, Entry)> {
    let mut fields = line.split('\t');
    let (start_ms, end_ms) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
    let (time_ns, output) = (fields.next()?.parse().ok()?, fields.next()?);
    let command_hash = u64::from_str_radix(fields.next()?, 16).ok()?;
    Some((output.into(), Entry { start_ms, end_ms, time_ns, command_hash }))
}
