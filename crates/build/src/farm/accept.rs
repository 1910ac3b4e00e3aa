//! The one rule by which a result from the farm is used. Its step must have:
//!
//! 1. succeeded,
//! 2. seen what it would see here, now: each path that it read, looked up or listed is the same, and it
//!    met nothing that only the sandbox has, and
//! 3. changed only its outputs, its depfile and their usual side files.
//!
//! Any other result is thrown away. The step has then had no effect, so it is always safe to run it here.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use ahash::{AHashMap, AHashSet};
use kiln_command::{Known, MACHINE_MARKER, NETWORK_MARKER};
use kiln_files::ModeTable;
use kiln_format::times::{LIST_TIMES, LeftTime};
use parking_lot::{Mutex, RwLock};
use rustix::fs::FileType;
use tokio_util::sync::CancellationToken;

use super::{
    command::{Kind, begins_with, is_library},
    image::Territory,
    list::PYTHON_CACHE,
    mirror::{Mirror, Node, Stamp},
    outputs::{Change, Effects, time_in},
    paths::{self, has, is_within},
    sharing,
    variables::{CLOCK_MARKER, SEARCH_MARKER, Variables, is_found_as_usual},
};

/// Compilers, linkers and CMake's libraries read these as they start, to count processors or to set up what
/// a compile does not use. Any other step may mean to read them.
const READ_AT_START: &str = "/etc/ccache.conf /etc/crypto-policies /etc/gcrypt /etc/gnutls /etc/lsb-release \
    /etc/pki/tls/openssl.cnf /etc/selinux/config /etc/ssl/openssl.cnf /proc /sys/devices/system/cpu/online \
    /sys/devices/system/cpu/possible /sys/fs/cgroup /sys/fs/selinux /sys/kernel/mm";
/// Bash looks for this as it starts, and a step has no terminal under Ninja either.
const TERMINAL: &str = "/dev/tty";
/// The sandbox has its own of these.
const OF_SANDBOX: [&str; 2] = ["/dev", "/proc"];
/// Many machines have `/lib` and the like as symlinks into this.
const MERGED: &str = "/usr";
/// The programs that a compiler starts.
const HELPERS: &str = "as cc1 cc1plus collect2 ld ld.bfd ld.gold ld.lld ld.mold";
/// What compilers and linkers write beside an output, under a name that differs only in its ending.
const SIDE_ENDINGS: &str = "ci d ddi dia dwo dwp gcno i ii json lst map s su yaml";
/// These print the sandbox's user, machine, disk or environment, and open no file to do so.
const ASK_THE_MACHINE: &str = "arch df du hostid hostname id nproc printenv stat uname";
/// What the sandbox calls its user and its machine.
const MADE_UP_NAME: &[u8] = b"kiln";
/// Files with these endings are scripts, even with no `#!`.
const SCRIPT_ENDINGS: &str = "awk bash cjs cmake js lua mjs php pl pm py rb sh tcl ts zsh";
const ROUND_TIME: Duration = Duration::from_millis(250);
const SEARCH_BYTES: u64 = 4 << 20;
/// No name that is searched for is longer.
const OVERLAP_BYTES: usize = 256;

/// What is asked of the farm for one step, and what its result is held to.
pub struct Terms {
    pub kind: Kind,
    pub build_folder: String,
    /// When the step was first handed over.
    pub began_ns: i64,
    /// Its command, as this machine spells it.
    pub line: String,
    /// The places of its outputs and its depfile.
    pub outputs: Vec<String>,
    /// The place of its depfile.
    pub depfile: Option<String>,
    /// A folder of this machine, and the path at which the step sees it.
    pub mapping: Option<(String, String)>,
    /// The places that it searches for headers, unless it may search them for programs too.
    pub header_folders: Vec<String>,
    /// Whether it sees files' real times and modes.
    pub sees_metadata: bool,
    /// Whether it may look at their owners, who are all its user there.
    pub sees_owners: bool,
    /// Whether it may add to an old output, which it must then have seen.
    pub updates_outputs: bool,
    /// Whether its sources may read any variable.
    pub sources_read_variables: bool,
    /// Whether `--share` has put its placeholder in the paths of its sources or headers.
    pub shares_paths: bool,
    /// Whether its files are only to be compared with this machine's.
    pub is_replay: bool,
    /// Says when those have been made, if they had yet to be.
    pub ended_here: Option<CancellationToken>,
}

