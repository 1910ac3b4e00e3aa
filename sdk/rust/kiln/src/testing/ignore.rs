//! Ignore files, with exactly the patterns of `.gitignore`.
//!
//! The `ignore` crate's differ: braces mean alternatives there, and brackets have other rules.
//!
//! The store's client compiles this file too, so that a test leaves out just what `kiln run` does.

use std::{
    ffi::OsStr,
    io,
    path::{Path, PathBuf},
};

/// The name of the files that say what to leave out, in the syntax of `.gitignore`.
pub const IGNORE_FILE: &str = ".kilnignore";

const QUOTES: [char; 6] = ['"', '\'', '\u{201c}', '\u{201d}', '\u{2018}', '\u{2019}'];
/// Text that was pasted or joined has these, and no name does that somebody has typed.
const UNSEEN: [char; 9] = [
    '\r', '\u{1a}', '\u{ad}', '\u{200b}', '\u{200e}', '\u{200f}', '\u{202a}', '\u{2060}',
    '\u{feff}',
];

/// The patterns of one ignore file.
pub struct IgnoreFile {
    /// The folder that it is in.
    pub folder: PathBuf,
    patterns: Vec<Pattern>,
}

struct Pattern {
    is_negated: bool,
    needs_folder: bool,
    /// Whether it matches a whole path from the file's folder, or else only the last name.
    is_anchored: bool,
    /// One for each name in a path. `None` is `**`, for any number of names.
    names: Vec<Option<Glob>>,
}

/// One for each byte of a name. `None` is `*`, for any number of bytes.
type Glob = Vec<Option<ByteSet>>;

#[derive(Clone, PartialEq)]
enum ByteSet {
    One(u8),
    Many(Box<[bool; 256]>),
}

impl IgnoreFile {
    /// A line that is not a pattern is an error, since the files that it means would be sent. So is one
    /// that Git accepts, but that surely does not mean to Git what it means to its author.
    pub fn parse(folder: &Path, text: &[u8]) -> io::Result<Self> {
        let file = Self::parse_as_git(folder, text)?;
        match lines(text).find_map(|(line, number)| Some((number, slip_in(line, folder)?))) {
            Some((number, slip)) => Err(io::Error::other(format!("line {number} {slip}"))),
            None => Ok(file),
        }
    }

    /// Accepts each line that can match something, or that Git passes over in silence.
    fn parse_as_git(folder: &Path, text: &[u8]) -> io::Result<Self> {
        if text.contains(&0) {
            return Err(io::Error::other("it has a NUL, as UTF-16 does; save it as UTF-8"));
        } else if text.split(|it| *it == b'\n').any(|it| it.trim_ascii_end().contains(&b'\r')) {
            return Err(io::Error::other("its lines end in carriage returns; use line feeds"));
        }
        let patterns = lines(text).map(|(line, number)| {
            let why = "has a `[` that is not closed, an unknown class, or a `\\` at its end";
            Pattern::parse(line).ok_or_else(|| io::Error::other(format!("line {number} {why}")))
        });
        Ok(Self { folder: folder.into(), patterns: patterns.collect::<io::Result<_>>()? })
    }

    /// Whether it leaves out `path`, if it mentions it. The last line that matches decides.
    pub fn ignores(&self, path: &Path, is_folder: bool) -> Option<bool> {
        let names = Vec::from_iter(
            path.strip_prefix(&self.folder).ok()?.iter().map(OsStr::as_encoded_bytes),
        );
        let found = self.patterns.iter().rev().find(|it| it.matches(&names, is_folder))?;
        Some(!found.is_negated)
    }
}

/// The lines that are neither empty nor comments, with their numbers.
fn lines(text: &[u8]) -> impl Iterator<Item = (&[u8], usize)> {
    // Files that were joined have a byte order mark wherever one of them began.
    let lines = text.split(|it| *it == b'\n');
    let lines = lines.map(|line| line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line));
    let lines = lines.map(|line| trim(line.strip_suffix(b"\r").unwrap_or(line))).zip(1..);
    lines.filter(|(line, _)| !matches!(line, [] | [b'#', ..]))
}

