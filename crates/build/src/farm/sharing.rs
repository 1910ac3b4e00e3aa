//! `--share`: lets checkouts at different paths reuse each other's compiles.
//!
//! A compile sees the checkout at a long *placeholder*. Its object then has that path in two kinds of place:
//!
//! - `__FILE__`, whose length the compiler may have folded into code. A flag makes that relative to the build
//!   folder, so it is the same in every checkout.
//! - Debug information, where the real path is written over the placeholder once the object is downloaded.
//!
//! Clang also puts it in the names of types that have none, such as a lambda's. No flag maps those, and a length or
//! a hash of one leaves no trace. So clang's compiles are shared only if they name the checkout by relative paths.
//!
//! A macro whose value has the path is given another, whose use shows. Most sources never use it, and the rest run
//! at the real path. An object that has the placeholder anywhere else is not used. Links run at their real paths, so
//! run paths are true.

use std::{env, fs, ops::Range};

use memchr::memmem;
use object::{
    Endianness,
    elf::{FileHeader64, SHF_COMPRESSED},
    read::elf::{FileHeader, SectionHeader},
};

use super::{
    command::Command,
    list::{List, is_source},
    mirror::{Node, Stamp},
    paths::{self, has, is_within},
    toolchain::is_driver,
};

/// Where compiles see the checkout. A real path must be no longer. It is deep, so that a path which leaves it
/// by `..` meets none of the sandbox's folders.
pub const PLACEHOLDER: &str = "/kiln-checkout-0/_______/_______/_______/_______/_______/_______\
    /_______/_______/_______/_______/_______/_______/_______/_______";
/// Where they see copies of the generator's own sources, whose includes have been given the placeholder.
const COPIES: &str = "/kiln-checkout-1/_______/_______/_______/_______/_______/_______\
    /_______/_______/_______/_______/_______/_______/_______/_______";
/// How both begin.
const TRACE: &str = "/kiln-checkout-";
/// To expand this formats a date, which the sandbox sees, and nearly always ends the compile early.
pub const TRIPWIRE: &str = "__TIMESTAMP__@";
/// A generator's source only includes others. A larger file is not read.
const MAX_COPY_BYTES: i64 = 1 << 20;
/// Sections of strings that are found by their offsets, so that one may end sooner.
const STRING_SECTIONS: &str = ".debug_line_str .debug_str .debug_str.dwo";

/// The paths at which a step sees parts of the folder that is mapped to `there`.
pub fn aliases(there: &str) -> impl Iterator<Item = &str> {
    std::iter::once(there).chain((there == PLACEHOLDER).then_some(COPIES))
}

/// Whether a compile looked at `path` for a precompiled header, of which a copy has none on purpose.
pub fn is_hidden_header(path: &str) -> bool {
    is_within(path, COPIES) && has("gch pch", paths::ending(path))
}

/// Whether `path` is one that only clang looks for: its own folder, such as `lib/clang/14`.
pub fn is_clangs(path: &str) -> bool {
    let (folder, version) = paths::split(path);
    folder.ends_with("/clang") && version.starts_with(|it: char| it.is_ascii_digit())
}

/// Whether a compile's sources or headers may have the placeholder in their paths.
pub fn has_paths(command: &Command, top: &str) -> bool {
    command.words().any(|it| it.contains(top) && !it.starts_with("-D") || it.contains(COPIES))
}