/// Why a result is not used.
pub enum Objection {
    /// Another try would do no better.
    Final(String),
    /// These places are not as the step saw them.
    Differs(Vec<Difference>),
    /// The user's `PATH` finds another program than the usual one does.
    OtherProgram,
    /// It used the real path of the folder that it was shown at another.
    RealPath,
    /// It is a compile that would have gone by files' real times.
    Times,
    /// It is a compile that asked for the date, or for a file's.
    Clock,
}

pub struct Difference {
    pub place: String,
    /// Whether the step only listed its folder, and did not ask for it by name.
    pub is_only_listed: bool,
}

/// What the steps of one batch were shown.
pub struct View {
    pub mirror: Mirror,
    pub territory: Territory,
    pub variables: Arc<Variables>,
    pub searched: Searched,
    pub round: Mutex<Option<Arc<Round>>>,
}

/// Checks that count as made at one moment. Compiles look at much the same paths, so those that end close
/// together share the answers. Their outputs are all dated by that moment, so a later edit is newer.
pub struct Round {
    /// By the clock of the outputs' file system.
    pub began: SystemTime,
    ends: Instant,
    /// The rows that hold for any compile, with the place of each that is a file. The second table is for
    /// compiles that are mapped.
    rows: [RwLock<KnownRows>; 2],
}

type KnownRows = AHashMap<Vec<u8>, Option<String>>;

/// What each search has found in each file, by its place and the time of its last change.
pub type Searched = Arc<Mutex<AHashMap<(Sought, String, i64), Option<String>>>>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Sought {
    /// The name of a withheld variable.
    Variable,
    /// A way to reach a variable without its name.
    UnnamedVariable,
    /// `#pragma GCC dependency`, which compares two files' times.
    Dependency,
    /// One of nasm's macros for the date or the time.
    NasmClock,
}

/// The letters with which the sandbox says what a step found.
const FILE: u8 = b'f';
const UNREAD: u8 = b'n';
const UNREAD_IN_LISTING: u8 = b'u';
const LISTED: u8 = b'l';
const MISSING: u8 = b'm';

impl Terms {
    /// The place on this machine of what the step calls `path`.
    pub fn inward(&self, path: String) -> String {
        let Some((here, there)) = &self.mapping else { return path };
        match sharing::aliases(there).find(|it| is_within(&path, it)) {
            Some(alias) => [here, &path[alias.len()..]].concat(),
            None => path,
        }
    }

    /// Whether the step met `path` only because it was mapped. It fails if the mapping may have misled it.
    fn is_only_of_mapping(&self, letter: u8, path: &str) -> Result<bool, Objection> {
        let Some((here, there)) = &self.mapping else { return Ok(false) };
        let aliases = || sharing::aliases(there);
        if aliases().any(|it| is_within(path, it)) {
            return Ok(sharing::is_hidden_header(path));
        } else if is_within(path, here) {
            return Err(Objection::RealPath);
        } else if aliases().any(|it| is_within(it, path)) {
            return if letter == LISTED { Err(Objection::RealPath) } else { Ok(true) };
        }
        // `..` leads out of the folder to other neighbours than it has here. The placeholder is so deep that
        // such a path ends beside it. From a shallow `--map-path`, it may end anywhere.
        let (folder, name) = paths::split(path);
        let is_beside = letter == MISSING && aliases().any(|it| is_within(it, folder));
        let is_anywhere = there != sharing::PLACEHOLDER && matches!(letter, MISSING | FILE);
        let unmerged = path.strip_prefix(MERGED).filter(|it| it.starts_with('/'));
        let has_left = paths::ancestors(paths::parent(here)).any(|above| {
            let is_there = |path: &str| !is_missing(&[above, path].concat());
            is_beside && above != folder && !is_missing(&paths::join(above, name))
                || is_anywhere
                    && above != "/"
                    && (is_there(path)
                        || unmerged.is_some_and(|it| above != MERGED && is_there(it)))
        });
        if has_left { Err(Objection::RealPath) } else { Ok(false) }
    }