/// Why a line of the ignore file in `folder` would miss the files that it seems to name.
fn slip_in(line: &[u8], folder: &Path) -> Option<&'static str> {
    let is_utf8 = std::str::from_utf8(line).is_ok();
    let line = String::from_utf8_lossy(line);
    if matches!(line.trim_start().chars().next(), None | Some('#')) {
        return None;
    }
    let line = line.strip_prefix('!').unwrap_or(&line);
    // These escapes are common in Git, and no path that was written on Windows looks like them.
    let mut plain = line.replace("\\ ", "_").replace("\\#", "_").replace("[\\\\]", "_");
    if plain.contains("\\]") {
        plain = plain.replace("\\[", "_").replace("\\]", "_");
    }
    let plain = plain.strip_prefix("\\!").unwrap_or(&plain);
    // A project in `/src` may well have a `/src` of its own.
    let is_whole_path = folder.iter().count() > 2 && Path::new(line).starts_with(folder);
    let is_quoted = plain.starts_with(QUOTES) && plain.ends_with(QUOTES);
    Some(if !is_utf8 {
        "is not UTF-8; save the file as UTF-8"
    } else if plain.contains(UNSEEN) {
        "has an invisible character, such as a byte order mark; type the line again"
    } else if matches!(line, "" | "/") {
        "names nothing; write `*` for everything"
    } else if plain.contains('\\') {
        "has a `\\`, which does not part folders here; write `/`, or `[*]` for a plain `*`"
    } else if plain.contains("//") || plain.split('/').any(|it| it == "." || it == "..") {
        "has `.`, `..` or `//` in its path, and so matches nothing; write `/name` for a file beside this one"
    } else if is_whole_path || plain.starts_with("~/") || plain.get(1..3) == Some(":/") {
        "is a whole path; write the path from this file's folder"
    } else if plain.trim() != plain || is_quoted {
        "begins or ends with white space or quotes, which would be part of the name; remove them"
    } else if plain.contains(" #") || plain.contains("\t#") {
        "ends in a comment, which would be part of the name; give that its own line, or write `[#]`"
    } else {
        return None;
    })
}

/// Whether the folder above `path` is one like `/tmp`, where anybody may make files, and has an
/// ignore file of a stranger's: not of this user, nor of the owner of that folder or of `path`.
pub fn is_below_strangers_file(path: &Path) -> bool {
    #[cfg(unix)]
    if let Some(folder) = path.parent()
        && let Ok(file) = folder.join(IGNORE_FILE).symlink_metadata()
    {
        use std::os::unix::fs::MetadataExt;
        let is_shared = folder.metadata().is_ok_and(|it| it.mode() & 0o1002 == 0o1002);
        let has_same_owner = |it: &&Path| it.metadata().is_ok_and(|it| it.uid() == file.uid());
        return is_shared && ![folder, path, "/proc/self".as_ref()].iter().any(has_same_owner);
    }
    false
}

/// The nearest of `rules` that mentions the path decides. They come outermost first.
pub fn ignored_by<'a>(
    rules: &[&'a IgnoreFile],
    path: &Path,
    is_folder: bool,
) -> Option<&'a IgnoreFile> {
    let mut verdicts =
        rules.iter().rev().filter_map(|it| Some((*it, it.ignores(path, is_folder)?)));
    verdicts.next().and_then(|(file, ignores)| ignores.then_some(file))
}

