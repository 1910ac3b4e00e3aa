//! Encodes and decodes a task's arguments and result. Handles are moved into tables beside the
//! encoded value.
//!
//! Serde has no way to pass context to a value, so the tables sit in a thread-local for as long
//! as one value is being encoded or decoded.

use std::{cell::RefCell, collections::BTreeMap};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{DeserializeOwned, Error as _},
    ser::Error as _,
};

use crate::{Error, Result, sys};

/// A [`Blob`](crate::Blob) or a [`Tree`](crate::Tree).
pub trait Object {
    #[doc(hidden)]
    fn id(&self) -> sys::ObjectId;
}

/// How a handle appears inside a value: an index into one of the tables.
#[derive(Serialize, Deserialize)]
pub(crate) enum HandleIndex {
    #[serde(rename = "$blob")]
    Blob(u32),
    #[serde(rename = "$tree")]
    Tree(u32),
    #[serde(rename = "$task")]
    Task(u32),
}

/// Ids in order of first appearance, so that equal values encode equally on every attempt. Objects
/// are never compared by content here, because that would make the task depend on objects that it
/// only passes on.
#[derive(Default)]
struct Table {
    ids: Vec<u32>,
    indices: BTreeMap<u32, u32>,
}

impl Table {
    fn index(&mut self, id: u32) -> u32 {
        *self.indices.entry(id).or_insert_with(|| {
            self.ids.push(id);
            self.ids.len() as u32 - 1
        })
    }
}

#[derive(Default)]
struct Outgoing {
    objects: Table,
    tasks: Table,
}

struct Incoming {
    objects: Vec<sys::Object>,
    tasks: Vec<sys::TaskId>,
}

thread_local! {
    static OUTGOING: RefCell<Option<Outgoing>> = const { RefCell::new(None) };
    static INCOMING: RefCell<Option<Incoming>> = const { RefCell::new(None) };
}

const OUTSIDE: &str =
    "a handle can travel only in a task's arguments or result; to store blobs, make a `Tree`";

pub(crate) fn encode(value: &impl Serialize) -> Result<sys::Sent> {
    let outer = OUTGOING.replace(Some(Outgoing::default()));
    let value = rmp_serde::to_vec_named(value);
    let Outgoing { objects, tasks } = OUTGOING.replace(outer).unwrap_or_default();
    Ok(sys::Sent { value: value?, objects: objects.ids, tasks: tasks.ids })
}

pub(crate) fn decode<T: DeserializeOwned>(payload: &sys::Received) -> Result<T> {
    let tables = Incoming { objects: payload.objects.clone(), tasks: payload.tasks.clone() };
    let outer = INCOMING.replace(Some(tables));
    let value = rmp_serde::from_slice(&payload.value);
    INCOMING.set(outer);
    value.map_err(Error::msg)
}

fn mention<S: Serializer>(
    serializer: S,
    add: impl FnOnce(&mut Outgoing) -> HandleIndex,
) -> Result<S::Ok, S::Error> {
    let mention = OUTGOING.with_borrow_mut(|tables| tables.as_mut().map(add));
    mention.ok_or_else(|| S::Error::custom(OUTSIDE))?.serialize(serializer)
}

pub(crate) fn serialize_object<S: Serializer>(
    kind: sys::Kind,
    id: sys::ObjectId,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    mention(serializer, |tables| match kind {
        sys::Kind::Blob => HandleIndex::Blob(tables.objects.index(id)),
        sys::Kind::Tree => HandleIndex::Tree(tables.objects.index(id)),
    })
}

pub(crate) fn serialize_task<S: Serializer>(
    id: sys::TaskId,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    mention(serializer, |tables| HandleIndex::Task(tables.tasks.index(id)))
}

fn resolve<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    expected: &str,
    find: impl FnOnce(&Incoming, HandleIndex) -> Option<T>,
) -> Result<T, D::Error> {
    let wrong = || D::Error::custom(format_args!("expected the handle of a {expected}"));
    let mention = HandleIndex::deserialize(deserializer).map_err(|_| wrong())?;
    INCOMING.with_borrow(|tables| {
        find(tables.as_ref().ok_or_else(|| D::Error::custom(OUTSIDE))?, mention).ok_or_else(wrong)
    })
}

pub(crate) fn deserialize_object<'de, D: Deserializer<'de>>(
    kind: sys::Kind,
    deserializer: D,
) -> Result<sys::ObjectId, D::Error> {
    let expected = if kind == sys::Kind::Blob { "blob" } else { "tree" };
    resolve(deserializer, expected, |tables, mention| match mention {
        HandleIndex::Blob(index) | HandleIndex::Tree(index) => {
            tables.objects.get(index as usize).filter(|it| it.kind == kind).map(|it| it.id)
        }
        HandleIndex::Task(_) => None,
    })
}

pub(crate) fn deserialize_task<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<sys::TaskId, D::Error> {
    resolve(deserializer, "task", |tables, mention| match mention {
        HandleIndex::Task(index) => tables.tasks.get(index as usize).copied(),
        HandleIndex::Blob(_) | HandleIndex::Tree(_) => None,
    })
}

/// What `Blob` and `Tree` have in common.
macro_rules! object {
    ($name:ident) => {
        impl $name {
            pub(crate) fn from_raw(id: $crate::sys::ObjectId) -> Self {
                Self { id }
            }
        }

        /// Compares contents, so a cached task then depends on all of both.
        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                self.id == other.id || self.to_string() == other.to_string()
            }
        }

        impl Eq for $name {}

        impl std::hash::Hash for $name {
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                $crate::sys::describe(self.id).hash(hasher);
            }
        }

        impl $crate::Object for $name {
            fn id(&self) -> $crate::sys::ObjectId {
                self.id
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $crate::payload::serialize_object($crate::sys::Kind::$name, self.id, serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                $crate::payload::deserialize_object($crate::sys::Kind::$name, input)
                    .map(Self::from_raw)
            }
        }

        /// The handle, as `kiln get` takes it.
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str(&$crate::sys::describe(self.id))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }
    };
}
pub(crate) use object;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Blob;

    #[test]
    fn a_handle_is_a_map_of_one_index_in_order_of_first_mention() {
        let blob = Blob::from_raw;
        let sent = encode(&(blob(9), blob(4), blob(9))).unwrap();
        assert_eq!(sent.objects, [9, 4]);
        assert_eq!(sent.value, b"\x93\x81\xa5$blob\x00\x81\xa5$blob\x01\x81\xa5$blob\x00");
    }
}
