//! The names in a value's `Debug` text. Serde shows neither which variant of an untagged enum it
//! writes, nor a field's name in Rust.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use crate::summary::{Digest, Summary};

/// Writes a value as `Debug` does, or as much of that as its type can.
pub type Show<T> = fn(&T, &mut dyn fmt::Write) -> fmt::Result;

/// Only a field that is not sent can make the text this long.
const MAX_TEXT_BYTES: usize = 4 << 20;

/// One name has taken another's place only if both are used in the same way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    Unit,
    WithContent,
    /// In a field that may be skipped. Its default may be another variant, but hardly with this content.
    WithOnly(Digest),
}

#[derive(Default)]
pub(crate) struct Shown {
    /// How often each name comes in each way.
    variants: BTreeMap<(Use, String), usize>,
    pub(crate) fields: BTreeSet<String>,
}

/// What has been read since a bracket opened.
#[derive(Default)]
struct Bracket<'a> {
    name: Option<&'a str>,
    items: Digest,
    last_item: Digest,
    /// Whether it is inside a field of a name that was not sent, and whether its last item is.
    may_be_skipped: bool,
    may_item_be_skipped: bool,
}

impl Shown {
    pub(crate) fn of<T>(value: &T, show: Show<T>, sent: &Summary) -> Self {
        let sent = BTreeSet::from_iter(sent.fields.values().map(|it| in_no_case(&it.name)));
        let mut text = Bounded(String::new());
        _ = show(value, &mut text);
        let (mut shown, mut outer, mut inner) = (Self::default(), Vec::new(), Bracket::default());
        let mut tokens = tokens(&text.0).peekable();
        let opens = |token: &&str| ["(", "{", "["].contains(token);
        while let Some(token) = tokens.next() {
            let name = Some(token).filter(|it| it.starts_with(is_start_of_name));
            if opens(&token) || name.is_some() && tokens.next_if(opens).is_some() {
                let may_be_skipped = inner.may_item_be_skipped;
                let opened = Bracket {
                    name,
                    may_be_skipped,
                    may_item_be_skipped: may_be_skipped,
                    ..Bracket::default()
                };
                outer.push(std::mem::replace(&mut inner, opened));
            } else if [")", "}", "]"].contains(&token) {
                let closed = std::mem::replace(&mut inner, outer.pop().unwrap_or_default());
                let content = closed.items.with(closed.last_item);
                let used =
                    if closed.may_be_skipped { Use::WithOnly(content) } else { Use::WithContent };
                shown.count(used, closed.name);
                inner.last_item = inner.last_item.then(content);
            } else if token == "," {
                inner.items = inner.items.with(std::mem::take(&mut inner.last_item));
                inner.may_item_be_skipped = inner.may_be_skipped;
            } else if name.is_some() && tokens.next_if_eq(&":").is_some() {
                inner.may_item_be_skipped |= !sent.contains(&in_no_case(token));
                shown.fields.insert(token.into());
            } else {
                let is_unit = !inner.may_item_be_skipped && token.starts_with(char::is_uppercase);
                shown.count(Use::Unit, name.filter(|_| is_unit));
                inner.last_item = inner.last_item.then(Digest::of(token));
            }
        }
        shown
    }

    fn count(&mut self, used: Use, name: Option<&str>) {
        if let Some(name) = name {
            *self.variants.entry((used, name.into())).or_default() += 1;
        }
    }

    /// A name that `back` has lost, and one that it has in its place.
    pub(crate) fn swap<'a>(&'a self, back: &'a Self) -> Option<[&'a str; 2]> {
        let gained = BTreeMap::from_iter(back.beyond(self));
        self.beyond(back).find_map(|(used, name)| Some([name, *gained.get(&used)?]))
    }

    fn beyond(&self, other: &Self) -> impl Iterator<Item = (Use, &str)> {
        let more = self.variants.iter().filter(|it| Some(it.1) > other.variants.get(it.0));
        more.map(|((used, name), _)| (*used, name.as_str()))
    }
}

/// The same for each way in which `rename_all` spells a name.
fn in_no_case(name: &str) -> String {
    name.replace(['_', '-'], "").to_lowercase()
}

fn is_start_of_name(letter: char) -> bool {
    letter.is_alphabetic() || letter == '_'
}

/// Words, numbers, quoted text and single marks.
fn tokens(mut text: &str) -> impl Iterator<Item = &str> {
    let is_in_word = |it: char| it.is_alphanumeric() || it == '_';
    std::iter::from_fn(move || {
        text = text.trim_start();
        let first = text.chars().next()?;
        let len = match first {
            '"' | '\'' => quoted_len(text, first),
            _ if is_in_word(first) => text.find(|it| !is_in_word(it)),
            _ => Some(first.len_utf8()),
        };
        let token;
        (token, text) = text.split_at(len.unwrap_or(text.len()));
        Some(token)
    })
}

fn quoted_len(text: &str, quote: char) -> Option<usize> {
    let mut letters = text.char_indices().skip(1);
    loop {
        match letters.next()? {
            (at, letter) if letter == quote => return Some(at + 1),
            (_, '\\') => _ = letters.next(),
            _ => {}
        }
    }
}

struct Bounded(String);

impl fmt::Write for Bounded {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let fits = self.0.len() + text.len() <= MAX_TEXT_BYTES;
        fits.then(|| self.0.push_str(text)).ok_or(fmt::Error)
    }
}
