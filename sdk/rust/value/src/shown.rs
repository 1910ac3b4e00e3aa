//! The names in a value's `Debug` text. Serde shows neither which variant of an untagged enum it
//! writes, nor a field's name in Rust.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use crate::summary::Digest;

/// Writes a value as `Debug` does, or as much of that as its type can.
pub type Show<T> = fn(&T, &mut dyn fmt::Write) -> fmt::Result;

/// Only a field that is not sent can make the text this long.
const MAX_TEXT_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Shown {
    /// How often each name comes with each content. That of a unit variant is `None`.
    variants: BTreeMap<(Option<Digest>, String), usize>,
    pub(crate) fields: BTreeSet<String>,
}

/// What has been read since a bracket opened.
#[derive(Default)]
struct Bracket<'a> {
    name: Option<&'a str>,
    items: Digest,
    last_item: Digest,
}

impl Shown {
    pub(crate) fn of<T>(value: &T, show: Show<T>) -> Self {
        let mut text = Bounded(String::new());
        _ = show(value, &mut text);
        let (mut shown, mut outer, mut inner) = (Self::default(), Vec::new(), Bracket::default());
        let mut tokens = tokens(&text.0).peekable();
        let opens = |token: &&str| ["(", "{", "["].contains(token);
        while let Some(token) = tokens.next() {
            let name = Some(token).filter(|it| it.starts_with(is_start_of_name));
            if opens(&token) || name.is_some() && tokens.next_if(opens).is_some() {
                outer.push(std::mem::replace(&mut inner, Bracket { name, ..Bracket::default() }));
            } else if [")", "}", "]"].contains(&token) {
                let closed = std::mem::replace(&mut inner, outer.pop().unwrap_or_default());
                let content = closed.items.with(closed.last_item);
                shown.count(Some(content), closed.name);
                inner.last_item = inner.last_item.then(content);
            } else if token == "," {
                inner.items = inner.items.with(std::mem::take(&mut inner.last_item));
            } else if name.is_some() && tokens.next_if_eq(&":").is_some() {
                shown.fields.insert(token.into());
            } else {
                shown.count(None, name);
                inner.last_item = inner.last_item.then(Digest::of(token));
            }
        }
        shown
    }

    fn count(&mut self, content: Option<Digest>, name: Option<&str>) {
        if let Some(name) = name {
            *self.variants.entry((content, name.into())).or_default() += 1;
        }
    }

    /// A name whose content has another name in `back`, and that name. A skipped field that arrives as
    /// its default has other content too, unless it is a unit variant: those count only `with_units`.
    pub(crate) fn swap<'a>(&'a self, back: &'a Self, with_units: bool) -> Option<[&'a str; 2]> {
        let gained = BTreeMap::from_iter(back.beyond(self));
        let mut lost = self.beyond(back).filter(|(content, _)| with_units || content.is_some());
        lost.find_map(|(content, name)| Some([name, *gained.get(&content)?]))
    }

    fn beyond(&self, other: &Self) -> impl Iterator<Item = (Option<Digest>, &str)> {
        let more = self.variants.iter().filter(|it| Some(it.1) > other.variants.get(it.0));
        more.map(|((content, name), _)| (*content, name.as_str()))
    }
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