    /// Whether `place` is an output, or is named after one that it is beside, as `a.dwo` is after `a.o`.
    /// A compile may also write what its flags name.
    pub fn may_write(&self, place: &str) -> bool {
        let is_beside = |output: &String| {
            let stem =
                output.strip_suffix(paths::ending(output)).and_then(|it| it.strip_suffix('.'));
            let rest = place.strip_prefix(stem.unwrap_or(output));
            match self.kind {
                Kind::Compile => rest.is_some_and(|it| it.starts_with(['.', '-', '_'])),
                Kind::Named => {
                    rest.is_some_and(|it| it.starts_with('.') && !it.contains('/'))
                        && has(SIDE_ENDINGS, paths::ending(place))
                }
            }
        };
        let is_spelt_out = || {
            let mut words = self.line.split([' ', ',', '=', '"', '\'']);
            self.kind == Kind::Compile
                && is_within(place, &self.build_folder)
                && words.any(|it| paths::join(&self.build_folder, it) == place)
        };
        self.outputs.iter().any(|it| it == place || is_beside(it)) || is_spelt_out()
    }

    /// Whether a compile that writes `place` is known to make it anew, whatever was there.
    fn replaces(&self, place: &str) -> bool {
        let is_output = self.outputs.iter().any(|it| it == place);
        // An assembler never adds to an object.
        (!self.updates_outputs || place.ends_with(".o") && !self.line.contains(">>"))
            && (is_output || has(SIDE_ENDINGS, paths::ending(place)) && self.may_write(place))
    }
}

impl View {
    /// The round in which to judge a step now.
    pub fn round(&self, terms: &Terms) -> Result<Arc<Round>, String> {
        let folder = paths::parent(&terms.outputs[0]);
        let begin = || {
            let began = time_in(folder).map_err(|error| format!("{folder}: {error}"))?;
            Ok(Arc::new(Round {
                began,
                ends: Instant::now() + ROUND_TIME,
                rows: Default::default(),
            }))
        };
        // Another folder may have another clock.
        if terms.kind == Kind::Named || !is_within(folder, &terms.build_folder) {
            return begin();
        }
        let mut round = self.round.lock();
        match round.as_ref().filter(|it| Instant::now() < it.ends) {
            Some(round) => Ok(round.clone()),
            None => begin().inspect(|it| *round = Some(it.clone())),
        }
    }

    /// Applies the rule. Returns the files of the project that the step read.
    pub fn judge(
        &self,
        terms: &Terms,
        effects: &Effects,
        round: &Round,
    ) -> Result<Vec<String>, Objection> {
        // A step that has failed may only have lacked a file, so what it saw comes first.
        let read = self.check_sights(terms, effects, round)?;
        let own = Vec::from_iter(read.iter().filter(|it| !self.territory.is_images(it)).cloned());
        let dated = self.source_that_compares_times(terms, &own);
        // An image's files have no times of their own.
        if let Some(place) = dated.filter(|_| !self.territory.is_given) {
            return Err(Objection::Final(format!("{place} has `#pragma GCC dependency`")));
        } else if !terms.sees_metadata && (dated.is_some() || self.has_twins(&own)) {
            return Err(Objection::Times);
        } else if effects.code != 0 {
            return Err(Objection::Final(format!("it exited with {}", effects.code)));
        }
        check_changes(terms, effects, self.territory.is_given).map_err(Objection::Final)?;
        self.check_unobserved(terms, &read).map_err(Objection::Final)?;
        Ok(own)
    }

    /// The places that are not as a script's replay saw them, whether that mattered or not.
    pub fn differences(&self, terms: &Terms, effects: &Effects) -> Vec<Difference> {
        let mut differences = Vec::new();
        let rows = effects.observed.split(|&it| it == 0).filter_map(<[u8]>::split_first);
        for (&letter, path) in rows.filter(|it| *it.0 != LeftTime::LETTER) {
            self.compare(letter, &format!("/{}", String::from_utf8_lossy(path)), &mut differences);
        }
        // A replay's bytes are compared, so it is not sent again for what it can well do without.
        differences.retain(|Difference { place, .. }| {
            let is_spare = place.contains(PYTHON_CACHE) || is_read_at_start(place);
            !is_spare && !terms.outputs.contains(place) && !self.is_text(place)
        });
        differences
    }

