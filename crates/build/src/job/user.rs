//! Finds the steps that go by their user's variables or name, or by the name of the machine.
//!
//! The sandbox cannot see a program read those, so this goes by what the step's command and the
//! project's scripts spell out. Such a step runs here: a variable may be a secret, and is not sent.

use std::env;

use ahash::{AHashMap, AHashSet};
use kiln_client::{Client, Root};
use kiln_ninja::EdgeId;

use super::{
    Job,
    made_up::files_in,
    observed::{FILE, Seen},
};
use crate::{
    Event,
    build::Build,
    disk::State,
    environment,
    error::Result,
    fetch::Fetched,
    memory::FactId,
    search::file_has,
    shown::{script_text, secret_values},
};

/// What the sandbox calls its user, its group and its machine.
const MADE_UP_NAME: &str = "kiln";
const MADE_UP_ID: &str = "1000";
/// These programs print them.
const PROGRAMS: [&str; 6] = ["groups", "hostname", "id", "logname", "uname", "whoami"];
/// Scripts get them with these.
const CALLS: [&str; 9] = [
    "HOSTNAME",
    "getfqdn",
    "getlogin",
    "getpwuid",
    "getuser",
    "hostname",
    "platform.node",
    "site_name",
    "uname",
];

/// What a command or a script asks of its user.
#[derive(Clone, Default)]
pub struct Wants {
    /// The variables that it names, which are set here and not on the cluster.
    variables: Vec<String>,
    gets_names: bool,
}

/// What one job knows of that.
pub struct Wanted {
    kept_back: AHashSet<String>,
    of_scripts: AHashMap<FactId, Wants>,
}

impl Wants {
    fn of(text: &str, kept_back: &AHashSet<String>) -> Self {
        let mut all = Self::default();
        let asks = ["environ", "getenv", "process.env", "ENV"].iter().any(|it| text.contains(it));
        let is_quoted = |line: &str, name: &str| {
            ['"', '\''].iter().any(|quote| line.contains(&format!("{quote}{name}{quote}")))
        };
        for line in text.lines().filter(|it| !is_comment(it)) {
            let names = line.split(|it| !is_in_name(it)).filter(|it| kept_back.contains(*it));
            let read = names.filter(|it| reads(line, it) || asks && is_quoted(line, it));
            all.variables.extend(read.map(String::from));
            all.gets_names |= CALLS.iter().any(|it| line.contains(it));
        }
        all
    }

    pub fn has_secret(&self) -> bool {
        let setting = |name| format!("{name}={}", env::var(name).unwrap_or_default());
        self.variables.iter().any(|it| !secret_values(setting(it).as_bytes()).is_empty())
    }
}

impl Build<'_> {
    pub(super) async fn wanted(&self, client: &Client) -> Result<Wanted> {
        let mut kept_back = AHashSet::from_iter(environment::kept_back(&self.variables));
        if let Some(image) = self.image.clone().filter(|_| self.options.image.is_some()) {
            for variable in Root::mount(client, image, Vec::new()).await?.variables().await? {
                variable.split_once('=').inspect(|it| _ = kept_back.remove(it.0));
            }
        }
        Ok(Wanted { kept_back, of_scripts: AHashMap::new() })
    }
}

impl Job<'_, '_> {
    pub(super) fn wants_of(&mut self, id: EdgeId, seen: &Seen) -> Wants {
        let (build, Wanted { kept_back, of_scripts }) = (&*self.build, &mut self.wanted);
        let Some(step) = build.project.step(id) else { return Wants::default() };
        let mut all = Wants::of(&step.command.line, kept_back);
        let facts = if build.is_compile(step) { &[][..] } else { &seen.facts };
        for &fact in facts.iter().filter(|&&it| !self.unread.contains(&(id, it))) {
            let wants = of_scripts.entry(fact).or_insert_with(|| match build.memory.fact(fact) {
                (place, State::File { executable, .. }) if self.fetcher.shown.choice.has(place) => {
                    Wants::of(&script_text(place, *executable), kept_back)
                }
                _ => Wants::default(),
            });
            all.variables.extend_from_slice(&wants.variables);
            all.gets_names |= wants.gets_names;
        }
        all
    }

