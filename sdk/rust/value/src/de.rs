//! The decoder. It also reads what JSON can give only as text: a map's key that is a number or a
//! `bool`, an integer of over 64 bits, and a number that is not finite.

use std::{collections::BTreeSet, mem, str::FromStr};

use rmp::{Marker, decode};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeSeed, Unexpected, Visitor, value::BorrowedBytesDeserializer},
};

use crate::{
    Error, Handle, INT, Kind, MAP, Result, SOME,
    floats::{self, Fragile, Probe, narrow},
    handle::{TYPED_HANDLE, Wrapped},
    inside,
    outline::{Owner, ReadStruct},
    summary::{Digest, NonFinite},
};

/// The items of a longer array, and the entries of a larger map, are taken to be of one type.
const MAX_TUPLE_LEN: u32 = 8;
const MAX_STRUCT_LEN: u32 = 32;
/// These bytes are not text, and no type that reads bytes will have been given the same.
const SPOILED: &[u8] = b"\xff\0kiln: a value that was not sent";

/// How a handle is shown to a type that is not known to be a handle.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Form {
    /// As a handle.
    Handle,
    /// As its text. The sender had it so.
    #[default]
    Text,
    /// As text that looks like its own, for a value that will be thrown away.
    StandIn,
}

/// Has the tables of handles that came beside an encoded value.
pub trait Receiver {
    /// The handle at `index` of its table, if it is of that kind.
    fn handle(&self, kind: Kind, index: u32) -> Option<Handle>;

    /// A value that is not known to be a handle is about to take `handle`, and may keep it. Returns
    /// the text to give it instead, if any.
    fn lend(&self, handle: Handle, form: Form) -> Option<String>;

    /// How deeply a value may be nested. Decoding recurses, and the sender chooses the depth.
    fn max_depth(&self) -> u32;
}

/// Decodes a result, unless its sender has warned that it would change, or a number would become infinite.
pub fn decode<'de, T: Deserialize<'de>>(bytes: &'de [u8], receiver: &dyn Receiver) -> Result<T> {
    let reading = Reading::default();
    let mut decoder = Decoder::new(bytes, receiver, &reading);
    let value = T::deserialize(&mut decoder)?;
    if decoder.is_at_text() {
        return Err(Error::new(decoder.text()?));
    }
    if decoder.doubts.fragile.iter().any(|it| floats::overflows(it.number)) {
        let too_large = floats::bound_for_f32(&reading, &floats::overflows, &mut |reading| {
            let mut decoder = Decoder::new(bytes, receiver, reading);
            drop(T::deserialize(&mut decoder));
            decoder.doubts
        });
        too_large.iter().try_for_each(|(it, _)| Err(floats::too_large(it.number)))?;
    }
    Ok(value)
}

/// Decodes the value that `bytes` begin with, for a type that shows the encoding as it is.
pub fn decode_to_print<'de, T: Deserialize<'de>>(
    bytes: &'de [u8],
    receiver: &dyn Receiver,
) -> Result<T> {
    T::deserialize(&mut Decoder::new(bytes, receiver, &Reading::default()))
}

/// What to give a type that does not say what it wants, where JSON leaves a doubt.
#[derive(Clone, Default)]
pub(crate) struct Reading {
    /// The form of the handles that the sender had as text.
    pub(crate) handles: Form,
    /// The places where `"inf"` and the like are text, and not floats. With `None`, all are.
    pub(crate) texts: Option<BTreeSet<Digest>>,
    /// The position of the number in whose place a [`Probe`] is given.
    pub(crate) probe: Option<usize>,
    /// The positions of the numbers that are given as `f32`s.
    pub(crate) narrowed: BTreeSet<usize>,
    /// Whether the text that a map begins with, which may be a tag, is part of the paths into it.
    pub(crate) heeds_tags: bool,
    /// Whether the decoder notes what each struct is given.
    pub(crate) notes_structs: bool,
    /// The key whose values are replaced by one that no type takes, to see whether anything reads them.
    pub(crate) spoiled: Option<Vec<u8>>,
}

/// The doubts that a reading met, and how much it gave of what they are about.
#[derive(Default)]
pub(crate) struct Doubts {
    /// The paths to `"inf"` and the like. The items of one collection share a path.
    pub(crate) places: BTreeSet<Digest>,
    pub(crate) fragile: Vec<Fragile>,
    pub(crate) has_text_handles: bool,
    /// Whether a type has passed over a value, as a struct does with a field that it does not know.
    pub(crate) has_ignored: bool,
    pub(crate) handles: usize,
    pub(crate) non_finite: NonFinite,
}

