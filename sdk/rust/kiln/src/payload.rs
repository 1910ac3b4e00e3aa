//! Encodes and decodes a task's arguments and result. Handles are moved into tables beside the
//! encoded value.
//!
//! Serde has no way to pass context to a value, so the tables sit in a thread-local for as long
//! as one value is being encoded or decoded.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use kiln_sdk_value::{Handle, Kind, Mention, Receiver, Sender};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{DeserializeOwned, Error as _},
    ser::Error as _,
};

use crate::{Error, Result, sys};

/// Each level of a type such as `Option<Box<Self>>` counts twice.
const MAX_DEPTH: u32 = 2048;

/// A [`Blob`](crate::Blob) or a [`Tree`](crate::Tree).
pub trait Object {
    #[doc(hidden)]
    fn id(&self) -> sys::ObjectId;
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
    /// The handles that typed values have said that they hold.
    typed: BTreeSet<Handle>,
}

impl Outgoing {
    fn is_ours(&self, handle: Handle) -> bool {
        self.typed.contains(&handle) || LENT.with_borrow(|lent| lent.handles.contains(&handle))
    }

    fn table(&mut self, handle: Handle) -> &mut Table {
        if handle.kind == Kind::Task { &mut self.tasks } else { &mut self.objects }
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
    static OUTGOING: RefCell<Option<Outgoing>> = const { RefCell::new(None) };
    /// The handles that came with the value that is being decoded.
    static INCOMING: RefCell<Option<BTreeSet<Handle>>> = const { RefCell::new(None) };
    /// How often a `Blob`, `Tree` or `Task` has taken one of them.
    static TAKEN: Cell<u64> = const { Cell::new(0) };
    static LENT: RefCell<Lent> = RefCell::default();
}

const OUTSIDE: &str =
    "a handle can travel only in a task's arguments or result; to store blobs, make a `Tree`";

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
        OUTGOING.with_borrow_mut(|outgoing| {
            Some(outgoing.as_mut().filter(|it| it.is_ours(handle))?.table(handle).index(handle.id))
        })
    }

    /// This is asked only if two keys differ in nothing else.
    fn rank(&self, handle: Handle) -> Option<u32> {
        let is_ours = OUTGOING.with_borrow(|it| it.as_ref().is_some_and(|it| it.is_ours(handle)));
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        (is_ours && handle.kind != Kind::Task)
            .then(|| hasher.hash_one(sys::describe(handle.id)) as u32)
    }

    fn index_of_text(&self, text: &str) -> Option<(Kind, u32)> {
        let handle = lent_as(text).filter(|_| *self == Self::Task)?;
        Some((handle.kind, self.index(handle)?))
    }
}

fn lent_as(text: &str) -> Option<Handle> {
    LENT.with_borrow(|lent| lent.texts.get(text).copied())
}

struct Incoming<'a> {
    payload: &'a sys::Received,
    lends_as_list: bool,
    /// How many handles the decoder has come to.
    seen: Cell<u64>,
    /// Whether it showed one to a type that may not know it for a handle, other than as text.
    has_lent: Cell<bool>,
}

impl Receiver for Incoming<'_> {
    fn handle(&self, kind: Kind, index: u32) -> Option<Handle> {
        let handle = match kind {
            Kind::Task => Handle { kind, id: *self.payload.tasks.get(index as usize)? },
            _ => {
                self.payload.objects.get(index as usize).map(|it| object_handle(it.kind, it.id))?
            }
        };
        self.seen.set(self.seen.get() + 1);
        (handle.kind == kind).then_some(handle)
    }

    fn lend(&self, handle: Handle, may_be_text: bool) -> Option<String> {
        let text = (may_be_text && handle.kind != Kind::Task).then(|| sys::describe(handle.id));
        LENT.with_borrow_mut(|lent| {
            lent.handles.insert(handle);
            lent.texts.extend(text.clone().map(|text| (text, handle)));
        });
        self.has_lent.set(self.has_lent.get() || text.is_none());
        text
    }

    fn lends_as_list(&self) -> bool {
        self.lends_as_list
    }

    fn max_depth(&self) -> u32 {
        MAX_DEPTH
    }
}

