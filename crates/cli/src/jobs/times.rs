//! Chooses which times `kiln exec` shows a program on its files.
//!
//! Real times are always right, but keep other checkouts from reusing a result. So a result under
//! derived times stands if their order cannot have mattered. `journal/file-times.md` has the alternatives.

use kiln_client::times::{Variant, spells_a_comparison};

/// Programs that always go by files' order. Naming them only saves the runs that would show it.
const COMPARERS: [&str; 6] = ["make", "gmake", "ninja", "cmake", "meson", "rsync"];
/// Programs that never do, and whose precompiled headers record the times that they were shown.
const COMPILERS: [&str; 6] = ["cc", "c++", "gcc", "g++", "clang", "clang++"];

/// The value of `--times`.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Times {
    /// As `content`, but as `real` for a program that may have gone by their order.
    Auto,
    /// Their real times. A result is reused only while those that it asked for are the same.
    Real,
    /// Times that derive from their paths and bytes, and whose order means nothing.
    Content,
}

/// The times of one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shown {
    Derived(Variant),
    Real,
}

/// Which result to deliver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Latest,
    First,
    /// None yet: run it again.
    Undecided,
}

/// Follows the runs of one command.
pub(super) struct TimesChoice {
    pub(super) shown: Shown,
    /// Whether another run could follow this one.
    pub(super) is_open: bool,
}

impl Shown {
    /// What tells the job of this run from those of the command's others.
    pub(super) fn key_suffix(self) -> &'static str {
        match self {
            Self::Derived(Variant::Plain) => "",
            Self::Derived(Variant::Shifted) => "-shifted",
            Self::Real => "-with-times",
        }
    }
}

impl TimesChoice {
    pub(super) fn new(times: Times, name: &str, words: &[String]) -> Self {
        let line = || std::iter::once(name).chain(words.iter().map(String::as_str));
        let times = match times {
            Times::Auto if is_compiler(name) => Times::Content,
            Times::Auto if names_comparer(&Vec::from_iter(line()).join(" ")) => Times::Real,
            // The first word counts too, for a program that holds several tools.
            Times::Auto if line().take(2).any(is_compiler) => Times::Content,
            times => times,
        };
        let shown = if times == Times::Real { Shown::Real } else { Shown::Derived(Variant::Plain) };
        Self { shown, is_open: times == Times::Auto }
    }

    pub(super) fn judge(&mut self, code: u32, may_have_compared: bool) -> Verdict {
        (self.shown, self.is_open) = match (self.shown, code) {
            _ if !self.is_open => return Verdict::Latest,
            (Shown::Derived(Variant::Plain), _) if !may_have_compared => return Verdict::Latest,
            (Shown::Derived(Variant::Plain), _) => (Shown::Real, code == 0),
            (Shown::Real, 0) => return Verdict::Latest,
            (Shown::Real, _) => (Shown::Derived(Variant::Shifted), true),
            // It was the real order that failed it, so that failure stands.
            (Shown::Derived(Variant::Shifted), 0) => (Shown::Real, false),
            // It refuses any other times, even in the same order, so it has a record of the first.
            (Shown::Derived(Variant::Shifted), _) => return Verdict::First,
        };
        Verdict::Undecided
    }
}

/// The line may hold a shell's script.
fn names_comparer(line: &str) -> bool {
    let mut parts = line.split(|it: char| it.is_whitespace() || ";&|()".contains(it));
    spells_a_comparison(line) || parts.any(|part| COMPARERS.contains(&program_of(part)))
}

/// A compiler's name may have a target before it and a version after it.
fn is_compiler(word: &str) -> bool {
    let name = program_of(word).trim_end_matches(|it| matches!(it, '0'..='9' | '.' | '-'));
    let (target, name) = name.rsplit_once('-').unwrap_or(("", name));
    COMPILERS.contains(&name) && (target.is_empty() || target.contains('-'))
}

fn program_of(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path).trim_end_matches(".wasm")
}

#[test]
fn only_well_known_programs_are_judged_by_their_names() {
    let (content, auto, real) = ((false, false), (false, true), (true, false));
    for (line, expected) in [
        (&["/usr/bin/x86_64-linux-gnu-g++-12", "-o", "make"][..], content),
        (&["llvm.wasm", "clang", "a.c"], content),
        (&["make", "gcc"], real),
        (&["sh", "-c", "cd a&&/usr/bin/make -j4"], real),
        (&["sh", "-c", "cmp a b || [ a -nt b ]"], real),
        (&["find", "/in", "-mtime", "-1"], real),
        (&["find", "/in", "-cmin", "-60"], real),
        (&["find", "a", "-newermm", "b"], real),
        (&["cp", "-u", "a", "b"], real),
        (&["sh", "-c", "cd a&&/bin/cp -ru a b"], real),
        (&["tar", "c", "-N", "2020-06-01", "a"], real),
        (&["sh", "-c", "cp --recursive a b; sort -u b"], auto),
        (&["sh", "-c", "gcc a.c"], auto),
        (&["./build-gcc", "a.cc"], auto),
    ] {
        let words = Vec::from_iter(line[1..].iter().map(|it| it.to_string()));
        let choice = TimesChoice::new(Times::Auto, line[0], &words);
        assert_eq!((choice.shown == Shown::Real, choice.is_open), expected, "{line:?}");
    }
}