impl Doubts {
    pub(crate) fn is_any(&self) -> bool {
        !self.places.is_empty() || !self.fragile.is_empty() || self.has_text_handles
    }
}

pub(crate) struct Decoder<'de, 'a> {
    rest: &'de [u8],
    receiver: &'a dyn Receiver,
    reading: &'a Reading,
    pub(crate) doubts: Doubts,
    /// Whether a type took whatever was next, as one with `tag`, `untagged` or `flatten` does.
    pub(crate) has_serde_chosen: bool,
    /// Whether a tuple was given fewer fields than it has.
    pub(crate) has_short_tuple: bool,
    /// What each struct was given, if the reading asks for that.
    pub(crate) structs: BTreeSet<ReadStruct<'de>>,
    /// The keys of each map whose values Serde may have buffered, on the same request.
    pub(crate) buffered: BTreeSet<Vec<&'de [u8]>>,
    /// How much was left to read at the start of the last value that a type took whatever it was.
    untyped_start: Option<usize>,
    /// The keys so far of the map that is being read, on the same request.
    keys: Vec<&'de [u8]>,
    /// Those of the map that was read last.
    last_keys: Vec<&'de [u8]>,
    /// The path to the next value.
    place: Digest,
    depth_left: u32,
    /// Whether the next value is a map's key.
    is_key: bool,
}

