//! The encoder. Each of its methods gives the digest of what it wrote.

use std::{any::type_name, collections::BTreeSet, ops::Range};

use rmp::encode;
use serde::{Serialize, ser};

use crate::{
    Error, Handle, INT, Kind, MAP, Result, SOME, after_key,
    handle::TYPED_HANDLE,
    inside,
    order::{is_unordered, sorted},
    outline::{Owner, Part, Role},
    summary::{Digest, NonFinite, Run, Summary},
};

const NIL: u8 = 0xc0;
/// No reader takes more levels, and writing many more would overflow a task's stack.
const MAX_DEPTH: u32 = 2048;

/// Keeps the tables of handles that go beside an encoded value.
pub trait Sender {
    /// The handle's index in its table, or `None` if the sender has no such handle.
    fn index(&self, handle: Handle) -> Option<u32>;

    /// The kind and index of the handle that `text` stands for, if it stands for one.
    fn index_of_text(&self, text: &str) -> Option<(Kind, u32)>;

    /// A number that depends only on what the handle names, by which a hash map's keys are sorted.
    fn rank(&self, _: Handle) -> Option<u32> {
        None
    }

    /// Whether such text is surely a handle. Otherwise the reader may take it for either.
    fn is_text_a_handle(&self) -> bool {
        false
    }

    /// Numbers the handles anew, in the order in which their present indices first come here.
    fn renumber(&self, _mentions: &[(Kind, u32)]) {}
}

/// Encodes `value`. [`encode_checked`](crate::encode_checked) is for one that can be decoded too.
pub fn encode(value: &impl Serialize, sender: &dyn Sender) -> Result<Vec<u8>> {
    Ok(write(&|encoder| value.serialize(encoder), Some(sender), &Plan::default())?.out)
}

/// What comes before the encodings of an array's `count` items.
pub fn start_of_array(count: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    _ = encode::write_array_len(&mut bytes, count);
    bytes
}

/// A value whose type is hidden, so that a module has only one copy of the code that works on it.
pub(crate) type Source<'v> = dyn Fn(&mut Encoder) -> Result<Digest> + 'v;

/// How to depart from writing a value as it is.
#[derive(Default)]
pub(crate) struct Plan {
    /// The runs to sort.
    pub(crate) unordered: BTreeSet<Digest>,
    /// Whether the summary is to have the value's outline.
    pub(crate) is_outlined: bool,
}

/// With no sender, only the summary is of use.
pub(crate) fn write<'a>(
    value: &Source,
    sender: Option<&'a dyn Sender>,
    plan: &'a Plan,
) -> Result<Encoder<'a>> {
    let (out, mentions) = (Vec::with_capacity(64), Vec::new());
    let (summary, place) = (Summary::default(), Digest::default());
    let mut encoder = Encoder { out, mentions, summary, depth: 0, place, sender, plan };
    encoder.summary.digest = value(&mut encoder)?;
    Ok(encoder)
}

pub(crate) struct Encoder<'a> {
    pub(crate) out: Vec<u8>,
    /// The handles in `out`, in order.
    pub(crate) mentions: Vec<(Kind, u32)>,
    pub(crate) summary: Summary,
    /// How many arrays and maps are open.
    depth: u32,
    /// The path to the next value.
    place: Digest,
    sender: Option<&'a dyn Sender>,
    plan: &'a Plan,
}

/// Writing to memory cannot fail, so its errors need no detail.
#[inline]
fn written<T, E>(result: std::result::Result<T, E>) -> Result<()> {
    result.map(drop).map_err(|_| Error::new("cannot write the value"))
}

impl<'a> Encoder<'a> {
    fn text(&mut self, text: &str) -> Result<Digest> {
        self.summary.non_finite.texts += usize::from(NonFinite::named(text).is_some());
        written(encode::write_str(&mut self.out, text))?;
        Ok(Digest::of(text))
    }

    fn float(&mut self, width_bits: u64, number: f64) -> Digest {
        self.summary.non_finite.floats += usize::from(!number.is_finite());
        Digest::default().number(width_bits).number(number.to_bits())
    }

    /// Makes all from `start` the value of a map whose only key is the reserved `key`.
    fn wrap(&mut self, start: usize, key: &str) {
        let value = self.out.split_off(start);
        self.out.extend([0x81, 0xa0 | key.len() as u8]);
        self.out.extend(key.as_bytes());
        self.out.extend(value);
    }

