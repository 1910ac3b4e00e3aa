//! Encodes and decodes a task's arguments and result. Handles are moved into tables beside the
//! encoded value.
//!
//! Serde has no way to pass context to a value, so the tables sit in a thread-local for as long
//! as one value is being encoded or decoded.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use kiln_sdk_value::{Checked, Equality, Form, Handle, Kind, Mention, Receiver, Sender};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{DeserializeOwned, Error as _},
    ser::Error as _,
};

use crate::{Context, Error, Result, sys};

/// Each level of a type such as `Option<Box<Self>>` counts twice.
const MAX_DEPTH: u32 = 2048;

/// A [`Blob`](crate::Blob) or a [`Tree`](crate::Tree).
pub trait Object {
    #[doc(hidden)]
    fn id(&self) -> sys::ObjectId;
}

/// Handles in order of first appearance, so that equal values encode equally on every attempt. Objects
/// are never compared by content here, because that would make the task depend on objects that it
/// only passes on.
#[derive(Default)]
struct Table {
    handles: Vec<Handle>,
    indices: BTreeMap<Handle, u32>,
    /// How many of them earlier arguments have used, and so must keep their indices.
    settled: usize,
}

impl Table {
    fn push(&mut self, handle: Handle) -> u32 {
        let index = self.handles.len() as u32;
        self.handles.push(handle);
        self.indices.insert(handle, index);
        index
    }

    fn index(&mut self, handle: Handle) -> u32 {
        self.indices.get(&handle).copied().unwrap_or_else(|| self.push(handle))
    }

    fn forget_unsettled(&mut self) {
        self.handles.truncate(self.settled);
        self.indices.retain(|_, index| (*index as usize) < self.settled);
    }

    fn ids(&self) -> Vec<u32> {
        self.handles.iter().map(|it| it.id).collect()
    }
}

/// What goes beside the value that is being encoded or decoded.
#[derive(Default)]
struct Tables {
    objects: Table,
    tasks: Table,
    /// The handles that typed values have said that they hold.
    typed: BTreeSet<Handle>,
    /// See [`Form::StandIn`].
    stand_ins: BTreeMap<String, Handle>,
    is_incoming: bool,
}

impl Tables {
    fn of(payload: &sys::Received) -> Self {
        let mut tables = Self { is_incoming: true, ..Self::default() };
        let objects = payload.objects.iter().map(|it| object_handle(it.kind, it.id));
        for handle in objects.chain(payload.tasks.iter().map(|&id| Handle { kind: Kind::Task, id }))
        {
            tables.table(handle.kind).push(handle);
        }
        tables
    }

    fn is_ours(&self, handle: Handle) -> bool {
        self.typed.contains(&handle) || LENT.with_borrow(|lent| lent.handles.contains(&handle))
    }

    fn table(&mut self, kind: Kind) -> &mut Table {
        if kind == Kind::Task { &mut self.tasks } else { &mut self.objects }
    }

    fn has(&mut self, handle: Handle) -> bool {
        self.table(handle.kind).indices.contains_key(&handle)
    }

    fn sent_with(mut self, value: Vec<u8>) -> Result<sys::Sent> {
        // Some other serializer took it, so the reader would get only this attempt's id for it.
        if !std::mem::take(&mut self.typed).into_iter().all(|it| self.has(it)) {
            return Err(Error::msg(OUTSIDE));
        }
        Ok(sys::Sent { value, objects: self.objects.ids(), tasks: self.tasks.ids() })
    }
}

/// The handles that this attempt has given to values of other types, such as a `serde_json::Value`.
/// Such a value may be encoded much later, and must then name the same handles.
#[derive(Default)]
struct Lent {
    handles: BTreeSet<Handle>,
    texts: BTreeMap<String, Handle>,
}

thread_local! {
    static TABLES: RefCell<Option<Tables>> = const { RefCell::new(None) };
    static LENT: RefCell<Lent> = RefCell::default();
}

const OUTSIDE: &str =
    "a handle can travel only in a task's arguments or result; to store blobs, make a `Tree`";