    /// A replay has its response file, which is gone from this machine.
    fn is_text(&self, place: &str) -> bool {
        matches!(self.mirror.get(place), Some(Node::Text(_)))
    }

    fn source_that_compares_times<'a>(&self, terms: &Terms, read: &'a [String]) -> Option<&'a str> {
        let has_pragma = |it: &&String| {
            !is_library(it)
                && !has("gch pch pcm", paths::ending(it))
                && self.search_file(it, Sought::Dependency).is_ok_and(|it| it.is_some())
        };
        let mut read = read.iter().filter(|_| terms.kind == Kind::Compile);
        read.find(has_pragma).map(String::as_str)
    }

    /// Reads the file at `place`, unless another step of this build has had it searched.
    fn search_file(&self, place: &str, sought: Sought) -> Result<Option<String>, String> {
        let changed_ns = match self.mirror.get(place) {
            Some(Node::File { stamp, .. }) => stamp.changed_ns,
            _ => Stamp::at(place).unwrap_or_default().changed_ns,
        };
        let key = (sought, place.to_owned(), changed_ns);
        if let Some(found) = self.searched.lock().get(&key) {
            return Ok(found.clone());
        }
        let find = |bytes: &[u8]| match sought {
            Sought::Variable => self.variables.withheld_in(bytes).map(String::from),
            Sought::UnnamedVariable => self.variables.unnamed_in(bytes),
            Sought::Dependency => has_dependency_pragma(bytes).then(String::new),
            Sought::NasmClock => has_nasm_clock(bytes).then(String::new),
        };
        let found = File::open(place).and_then(|mut it| search(&mut it, find));
        let found = found.map_err(|error| format!("{place}: {error}"))?;
        self.searched.lock().insert(key, found.clone());
        Ok(found)
    }

    /// Whether two of these files have the same bytes and the same time, to the second. GCC then takes
    /// them for one under `#pragma once`, which it does not with times that derive from their paths.
    fn has_twins(&self, read: &[String]) -> bool {
        let mut alike = AHashMap::<_, Vec<&String>>::new();
        for place in read.iter().filter(|it| !is_library(it)) {
            if let Some(Node::File { stamp, .. }) = self.mirror.get(place)
                && stamp.len_bytes > 0
            {
                let second = stamp.modified_ns / 1_000_000_000;
                alike.entry((stamp.len_bytes, second)).or_default().push(place);
            }
        }
        alike.values().filter(|it| it.len() > 1).any(|places| {
            let mut hashes = AHashSet::new();
            !places.iter().all(|it| hashes.insert(fs::read(it).ok().map(|it| blake3::hash(&it))))
        })
    }

    /// Returns all the files that the step read.
    fn check_sights(
        &self,
        terms: &Terms,
        effects: &Effects,
        round: &Round,
    ) -> Result<Vec<String>, Objection> {
        let (mut read, mut differences, mut reads_clock) = (Vec::new(), Vec::new(), false);
        let is_clang = memchr::memmem::find(&effects.observed, b"/clang").is_some();
        let mut rows = effects.observed.split(|&it| it == 0).map(String::from_utf8_lossy);
        if is_clang && terms.shares_paths && rows.any(|it| sharing::is_clangs(&it)) {
            return Err(Objection::RealPath);
        }
        let known = &round.rows[usize::from(terms.mapping.is_some())];
        let rows = unknown_rows(&effects.observed, &known.read(), &mut read);
        for row in rows {
            let Some((&letter, path)) = row.split_first().filter(|it| *it.0 != LeftTime::LETTER)
            else {
                continue;
            };
            let path = format!("/{}", String::from_utf8_lossy(path));
            if let Some(reason) = objection_to_path(terms.kind, &path) {
                return Err(Objection::Final(reason));
            } else if path == CLOCK_MARKER {
                reads_clock = true;
                continue;
            } else if let Some(name) = path.strip_prefix(SEARCH_MARKER) {
                if name.strip_prefix('/').is_some_and(|it| !is_found_as_usual(it)) {
                    return Err(Objection::OtherProgram);
                }
                known.write().insert(row.into(), None);
                continue;
            } else if terms.is_only_of_mapping(letter, &path)? {
                continue;
            }
            let place = terms.inward(path);
            let is_harmless = match letter {
                // Clang looks there for the libraries of graphics cards, whatever it is to compile.
                LISTED => is_clang && place == "/opt" && !terms.line.contains("hip"),
                MISSING => is_missed_in_vain(terms, effects, &place),
                _ => false,
            };
            if is_harmless {
                continue;
            }
            let letter = if only_removes(terms, effects, &place) { UNREAD } else { letter };
            let earlier_count = differences.len();
            self.compare(letter, &place, &mut differences);
            let file = matches!(letter, FILE | UNREAD).then_some(place);
            if differences.len() == earlier_count {
                known.write().insert(row.into(), file.clone());
            }
            read.extend(file);
        }
        // Another compile of this round may have added to the same file since the round last looked.
        for (place, change) in effects.changes.iter().filter(|_| terms.kind == Kind::Compile) {
            if matches!(change, Change::File { .. }) && !terms.replaces(place) {
                let letter = if self.mirror.get(place).is_some() { FILE } else { MISSING };
                self.compare(letter, place, &mut differences);
            }
        }
        differences.retain(|it| !terms.is_replay || !self.is_text(&it.place));
        if reads_clock && !self.is_dateless_nasm(terms, &read) {
            return Err(Objection::Clock);
        } else if terms.kind == Kind::Compile && read.iter().any(|it| it.ends_with("ld.gold")) {
            keep_what_gold_minds(&mut differences, terms, effects);
        }
        if differences.is_empty() { Ok(read) } else { Err(Objection::Differs(differences)) }
    }

    /// nasm asks for the date as it starts. That reaches an ELF object only through a macro.
    fn is_dateless_nasm(&self, terms: &Terms, read: &[String]) -> bool {
        let is_nasm = |it: &&String| paths::split(it).1 == "nasm";
        let is_dateless = |it: &String| {
            is_library(it) || self.search_file(it, Sought::NasmClock).is_ok_and(|it| it.is_none())
        };
        let mut words = terms.line.split_whitespace();
        words.next().is_some_and(|it| paths::split(it).1 == "nasm")
            && words.any(|it| it.trim_start_matches("-f").starts_with("elf"))
            && !terms.line.contains(['&', ';', '|'])
            && !has_nasm_clock(terms.line.as_bytes())
            && !self.territory.is_given
            && read.iter().filter(|it| !is_nasm(it)).all(is_dateless)
    }

    /// Adds to `differences` unless this machine has what a step found at `place`.
    fn compare(&self, letter: u8, place: &str, differences: &mut Vec<Difference>) {
        let is_sandboxs = || letter != MISSING && OF_SANDBOX.iter().any(|it| is_within(place, it));
        if self.territory.is_images(place) && (self.territory.is_given || is_sandboxs()) {
            return;
        }
        let is_same = match self.mirror.get(place) {
            Some(Node::File { stamp, .. } | Node::Symlink { stamp, .. }) => {
                letter != MISSING && Stamp::at(place) == Some(*stamp)
            }
            Some(Node::Blank { stamp, .. }) => {
                matches!(letter, UNREAD | UNREAD_IN_LISTING) && Stamp::at(place) == Some(*stamp)
            }
            Some(Node::Folder(sent)) if letter == LISTED => names_in(place).is_ok_and(|names| {
                let sent = BTreeSet::from_iter(sent.entries.keys().cloned());
                let places = names.symmetric_difference(&sent).map(|it| paths::join(place, it));
                differences.extend(places.map(|place| Difference { place, is_only_listed: true }));
                true
            }),
            Some(Node::Folder(_)) => fs::symlink_metadata(place).is_ok_and(|it| it.is_dir()),
            Some(Node::Text(_)) => false,
            None if letter == MISSING => is_missing(place),
            // Only `--image` can have put it there, and that must not stand in for a file of the user's.
            None => {
                self.territory.is_given
                    && !self.territory.is_projects(place)
                    && !fs::metadata(place).is_ok_and(|it| it.is_file())
            }
        };
        if !is_same {
            differences.push(Difference { place: place.into(), is_only_listed: false });
        }
    }

    /// Checks for what the sandbox lacks, and cannot see a step ask for: variables, attributes
    /// and hard links.
    fn check_unobserved(&self, terms: &Terms, read: &[String]) -> Result<(), String> {
        let lacks =
            |name: &str| format!("it may read ${name}, which is not sent; `--env {name}` sends it");
        let is_named = terms.kind == Kind::Named;
        if is_named && let Some(name) = self.variables.withheld_in(terms.line.as_bytes()) {
            return Err(lacks(name));
        }
        let may_read_any = |script: &str, way: String| {
            Err(format!("{script} may read any variable through `{way}`, and not all are sent"))
        };
        if is_named && let Some(way) = self.variables.unnamed_in(terms.line.as_bytes()) {
            return may_read_any("its command", way);
        }
        let is_wrapper = |place: &&String| {
            has(HELPERS, paths::split(place).1)
                && !(self.territory.is_given && self.territory.is_images(place))
                && begins_with(place, b"#!") == Some(true)
        };
        if !is_named && let Some(place) = read.iter().find(is_wrapper) {
            return Err(format!("it ran {place}, which is a script"));
        }
        let mut inodes = AHashSet::new();
        for place in read.iter().filter(|_| is_named || terms.sources_read_variables) {
            let (folder, name) = paths::split(place);
            if is_named && folder.ends_with("/bin") && has(ASK_THE_MACHINE, name) {
                return Err(format!("it runs {name}, which describes the machine that it is on"));
            }
            let is_images = self.territory.is_images(place);
            if is_images && (self.territory.is_given || !is_named) {
                continue;
            }
            let Ok(file) = File::open(place) else { continue };
            if !is_images && !kiln_files::tags_of(&file).is_empty() {
                return Err(format!("{place} has extended attributes, which are not sent"));
            }
            if !is_images && terms.sees_owners && !file.metadata().is_ok_and(|it| is_users(&it)) {
                return Err(format!(
                    "{place} has another owner or group than yours, which is not sent"
                ));
            }
            let stamp = Stamp::at(place).unwrap_or_default();
            if !is_images && !inodes.insert(stamp.inode) {
                return Err(format!("it read two names of {place}, which are sent as two files"));
            }
            self.search_file(place, Sought::Variable)?.map_or(Ok(()), |name| Err(lacks(&name)))?;
            let is_script = has(SCRIPT_ENDINGS, paths::ending(place))
                || !name.contains('.') && begins_with(place, Known::PROGRAM_START) == Some(false)
                || begins_with(place, b"#!") == Some(true);
            if is_named
                && is_script
                && !is_images
                && let Some(way) = self.search_file(place, Sought::UnnamedVariable)?
            {
                return may_read_any(place, way);
            }
        }
        Ok(())
    }
}