/// The next value, or its start if it has parts.
enum Token<'de> {
    Nil,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    WideInteger(&'de str),
    F32(f32),
    F64(f64),
    Probe,
    Text(&'de str),
    Bytes(&'de [u8]),
    Some,
    Array(u32),
    Map(u32),
    /// A handle, and whether the sender had it as text.
    Handle(Handle, bool),
}

fn malformed<E>(_: E) -> Error {
    Error::new("the value is cut short, or is not MessagePack")
}

fn parse<T: FromStr>(text: &str) -> Result<T> {
    let wanted = std::any::type_name::<T>();
    text.parse().map_err(|_| Error::new(format_args!("expected {wanted}, and got {text:?}")))
}

impl<'de, 'a> Decoder<'de, 'a> {
    pub(crate) fn new(bytes: &'de [u8], receiver: &'a dyn Receiver, reading: &'a Reading) -> Self {
        Self {
            rest: bytes,
            receiver,
            reading,
            doubts: Doubts::default(),
            has_serde_chosen: false,
            has_short_tuple: false,
            structs: BTreeSet::new(),
            buffered: BTreeSet::new(),
            untyped_start: None,
            keys: Vec::new(),
            last_keys: Vec::new(),
            place: Digest::default(),
            depth_left: receiver.max_depth(),
            is_key: false,
        }
    }

    fn marker(&self) -> Result<Marker> {
        self.rest.first().copied().map(Marker::from_u8).ok_or_else(|| malformed(()))
    }

    fn take(&mut self, len_bytes: u32) -> Result<&'de [u8]> {
        self.rest.split_off(..len_bytes as usize).ok_or_else(|| malformed(()))
    }

    fn text(&mut self) -> Result<&'de str> {
        let len_bytes = decode::read_str_len(&mut self.rest).map_err(malformed)?;
        str::from_utf8(self.take(len_bytes)?).map_err(|_| Error::new("a string is not UTF-8"))
    }

    fn is_at_text(&self) -> bool {
        decode::read_str_len(&mut { self.rest }).is_ok()
    }

    /// The text that is next, or nothing if something else is.
    fn peek_text(&self) -> &'de [u8] {
        decode::read_str_from_slice(self.rest).map_or(&[], |(text, _)| text.as_bytes())
    }

    /// Passes the start of a map whose only key is the reserved `key`, if one is next.
    fn enter(&mut self, key: &str) -> bool {
        inside(self.rest, key).map(|rest| self.rest = rest).is_some()
    }

    /// Reads a handle if one is next, and whether the sender had it as text.
    fn handle(&mut self) -> Option<(Handle, bool)> {
        Kind::ALL.into_iter().find_map(|kind| {
            let mut rest = inside(self.rest, kind.index_key())?;
            let may_be_text = rest.first() == Some(&Marker::U64.to_u8());
            let handle = self.receiver.handle(kind, decode::read_int(&mut rest).ok()?)?;
            self.rest = rest;
            Some((handle, may_be_text))
        })
    }

    #[inline(always)]
    fn token(&mut self) -> Result<Token<'de>> {
        let (marker, rest) = (self.marker()?, &mut self.rest);
        match marker {
            Marker::FixPos(small) => self.take(1).map(|_| Token::Unsigned(small.into())),
            Marker::Null => decode::read_nil(rest).map(|()| Token::Nil).map_err(malformed),
            Marker::True | Marker::False => {
                decode::read_bool(rest).map(Token::Bool).map_err(malformed)
            }
            Marker::F32 => decode::read_f32(rest).map(Token::F32).map_err(malformed),
            Marker::F64 => decode::read_f64(rest).map(Token::F64).map_err(malformed),
            Marker::FixStr(_) | Marker::Str8 | Marker::Str16 | Marker::Str32 => {
                self.text().map(Token::Text)
            }
            Marker::Bin8 | Marker::Bin16 | Marker::Bin32 => {
                let len_bytes = decode::read_bin_len(rest).map_err(malformed)?;
                self.take(len_bytes).map(Token::Bytes)
            }
            Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => {
                decode::read_array_len(rest).map(Token::Array).map_err(malformed)
            }
            Marker::FixMap(_) | Marker::Map16 | Marker::Map32 => self.map_token(),
            _ => {
                let number: i128 = decode::read_int(rest).map_err(malformed)?;
                Ok(number.try_into().map_or(Token::Signed(number as i64), Token::Unsigned))
            }
        }
    }

    fn map_token(&mut self) -> Result<Token<'de>> {
        if let Some((handle, may_be_text)) = self.handle() {
            Ok(Token::Handle(handle, may_be_text))
        } else if self.enter(SOME) {
            Ok(Token::Some)
        } else if self.enter(INT) {
            self.text().map(Token::WideInteger)
        } else {
            self.enter(MAP);
            decode::read_map_len(&mut self.rest).map(Token::Map).map_err(malformed)
        }
    }

    /// The next token as the reading has it. It notes any doubt. `is_typed` is whether the reader has said
    /// what it wants.
    fn settled(&mut self, is_typed: bool) -> Result<Token<'de>> {
        let token = self.token()?;
        let Self { doubts, reading, .. } = self;
        match token {
            Token::Text(text) if let Some(float) = NonFinite::named(text) => {
                if !is_typed && !self.is_key {
                    doubts.places.insert(self.place);
                    if reading.texts.as_ref().is_some_and(|it| !it.contains(&self.place)) {
                        doubts.non_finite.floats += 1;
                        return Ok(Token::F64(float));
                    }
                }
                doubts.non_finite.texts += 1;
            }
            Token::F64(number) if !is_typed && floats::is_fragile(number) => {
                let position = self.rest.len();
                doubts.fragile.push(Fragile { number, position, place: self.place });
                if reading.probe == Some(position) {
                    return Ok(Token::Probe);
                } else if reading.narrowed.contains(&position) {
                    return narrow(number).map(Token::F32);
                }
            }
            Token::Handle(_, may_be_text) if !is_typed => {
                doubts.handles += 1;
                doubts.has_text_handles |= may_be_text;
            }
            _ => {}
        }
        Ok(token)
    }

    fn visit<V: Visitor<'de>>(&mut self, is_typed: bool, visitor: V) -> Result<V::Value> {
        match self.settled(is_typed)? {
            Token::Nil => visitor.visit_unit(),
            Token::Bool(truth) => visitor.visit_bool(truth),
            // Serde takes a `u64` that it has buffered for the index of a variant, but refuses a `u32`.
            // A key of a flattened map must get past that very check.
            Token::Unsigned(number) => match u32::try_from(number) {
                Ok(small) if !self.is_key => visitor.visit_u32(small),
                _ => visitor.visit_u64(number),
            },
            Token::Signed(number) => visitor.visit_i64(number),
            Token::WideInteger(digits) if digits.starts_with('-') => {
                visitor.visit_i128(parse(digits)?)
            }
            Token::WideInteger(digits) => visitor.visit_u128(parse(digits)?),
            Token::F32(number) => visitor.visit_f32(number),
            Token::F64(number) => visitor.visit_f64(number),
            Token::Probe => Probe::WHOLE.deserialize_any(visitor),
            Token::Text(text) => visitor.visit_borrowed_str(text),
            Token::Bytes(bytes) => visitor.visit_borrowed_bytes(bytes),
            Token::Some => self.nested(|decoder| visitor.visit_some(decoder)),
            Token::Array(count) => self.items(count, |items| visitor.visit_seq(items)),
            Token::Map(count) => self.items(count, |items| visitor.visit_map(items)),
            Token::Handle(handle, may_be_text) => match self.lend(handle, may_be_text, is_typed) {
                Some(text) => visitor.visit_string(text),
                None if is_typed => Err(not_a_handle(&visitor)),
                None => Wrapped::fully(handle).deserialize_any(visitor),
            },
        }
    }

    fn lend(&self, handle: Handle, may_be_text: bool, is_typed: bool) -> Option<String> {
        let as_text = if is_typed { Form::Text } else { self.reading.handles };
        self.receiver.lend(handle, if may_be_text { as_text } else { Form::Handle })
    }

    /// Passes a value without asking for the text of any handle in it.
    fn skip(&mut self) -> Result<()> {
        let mut left = 1u64;
        while left > 0 {
            left = left - 1
                + match self.token()? {
                    Token::Some => 1,
                    Token::Array(count) => count.into(),
                    Token::Map(count) => 2 * u64::from(count),
                    _ => 0,
                };
        }
        Ok(())
    }

    fn nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let too_deep = || Error::new("the value is nested too deeply");
        self.depth_left = self.depth_left.checked_sub(1).ok_or_else(too_deep)?;
        let value = read(self);
        self.depth_left += 1;
        value
    }

    fn read_struct<V: Visitor<'de>>(
        &mut self,
        owner: Owner<'de>,
        reads: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let value = self.visit(true, visitor)?;
        if self.reading.notes_structs {
            self.structs.insert(ReadStruct { owner, reads, given: mem::take(&mut self.last_keys) });
        }
        Ok(value)
    }

    /// Has `visit` read the `count` items of an array or a map, and fails if it leaves any.
    fn items<T>(
        &mut self,
        count: u32,
        visit: impl FnOnce(&mut Items<'_, 'de, '_>) -> Result<T>,
    ) -> Result<T> {
        self.is_key = false;
        self.nested(|decoder| {
            let outer_keys = mem::take(&mut decoder.keys);
            let mut items = Items {
                place: decoder.place.number(0),
                decoder,
                count,
                left: count,
                is_buffered: false,
            };
            let value = visit(&mut items)?;
            items.decoder.last_keys = mem::replace(&mut items.decoder.keys, outer_keys);
            if items.is_buffered && items.decoder.reading.notes_structs {
                items.decoder.buffered.insert(items.decoder.last_keys.clone());
            }
            match items.left {
                0 => Ok(value),
                left => Err(Error::new(format_args!(
                    "expected {} items, and got {count}",
                    count - left
                ))),
            }
        })
    }
}