    fn handle(&mut self, kind: Kind, index: u32, may_be_text: bool) -> Result<()> {
        self.mentions.push((kind, index));
        self.wrap(self.out.len(), kind.index_key());
        match may_be_text {
            true => written(encode::write_u64(&mut self.out, index.into())),
            false => written(encode::write_uint(&mut self.out, index.into())),
        }
    }

    fn wide_integer(&mut self, digits: &str) -> Result<Digest> {
        self.wrap(self.out.len(), INT);
        self.text(digits)
    }

    /// Turns the byte at `start`, which is the marker of an empty array or map, into a header.
    fn header(&mut self, start: usize, count: u32) -> Result<()> {
        if count < 16 {
            self.out[start] |= count as u8;
            return Ok(());
        }
        let items = self.out.split_off(start + 1);
        match self.out.pop() {
            Some(EMPTY_MAP) => written(encode::write_map_len(&mut self.out, count))?,
            _ => written(encode::write_array_len(&mut self.out, count))?,
        }
        self.out.extend(items);
        Ok(())
    }

    fn end_map(&mut self, start: usize, count: u32) -> Result<()> {
        self.header(start, count)?;
        let only_entry = &self.out[start + 1..];
        if count != 1 || only_entry.get(1) != Some(&b'$') {
            return Ok(());
        }
        if let Some((kind, index)) = self.index_of_entry(only_entry) {
            self.out.truncate(start);
            return self.handle(kind, index, false);
        }
        let mut reserved = Kind::ALL.map(Kind::index_key).into_iter().chain([SOME, INT, MAP]);
        if reserved.any(|key| after_key(only_entry, key).is_some()) {
            self.wrap(start, MAP);
        }
        Ok(())
    }

    /// The kind and index of the handle, if `entry` is how one of the sender's looks to Serde.
    fn index_of_entry(&self, entry: &[u8]) -> Option<(Kind, u32)> {
        Kind::ALL.into_iter().find_map(|kind| {
            let id = rmp::decode::read_int(&mut after_key(entry, kind.id_key())?).ok()?;
            Some((kind, self.sender?.index(Handle { kind, id })?))
        })
    }

    fn begin(&mut self, marker: u8, name: &'static str) -> Result<Compound<'_, 'a>> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return Err(Error::new("the value is nested too deeply"));
        }
        let (start, kind) = (self.out.len(), Digest::of(name).number(marker.into()));
        self.out.push(marker);
        Ok(Compound {
            owner: Owner { name, variant: "" },
            place: self.place,
            kind,
            parts: Digest::default(),
            start,
            count: 0,
            variant_start: None,
            key: Entry::default(),
            run: Vec::new(),
            has_handle: false,
            encoder: self,
        })
    }

    fn begin_variant(
        &mut self,
        marker: u8,
        owner: Owner<'static>,
        index: u32,
    ) -> Result<Compound<'_, 'a>> {
        let variant_start = Some(self.out.len());
        self.out.push(EMPTY_MAP);
        let variant = self.variant(owner, index)?;
        let content = self.begin(marker, owner.name)?;
        Ok(Compound { variant_start, owner, kind: content.kind.then(variant), ..content })
    }

    fn variant(&mut self, owner: Owner<'static>, index: u32) -> Result<Digest> {
        self.note(owner, owner.variant, Role::Variant(index));
        self.text(owner.variant)
    }

    fn note(&mut self, owner: Owner<'static>, name: &'static str, role: Role) {
        if self.plan.is_outlined {
            self.summary.outline.push(Part { owner, name, role, inside: 0 });
        }
    }

    /// Sorts `run` if the plan says so, and otherwise notes it if it is out of order.
    fn end_run(&mut self, place: Digest, run: &[Entry]) {
        let mut keys =
            Vec::from_iter(run.iter().map(|it| (sort_key(&self.out[it.key.clone()]), it)));
        let (Some(first), false) = (run.first(), keys.is_sorted_by_key(|it| it.0)) else { return };
        let digest = run.iter().fold(place, |digest, entry| digest.then(entry.digest));
        if !self.plan.unordered.contains(&digest) {
            return self.summary.runs.push(Run { digest, len: run.len() });
        }
        keys.sort_unstable_by_key(|it| it.0);
        let (mut bytes, mut mentions) = (Vec::new(), Vec::new());
        for (_, entry) in keys {
            bytes.extend_from_slice(&self.out[entry.key.start..entry.end]);
            mentions.extend_from_slice(&self.mentions[entry.mentions.clone()]);
        }
        self.out[first.key.start..][..bytes.len()].copy_from_slice(&bytes);
        self.mentions[first.mentions.start..][..mentions.len()].copy_from_slice(&mentions);
    }
}

