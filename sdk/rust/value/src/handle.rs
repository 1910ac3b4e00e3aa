//! How a handle looks to Serde.
//!
//! An untyped value may keep a handle after the table that it came with has gone. So Serde never
//! sees an index, but an id that stays good for as long as its owner runs.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{
        DeserializeSeed, Error as _, IgnoredAny, IntoDeserializer, MapAccess, SeqAccess, Visitor,
    },
    ser::SerializeMap,
};

/// Asks the decoder for a handle, where it might otherwise give the handle's text.
pub(crate) const WANTS_HANDLE: &str = "$kiln::handle";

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
        let mut map = serializer.serialize_map(Some(1))?;
        map.serialize_entry(self.kind.id_key(), &self.id)?;
        map.end()
    }
}

thread_local! {
    /// Whether the value that is being decoded shows its handles [as lists](AsList).
    pub(crate) static LENDS_AS_LIST: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// A handle as a list of its key and its id, repeated so that no struct, tuple or typed list takes it.
pub(crate) struct AsList {
    handle: Handle,
    left: u32,
}

impl AsList {
    pub(crate) fn new(handle: Handle) -> Self {
        Self { handle, left: 16 }
    }
}

impl<'de> SeqAccess<'de> for AsList {
    type Error = crate::Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> crate::Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        match left % 2 {
            1 => seed.deserialize(self.handle.kind.id_key().into_deserializer()).map(Some),
            _ => seed.deserialize(self.handle.id.into_deserializer()).map(Some),
        }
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
        deserializer.deserialize_newtype_struct(WANTS_HANDLE, MentionVisitor)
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

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Mention, A::Error> {
        // At any other time a list is the sender's own data.
        if !LENDS_AS_LIST.get() {
            return Err(A::Error::invalid_type(serde::de::Unexpected::Seq, &self));
        }
        let entry = list.next_element()?.zip(list.next_element()?);
        while list.next_element::<IgnoredAny>()?.is_some() {}
        named(entry).ok_or_else(|| A::Error::custom("expected a handle"))
    }
}

fn named(entry: Option<(String, u32)>) -> Option<Mention> {
    let (key, id) = entry?;
    let kind = Kind::ALL.into_iter().find(|it| it.id_key() == key)?;
    Some(Mention::Handle(Handle { kind, id }))
}
