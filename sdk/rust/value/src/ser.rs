//! The encoder.

use rmp::encode;
use serde::{Serialize, ser};

use crate::{Error, Handle, INT, Kind, MAP, Result, SOME, after_key, inside};

const NIL: u8 = 0xc0;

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
}

/// Encodes `value`.
pub fn encode(value: &impl Serialize, sender: &dyn Sender) -> Result<Vec<u8>> {
    let mut encoder = Encoder { out: Vec::new(), sender };
    value.serialize(&mut encoder)?;
    Ok(encoder.out)
}

struct Encoder<'a> {
    out: Vec<u8>,
    sender: &'a dyn Sender,
}

/// Encodes only for the sake of sorting, and so must not enter a handle in any table.
/// With no sender, all handles look alike.
struct Unsent<'a>(Option<&'a dyn Sender>);

impl Sender for Unsent<'_> {
    fn index(&self, handle: Handle) -> Option<u32> {
        self.rank(handle)
    }

    fn rank(&self, handle: Handle) -> Option<u32> {
        self.0.map_or(Some(0), |sender| sender.rank(handle))
    }

    fn index_of_text(&self, _: &str) -> Option<(Kind, u32)> {
        None
    }
}

/// Whether `I` is a hash map or a hash set. Their order differs from task to task, so equal ones
/// would not encode equally, nor be reused. Any other order may mean something, as an `IndexMap`'s
/// does, and Serde tells them apart by nothing but the type.
fn is_unordered<I>() -> bool {
    let path = std::any::type_name::<I>().split('<').next().unwrap_or_default();
    let is_known = ["&std::collections::", "&hashbrown::"].iter().any(|it| path.starts_with(it));
    is_known && (path.ends_with("::HashMap") || path.ends_with("::HashSet"))
}

fn sorted<T, K: Serialize>(
    items: impl IntoIterator<Item = T>,
    key: fn(&T) -> &K,
    sender: &dyn Sender,
) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    // A key that cannot be encoded fails again, when it is encoded in earnest.
    let encoded = |item: &T, sender| encode(key(item), &Unsent(sender)).ok();
    // Ranking a handle makes a task depend on all of it, so that is only for keys that need it.
    let needs_ranks = has_equals(&mut items.iter().map(|item| encoded(item, None)));
    items.sort_by_cached_key(|item| encoded(item, needs_ranks.then_some(sender)));
    items
}

fn has_equals(mut keys: &mut dyn Iterator<Item = Option<Vec<u8>>>) -> bool {
    let mut seen = std::collections::BTreeSet::new();
    (&mut keys).any(|key| !seen.insert(key))
}

/// Writing to memory cannot fail, so its errors need no detail.
fn written<T, E>(result: std::result::Result<T, E>) -> Result<()> {
    result.map(drop).map_err(|_| Error::new("cannot write the value"))
}

impl<'a> Encoder<'a> {
    fn text(&mut self, text: &str) -> Result<()> {
        written(encode::write_str(&mut self.out, text))
    }

    /// Makes all from `start` the value of a map whose only key is the reserved `key`.
    fn wrap(&mut self, start: usize, key: &str) {
        self.out
            .splice(start..start, [0x81, 0xa0 | key.len() as u8].into_iter().chain(key.bytes()));
    }

    fn handle(&mut self, kind: Kind, index: u32, may_be_text: bool) -> Result<()> {
        self.wrap(self.out.len(), kind.index_key());
        match may_be_text {
            true => written(encode::write_u64(&mut self.out, index.into())),
            false => written(encode::write_uint(&mut self.out, index.into())),
        }
    }

    fn wide_integer(&mut self, digits: &str) -> Result<()> {
        self.wrap(self.out.len(), INT);
        self.text(digits)
    }