fn with_tables<T>(tables: Tables, code: impl FnOnce() -> T) -> (T, Tables) {
    let outer = TABLES.replace(Some(tables));
    (code(), TABLES.replace(outer).unwrap_or_default())
}

/// Uses the tables of the value that is being encoded or decoded, if there is one.
fn in_tables<T>(code: impl FnOnce(&mut Tables) -> Option<T>) -> Option<T> {
    TABLES.with_borrow_mut(|tables| code(tables.as_mut()?))
}

/// Whether the value that is being decoded has come from another task, and is not a sender's own copy.
pub(crate) fn is_incoming() -> bool {
    in_tables(|it| Some(it.is_incoming)) == Some(true)
}

/// Who is to decode a value.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reader {
    /// A task, which can take a handle for its text.
    Task,
    /// The host, as a command's arguments. For that, text must stay text.
    Host,
}

impl Sender for Reader {
    fn index(&self, handle: Handle) -> Option<u32> {
        in_tables(|it| it.is_ours(handle).then(|| it.table(handle.kind).index(handle)))
    }

    /// This is asked only if two keys differ in nothing else.
    fn rank(&self, handle: Handle) -> Option<u32> {
        let is_ours = in_tables(|it| Some(it.is_ours(handle))) == Some(true);
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        (is_ours && handle.kind != Kind::Task)
            .then(|| hasher.hash_one(sys::describe(handle.id)) as u32)
    }

    fn index_of_text(&self, text: &str) -> Option<(Kind, u32)> {
        let handle = lent_as(text).filter(|_| *self == Self::Task)?;
        Some((handle.kind, self.index(handle)?))
    }

    fn renumber(&self, mentions: &[(Kind, u32)]) {
        let handles = Vec::from_iter(mentions.iter().filter_map(|it| Incoming.handle(it.0, it.1)));
        in_tables(|it| {
            it.objects.forget_unsettled();
            it.tasks.forget_unsettled();
            handles.into_iter().map(|handle| it.table(handle.kind).index(handle)).max()
        });
    }
}

fn lent_as(text: &str) -> Option<Handle> {
    LENT.with_borrow(|lent| lent.texts.get(text).copied())
}

/// Reads a value whose handles are in [`TABLES`].
struct Incoming;

impl Receiver for Incoming {
    fn handle(&self, kind: Kind, index: u32) -> Option<Handle> {
        in_tables(|it| it.table(kind).handles.get(index as usize).copied())
            .filter(|it| it.kind == kind)
    }

    fn lend(&self, handle: Handle, form: Form) -> Option<String> {
        let form = if handle.kind == Kind::Task { Form::Handle } else { form };
        if form == Form::StandIn {
            let kind = if handle.kind == Kind::Blob { "blob" } else { "tree" };
            let text = format!("{kind}-{:064x}-0", handle.id);
            in_tables(|it| it.stand_ins.insert(text.clone(), handle));
            return Some(text);
        }
        let text = (form == Form::Text).then(|| sys::describe(handle.id));
        // A sender that reads its own value back keeps nothing.
        if is_incoming() {
            LENT.with_borrow_mut(|lent| {
                lent.handles.insert(handle);
                lent.texts.extend(text.clone().map(|text| (text, handle)));
            });
        }
        text
    }

    fn max_depth(&self) -> u32 {
        MAX_DEPTH
    }
}

fn object_handle(kind: sys::Kind, id: sys::ObjectId) -> Handle {
    Handle { kind: if kind == sys::Kind::Blob { Kind::Blob } else { Kind::Tree }, id }
}

/// Encodes a value for a reader whose type is not known.
pub(crate) fn encode(value: &impl Serialize) -> Result<sys::Sent> {
    encode_for(Reader::Task, value)
}

pub(crate) fn encode_for(reader: Reader, value: &impl Serialize) -> Result<sys::Sent> {
    let (value, tables) = with_tables(Tables::default(), || kiln_sdk_value::encode(value, &reader));
    tables.sent_with(value?)
}

/// The arguments so far of a task whose parameters' types are known.
pub struct Arguments(Vec<u8>);

