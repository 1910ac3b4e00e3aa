//! `.ninja_log`: for each output, the command that made it, and how new its inputs may be.

use std::{fs::File, ops::Range, path::PathBuf, process::Command, sync::LazyLock, time::Duration};

use ahash::AHashMap;

use super::LogFile;
use crate::{error::Result, project::Step};

const SIGNATURE: &str = "# ninja log v";
/// The versions that Ninja 1.11 and earlier, 1.12, and 1.13 write.
const VERSIONS: [u32; 3] = [5, 6, 7];
const LONG_LINES: usize = 100;
const LONG_LINES_PER_OUTPUT: usize = 3;
/// What a step that has never run is taken to cost.
const UNKNOWN_COST: Duration = Duration::from_secs(1);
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

    /// Whether it is of Ninja 1.11 or earlier, which logs an output's time and not its step's start.
    pub fn is_dated_by_outputs(&self) -> bool {
        self.version == VERSIONS[0]
    }

    pub fn get(&self, output: &str) -> Option<&Entry> {
        self.entries.get(output)
    }

    pub fn outputs(&self) -> impl Iterator<Item = &str> {
        self.entries.keys().map(String::as_str)
    }

    /// How long a step took when it last ran.
    pub fn cost(&self, step: Step) -> Duration {
        let cost_ms = self.get(step.name).map(|it| it.end_ms.saturating_sub(it.start_ms));
        // Ninja's own times have 32 bits, so a greater one is damage.
        cost_ms.map_or(UNKNOWN_COST, |it| Duration::from_millis(it.min(u32::MAX.into())))
    }

    pub fn hash(&self, step: Step) -> u64 {
        let hash = |text: &str| match self.version < VERSIONS[2] {
            true => murmur2::murmur64a(text.as_bytes(), MURMUR_SEED),
            false => rapidhash::v1::rapidhash_v1(text.as_bytes()),
        };
        match step.response() {
            "" => hash(&step.command.line),
            response => hash(&format!("{};rspfile={response}", step.command.line)),
        }
    }

    /// Logs a success. `span` counts from the start of the build.
    pub fn add(&mut self, step: Step, span: Range<Duration>, time_ns: i64) -> Result<()> {
        let file = self.open()?;
        let [start_ms, end_ms] = [span.start, span.end].map(|it| it.as_millis() as u64);
        let entry = Entry { start_ms, end_ms, time_ns, command_hash: self.hash(step) };
        self.entries.extend(step.outputs().map(|it| (it.into(), entry)));
        let lines = String::from_iter(step.outputs().map(|it| line(it, &entry)));
        self.file.append(file, self.header().as_bytes(), lines.as_bytes())
    }

    /// Spoils a step's entries in the file before its outputs are written. Otherwise, if the build
    /// were killed, an old entry could vouch for a half-written output that has a new time.
    pub fn suspend(&mut self, step: Step) -> Result<()> {
        self.repeat(step, |entry| Entry { command_hash: 0, ..entry })
    }

    /// Undoes [`Self::suspend`] after a failure, which leaves the entries as Ninja would.
    pub fn resume(&mut self, step: Step) -> Result<()> {
        self.repeat(step, |entry| entry)
    }

    fn repeat(&mut self, step: Step, change: impl Fn(Entry) -> Entry) -> Result<()> {
        // Nothing looks at a generator's hash.
        if step.command.generator || step.outputs().all(|it| self.get(it).is_none()) {
            return Ok(());
        }
        let file = self.open()?;
        let lines = String::from_iter(
            step.outputs().filter_map(|it| Some(line(it, &change(*self.get(it)?)))),
        );
        self.file.append(file, self.header().as_bytes(), lines.as_bytes())
    }

    fn open(&mut self) -> Result<File> {
        let (file, has_changed) = self.file.open()?;
        if has_changed {
            // As under Ninja, the build goes on by the entries and the version that it began with.
            // If another Ninja has replaced the log by its own version, new entries merely look stale.
            self.file = Self::load(self.file.path.clone())?.file;
        }
        Ok(file)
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