/// Text is sorted as a `BTreeMap` has it, so that the entries of one are found to be in order.
fn sort_key(key: &[u8]) -> (&[u8], &[u8]) {
    let mut text = key;
    if rmp::decode::read_str_len(&mut text).is_ok() { (text, &[]) } else { (&[], key) }
}

const EMPTY_MAP: u8 = 0x80;
const EMPTY_ARRAY: u8 = 0x90;

/// An entry of a map, by its place in the encoder's output.
#[derive(Clone, Default)]
struct Entry {
    key: Range<usize>,
    end: usize,
    mentions: Range<usize>,
    /// Of its key.
    digest: Digest,
    /// Whether it is from a collection, and not a field of a flattened struct.
    is_collected: bool,
}

/// An array or a map. Its header is finished last, since Serde may not know its length.
pub(crate) struct Compound<'e, 'a> {
    encoder: &'e mut Encoder<'a>,
    /// Its type, which has no name where Serde gives none.
    owner: Owner<'static>,
    /// The path to it.
    place: Digest,
    kind: Digest,
    parts: Digest,
    start: usize,
    count: u32,
    /// Where the variant that it is the content of begins.
    variant_start: Option<usize>,
    /// A map's latest entry, which has no value yet.
    key: Entry,
    run: Vec<Entry>,
    /// Whether some entry of a map is how a handle looks to Serde.
    has_handle: bool,
}

impl Compound<'_, '_> {
    /// Writes the next item. `step` tells it from the others, in the paths into it.
    #[inline]
    fn push<T: Serialize + ?Sized>(&mut self, step: Digest, value: &T) -> Result<Digest> {
        (self.count, self.encoder.place) = (self.count + 1, self.place.then(step));
        value.serialize(&mut *self.encoder)
    }

    fn end_entry(&mut self, value: Digest) {
        let Self { encoder, key: entry, .. } = self;
        (entry.end, entry.mentions.end) = (encoder.out.len(), encoder.mentions.len());
        self.parts = self.parts.with(entry.digest.then(value));
        self.has_handle |= encoder.index_of_entry(&encoder.out[entry.key.start..]).is_some();
        if entry.is_collected && self.owner.name.is_empty() {
            self.run.push(entry.clone());
        } else {
            self.end_run();
        }
    }

    fn end_run(&mut self) {
        if !self.run.is_empty() {
            self.encoder.end_run(self.place, &std::mem::take(&mut self.run));
        }
    }

    fn end_array(self) -> Result<Digest> {
        self.encoder.header(self.start, self.count)?;
        self.end_variant()
    }

    fn end_map(mut self) -> Result<Digest> {
        // The reader would take the sender's id for one of its own.
        if self.has_handle && self.count > 1 {
            return Err(Error::new(
                "a handle cannot be flattened, or be all of a variant of an enum with only a `tag`; \
                 put it in a named field",
            ));
        }
        self.end_run();
        self.encoder.end_map(self.start, self.count)?;
        self.end_variant()
    }

    fn end_variant(self) -> Result<Digest> {
        self.encoder.depth -= 1;
        self.variant_start.map(|start| self.encoder.end_map(start, 1)).transpose()?;
        Ok(self.kind.then(self.parts))
    }
}

macro_rules! integers {
    ($($method:ident($type:ty) => $write:ident as $code:literal,)*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result<Digest> {
            written(encode::$write(&mut self.out, value.into()))?;
            Ok(Digest::default().number($code).number(value as u64))
        }
    )*};
}

impl<'e, 'a> ser::Serializer for &'e mut Encoder<'a> {
    type Ok = Digest;
    type Error = Error;
    type SerializeSeq = Compound<'e, 'a>;
    type SerializeTuple = Compound<'e, 'a>;
    type SerializeTupleStruct = Compound<'e, 'a>;
    type SerializeTupleVariant = Compound<'e, 'a>;
    type SerializeMap = Compound<'e, 'a>;
    type SerializeStruct = Compound<'e, 'a>;
    type SerializeStructVariant = Compound<'e, 'a>;

