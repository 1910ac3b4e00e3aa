//! Splits a build file or a dyndep file into names, paths and values.
//!
//! It works on bytes, so a comment or a description may be in any encoding. Each method that takes
//! something also takes the spaces after it.

use bytes::Bytes;

use crate::{Error, Result};

/// A part of a path or a value, as a range of its file.
#[derive(Clone, Copy)]
pub(crate) struct Piece {
    start: usize,
    end: usize,
    /// Whether it is a variable's name, and not plain text.
    pub(crate) is_variable: bool,
}

pub(crate) struct Scanner {
    file: String,
    text: Bytes,
    at: usize,
    line: u32,
}

impl Scanner {
    pub(crate) fn new(file: &str, text: Bytes) -> Result<Self> {
        let mut scanner = Self { file: file.into(), text, at: 0, line: 1 };
        let marks = [&b"\xef\xbb\xbf"[..], b"\xff\xfe", b"\xfe\xff"];
        if marks.iter().any(|mark| scanner.text.starts_with(mark)) {
            return Err(scanner.error("it begins with a byte order mark: save it as plain UTF-8"));
        }
        if let Some(at) = memchr::memchr(0, &scanner.text) {
            scanner.line += memchr::memchr_iter(b'\n', &scanner.text[..at]).count() as u32;
            return Err(scanner.error("it has a NUL byte: save it as plain UTF-8"));
        }
        Ok(scanner)
    }

    pub(crate) fn line(&self) -> u32 {
        self.line
    }

    pub(crate) fn error(&self, message: impl Into<String>) -> Error {
        self.error_in(self.line, message)
    }

    pub(crate) fn error_in(&self, line: u32, message: impl Into<String>) -> Error {
        Error::at(format!("{}:{line}", self.file), message)
    }

    fn expected(&self, what: &str) -> Error {
        let found = match self.rest() {
            [] => "the end of the file: its last line needs a line break".into(),
            [b'\n', ..] | [b'\r', b'\n', ..] => "the end of the line".into(),
            [b'\r', ..] => "a carriage return: lines must end in LF or CRLF".into(),
            [b'\t', ..] => "a tab: use spaces".into(),
            rest => {
                let start = String::from_utf8_lossy(&rest[..rest.len().min(4)]);
                format!("{:?}", start.chars().next().unwrap_or_default())
            }
        };
        self.error(format!("expected {what}, but found {found}"))
    }

    fn rest(&self) -> &[u8] {
        &self.text[self.at..]
    }

    pub(crate) fn bytes(&self, piece: Piece) -> &[u8] {
        &self.text[piece.start..piece.end]
    }

    /// Like [`Self::bytes`], but it outlives the scanner. Nothing is copied.
    pub(crate) fn shared(&self, piece: Piece) -> Bytes {
        self.text.slice(piece.start..piece.end)
    }

    pub(crate) fn shown(&self, piece: Piece) -> String {
        String::from_utf8_lossy(self.bytes(piece)).into()
    }

    fn take(&mut self, len_bytes: usize) -> Piece {
        self.at += len_bytes;
        Piece { start: self.at - len_bytes, end: self.at, is_variable: false }
    }

    fn take_while(&mut self, belongs: impl Fn(u8) -> bool) -> Piece {
        self.take(self.rest().iter().take_while(|&&byte| belongs(byte)).count())
    }

    /// Takes a line break that is `skipped_bytes` ahead, if there is one.
    fn take_break(&mut self, skipped_bytes: usize) -> bool {
        self.at += match &self.rest()[skipped_bytes..] {
            [b'\n', ..] => skipped_bytes + 1,
            [b'\r', b'\n', ..] => skipped_bytes + 2,
            _ => return false,
        };
        self.line = self.line.saturating_add(1);
        true
    }

    fn skip_spaces(&mut self) {
        self.take_while(|byte| byte == b' ');
        while self.rest().starts_with(b"$") && self.take_break(1) {
            self.take_while(|byte| byte == b' ');
        }
    }

    /// From the start of a line, passes over comments and indentation. Returns whether it has
    /// come to an indented line that is not blank.
    pub(crate) fn indent(&mut self) -> bool {
        loop {
            let spaces = self.take_while(|byte| byte == b' ');
            match self.rest() {
                [b'#', ..] => {
                    let Some(len_bytes) = memchr::memchr(b'\n', self.rest()) else {
                        self.at = self.text.len();
                        return false;
                    };
                    self.take_break(len_bytes);
                }
                [] | [b'\n', ..] | [b'\r', b'\n', ..] => return false,
                _ if spaces.start == spaces.end => return false,
                _ => {
                    self.skip_spaces();
                    return true;
                }
            }
        }
    }