impl Arguments {
    /// Adds the argument called `name`, unless it could arrive changed.
    pub fn push<T: Serialize + DeserializeOwned>(
        &mut self,
        name: &str,
        value: &T,
        equality: Equality<T>,
    ) -> Result<()> {
        let bytes = kiln_sdk_value::encode_checked(value, equality, &Reader::Task, &Incoming)
            .and_then(Checked::into_argument);
        self.0.extend(bytes.context(format_args!("`{name}`"))?);
        in_tables(|it| {
            (it.objects.settled, it.tasks.settled) =
                (it.objects.handles.len(), it.tasks.handles.len());
            Some(())
        });
        Ok(())
    }
}

/// Encodes the `count` arguments that `push_all` gives.
pub(crate) fn encode_arguments(
    count: u32,
    push_all: &dyn Fn(&mut Arguments) -> Result<()>,
) -> Result<sys::Sent> {
    let mut arguments = Arguments(kiln_sdk_value::start_of_array(count));
    let (pushed, tables) = with_tables(Tables::default(), || push_all(&mut arguments));
    pushed.and_then(|()| tables.sent_with(arguments.0))
}

pub(crate) fn encode_result<T: Serialize + DeserializeOwned>(
    result: &T,
    equality: Equality<T>,
) -> Result<sys::Sent> {
    let encode = || kiln_sdk_value::encode_checked(result, equality, &Reader::Task, &Incoming);
    let (checked, tables) = with_tables(Tables::default(), encode);
    tables.sent_with(checked?.into_result())
}

pub(crate) fn decode_arguments<T: Serialize + DeserializeOwned>(args: &sys::Received) -> Result<T> {
    let decode = || kiln_sdk_value::decode_arguments(&args.value, &Incoming);
    with_tables(Tables::of(args), decode).0.map_err(Error::msg)
}

pub(crate) fn decode<T: DeserializeOwned>(result: &sys::Received) -> Result<T> {
    let decode = || kiln_sdk_value::decode(&result.value, &Incoming);
    with_tables(Tables::of(result), decode).0.map_err(Error::msg)
}

fn mention<S: Serializer>(handle: Handle, serializer: S) -> Result<S::Ok, S::Error> {
    let added = in_tables(|it| Some(it.typed.insert(handle)));
    added.ok_or_else(|| S::Error::custom(OUTSIDE))?;
    handle.serialize(serializer)
}

pub(crate) fn serialize_object<S: Serializer>(
    kind: sys::Kind,
    id: sys::ObjectId,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    mention(object_handle(kind, id), serializer)
}

pub(crate) fn serialize_task<S: Serializer>(
    id: sys::TaskId,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    mention(Handle { kind: Kind::Task, id }, serializer)
}

fn resolve<'de, D: Deserializer<'de>>(
    kind: Kind,
    expected: &str,
    deserializer: D,
) -> Result<u32, D::Error> {
    let wrong = || D::Error::custom(format_args!("expected the handle of a {expected}"));
    let mention = Mention::deserialize(deserializer).map_err(|_| wrong())?;
    find(kind, mention).ok_or_else(|| D::Error::custom(OUTSIDE))?.ok_or_else(wrong)
}

/// The id that `mention` names among the value's own handles, or `None` if no value is being decoded.
fn find(kind: Kind, mention: Mention) -> Option<Option<u32>> {
    in_tables(|tables| {
        let handle = match mention {
            Mention::Handle(handle) => Some(handle),
            Mention::Text(text) => lent_as(&text).or(tables.stand_ins.get(&text).copied()),
        };
        Some(handle.filter(|&it| it.kind == kind && tables.has(it)).map(|it| it.id))
    })
}

pub(crate) fn deserialize_object<'de, D: Deserializer<'de>>(
    kind: sys::Kind,
    deserializer: D,
) -> Result<sys::ObjectId, D::Error> {
    match kind {
        sys::Kind::Blob => resolve(Kind::Blob, "blob", deserializer),
        sys::Kind::Tree => resolve(Kind::Tree, "tree", deserializer),
    }
}

pub(crate) fn deserialize_task<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<sys::TaskId, D::Error> {
    resolve(Kind::Task, "task", deserializer)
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
mod exactness;
#[cfg(test)]
mod properties;
#[cfg(test)]
mod tests;