    integers! {
        serialize_bool(bool) => write_bool as 1,
        serialize_i8(i8) => write_sint as 2,
        serialize_i16(i16) => write_sint as 3,
        serialize_i32(i32) => write_sint as 4,
        serialize_i64(i64) => write_sint as 5,
        serialize_u8(u8) => write_uint as 6,
        serialize_u16(u16) => write_uint as 7,
        serialize_u32(u32) => write_uint as 8,
        serialize_u64(u64) => write_uint as 9,
    }

    fn serialize_f32(self, value: f32) -> Result<Digest> {
        self.summary.has_f32s = true;
        self.summary.infinite_f32s += usize::from(value.is_infinite());
        written(encode::write_f32(&mut self.out, value))?;
        Ok(self.float(32, value.into()))
    }

    fn serialize_f64(self, value: f64) -> Result<Digest> {
        self.summary.f64s = self.summary.f64s.with(Digest::default().number(value.to_bits()));
        written(encode::write_f64(&mut self.out, value))?;
        Ok(self.float(64, value))
    }

    fn serialize_bytes(self, value: &[u8]) -> Result<Digest> {
        written(encode::write_bin(&mut self.out, value))?;
        Ok(Digest::of("bytes").bytes(value))
    }

    fn serialize_i128(self, value: i128) -> Result<Digest> {
        let number = match (u128::try_from(value), i64::try_from(value)) {
            (Ok(positive), _) => self.serialize_u128(positive),
            (_, Ok(narrow)) => self.serialize_i64(narrow),
            _ => self.wide_integer(&value.to_string()),
        };
        Ok(Digest::of("i128").then(number?))
    }

    fn serialize_u128(self, value: u128) -> Result<Digest> {
        let number = match u64::try_from(value) {
            Ok(narrow) => self.serialize_u64(narrow),
            Err(_) => self.wide_integer(&value.to_string()),
        };
        Ok(Digest::of("u128").then(number?))
    }

    fn serialize_char(self, value: char) -> Result<Digest> {
        Ok(Digest::of("char").then(self.text(value.encode_utf8(&mut [0; 4]))?))
    }

    fn serialize_str(self, text: &str) -> Result<Digest> {
        let handle = self.sender.and_then(|it| Some((it.index_of_text(text)?, it)));
        let Some(((kind, index), sender)) = handle else { return self.text(text) };
        self.handle(kind, index, !sender.is_text_a_handle())?;
        Ok(Digest::of(text))
    }