/// What a compile runs to be shared, with the paths of this machine but for those of copies.
pub fn line(
    command: &Command,
    (top, build_folder): (&str, &str),
    mut has_copy: impl FnMut(&str) -> bool,
) -> Option<String> {
    let words = Vec::from_iter(command.words());
    let any = |start: &str| words.iter().any(|it| it.starts_with(start));
    // With these, paths are compressed, or are in the program's data.
    let hides_paths = ["-flto", "-fsanitize", "-gz"].into_iter().any(any);
    if !command.is_simple() || !is_driver(words.first()?) || !words.contains(&"-c") || hides_paths {
        return None;
    }
    // From a deeper checkout, `..` could lead past the top of the placeholder.
    (top.matches('/').count() < PLACEHOLDER.matches('/').count()).then_some(())?;
    let mut line = command.line.clone();
    for &word in words.iter().filter(|it| is_source(it)) {
        let place = paths::join(build_folder, word);
        if is_within(&place, build_folder) && line.contains(&format!(" {word}")) && has_copy(&place)
        {
            // A precompiled header has real paths all through it. The header's text means the same.
            line = line.replace(&format!(" -Xclang -include-pch -Xclang {word}.pch"), "");
            let copy = format!(" {COPIES}{} ", &place[top.len()..]);
            line = (line + " ").replace(&format!(" {word} "), &copy);
        }
    }
    // The tripwire must go by the time zone, and must not be recorded.
    let mentions = |text: &str| words.iter().filter(|it| it.contains(text)).count();
    let hides_use = env::var_os("SOURCE_DATE_EPOCH").is_some() || mentions("__TIMESTAMP__") > 0;
    if !hides_use && !["-g3", "-ggdb3", "-fdebug-macro", "-d"].into_iter().any(any) {
        let macros = words.iter().filter_map(|it| it.strip_prefix("-D")?.split_once('='));
        for (name, _) in macros.filter(|it| it.1.contains(top)) {
            let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
            let is_alone = mentions(&format!("-D{name}=")) == 1
                && !any(&format!("-U{name}"))
                && !words.contains(&&*format!("-D{name}"));
            line.extend((is_plain && is_alone).then(|| format!(" -U{name} -D{name}={TRIPWIRE}")));
        }
    }
    let mut has_macro_map = false;
    for (flag, from) in words.iter().filter_map(|it| prefix_map(it)) {
        let is_whole = from.strip_prefix(top).is_some_and(|it| matches!(it, "" | "/"));
        // The user's map must do with the placeholder just what it does with the real path.
        if is_whole && line.contains(COPIES)
            || !is_whole && (top.starts_with(from) || from.starts_with(top))
        {
            return None;
        }
        has_macro_map |= is_whole && matches!(flag, "-ffile" | "-fmacro");
    }
    let names_sources = has_paths(command, top) || line.contains(COPIES);
    // Under any other name, clang shows itself by what it looks for.
    if names_sources && paths::split(words[0]).1.contains("clang") {
        return None;
    } else if names_sources && !has_macro_map {
        let depth = build_folder[top.len()..].matches('/').count();
        let way_up = if depth == 0 { ".".into() } else { vec![".."; depth].join("/") };
        line.extend(aliases(PLACEHOLDER).map(|it| format!(" -fmacro-prefix-map={it}={way_up}")));
    }
    Some(line)
}

/// The start of a flag such as `-ffile-prefix-map=FROM=TO`, and its `FROM`.
fn prefix_map(word: &str) -> Option<(&str, &str)> {
    let (flag, map) = word.split_once("-prefix-map")?;
    // Given as a word of its own, the map is unknown here. An empty start matches every path.
    Some((flag, map.trim_start_matches(['=', ',']).split('=').next().unwrap_or_default()))
}

impl List {
    /// Keeps a copy of the file at `place`, if that includes others by their real paths, as CMake's unity
    /// sources and precompiled headers do. Returns whether there is one.
    pub fn add_copy(&mut self, top: &str, place: &str) -> bool {
        let copy = [COPIES, &place[top.len()..]].concat();
        if copy.contains("/.") || self.update(place).is_err() {
            return false;
        } else if self.copied.insert(place.into(), (top.into(), copy.clone())).is_none() {
            self.update_copy(place);
        }
        self.mirror.get(&copy).is_some()
    }

    /// Call this when the mirror's `place` has changed. A result is judged by the original's stamp, so the
    /// two must always agree.
    pub(super) fn update_copy(&mut self, place: &str) {
        let Some((top, copy)) = self.copied.get(place) else { return };
        let text = match self.mirror.get(place) {
            Some(&Node::File { stamp, .. }) if stamp.len_bytes <= MAX_COPY_BYTES => {
                stamp.settle();
                fs::read_to_string(place).ok().filter(|_| Stamp::at(place) == Some(stamp))
            }
            _ => None,
        };
        let include = |folder: &str| format!("#include \"{folder}/");
        let text = text.filter(|it| it.contains(&include(top)));
        let node =
            text.map(|it| Node::Text(it.replace(&include(top), &include(PLACEHOLDER)).into()));
        self.mirror.set(copy, node);
    }
}