/// Why a step that has looked for `path` must run here, whatever it found.
fn objection_to_path(kind: Kind, path: &str) -> Option<String> {
    if path == NETWORK_MARKER {
        Some("it uses the network".into())
    } else if path == MACHINE_MARKER && kind == Kind::Named {
        Some("it reads about the machine in /proc".into())
    } else {
        path.contains(char::REPLACEMENT_CHARACTER)
            .then(|| format!("it looked for {path}, which is not UTF-8"))
    }
}

/// gold lists each folder of libraries, and uses that only to learn whether `libx.so` or `libx.a` is there. If it
/// has succeeded, it has then opened a file or a symlink of that stem somewhere. So an entry that it was not
/// shown matters only if the step has met its stem. That says nothing of a folder that another program lists.
fn keep_what_gold_minds(differences: &mut Vec<Difference>, terms: &Terms, effects: &Effects) {
    fn stem(place: &str) -> &str {
        paths::split(place).1.split('.').next().unwrap_or_default()
    }
    if terms.line.contains(['*', '?', '[']) {
        return;
    }
    let observed = String::from_utf8_lossy(&effects.observed);
    let stems =
        AHashSet::<_>::from_iter(observed.split('\0').filter_map(|it| it.get(1..)).map(stem));
    differences.retain(|Difference { place, is_only_listed }| {
        // Clang lists folders in search of the newest version of GCC, and `ar` for its plugins.
        !is_only_listed
            || stems.contains(stem(place))
            || stem(place).starts_with(|it: char| it.is_ascii_digit())
            || place.contains("/bfd-plugins/")
    });
}