    fn serialize_none(self) -> Result<Digest> {
        self.serialize_unit_struct("Option")
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<Digest> {
        let start = self.out.len();
        let digest = value.serialize(&mut *self)?;
        if self.out[start..] == [NIL] || inside(&self.out[start..], SOME).is_some() {
            self.wrap(start, SOME);
        }
        Ok(digest.number(10))
    }

    fn serialize_unit(self) -> Result<Digest> {
        self.serialize_unit_struct("()")
    }

    fn serialize_unit_struct(self, name: &str) -> Result<Digest> {
        self.out.push(NIL);
        Ok(Digest::of(name).number(NIL.into()))
    }

    fn serialize_unit_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
    ) -> Result<Digest> {
        Ok(Digest::of(name).then(self.variant(Owner { name, variant }, index)?))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        name: &str,
        value: &T,
    ) -> Result<Digest> {
        self.summary.typed_handles += usize::from(name == TYPED_HANDLE);
        Ok(value.serialize(self)?.then(Digest::of(name)))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        value: &T,
    ) -> Result<Digest> {
        let mut map = self.begin(EMPTY_MAP, name)?;
        let key = map.encoder.variant(Owner { name, variant }, index)?;
        map.parts = key.then(map.push(key, value)?);
        map.end_map()
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Compound<'e, 'a>> {
        self.begin(EMPTY_ARRAY, "")
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<Digest> {
        let sorter = self.sender.filter(|_| is_unordered(type_name::<I>()));
        let mut array = self.begin(EMPTY_ARRAY, type_name::<I>())?;
        let mut push = |item: &I::Item| ser::SerializeSeq::serialize_element(&mut array, item);
        if let Some(sender) = sorter {
            let items = Vec::from_iter(items);
            sorted(&items, |item| item, sender).into_iter().try_for_each(|at| push(&items[at]))?;
        } else {
            items.into_iter().try_for_each(|item| push(&item))?;
        }
        array.end_array()
    }

    fn serialize_tuple(self, _: usize) -> Result<Compound<'e, 'a>> {
        self.begin(EMPTY_ARRAY, "()")
    }

    fn serialize_tuple_struct(self, name: &'static str, _: usize) -> Result<Compound<'e, 'a>> {
        self.begin(EMPTY_ARRAY, name)
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Compound<'e, 'a>> {
        self.begin_variant(EMPTY_ARRAY, Owner { name, variant }, index)
    }

    fn serialize_map(self, len: Option<usize>) -> Result<Compound<'e, 'a>> {
        self.summary.may_be_flattened |= len.is_none();
        self.begin(EMPTY_MAP, "")
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<Digest> {
        let sorter = self.sender.filter(|_| is_unordered(type_name::<I>()));
        let mut map = self.begin(EMPTY_MAP, type_name::<I>())?;
        let mut push =
            |(key, value): &(K, V)| ser::SerializeMap::serialize_entry(&mut map, key, value);
        if let Some(sender) = sorter {
            let entries = Vec::from_iter(entries);
            let order = sorted(&entries, |entry| &entry.0, sender);
            order.into_iter().try_for_each(|at| push(&entries[at]))?;
        } else {
            entries.into_iter().try_for_each(|entry| push(&entry))?;
        }
        map.end_map()
    }

    fn serialize_struct(self, name: &'static str, len: usize) -> Result<Compound<'e, 'a>> {
        if self.plan.is_outlined && len == 0 {
            self.summary.empty_structs.push(name);
        }
        self.begin(EMPTY_MAP, name)
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Compound<'e, 'a>> {
        self.begin_variant(EMPTY_MAP, Owner { name, variant }, index)
    }
}

macro_rules! arrays {
    ($($trait:ident::$method:ident => $add:ident;)*) => {$(
        impl ser::$trait for Compound<'_, '_> {
            type Ok = Digest;
            type Error = Error;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
                let position = Digest::default().number(self.count.into());
                self.parts = self.parts.$add(self.push(position, value)?);
                Ok(())
            }

            fn end(self) -> Result<Digest> {
                self.end_array()
            }
        }
    )*};
}

arrays! {
    SerializeSeq::serialize_element => with;
    SerializeTuple::serialize_element => then;
    SerializeTupleStruct::serialize_field => then;
    SerializeTupleVariant::serialize_field => then;
}

macro_rules! structs {
    ($($trait:ident),*) => {$(
        impl ser::$trait for Compound<'_, '_> {
            type Ok = Digest;
            type Error = Error;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, key: &'static str, value: &T) -> Result<()> {
                let noted = self.encoder.summary.outline.len();
                self.encoder.note(self.owner, key, Role::Field);
                let id = self.kind.then(self.encoder.text(key)?);
                let value = self.push(id, value)?;
                if let [field, inside @ ..] = &mut self.encoder.summary.outline[noted..] {
                    field.inside = inside.len();
                }
                self.parts = self.parts.with(id.then(value));
                Ok(())
            }

            /// The type has the field all the same, which tells it from a type that lacks it.
            fn skip_field(&mut self, key: &'static str) -> Result<()> {
                self.encoder.note(self.owner, key, Role::LeftOut);
                self.parts = self.parts.with(self.kind.then(Digest::of(key)).then(Digest::default()));
                Ok(())
            }

            fn end(self) -> Result<Digest> {
                self.end_map()
            }
        }
    )*};
}

structs!(SerializeStruct, SerializeStructVariant);

impl ser::SerializeMap for Compound<'_, '_> {
    type Ok = Digest;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        let (start, mention) = (self.encoder.out.len(), self.encoder.mentions.len());
        let digest = key.serialize(&mut *self.encoder)?;
        if self.encoder.plan.is_outlined {
            let text = rmp::decode::read_str_from_slice(&self.encoder.out[start..]);
            self.encoder.summary.keys.extend(text.map(|(text, _)| text.into()));
        }
        // A collection lends its keys, whereas a field's name is a plain `str`.
        let is_collected = type_name::<T>().starts_with('&');
        let (key, mentions) = (start..self.encoder.out.len(), mention..mention);
        self.key = Entry { key, end: start, mentions, digest, is_collected };
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        let value = self.push(self.key.digest, value)?;
        self.end_entry(value);
        Ok(())
    }

    fn end(self) -> Result<Digest> {
        self.end_map()
    }
}