    /// The first word of the next statement, or `None` at the end of the file.
    pub(crate) fn statement(&mut self) -> Result<Option<Piece>> {
        loop {
            if self.indent() {
                return Err(self.error("this line is indented, but follows no rule, build or pool"));
            }
            if self.rest().is_empty() && self.text.last().is_none_or(|&last| last == b'\n') {
                return Ok(None);
            }
            if !self.take_break(0) {
                return self.name("a statement").map(Some);
            }
        }
    }

    pub(crate) fn name(&mut self, what: &str) -> Result<Piece> {
        let name = self.take_while(is_in_name);
        if name.start == name.end {
            return Err(self.expected(what));
        }
        self.skip_spaces();
        Ok(name)
    }

    /// Takes `sign`, if it comes next.
    pub(crate) fn accept(&mut self, sign: &str) -> bool {
        let len_bytes = if matches!(self.rest(), [b'|', b'|' | b'@', ..]) { 2 } else { 1 };
        let is_next = self.rest().get(..len_bytes) == Some(sign.as_bytes());
        if is_next {
            self.at += len_bytes;
            self.skip_spaces();
        }
        is_next
    }

    pub(crate) fn expect(&mut self, sign: &str) -> Result<()> {
        if self.accept(sign) { Ok(()) } else { Err(self.expected(&format!("'{sign}'"))) }
    }

    pub(crate) fn end_line(&mut self) -> Result<()> {
        if self.take_break(0) { Ok(()) } else { Err(self.expected("the end of the line")) }
    }

    /// Adds the next path to `pieces`. Returns false at the end of a list of paths.
    pub(crate) fn path(&mut self, pieces: &mut Vec<Piece>) -> Result<bool> {
        let count = pieces.len();
        let stops = |byte: &u8| matches!(byte, b'$' | b' ' | b':' | b'|' | b'\n' | b'\r');
        self.text_until(pieces, |rest| rest.iter().position(stops))?;
        self.skip_spaces();
        Ok(pieces.len() > count)
    }

    /// Takes the rest of a line that sets a variable, and leaves the value in `pieces`.
    pub(crate) fn value(&mut self, pieces: &mut Vec<Piece>) -> Result<()> {
        self.expect("=")?;
        pieces.clear();
        self.text_until(pieces, |rest| memchr::memchr3(b'$', b'\n', b'\r', rest))?;
        self.end_line()
    }

    /// `find_stop` finds the next `$`, or else the byte that ends the text.
    fn text_until(
        &mut self,
        pieces: &mut Vec<Piece>,
        find_stop: impl Fn(&[u8]) -> Option<usize>,
    ) -> Result<()> {
        loop {
            let len_bytes = find_stop(self.rest()).unwrap_or(self.rest().len());
            if len_bytes > 0 {
                pieces.push(self.take(len_bytes));
            }
            if !self.rest().starts_with(b"$") {
                return Ok(());
            }
            if self.take_break(1) {
                self.take_while(|byte| byte == b' ');
            } else {
                self.at += 1;
                pieces.push(self.escape()?);
            }
        }
    }

    /// Takes what follows a `$`.
    fn escape(&mut self) -> Result<Piece> {
        let name = match self.rest() {
            [b'$' | b' ' | b':', ..] => return Ok(self.take(1)),
            [b'{', ..] => {
                self.at += 1;
                let name = self.take_while(is_in_name);
                let is_closed = self.rest().starts_with(b"}");
                self.at += usize::from(is_closed);
                is_closed.then_some(name)
            }
            _ => Some(self.take_while(|byte| is_in_name(byte) && byte != b'.')),
        };
        match name.filter(|name| name.start < name.end) {
            Some(name) => Ok(Piece { is_variable: true, ..name }),
            None => Err(self.error("bad $-escape: write a plain $ as $$")),
        }
    }
}

fn is_in_name(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-' | b'.')
}

/// The number that `text` begins with, or zero. Ninja ignores what follows it.
pub(crate) fn leading_number(text: &[u8]) -> u32 {
    let text = text.trim_ascii_start();
    let digits = text.strip_prefix(b"+").unwrap_or(text).iter();
    let digits = digits.map_while(|&byte| char::from(byte).to_digit(10));
    digits.fold(0, |number, digit| number.saturating_mul(10).saturating_add(digit))
}

/// The major and minor numbers of a version.
pub(crate) fn version(text: &[u8]) -> (u32, u32) {
    let mut numbers = text.split(|&byte| byte == b'.').map(leading_number);
    (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0))
}