fn is_read_at_start(place: &str) -> bool {
    READ_AT_START.split(' ').any(|it| is_within(place, it))
}

/// Such as `__DATE__`, `__?UTC_TIME?__` and `__POSIX_TIME__`.
fn has_nasm_clock(source: &[u8]) -> bool {
    let starts = ["__DATE", "?DATE", "__TIME", "?TIME", "UTC_DATE", "UTC_TIME", "POSIX_TIME"];
    starts.iter().any(|it| memchr::memmem::find(source, it.as_bytes()).is_some())
}

/// The rows of `observed` that have yet to be checked. The files of the others are added to `read`.
fn unknown_rows<'a>(
    observed: &'a [u8],
    known: &KnownRows,
    read: &mut Vec<String>,
) -> Vec<&'a [u8]> {
    let rows = observed.split(|&it| it == 0);
    rows.filter(|&row| known.get(row).map(|it| read.extend(it.clone())).is_none()).collect()
}

fn has_dependency_pragma(source: &[u8]) -> bool {
    memchr::memmem::find_iter(source, b"dependency").any(|at| {
        let before = source[..at].trim_ascii_end();
        before.len() < at && (before.ends_with(b"GCC") || before.ends_with(b"clang"))
    })
}

/// A compile for coverage removes the counts of its last version, and does not read them.
fn only_removes(terms: &Terms, effects: &Effects, place: &str) -> bool {
    is_unread_counts(place, &terms.line)
        && effects.changes.iter().any(|it| it.0 == place && matches!(it.1, Change::Removed))
}