    /// Puts the header in front of the `count` entries that begin at `start`.
    fn end_map(&mut self, start: usize, count: u32) -> Result<()> {
        let only_entry = if count == 1 { &self.out[start..] } else { &[] };
        if let Some((kind, index)) = self.index_of_entry(only_entry) {
            self.out.truncate(start);
            return self.handle(kind, index, false);
        }
        let mut reserved = Kind::ALL.map(Kind::index_key).into_iter().chain([SOME, INT, MAP]);
        let is_reserved = reserved.any(|key| after_key(only_entry, key).is_some());
        let mut header = Vec::new();
        written(encode::write_map_len(&mut header, count))?;
        self.out.splice(start..start, header);
        if is_reserved {
            self.wrap(start, MAP);
        }
        Ok(())
    }

    /// The kind and index of the handle, if `entry` is how one of the sender's looks to Serde.
    fn index_of_entry(&self, entry: &[u8]) -> Option<(Kind, u32)> {
        Kind::ALL.into_iter().find_map(|kind| {
            let id = rmp::decode::read_int(&mut after_key(entry, kind.id_key())?).ok()?;
            Some((kind, self.sender.index(Handle { kind, id })?))
        })
    }

    fn begin(&mut self, variant: Option<&str>) -> Result<Compound<'_, 'a>> {
        let variant_start = variant.map(|_| self.out.len());
        variant.map(|name| self.text(name)).transpose()?;
        let start = self.out.len();
        Ok(Compound {
            start,
            count: 0,
            variant_start,
            key_start: start,
            has_handle: false,
            encoder: self,
        })
    }
}

/// An array or a map. Its header is written last, since Serde may not know its length.
struct Compound<'e, 'a> {
    encoder: &'e mut Encoder<'a>,
    start: usize,
    count: u32,
    /// Where the name of the variant that it is the content of begins.
    variant_start: Option<usize>,
    /// Where a map's latest key begins.
    key_start: usize,
    /// Whether some entry of a map is how a handle looks to Serde.
    has_handle: bool,
}

impl Compound<'_, '_> {
    fn push<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.count += 1;
        value.serialize(&mut *self.encoder)
    }

    fn end_array(self) -> Result<()> {
        let mut header = Vec::new();
        written(encode::write_array_len(&mut header, self.count))?;
        self.encoder.out.splice(self.start..self.start, header);
        self.end_variant()
    }

    fn end_map(self) -> Result<()> {
        // The reader would take the sender's id for one of its own.
        if self.has_handle && self.count > 1 {
            return Err(Error::new(
                "a handle cannot be flattened, or be all of a variant of an enum with only a `tag`; \
                 put it in a named field",
            ));
        }
        self.encoder.end_map(self.start, self.count)?;
        self.end_variant()
    }

    fn end_variant(self) -> Result<()> {
        self.variant_start.map_or(Ok(()), |start| self.encoder.end_map(start, 1))
    }
}

macro_rules! scalars {
    ($($method:ident($type:ty) => $write:ident,)*) => {$(
        fn $method(self, value: $type) -> Result<()> {
            written(encode::$write(&mut self.out, value.into()))
        }
    )*};
}