fn not_a_handle(wanted: &dyn de::Expected) -> Error {
    de::Error::invalid_type(Unexpected::Other("a handle"), wanted)
}

/// Each reads its type from text where JSON would have it as text.
macro_rules! from_text {
    ($($method:ident => $visit:ident if $only_in_keys:literal,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            if (self.is_key || !$only_in_keys) && self.is_at_text() {
                return visitor.$visit(parse(self.text()?)?);
            }
            self.visit(true, visitor)
        }
    )*};
}

/// Each reads whatever is next, for a type that has said what it wants.
macro_rules! typed {
    ($($method:ident($($unused:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $(_: $unused,)* visitor: V) -> Result<V::Value> {
            self.visit(true, visitor)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de, '_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.has_serde_chosen = true;
        let start = self.rest.len();
        let value = self.visit(false, visitor);
        self.untyped_start = Some(start);
        value
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.doubts.has_ignored = true;
        self.skip().and_then(|()| visitor.visit_unit())
    }

    from_text! {
        deserialize_bool => visit_bool if true,
        deserialize_i8 => visit_i8 if true,
        deserialize_i16 => visit_i16 if true,
        deserialize_i32 => visit_i32 if true,
        deserialize_i64 => visit_i64 if true,
        deserialize_u8 => visit_u8 if true,
        deserialize_u16 => visit_u16 if true,
        deserialize_u32 => visit_u32 if true,
        deserialize_u64 => visit_u64 if true,
        deserialize_i128 => visit_i128 if false,
        deserialize_u128 => visit_u128 if false,
        deserialize_f64 => visit_f64 if false,
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.is_at_text() {
            visitor.visit_f32(narrow(parse(self.text()?)?)?)
        } else if self.marker()? == Marker::F64 {
            visitor.visit_f32(narrow(decode::read_f64(&mut self.rest).map_err(malformed)?)?)
        } else {
            self.visit(true, visitor)
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.marker()? == Marker::Null {
            return self.take(1).and_then(|_| visitor.visit_none());
        }
        self.enter(SOME);
        self.nested(|decoder| visitor.visit_some(decoder))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value> {
        match (name == TYPED_HANDLE).then(|| self.handle()).flatten() {
            Some((handle, _)) => {
                self.doubts.handles += 1;
                Wrapped::bare(handle).deserialize_any(visitor)
            }
            None => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value> {
        let given = decode::read_array_len(&mut { self.rest });
        self.has_short_tuple |= given.is_ok_and(|it| (it as usize) < len);
        self.visit(true, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.read_struct(Owner { name, variant: "" }, names, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.enter(MAP);
        let has_content = self.marker()? == Marker::FixMap(1);
        self.take(has_content.into())?;
        let owner = Owner { name, variant: str::from_utf8(self.peek_text()).unwrap_or_default() };
        self.is_key = false;
        self.nested(|decoder| visitor.visit_enum(Variant { decoder, owner, has_content }))
    }

    /// Serde would take a number for the index of a variant, which the encoder never writes. It is
    /// a name, as `2` on a command line is. Only a key of a flattened map can really be a number.
    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let mut rest = self.rest;
        match decode::read_int::<i128, _>(&mut rest) {
            Ok(number) if !self.is_key => {
                self.rest = rest;
                visitor.visit_string(number.to_string())
            }
            _ => self.visit(true, visitor),
        }
    }

    typed! {
        deserialize_char() deserialize_str() deserialize_string() deserialize_bytes()
        deserialize_byte_buf() deserialize_unit() deserialize_unit_struct(&str) deserialize_seq()
        deserialize_tuple(usize) deserialize_map()
    }
}

/// The items of an array, or the entries of a map.
struct Items<'d, 'de, 'a> {
    decoder: &'d mut Decoder<'de, 'a>,
    /// The path to the array or map.
    place: Digest,
    count: u32,
    left: u32,
    /// Whether it is a map, of which some value was read by a type that took whatever it was.
    is_buffered: bool,
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.decoder.place =
            if self.count <= MAX_TUPLE_LEN { self.place.number(left.into()) } else { self.place };
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.decoder.rest.len().min(self.left as usize))
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        let before = self.decoder.rest;
        if self.decoder.reading.notes_structs && self.left > 0 {
            self.decoder.keys.push(self.decoder.peek_text());
        }
        self.decoder.is_key = true;
        let key = de::SeqAccess::next_element_seed(self, seed);
        self.decoder.is_key = false;
        let name = &before[..before.len() - self.decoder.rest.len()];
        self.decoder.place =
            self.place.bytes(if self.count <= MAX_STRUCT_LEN { name } else { &[] });
        key
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        if self.decoder.reading.heeds_tags && self.left + 1 == self.count {
            self.place = self.place.bytes(self.decoder.peek_text());
        }
        let spoiled = self.decoder.reading.spoiled.as_deref();
        if spoiled.is_some() && spoiled == self.decoder.keys.last().copied() {
            self.decoder.skip()?;
            return seed.deserialize(BorrowedBytesDeserializer::new(SPOILED));
        }
        let start = self.decoder.rest.len();
        let value = seed.deserialize(&mut *self.decoder);
        self.is_buffered |= self.decoder.untyped_start == Some(start);
        value
    }
}

/// An enum's variant: its name, and perhaps a value after that.
struct Variant<'d, 'de, 'a> {
    decoder: &'d mut Decoder<'de, 'a>,
    owner: Owner<'de>,
    has_content: bool,
}

impl<'d, 'de, 'a> Variant<'d, 'de, 'a> {
    fn content(self) -> Result<&'d mut Decoder<'de, 'a>> {
        let missing = || Error::new("expected a variant with its fields, and got only its name");
        self.has_content.then_some(self.decoder).ok_or_else(missing)
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        Ok((seed.deserialize(&mut *self.decoder)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        if self.has_content { <()>::deserialize(self.decoder) } else { Ok(()) }
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self.content()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value> {
        self.content()?.deserialize_tuple_struct("", len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let owner = self.owner;
        self.content()?.read_struct(owner, names, visitor)
    }
}