/// Whether `place` has counts for coverage, and a compile with this command has no use for them.
pub fn is_unread_counts(place: &str, line: &str) -> bool {
    place.ends_with(".gcda")
        && !["profile-use", "branch-probabilities"].iter().any(|it| line.contains(it))
}

/// Whether it makes no difference to a step that it did not find `place`.
fn is_missed_in_vain(terms: &Terms, effects: &Effects, place: &str) -> bool {
    // CMake looks for its manual as it starts, and a capture has no manuals.
    if place == "/usr/share/doc" && terms.line.contains("cmake") || place == TERMINAL {
        return true;
    } else if terms.kind == Kind::Named {
        // Python compiles the source instead. The sandbox itself says if a step has looked in `/proc`.
        return place.ends_with(".pyc") && paths::parent(place).ends_with(PYTHON_CACHE)
            || is_within(place, "/proc");
    } else if is_read_at_start(place) {
        return true;
    }
    let is_replaced = effects.changes.iter().any(|it| it.0 == place) || effects.code != 0;
    // `-I.` and `<app/app.h>` make a compiler look for a folder where the build makes a program.
    let is_program = || {
        terms.header_folders.iter().any(|it| it == paths::parent(place))
            && !paths::split(place).1.contains('.')
            && begins_with(place, Known::PROGRAM_START) == Some(true)
            && effects.code == 0
    };
    // A linker looks for its list of folders in two places, and a capture leaves one of those out.
    let is_without_list = || place == "/usr/etc" && is_missing("/usr/etc/ld.so.conf");
    is_replaced && terms.replaces(place) || is_program() || is_without_list()
}