fn object_handle(kind: sys::Kind, id: sys::ObjectId) -> Handle {
    Handle { kind: if kind == sys::Kind::Blob { Kind::Blob } else { Kind::Tree }, id }
}

pub(crate) fn encode(value: &impl Serialize) -> Result<sys::Sent> {
    encode_for(Reader::Task, value)
}

pub(crate) fn encode_for(reader: Reader, value: &impl Serialize) -> Result<sys::Sent> {
    let outer = OUTGOING.replace(Some(Outgoing::default()));
    let value = kiln_sdk_value::encode(value, &reader);
    with_tables(value, OUTGOING.replace(outer).unwrap_or_default())
}

/// It is apart from its generic caller, so that a module has only one copy of it.
#[inline(never)]
fn with_tables(
    value: Result<Vec<u8>, kiln_sdk_value::Error>,
    mut outgoing: Outgoing,
) -> Result<sys::Sent> {
    let (value, typed) = (value?, std::mem::take(&mut outgoing.typed));
    // Some other serializer took it, so the reader would get only this attempt's id for it.
    if typed.into_iter().any(|it| !outgoing.table(it).indices.contains_key(&it.id)) {
        return Err(Error::msg(OUTSIDE));
    }
    Ok(sys::Sent { value, objects: outgoing.objects.ids, tasks: outgoing.tasks.ids })
}

const MISTAKEN: &str = "an earlier variant of an untagged enum would take a handle for a struct or a map; put the handle's variant first";

pub(crate) fn decode<T: DeserializeOwned>(payload: &sys::Received) -> Result<T> {
    let mut first = None;
    read_and_check(payload, &mut |incoming| {
        let value = kiln_sdk_value::decode(&payload.value, incoming)?;
        if first.is_none() {
            first = Some(value);
        }
        Ok(())
    })?;
    Ok(first.expect("it was decoded"))
}

/// It hides the value's type, so that a module has only one copy of its callers.
type Decode<'a> = dyn FnMut(&Incoming) -> Result<(), kiln_sdk_value::Error> + 'a;

/// To Serde a handle is a map, so an untagged enum may give it to a struct of optional fields. If one
/// was left untaken, the value is read again with handles that look like lists. An ignored field or
/// an untyped value takes those as before, so more are taken only if such a struct stood in the way.
/// The second value is never used, since it may hold such a list.
#[inline(never)]
fn read_and_check(payload: &sys::Received, decode: &mut Decode) -> Result<()> {
    let (outcome, taken, may_have_lost) = read(payload, false, decode);
    outcome.map_err(Error::msg)?;
    if may_have_lost && read(payload, true, decode).1 > taken {
        return Err(Error::msg(MISTAKEN));
    }
    Ok(())
}

/// Gives the outcome, how many handles were taken, and whether one that was shown as a map may be left.
fn read(
    payload: &sys::Received,
    lends_as_list: bool,
    decode: &mut Decode,
) -> (Result<(), kiln_sdk_value::Error>, u64, bool) {
    let objects = payload.objects.iter().map(|it| object_handle(it.kind, it.id));
    let tasks = payload.tasks.iter().map(|&id| Handle { kind: Kind::Task, id });
    let outer = INCOMING.replace(Some(objects.chain(tasks).collect()));
    let outer_taken = TAKEN.replace(0);
    let incoming =
        Incoming { payload, lends_as_list, seen: Cell::new(0), has_lent: Cell::new(false) };
    let outcome = decode(&incoming);
    INCOMING.set(outer);
    let taken = TAKEN.replace(outer_taken);
    (outcome, taken, incoming.has_lent.get() && taken < incoming.seen.get())
}

