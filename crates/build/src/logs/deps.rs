//! `.ninja_deps`: the inputs that each output's compiler named.
//!
//! After its header, it is a series of records of 32-bit words. Each either gives the next id to a
//! path, or lists an output's id, its time, and the ids of its inputs.

use std::path::PathBuf;

use ahash::{AHashMap, RandomState};
use indexmap::IndexSet;
use kiln_ninja::{Manifest, PathId, path_from_bytes, path_to_bytes};

use super::LogFile;
use crate::error::Result;

const HEADER: &[u8] = b"# ninjadeps\n\x04\0\0\0";
/// This bit of a record's length says that it lists inputs.
const LISTS_INPUTS: u32 = 1 << 31;

#[derive(PartialEq, Eq)]
pub struct Deps {
    /// They do not hold for an output that is newer than this.
    pub time_ns: i64,
    /// Indexes into [`DepsLog::paths`].
    pub inputs: Vec<u32>,
}

pub struct DepsLog {
    file: LogFile,
    table: Table,
    /// The build file's id for each of the table's paths that has been asked for. Thousands of steps
    /// name the same headers.
    path_ids: Vec<Option<PathId>>,
}

#[derive(Default)]
struct Table {
    /// Ninja may have logged paths that are not UTF-8.
    paths: IndexSet<Box<[u8]>, RandomState>,
    deps: AHashMap<u32, Deps>,
}

impl DepsLog {
    pub fn load(path: PathBuf) -> Result<Self> {
        let ((mut file, bytes), mut table) = (LogFile::read(path)?, Table::default());
        let mut rest = bytes.strip_prefix(HEADER);
        while let Some(records) = rest {
            file.valid_bytes = (bytes.len() - records.len()) as u64;
            rest = table.read_record(records);
        }
        Ok(Self { file, table, path_ids: Vec::new() })
    }

    pub fn get(&self, output: &str) -> Option<&Deps> {
        self.table.deps.get(&(self.table.paths.get_index_of(output.as_bytes())? as u32))
    }

    pub fn inputs(&self, output: &str) -> Vec<String> {
        let ids = self.get(output).into_iter().flat_map(|it| &it.inputs);
        ids.map(|&it| path_from_bytes(&self.table.paths[it as usize]).into()).collect()
    }

    /// The inputs of an output that has this time. `None` if they are unknown, or are an older output's.
    pub fn input_ids(
        &mut self,
        manifest: &mut Manifest,
        output: PathId,
        time_ns: i64,
    ) -> Option<Vec<PathId>> {
        let Table { paths, deps } = &self.table;
        let output = paths.get_index_of(manifest.path(output).as_bytes())?;
        let deps = deps.get(&(output as u32)).filter(|it| time_ns <= it.time_ns)?;
        self.path_ids.resize(paths.len(), None);
        let ids = deps.inputs.iter().map(|&it| {
            let intern = || manifest.intern(&path_from_bytes(&paths[it as usize]));
            *self.path_ids[it as usize].get_or_insert_with(intern)
        });
        Some(ids.collect())
    }

    /// The outputs that have this input, in the order in which they were first logged.
    pub fn readers(&self, input: &str) -> Vec<String> {
        let Table { paths, deps } = &self.table;
        let Some(input) = paths.get_index_of(input.as_bytes()) else { return Vec::new() };
        let reads = |id: usize| {
            deps.get(&(id as u32)).is_some_and(|it| it.inputs.contains(&(input as u32)))
        };
        paths
            .iter()
            .enumerate()
            .filter(|it| reads(it.0))
            .map(|it| path_from_bytes(it.1).into())
            .collect()
    }

    pub fn paths(&self) -> Vec<String> {
        self.table.paths.iter().map(|it| path_from_bytes(it).into()).collect()
    }

    pub fn add(&mut self, output: &str, time_ns: i64, inputs: &[String]) -> Result<()> {
        let (file, has_changed) = self.file.open()?;
        if has_changed {
            *self = Self::load(self.file.path.clone())?;
        }
        let mut bytes = Vec::new();
        let inputs = Vec::from_iter(inputs.iter().map(|it| path_to_bytes(it)));
        self.table.add(output.as_bytes(), time_ns, inputs.iter().map(|it| &**it), &mut bytes);
        self.file.append(file, HEADER, &bytes)
    }

