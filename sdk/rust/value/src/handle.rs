//! How a handle looks to Serde.
//!
//! An untyped value may keep a handle after the table that it came with has gone. So Serde never
//! sees an index, but an id that stays good for as long as its owner runs.
//!
//! A handle is a map of one entry, with that id. The decoder puts it inside several `Some`s, so that no
//! struct or map takes it for its own. A type that takes anything, as `serde_json::Value` does, looks
//! through those.

use std::{fmt, iter};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error as _, MapAccess, Visitor, value::MapDeserializer},
};

/// The name of a handle's type. By it the encoder tells a handle from an untyped value that holds one,
/// and the decoder knows not to give the handle's text.
pub(crate) const TYPED_HANDLE: &str = "$kiln::handle";
/// More than the `Option`s that a struct or a map is ever directly inside.
const WRAPPERS: u32 = 8;

/// What a handle names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Kind {
    Blob,
    Tree,
    Task,
}

impl Kind {
    pub(crate) const ALL: [Self; 3] = [Self::Blob, Self::Tree, Self::Task];

    /// The key of its index, in the encoding.
    pub(crate) fn index_key(self) -> &'static str {
        ["$blob", "$tree", "$task"][self as usize]
    }

    /// The key of its id, to Serde.
    pub(crate) fn id_key(self) -> &'static str {
        ["$kiln::blob", "$kiln::tree", "$kiln::task"][self as usize]
    }
}

/// A handle, as the one who encodes or decodes it knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Handle {
    /// What it names.
    pub kind: Kind,
    /// Its owner's number for it.
    pub id: u32,
}

impl Serialize for Handle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_struct(TYPED_HANDLE, &AsMap(*self))
    }
}

struct AsMap(Handle);

impl Serialize for AsMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(1))?;
        serde::ser::SerializeMap::serialize_entry(&mut map, self.0.kind.id_key(), &self.0.id)?;
        serde::ser::SerializeMap::end(map)
    }
}

/// A handle inside this many `Some`s.
pub(crate) struct Wrapped(Handle, u32);

impl Wrapped {
    pub(crate) fn fully(handle: Handle) -> Self {
        Self(handle, WRAPPERS)
    }

    pub(crate) fn bare(handle: Handle) -> Self {
        Self(handle, 0)
    }
}

impl<'de> Deserializer<'de> for Wrapped {
    type Error = crate::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> crate::Result<V::Value> {
        let Self(handle @ Handle { kind, id }, wrappers) = self;
        match wrappers.checked_sub(1) {
            Some(wrappers) => visitor.visit_some(Self(handle, wrappers)),
            None => visitor.visit_map(MapDeserializer::new(iter::once((kind.id_key(), id)))),
        }
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option
        unit unit_struct newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// What is found where a handle is expected.
pub enum Mention {
    /// A handle.
    Handle(Handle),
    /// Text, which [`Receiver::lend`](crate::Receiver::lend) may have given in place of one.
    Text(String),
}

impl<'de> Deserialize<'de> for Mention {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(TYPED_HANDLE, MentionVisitor)
    }
}

struct MentionVisitor;

impl<'de> Visitor<'de> for MentionVisitor {
    type Value = Mention;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a handle")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, inner: D) -> Result<Mention, D::Error> {
        inner.deserialize_any(self)
    }

    fn visit_str<E>(self, text: &str) -> Result<Mention, E> {
        Ok(Mention::Text(text.into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Mention, A::Error> {
        named(map.next_entry()?).ok_or_else(|| A::Error::custom("expected a handle"))
    }

    fn visit_some<D: Deserializer<'de>>(self, inner: D) -> Result<Mention, D::Error> {
        inner.deserialize_any(self)
    }
}

fn named(entry: Option<(String, u32)>) -> Option<Mention> {
    let (key, id) = entry?;
    let kind = Kind::ALL.into_iter().find(|it| it.id_key() == key)?;
    Some(Mention::Handle(Handle { kind, id }))
}