    /// Whether a step may have read a variable that it would have had here.
    pub(super) fn lacks_a_variable(&mut self, id: EdgeId, wants: &Wants) -> bool {
        let build = &mut *self.build;
        let Some(step) = build.project.step(id) else { return false };
        for name in wants.variables.iter().filter(|it| build.warned.insert(format!("${it}"))) {
            (build.tell)(Event::Warning(format!(
                "{} runs on this machine, because it may read ${name}, which was not sent; add it with `--env {name}`",
                step.name
            )));
        }
        !wants.variables.is_empty()
    }
}

/// Whether a step asked who or where it is, and wrote the sandbox's answer into a file or its name.
pub fn leaves_a_made_up_name(wants: &Wants, fetched: &Fetched) -> bool {
    let files = fetched.observed.split(|&it| it == 0).filter_map(|it| it.strip_prefix(&[FILE]));
    let programs = files.filter_map(|it| Some(str::from_utf8(it).ok()?.rsplit_once("bin/")?.1));
    let programs = Vec::from_iter(programs.filter(|it| PROGRAMS.contains(it)));
    let leaves = |word: &str| {
        let is_in = |text: &str| text.split(|it: char| !it.is_alphanumeric()).any(|it| it == word);
        files_in(fetched)
            .any(|it| is_in(crate::paths::split(it.0).1) || file_has(it.1, word, is_in))
    };
    (wants.gets_names || !programs.is_empty()) && leaves(MADE_UP_NAME)
        || programs.contains(&"id") && leaves(MADE_UP_ID)
}

/// A script that makes a header has lines such as `#define`.
fn is_comment(line: &str) -> bool {
    let is_code = |rest: &str| {
        ["define ", "if", "elif ", "include", "pragma "].iter().any(|it| rest.starts_with(it))
            || rest.trim_start().starts_with("define ")
    };
    line.trim_start().strip_prefix('#').is_some_and(|it| !is_code(it))
}

fn is_in_name(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || letter == '_'
}

/// Whether a line has `name` as shells, Make, CMake, Python, Perl and the like read a variable.
fn reads(line: &str, name: &str) -> bool {
    line.match_indices(name).any(|(at, _)| {
        let before = &line[..at];
        let opener = before.trim_end_matches(['{', '(', '[', '.', '"', '\'']);
        let mut call = opener.rsplit(|it| !is_in_name(it) && it != '.');
        let is_env = |it: &str| it.to_lowercase().contains("env");
        let word =
            before.strip_suffix(' ').and_then(|it| it.rsplit([' ', '\t', '(', '`', '/']).next());
        let is_bare = word.is_some_and(|it| ["printenv", "ifdef", "ifndef"].contains(&it))
            || ["[ -v ", "test -v ", "! -v "].iter().any(|it| before.ends_with(it))
            || before.rsplit_once("$((").is_some_and(|it| !it.1.contains("))"))
                && !before.ends_with(is_in_name);
        !line[at + name.len()..].starts_with(is_in_name)
            && (is_bare
                || opener.ends_with('$')
                || opener != before && call.next().is_some_and(is_env))
    })
}

#[test]
fn a_variable_is_found_wherever_a_script_spells_it_out() {
    let finds = |text| !Wants::of(text, &AHashSet::from_iter(["N".into()])).variables.is_empty();
    let shell = ["cat <<E\n#define A ${N:-0}\nE", "printenv N", "$(( N + 1 ))", "[[ -v N ]]"];
    let others = ["'N' in os.environ", "os.environ.get(\n  \"N\"\n)", "getenv(key='N')", "ifdef N"];
    shell.into_iter().chain(others).for_each(|it| assert!(finds(it), "{it}"));
    ["# $N", "f('N')", "$((1)) N", "echo N", "grep -v N"]
        .into_iter()
        .for_each(|it| assert!(!finds(it), "{it}"));
}

#[test]
fn a_variable_is_found_as_each_language_reads_it() {
    let shell = ["$N", "${N:-0}", "$(N)", "$ENV{N}"];
    let others = ["os.environ.get('N')", "getenv(\"N\")", "process.env.N", "ENV['N']"];
    assert!(shell.iter().chain(&others).all(|it| reads(it, "N")));
    assert!(!["$NO", "$ON", "N=1", "env N=1", "f('N')", "envN"].iter().any(|it| reads(it, "N")));
}