impl Pattern {
    fn parse(line: &[u8]) -> Option<Self> {
        let (is_negated, line) = line.strip_prefix(b"!").map_or((false, line), |it| (true, it));
        let (needs_folder, line) = line.strip_suffix(b"/").map_or((false, line), |it| (true, it));
        let is_anchored = line.contains(&b'/');
        let glob = parse_glob(line.strip_prefix(b"/").unwrap_or(line))?;
        let is_any_names =
            |glob: &[Option<ByteSet>]| glob.len() > 1 && glob.iter().all(Option::is_none);
        let names = glob.split(|it| *it == Some(ByteSet::One(b'/')));
        let mut names = Vec::from_iter(names.map(|it| (!is_any_names(it)).then(|| it.to_vec())));
        // `a/**` matches all that is in `a`, but not `a` itself.
        if names.last() == Some(&None) {
            names.push(Some(vec![None]));
        }
        Some(Self { is_negated, needs_folder, is_anchored, names })
    }

    fn matches(&self, names: &[&[u8]], is_folder: bool) -> bool {
        let names = if self.is_anchored { names } else { &names[names.len().saturating_sub(1)..] };
        let has = |set: &ByteSet, byte: &u8| match set {
            ByteSet::One(it) => it == byte,
            ByteSet::Many(has) => has[usize::from(*byte)],
        };
        (is_folder || !self.needs_folder)
            && wildcard_match(&self.names, names, |glob, name| wildcard_match(glob, name, has))
    }
}

/// In `pattern`, `None` matches any run of items. Only the latest such run ever needs to grow.
fn wildcard_match<P, T>(pattern: &[Option<P>], items: &[T], fits: impl Fn(&P, &T) -> bool) -> bool {
    let (mut at, mut done, mut run) = (0, 0, None);
    while done < items.len() {
        match (pattern.get(at), run) {
            (Some(None), _) => (at, run) = (at + 1, Some((at + 1, done))),
            (Some(Some(it)), _) if fits(it, &items[done]) => (at, done) = (at + 1, done + 1),
            (_, Some((after, end))) => (at, done, run) = (after, end + 1, Some((after, end + 1))),
            (_, None) => return false,
        }
    }
    pattern[at..].iter().all(Option::is_none)
}

/// Removes the spaces at the end of a line, but not one that is escaped.
fn trim(line: &[u8]) -> &[u8] {
    let end = line.iter().rposition(|it| *it != b' ').map_or(0, |last| last + 1);
    let backslashes = line[..end].iter().rev().take_while(|it| **it == b'\\').count();
    &line[..line.len().min(end + backslashes % 2)]
}

fn parse_glob(mut text: &[u8]) -> Option<Glob> {
    let mut glob = Vec::new();
    while let Some(&byte) = text.split_off_first() {
        glob.push(match byte {
            b'*' => None,
            b'?' => Some(ByteSet::Many([true; 256].into())),
            b'[' => Some(ByteSet::Many(parse_brackets(&mut text)?.into())),
            b'\\' => Some(ByteSet::One(*text.split_off_first()?)),
            _ => Some(ByteSet::One(byte)),
        });
    }
    Some(glob)
}

/// Takes from `text` what follows a `[`, up to its `]`.
fn parse_brackets(text: &mut &[u8]) -> Option<[bool; 256]> {
    let is_negated = matches!(text, [b'!' | b'^', ..]);
    *text = &text[usize::from(is_negated)..];
    let (mut has, mut range_start, mut is_first) = ([is_negated; 256], None, true);
    let mut add = |is_in: &dyn Fn(&u8) -> bool| {
        (0..=255).filter(is_in).for_each(|byte| has[usize::from(byte)] = !is_negated);
    };
    while std::mem::take(&mut is_first) || text.first()? != &b']' {
        if let Some((name, rest)) = split_class(text) {
            add(&class(name)?);
            (*text, range_start) = (rest, None);
        } else if let (Some(start), [b'-', next, ..]) = (range_start, *text)
            && *next != b']'
        {
            *text = &text[1..];
            let end = take_byte(text)?;
            add(&|it| (start..=end).contains(it));
            range_start = None;
        } else {
            let byte = take_byte(text)?;
            add(&|it| *it == byte);
            range_start = Some(byte);
        }
    }
    *text = &text[1..];
    Some(has)
}

fn take_byte(text: &mut &[u8]) -> Option<u8> {
    let byte = *text.split_off_first()?;
    if byte == b'\\' { text.split_off_first().copied() } else { Some(byte) }
}