impl<'e, 'a> ser::Serializer for &'e mut Encoder<'a> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Compound<'e, 'a>;
    type SerializeTuple = Compound<'e, 'a>;
    type SerializeTupleStruct = Compound<'e, 'a>;
    type SerializeTupleVariant = Compound<'e, 'a>;
    type SerializeMap = Compound<'e, 'a>;
    type SerializeStruct = Compound<'e, 'a>;
    type SerializeStructVariant = Compound<'e, 'a>;

    scalars! {
        serialize_bool(bool) => write_bool,
        serialize_i8(i8) => write_sint,
        serialize_i16(i16) => write_sint,
        serialize_i32(i32) => write_sint,
        serialize_i64(i64) => write_sint,
        serialize_u8(u8) => write_uint,
        serialize_u16(u16) => write_uint,
        serialize_u32(u32) => write_uint,
        serialize_u64(u64) => write_uint,
        serialize_f32(f32) => write_f32,
        serialize_f64(f64) => write_f64,
        serialize_bytes(&[u8]) => write_bin,
    }

    fn serialize_i128(self, value: i128) -> Result<()> {
        match (u128::try_from(value), i64::try_from(value)) {
            (Ok(positive), _) => self.serialize_u128(positive),
            (_, Ok(narrow)) => self.serialize_i64(narrow),
            _ => self.wide_integer(&value.to_string()),
        }
    }

    fn serialize_u128(self, value: u128) -> Result<()> {
        match u64::try_from(value) {
            Ok(narrow) => self.serialize_u64(narrow),
            Err(_) => self.wide_integer(&value.to_string()),
        }
    }

    fn serialize_char(self, value: char) -> Result<()> {
        self.text(value.encode_utf8(&mut [0; 4]))
    }

    fn serialize_str(self, text: &str) -> Result<()> {
        match self.sender.index_of_text(text) {
            Some((kind, index)) => self.handle(kind, index, !self.sender.is_text_a_handle()),
            None => self.text(text),
        }
    }

    fn serialize_none(self) -> Result<()> {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        let start = self.out.len();
        value.serialize(&mut *self)?;
        if self.out[start..] == [NIL] || inside(&self.out[start..], SOME).is_some() {
            self.wrap(start, SOME);
        }
        Ok(())
    }

    fn serialize_unit(self) -> Result<()> {
        self.out.push(NIL);
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Result<()> {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Result<()> {
        self.text(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<()> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Result<()> {
        let mut content = self.begin(Some(variant))?;
        content.push(value)?;
        content.end_variant()
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Compound<'e, 'a>> {
        self.begin(None)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<()> {
        let sender = self.sender;
        let mut array = self.begin(None)?;
        let push = |item| array.push(&item);
        match is_unordered::<I>() {
            true => sorted(items, |item| item, sender).into_iter().try_for_each(push)?,
            false => items.into_iter().try_for_each(push)?,
        }
        array.end_array()
    }

    fn serialize_tuple(self, _: usize) -> Result<Compound<'e, 'a>> {
        self.begin(None)
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Compound<'e, 'a>> {
        self.begin(None)
    }

    fn serialize_tuple_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        _: usize,
    ) -> Result<Compound<'e, 'a>> {
        self.begin(Some(variant))
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Compound<'e, 'a>> {
        self.begin(None)
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<()> {
        let sender = self.sender;
        let mut map = self.begin(None)?;
        let push = |(key, value)| ser::SerializeMap::serialize_entry(&mut map, &key, &value);
        match is_unordered::<I>() {
            true => sorted(entries, |entry| &entry.0, sender).into_iter().try_for_each(push)?,
            false => entries.into_iter().try_for_each(push)?,
        }
        map.end_map()
    }

    fn serialize_struct(self, _: &str, _: usize) -> Result<Compound<'e, 'a>> {
        self.begin(None)
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        _: usize,
    ) -> Result<Compound<'e, 'a>> {
        self.begin(Some(variant))
    }
}

macro_rules! arrays {
    ($($trait:ident::$method:ident),*) => {$(
        impl ser::$trait for Compound<'_, '_> {
            type Ok = ();
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
                self.push(value)
            }

            fn end(self) -> Result<()> {
                self.end_array()
            }
        }
    )*};
}

arrays!(
    SerializeSeq::serialize_element,
    SerializeTuple::serialize_element,
    SerializeTupleStruct::serialize_field,
    SerializeTupleVariant::serialize_field
);

macro_rules! structs {
    ($($trait:ident),*) => {$(
        impl ser::$trait for Compound<'_, '_> {
            type Ok = ();
            type Error = Error;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, key: &str, value: &T) -> Result<()> {
                self.encoder.text(key)?;
                self.push(value)
            }

            fn end(self) -> Result<()> {
                self.end_map()
            }
        }
    )*};
}

structs!(SerializeStruct, SerializeStructVariant);

impl ser::SerializeMap for Compound<'_, '_> {
    type Ok = ();
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.key_start = self.encoder.out.len();
        key.serialize(&mut *self.encoder)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.push(value)?;
        let entry = &self.encoder.out[self.key_start..];
        self.has_handle |= self.encoder.index_of_entry(entry).is_some();
        Ok(())
    }

    fn end(self) -> Result<()> {
        self.end_map()
    }
}