    /// Writes the log afresh, with only the latest record of each live output.
    pub fn rewrite(self, is_live: impl Fn(&str) -> bool) -> Result<()> {
        let (mut bytes, mut new, old) = (HEADER.to_vec(), Table::default(), self.table);
        for (id, output) in old.paths.iter().enumerate() {
            if let Some(Deps { time_ns, inputs }) = old.deps.get(&(id as u32))
                && is_live(&path_from_bytes(output))
            {
                let inputs = inputs.iter().map(|&it| &*old.paths[it as usize]);
                new.add(output, *time_ns, inputs, &mut bytes);
            }
        }
        self.file.replace(&bytes)
    }
}

impl Table {
    /// Returns what follows the record, unless it is cut off or damaged.
    fn read_record<'a>(&mut self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (head, rest) = bytes.split_first_chunk()?;
        let head = u32::from_le_bytes(*head);
        let (body, rest) = rest.split_at_checked((head & !LISTS_INPUTS) as usize)?;
        let count = self.paths.len() as u32;
        if head & LISTS_INPUTS == 0 {
            let (padded, check) = body.split_last_chunk()?;
            let path = padded.split(|&it| it == 0).next()?;
            return (!u32::from_le_bytes(*check) == count && self.paths.insert(path.into()))
                .then_some(rest);
        }
        let mut words = body.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
        let (output, low, high) = (words.next()?, words.next()?, words.next()?);
        let deps =
            Deps { time_ns: i64::from(high) << 32 | i64::from(low), inputs: words.collect() };
        let is_whole = deps.inputs.iter().chain([&output]).all(|&it| it < count);
        is_whole.then(|| {
            self.deps.insert(output, deps);
            rest
        })
    }

    fn add<'a>(
        &mut self,
        output: &[u8],
        time_ns: i64,
        inputs: impl Iterator<Item = &'a [u8]>,
        bytes: &mut Vec<u8>,
    ) {
        let output = self.id_of(output, bytes);
        let deps = Deps { time_ns, inputs: inputs.map(|it| self.id_of(it, bytes)).collect() };
        if self.deps.get(&output) != Some(&deps) {
            let head = (4 * (3 + deps.inputs.len() as u32)) | LISTS_INPUTS;
            let words = [head, output, time_ns as u32, (time_ns >> 32) as u32];
            bytes.extend(words.iter().chain(&deps.inputs).flat_map(|it| it.to_le_bytes()));
            self.deps.insert(output, deps);
        }
    }

    fn id_of(&mut self, path: &[u8], bytes: &mut Vec<u8>) -> u32 {
        if let Some(id) = self.paths.get_index_of(path) {
            return id as u32;
        }
        let (id, padded_bytes) = (self.paths.len() as u32, path.len().next_multiple_of(4));
        self.paths.insert(path.into());
        bytes.extend((padded_bytes as u32 + 4).to_le_bytes());
        bytes.extend(path.iter().chain(&[0; 3]).take(padded_bytes));
        bytes.extend((!id).to_le_bytes());
        id
    }
}

#[test]
fn a_log_that_is_cut_off_anywhere_can_be_extended() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("deps");
    let load = || DepsLog::load(path.clone()).unwrap();
    load().add("a.o", 1 << 40, &["a.c".into(), "all.h".into()]).unwrap();
    let whole = std::fs::read(&path).unwrap();
    for len_bytes in 0..=whole.len() {
        std::fs::write(&path, &whole[..len_bytes]).unwrap();
        load().add("b.o", 7, &["all.h".into()]).unwrap();
        let log = load();
        assert_eq!(log.paths()[log.get("b.o").unwrap().inputs[0] as usize], "all.h");
        let expected_ns = (len_bytes == whole.len()).then_some(1 << 40);
        assert_eq!(log.get("a.o").map(|it| it.time_ns), expected_ns);
    }
}