/// Splits `[:name:]` from what follows it.
fn split_class(text: &[u8]) -> Option<(&[u8], &[u8])> {
    let text = text.strip_prefix(b"[:")?;
    let end = text.iter().position(|it| *it == b']')?;
    Some((text[..end].strip_suffix(b":")?, &text[end + 1..]))
}

fn class(name: &[u8]) -> Option<fn(&u8) -> bool> {
    Some(match name {
        b"alnum" => u8::is_ascii_alphanumeric,
        b"alpha" => u8::is_ascii_alphabetic,
        b"blank" => |it| b" \t".contains(it),
        b"cntrl" => u8::is_ascii_control,
        b"digit" => u8::is_ascii_digit,
        b"graph" => u8::is_ascii_graphic,
        b"lower" => u8::is_ascii_lowercase,
        b"print" => |it| *it == b' ' || it.is_ascii_graphic(),
        b"punct" => u8::is_ascii_punctuation,
        b"space" => |it| b" \t\r\n".contains(it),
        b"upper" => u8::is_ascii_uppercase,
        b"xdigit" => u8::is_ascii_hexdigit,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each verdict is that of `git check-ignore`.
    #[test]
    fn patterns_mean_what_they_do_in_git() {
        for (line, ignored, kept) in [
            ("{a,b}.key", "d/{a,b}.key", "a.key"),
            ("[\\]]", "]", "\\]"),
            ("[]a-c-]x", "-x", "dx"),
            ("/a[!x]b", "a.b", "a/b"),
            ("[[:digit:]x]y", "7y", "dy"),
            ("a/**/b", "a/b", "x/a/b"),
            ("**/a/*b", "x/y/a/cb", "a/c/b"),
            ("a/**", "a/b/c", "a"),
            ("a**b", "a.b", "a/b"),
            ("\u{feff}a\\  \r", "a ", "a"),
            ("a\t", "a\t", "a"),
            ("\u{feff}a\n\u{feff}b", "b", "c"),
            ("\\#*\n!#b\n#c", "#c", "#b"),
            ("*\n!?/", "ab", "#/"),
        ] {
            let file = IgnoreFile::parse_as_git("/top".as_ref(), line.as_bytes()).unwrap();
            let ignores = |path: &str| {
                file.ignores(&Path::new("/top").join(path), path.ends_with('/')) == Some(true)
            };
            assert!(ignores(ignored) && !ignores(kept), "{line:?}");
        }
        for line in ["a[", "a\\", "[[:none:]]", "[]"] {
            assert!(IgnoreFile::parse("/".as_ref(), line.as_bytes()).is_err(), "{line:?}");
        }
    }

    #[test]
    fn a_line_that_would_miss_the_files_that_it_seems_to_name_is_refused() {
        let parse = |line: &str| {
            IgnoreFile::parse("/home/ada".as_ref(), format!("first\n{line}").as_bytes()).map(drop)
        };
        let paths =
            [r"Art\raw", r"Art\*.psd", r"Art\[Rr]aw", r".\key", "./key", "../key", "a//key"];
        let others = ["/home/ada/key", "~/key", "C:/key", " key", "key\t", "\"a b\"", "key # mine"];
        let empty = ["/", "!", "a\u{feff}b", "\u{200b}key", "\u{201c}key\u{201d}"];
        assert!(
            IgnoreFile::parse("/".as_ref(), b"cl\xe9").is_err() && parse("# a\rkey\n").is_err()
        );
        for line in paths.into_iter().chain(others).chain(empty) {
            assert!(parse(line).is_err_and(|it| it.to_string().starts_with("line 2 ")), "{line}");
        }
        for line in [
            r"\#*\#", r"\!a", r"a\ ", r"a\[1\]", r"[\\]", "a [#]1", "  # note", "\t", ".*", "/home",
        ] {
            assert!(parse(line).is_ok(), "{line}");
        }
    }
}