/// Gives an output the real path of the checkout. Returns whether that changed it.
pub fn restore(bytes: &mut [u8], top: &str) -> Result<bool, &'static str> {
    const STRAY: &str = "it has the checkout's path outside its debug information";
    let sections = debug_sections(bytes).unwrap_or(Some(Vec::new()));
    let sections = sections.ok_or("its debug information is compressed")?;
    let starts = Vec::from_iter(memmem::find_iter(bytes, TRACE));
    // The last comes first, since a string may have two and its end moves.
    for &start in starts.iter().rev() {
        let (range, has_strings) = sections.iter().find(|it| it.0.contains(&start)).ok_or(STRAY)?;
        let rest = bytes.get_mut(start..range.end).ok_or(STRAY)?;
        aliases(PLACEHOLDER).find(|it| rest.starts_with(it.as_bytes())).ok_or(STRAY)?;
        let spare_bytes = PLACEHOLDER.len() - top.len();
        // Where strings follow one another, as in DWARF 4's table of lines, none may change its length.
        rest[..spare_bytes].fill(b'/');
        rest[spare_bytes..PLACEHOLDER.len()].copy_from_slice(top.as_bytes());
        if *has_strings {
            let end = memchr::memchr(0, rest).ok_or(STRAY)?;
            rest.copy_within(spare_bytes..end, 0);
            rest[end - spare_bytes..end].fill(0);
        }
    }
    Ok(!starts.is_empty())
}

/// Where each debug section is, and whether it is one of [`STRING_SECTIONS`]. `None` if one is compressed.
type Sections = Option<Vec<(Range<usize>, bool)>>;

fn debug_sections(object: &[u8]) -> object::Result<Sections> {
    let header = FileHeader64::<Endianness>::parse(object)?;
    let (endian, mut found) = (header.endian()?, Vec::new());
    let sections = header.sections(endian, object)?;
    for section in sections.iter() {
        let name = String::from_utf8_lossy(sections.section_name(endian, section)?);
        if section.sh_flags(endian) & u64::from(SHF_COMPRESSED) != 0 || name.starts_with(".zdebug")
        {
            return Ok(None);
        } else if let Some((start, len)) = section.file_range(endian)
            && name.starts_with(".debug_")
        {
            found.push((
                start as usize..start.saturating_add(len) as usize,
                has(STRING_SECTIONS, &name),
            ));
        }
    }
    Ok(Some(found))
}

#[test]
fn a_compile_is_not_shared_if_it_hides_its_paths_or_maps_a_part_or_a_parent_of_the_checkout() {
    let shared = |flag: &str| {
        let command = super::command::tests::command(&format!("cc {flag} -c /u/p/a.c"));
        line(&command, ("/u/p", "/u/p/b"), |_| false).map(|it| it.contains(PLACEHOLDER))
    };
    let cases = [
        ("-ffile-prefix-map=/u/p=.", Some(false)),
        ("-fdebug-prefix-map=/u/p=.", Some(true)),
        ("-ffile-prefix-map=/opt=.", Some(true)),
        ("-flto", None),
        ("-ffile-prefix-map=/u=/x", None),
        ("-ffile-prefix-map=/u/p/b=.", None),
        ("-Wa,--debug-prefix-map,/u=/x", None),
    ];
    cases.into_iter().for_each(|(flag, expected)| assert_eq!(shared(flag), expected, "{flag}"));
}

#[test]
fn clang_shares_only_a_compile_that_names_the_checkout_by_relative_paths() {
    let is_shared =
        |text| line(&super::command::tests::command(text), ("/u/p", "/u/p/b"), |_| false).is_some();
    assert!(is_shared("clang++ -I../inc -DTOP=/u/p -c ../a.cc") && is_shared("g++ -c /u/p/a.cc"));
    assert!(!is_shared("clang++-14 -c /u/p/a.cc") && !is_shared("clang++ -I/u/p/inc -c ../a.cc"));
    assert!(is_clangs("/usr/lib/llvm-14/lib/clang/14.0.6") && !is_clangs("/src/clang/include"));
}

#[test]
fn an_output_that_is_no_object_must_not_have_the_placeholder() {
    assert_eq!(PLACEHOLDER.len(), COPIES.len());
    assert_eq!(restore(&mut b"plain".to_vec(), "/p"), Ok(false));
    assert!(restore(&mut format!("at {PLACEHOLDER}/a.c").into_bytes(), "/p").is_err());
}
