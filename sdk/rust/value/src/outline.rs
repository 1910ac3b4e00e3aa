//! Checks that a value's type reads each field and variant by the name under which it writes it.
//!
//! A value's *outline* is the names of its fields and variants, in the order in which they are written.
//! It has no data, so a type's own conversions of numbers and text leave it as it is.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use crate::summary::Summary;

/// A struct, or a variant of an enum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Owner<'a> {
    pub(crate) name: &'a str,
    /// It is empty for a struct.
    pub(crate) variant: &'a str,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Role {
    Field,
    /// A field that `skip_serializing_if` has left out.
    LeftOut,
    /// A variant, with its position in its enum. Two variants can be renamed alike.
    Variant(u32),
}

/// A name in an outline.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    pub(crate) owner: Owner<'static>,
    pub(crate) name: &'static str,
    pub(crate) role: Role,
    /// How many of the names after it are inside its value, if it is a field.
    pub(crate) inside: usize,
}

pub(crate) type Outline = Vec<Part>;

/// The names that a struct reads, which include its aliases, and the keys that it was given.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReadStruct<'de> {
    pub(crate) owner: Owner<'de>,
    pub(crate) reads: &'static [&'static str],
    pub(crate) given: Vec<&'de [u8]>,
}

type Fields<'a> = BTreeSet<(Owner<'a>, &'a [u8])>;

/// Names a field or a variant that may not have been read where it was written. The value had the
/// outline `sent`, and reading it into `structs` gave a copy whose outline is `copy`.
pub(crate) fn misplaced(
    sent: &[Part],
    structs: &BTreeSet<ReadStruct>,
    copy: &[Part],
) -> Option<String> {
    let left_out = sent.iter().filter(|it| it.role == Role::LeftOut);
    let left_out = Fields::from_iter(left_out.map(|it| (it.owner, it.name.as_bytes())));
    let mut never_read = Fields::new();
    for &ReadStruct { owner, reads, ref given } in structs {
        let is_written = |name: &&str| {
            given.contains(&name.as_bytes()) || left_out.contains(&(owner, name.as_bytes()))
        };
        let mut last_position = None;
        for &key in given {
            match reads.iter().position(|it| it.as_bytes() == key) {
                // Both lists follow the struct's declaration, unless fields have swapped names.
                Some(position) if Some(position) > last_position => last_position = Some(position),
                // The struct waits for no other name, so this field has `skip_deserializing`.
                None if reads.iter().all(is_written) => _ = never_read.insert((owner, key)),
                _ => return Some(describe(owner, &String::from_utf8_lossy(key))),
            }
        }
    }
    let (mut sent, mut copy) = (without(&never_read, sent), without(&never_read, copy));
    loop {
        match (sent.next(), copy.next()) {
            (Some(sent), Some(copy))
                if (sent.owner, sent.name, sent.role) == (copy.owner, copy.name, copy.role) => {}
            (sent, copy) => return sent.or(copy).map(|it| describe(it.owner, it.name)),
        }
    }
}

/// Describes a key that a struct has dropped while it gave a default to a field that the key may have been meant
/// for. `copy` is the outline of what was read, which has the fields that are only ever written.
pub(crate) fn misspelt(structs: &BTreeSet<ReadStruct>, copy: &[Part]) -> Option<String> {
    let written = BTreeSet::from_iter(copy.iter().map(|it| it.name.as_bytes()));
    structs.iter().find_map(|ReadStruct { owner, reads, given }| {
        let is_known = |key: &[u8]| written.contains(key) || reads.iter().any(|it| it.as_bytes() == key);
        let unknown = given.iter().find(|key| !is_known(key))?;
        let missing = reads.iter().filter(|it| !given.contains(&it.as_bytes()));
        let missing = Vec::from_iter(missing.map(|it| format!("`{it}`")));
        (!missing.is_empty()).then(|| {
            let (name, key, missing) = (owner.name, String::from_utf8_lossy(unknown), missing.join(", "));
            format!("`{name}` has no field `{key}`, and was not given {missing}; correct that name, or leave it out")
        })
    })
}

/// The keys of the `buffered` maps that `copy` does not write, each with the fields that it may have been meant for.
/// A key is left out if its map surely has all the fields of its struct. That is never known under `flatten`, which
/// hides a field that `skip_serializing_if` leaves out.
pub(crate) fn unwritten_keys<'de>(
    buffered: &BTreeSet<Vec<&'de [u8]>>,
    copy: &Summary,
) -> BTreeMap<&'de [u8], BTreeSet<&'static str>> {
    let mut structs = BTreeMap::<_, BTreeSet<_>>::new();
    for part in copy.outline.iter().filter(|it| !matches!(it.role, Role::Variant(_))) {
        structs.entry(part.owner).or_default().insert(part.name);
    }
    let names = copy.outline.iter().map(|it| it.name.as_bytes());
    // A key that is not text is noted as empty.
    let written =
        BTreeSet::from_iter(names.chain(copy.keys.iter().map(|it| &it[..])).chain([&[][..]]));
    let has_struct_without_fields =
        copy.empty_structs.iter().any(|&name| structs.keys().all(|it| it.name != name));
    let mut unwritten = BTreeMap::new();
    for given in buffered {
        let (known, unknown): (Vec<&[u8]>, _) = given.iter().partition(|it| written.contains(*it));
        let has =
            |fields: &BTreeSet<&str>, key| str::from_utf8(key).is_ok_and(|it| fields.contains(it));
        let fitting = structs.values().filter(|fields| known.iter().all(|key| has(fields, key)));
        let fields = BTreeSet::from_iter(fitting.flatten().copied());
        let missing = fields.iter().copied().filter(|it| !known.contains(&it.as_bytes()));
        let missing = BTreeSet::from_iter(missing);
        let has_all = known.is_empty() && has_struct_without_fields;
        if !has_all && (fields.is_empty() || !missing.is_empty()) {
            unwritten.extend(unknown.into_iter().map(|key| (key, missing.clone())));
        }
    }
    unwritten
}

pub(crate) fn describe_dropped(key: &[u8], missing: &BTreeSet<&str>) -> String {
    let key = String::from_utf8_lossy(key);
    let missing = Vec::from_iter(missing.iter().map(|it| format!("`{it}`"))).join(", ");
    let also = if missing.is_empty() { missing } else { format!(", and was not given {missing}") };
    format!("a struct has no field `{key}`{also}; correct that name, or leave it out")
}

/// The outline without these fields, and without all that is inside them.
fn without<'a>(fields: &'a Fields, mut outline: &'a [Part]) -> impl Iterator<Item = &'a Part> {
    iter::from_fn(move || {
        loop {
            let part = outline.split_off_first()?;
            if !fields.contains(&(part.owner, part.name.as_bytes())) {
                return Some(part);
            }
            outline = &outline[part.inside..];
        }
    })
}

fn describe(owner: Owner, name: &str) -> String {
    format!("`{name}` in `{}`", owner.name)
}