fn check_changes(terms: &Terms, effects: &Effects, is_image_given: bool) -> Result<(), String> {
    if let Some(oddity) = &effects.oddity {
        return Err(oddity.clone());
    }
    let is_counts = |place: &str| place.ends_with(".gcda") && terms.may_write(place);
    for (place, change) in &effects.changes {
        let old = rustix::fs::lstat(place).ok();
        let old_kind = old.map(|it| FileType::from_raw_mode(it.st_mode));
        match change {
            // A folder is in a result if a temporary file has come and gone in it.
            Change::Folder
                if old_kind == Some(FileType::Directory) && !effects.removed.contains(place) => {}
            Change::Folder => return Err(format!("it made the folder {place}")),
            // A compile for coverage removes the counts of its last version.
            Change::Removed
                if terms.kind == Kind::Compile
                    && is_counts(place)
                    && old_kind == Some(FileType::RegularFile) => {}
            Change::Removed => return Err(format!("it removed {place}")),
            _ if !terms.may_write(place) => {
                return Err(format!("it wrote {place}, which is not one of its outputs"));
            }
            _ if old_kind == Some(FileType::Directory) => {
                return Err(format!("it replaced the folder {place}"));
            }
            Change::Symlink(_) => {}
            // Assemblers, linkers and archivers replace their outputs, and this one has nowhere else to run.
            Change::File { executable, .. }
                if is_image_given
                    && terms.kind == Kind::Compile
                    && (*executable || is_library(place)) => {}
            // There is no telling whether it would have written into the old file, or replaced it.
            Change::File { .. } => {
                let is_plain = |it: rustix::fs::Stat| {
                    it.st_nlink == 1
                        && (terms.kind == Kind::Named || ModeTable::is_usual(it.st_mode))
                        && FileType::from_raw_mode(it.st_mode).is_file()
                        && File::open(place).is_ok_and(|it| kiln_files::tags_of(&it).is_empty())
                };
                if !old.is_none_or(is_plain) {
                    return Err(format!(
                        "the old {place} is a link, or has attributes or permissions of its own"
                    ));
                }
            }
        }
    }
    for (place, mode) in &effects.modes {
        let is_written =
            effects.changes.iter().any(|it| it.0 == *place && !matches!(it.1, Change::Folder));
        if !is_written && Stamp::at(place).is_none_or(|it| it.mode & 0o7777 != mode.bits) {
            return Err(format!("it changed the permissions of {place}"));
        }
    }
    for (path, time) in effects.observed.split(|&it| it == 0).filter_map(LeftTime::in_row) {
        let place = format!("/{path}");
        if matches!(time, LeftTime::Set { .. }) && terms.may_write(&place) {
            return Err(format!("it set the time of {place}"));
        }
    }
    Ok(())
}

/// Checks that a named step has not written what only the sandbox would tell it: the name of its user
/// or machine, or all of its variables.
pub fn check_bytes(place: &str, file: &mut File) -> Result<(), String> {
    let is_in_word = |it: &u8| it.is_ascii_alphanumeric() || b"/_".contains(it);
    let has_trace = |bytes: &[u8]| {
        let is_word = |at: usize| {
            !bytes[..at].last().is_some_and(is_in_word)
                && !bytes.get(at + MADE_UP_NAME.len()).is_some_and(is_in_word)
        };
        let has_name = memchr::memmem::find_iter(bytes, MADE_UP_NAME).any(is_word);
        (has_name || memchr::memmem::find(bytes, LIST_TIMES.as_bytes()).is_some()).then_some(())
    };
    match search(file, has_trace).map_err(|error| format!("{place}: {error}"))? {
        Some(()) => Err(format!("{place} may have the sandbox's user, host name or environment")),
        None => Ok(()),
    }
}

/// The first thing that `find` finds in a file, which it is given in pieces that overlap.
fn search<T>(file: &mut File, find: impl Fn(&[u8]) -> Option<T>) -> io::Result<Option<T>> {
    let mut piece = Vec::new();
    while file.by_ref().take(SEARCH_BYTES).read_to_end(&mut piece)? > 0 {
        if let Some(found) = find(&piece) {
            return Ok(Some(found));
        }
        piece.drain(..piece.len().saturating_sub(OVERLAP_BYTES));
    }
    Ok(None)
}

fn is_users(file: &fs::Metadata) -> bool {
    (file.uid(), file.gid())
        == (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw())
}

/// A step here could not open what this user may not look for.
fn is_missing(place: &str) -> bool {
    rustix::fs::lstat(place).is_err()
}

fn names_in(folder: &str) -> io::Result<BTreeSet<String>> {
    fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect()
}