fn mention<S: Serializer>(handle: Handle, serializer: S) -> Result<S::Ok, S::Error> {
    let added = OUTGOING.with_borrow_mut(|it| it.as_mut().map(|it| it.typed.insert(handle)));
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
    let handle = match Mention::deserialize(deserializer).map_err(|_| wrong())? {
        Mention::Handle(handle) => Some(handle),
        Mention::Text(text) => lent_as(&text),
    };
    INCOMING.with_borrow(|incoming| {
        let incoming = incoming.as_ref().ok_or_else(|| D::Error::custom(OUTSIDE))?;
        let handle = handle.filter(|it| it.kind == kind && incoming.contains(it));
        TAKEN.set(TAKEN.get() + u64::from(handle.is_some()));
        handle.map(|it| it.id).ok_or_else(wrong)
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

    /// What the receiver would decode, if its ids were the sender's. Every object is a blob.
    fn received<T: DeserializeOwned>(sent: sys::Sent) -> Result<T> {
        let blob = |id| sys::Object { id, kind: sys::Kind::Blob };
        let objects = sent.objects.into_iter().map(blob).collect();
        decode(&sys::Received { value: sent.value, objects, tasks: sent.tasks })
    }

    fn arrived<T: DeserializeOwned>(sent: sys::Sent) -> T {
        received(sent).unwrap()
    }

    #[test]
    fn a_handle_in_an_untyped_value_is_passed_on_as_itself() {
        let icon: serde_json::Value = arrived(encode(&Blob::from_raw(7)).unwrap());
        let (output, icon): (Blob, Blob) = arrived(encode(&(Blob::from_raw(3), icon)).unwrap());
        assert_eq!((output.id(), icon.id()), (3, 7));
    }

    #[test]
    fn an_ordinary_map_is_never_taken_for_a_handle() {
        for key in ["$blob", "$kiln::blob"] {
            let map = serde_json::json!({ key: 0 });
            let sent = encode(&(Blob::from_raw(5), &map)).unwrap();
            assert_eq!(arrived::<(Blob, serde_json::Value)>(sent).1, map);
        }
    }

    #[test]
    fn a_handle_that_would_travel_as_the_senders_own_number_is_refused() {
        #[derive(Serialize)]
        #[serde(tag = "kind")]
        enum Tagged {
            Bare(Blob),
            Named {
                file: Blob,
            },
            Quoted {
                #[serde(serialize_with = "as_json")]
                file: Blob,
            },
        }
        fn as_json<S: Serializer>(blob: &Blob, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.serialize_str(&serde_json::to_string(blob).unwrap())
        }
        let file = Blob::from_raw(7);
        assert!(encode(&(file, Tagged::Bare(file))).is_err());
        assert!(encode(&Tagged::Quoted { file }).is_err());
        assert_eq!(encode(&Tagged::Named { file }).unwrap().objects, [7]);
    }

    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    struct Options {
        level: Option<u32>,
    }

    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    #[serde(untagged)]
    enum Either<A, B> {
        First(A),
        Second(B),
    }

    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    struct Field<T> {
        file: T,
    }

    #[test]
    fn a_handle_in_an_untagged_enum_is_not_taken_for_a_struct_of_optional_fields() {
        fn refused<T: DeserializeOwned>(value: impl Serialize) {
            let error = received::<T>(encode(&value).unwrap()).err().expect("another variant");
            assert_eq!(error.to_string(), MISTAKEN);
        }
        type Config = Either<Options, Blob>;
        let file = Blob::from_raw(7);
        refused::<Config>(file);
        refused::<Either<BTreeMap<String, u32>, Blob>>(file);
        refused::<Either<Options, Either<String, Blob>>>(file);
        refused::<(Blob, serde_json::Value, Option<Config>)>((file, file, file));
        refused::<Vec<Field<Config>>>([Field { file }]);
    }

    /// An open bug: see `journal/bugs/blob-in-untagged-enum-becomes-another-variant.md`.
    #[test]
    #[should_panic = "it became another variant"]
    fn a_mistaken_handle_is_noticed_beside_one_that_was_taken_twice() {
        type Twice = Either<(Blob, String), (Blob, u32)>;
        let file = Blob::from_raw(7);
        let value = received::<(Twice, Either<Options, Blob>)>(encode(&((file, 1), file)).unwrap());
        assert!(!matches!(value, Ok((_, Either::First(_)))), "it became another variant");
    }

    #[test]
    fn a_list_that_looks_like_a_handle_stays_a_list() {
        let sent = encode(&(Blob::from_raw(7), ("$kiln::blob", 7))).unwrap();
        let (_, list) = arrived::<(Blob, Either<Blob, (String, u32)>)>(sent);
        assert!(matches!(list, Either::Second(_)));
    }

    #[test]
    fn a_handle_that_is_buffered_ignored_or_untyped_is_not_refused() {
        use serde_json::Value;
        #[derive(Serialize, Deserialize, Debug, PartialEq)]
        #[serde(tag = "kind")]
        enum Tagged<T> {
            Named { file: T },
        }
        #[derive(Serialize, Deserialize, Debug, PartialEq)]
        struct Flat<T> {
            #[serde(flatten)]
            inner: T,
        }
        fn same<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(value: T) {
            assert_eq!(arrived::<T>(encode(&value).unwrap()), value);
        }
        crate::testing::run(async {
            let file = Blob::from_bytes(b"a").unwrap();
            let untyped = || arrived::<Value>(encode(&file).unwrap());
            same((untyped(), Either::<Blob, Options>::First(file)));
            same((untyped(), Either::<String, Blob>::Second(file)));
            same((untyped(), Either::<Options, Blob>::First(Options { level: None })));
            same((untyped(), Tagged::Named { file }, Flat { inner: Field { file: Some(file) } }));
            same((Tagged::Named { file: untyped() }, Flat { inner: Field { file: untyped() } }));
            same(Either::<Field<Value>, Field<Blob>>::First(Field { file: untyped() }));
            same(Either::<Blob, Value>::Second(Value::Array(vec![untyped()])));
            let sent = || encode(&Field { file }).unwrap();
            arrived::<Options>(sent());
            arrived::<Flat<Options>>(sent());
            arrived::<Either<Blob, Options>>(sent());
            arrived::<Field<BTreeMap<String, Value>>>(sent());
            let value = [&b"\x81\xa5$blob\xcf"[..], &[0; 8]].concat();
            let typed_in = sys::Sent { value, objects: vec![file.id()], tasks: vec![] };
            assert_eq!(arrived::<Either<Options, Blob>>(typed_in), Either::Second(file));
        });
    }

    #[test]
    fn a_set_of_blobs_is_sent_in_an_order_that_their_contents_decide() {
        crate::testing::run(async {
            let mut blobs = Vec::from_iter((0..20).map(|it| Blob::from_bytes(&[it]).unwrap()));
            let sent = encode(&std::collections::HashSet::<&Blob>::from_iter(&blobs)).unwrap();
            let hasher = std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::new();
            blobs
                .sort_by_key(|it| std::hash::BuildHasher::hash_one(&hasher, it.to_string()) as u32);
            assert_eq!(sent.objects, Vec::from_iter(blobs.iter().map(Blob::id)));
        });
    }

    #[test]
    fn a_set_whose_keys_differ_by_name_does_not_look_at_their_handles() {
        #[derive(Serialize)]
        struct Named(u8, Blob);
        impl PartialEq for Named {
            fn eq(&self, other: &Self) -> bool {
                self.0 == other.0
            }
        }
        impl Eq for Named {}
        impl std::hash::Hash for Named {
            fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
                self.0.hash(state);
            }
        }
        // There is no host here, so asking it about a handle would panic.
        let named = [Named(2, Blob::from_raw(7)), Named(1, Blob::from_raw(8))];
        assert_eq!(encode(&std::collections::HashSet::from(named)).unwrap().objects, [8, 7]);
    }

    #[test]
    fn a_commands_arguments_stay_text_even_if_they_came_as_a_handle() {
        let handle = Handle { kind: Kind::Blob, id: 7 };
        LENT.set(Lent { handles: [handle].into(), texts: [("blob-7".into(), handle)].into() });
        let call = crate::process::Command::new(Blob::from_raw(0)).arg("blob-7").call();
        assert_eq!(call.child.unwrap().args.objects, [0; 0]);
    }

    #[test]
    fn a_handle_is_still_text_for_the_variant_after_one_that_took_it_as_a_blob() {
        #[derive(Deserialize, Debug, PartialEq)]
        #[serde(untagged)]
        enum Step {
            Compress { input: Blob, level: u32 },
            Note { input: String },
            Nothing {},
        }
        crate::testing::run(async {
            let blob = Blob::from_bytes(b"a").unwrap();
            // A command line sends an index in eight bytes to say that it had the handle as text.
            let value = [&b"\x81\xa5input\x81\xa5$blob\xcf"[..], &[0; 8]].concat();
            let step: Step = arrived(sys::Sent { value, objects: vec![blob.id()], tasks: vec![] });
            assert_eq!(step, Step::Note { input: blob.to_string() });
        });
    }

    #[test]
    fn a_handle_that_is_read_twice_is_its_text_to_a_reader_that_takes_any_bytes() {
        struct Raw(Vec<u8>);
        struct RawVisitor;
        impl serde::de::Visitor<'_> for RawVisitor {
            type Value = Raw;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str("text or bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Raw, E> {
                Ok(Raw(bytes.into()))
            }

            fn visit_str<E>(self, text: &str) -> Result<Raw, E> {
                Ok(Raw(text.into()))
            }
        }
        impl<'de> Deserialize<'de> for Raw {
            fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                input.deserialize_any(RawVisitor)
            }
        }
        #[derive(Deserialize)]
        struct Both {
            #[serde(flatten)]
            raw: BTreeMap<String, Raw>,
            #[serde(flatten)]
            blobs: BTreeMap<String, Blob>,
        }
        crate::testing::run(async {
            let blob = Blob::from_bytes(b"a").unwrap();
            let value = [&b"\x81\xa5input\x81\xa5$blob\xcf"[..], &[0; 8]].concat();
            let both: Both = arrived(sys::Sent { value, objects: vec![blob.id()], tasks: vec![] });
            assert_eq!(
                (&*both.raw["input"].0, both.blobs["input"]),
                (blob.to_string().as_bytes(), blob)
            );
        });
    }

    #[test]
    fn equal_hash_maps_and_sets_encode_equally_and_other_orders_are_kept() {
        use std::collections::{HashMap, HashSet};
        let sent = || {
            let map: HashMap<_, _> =
                (0..50).map(|it| (it.to_string(), Blob::from_raw(it))).collect();
            let sent = encode(&(map, HashSet::<u32>::from_iter(0..50))).unwrap();
            (sent.value, sent.objects)
        };
        assert_eq!(sent(), sent());
        let list = vec![HashSet::from([2]), HashSet::from([1])];
        assert_eq!(arrived::<Vec<HashSet<u32>>>(encode(&list).unwrap()), list);
    }

    #[test]
    fn something_that_holds_nothing_is_not_nothing() {
        let values = (Some(None::<u32>), Some(()), Some(Some(None::<()>)), None::<Option<u8>>);
        assert_eq!(values, arrived(encode(&values).unwrap()));
    }

    /// Expected to fail: Serde does not say what kind of map a flattened field is.
    #[test]
    #[should_panic = "its order shows"]
    fn equal_hash_maps_encode_equally_when_they_are_flattened() {
        #[derive(serde::Serialize)]
        struct Settings {
            #[serde(flatten)]
            more: std::collections::HashMap<String, u32>,
        }
        let settings = || Settings { more: (0..50).map(|it| (it.to_string(), it)).collect() };
        let sent = || encode(&settings()).unwrap().value;
        assert!(sent() == sent(), "its order shows");
    }
}
