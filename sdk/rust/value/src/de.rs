//! The decoder. It also reads what JSON can give only as text: a map's key that is a number or a
//! `bool`, an integer of over 64 bits, and a number that is not finite.

use std::{collections::BTreeSet, iter, str::FromStr};

use rmp::{Marker, decode};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeSeed, Visitor, value::MapDeserializer},
};

use crate::{
    Error, Handle, INT, Kind, MAP, Result, SOME,
    handle::{AsList, LENDS_AS_LIST, WANTS_HANDLE},
    inside,
};

/// Has the tables of handles that came beside an encoded value.
pub trait Receiver {
    /// The handle at `index` of its table, if it is of that kind.
    fn handle(&self, kind: Kind, index: u32) -> Option<Handle>;

    /// A value that is not known to be a handle is about to take `handle`, and may keep it. Returns
    /// the text to give it instead, if any. `may_be_text` is whether the sender had it as text.
    fn lend(&self, handle: Handle, may_be_text: bool) -> Option<String>;

    /// Whether a handle that is not lent as text looks like a list, and not like a map.
    fn lends_as_list(&self) -> bool {
        false
    }

    /// How deeply a value may be nested. Decoding recurses, and the sender chooses the depth.
    fn max_depth(&self) -> u32;
}

/// Decodes the value that `bytes` begin with.
///
/// Serde buffers a tagged enum or a flattened struct before it knows which fields are numbers, so
/// `"inf"` there is first taken for text. The error says which one was wanted as a float, and that
/// one alone is a number in the next try.
pub fn decode<'de, T: Deserialize<'de>>(bytes: &'de [u8], receiver: &dyn Receiver) -> Result<T> {
    let (depth_left, mut floats) = (receiver.max_depth(), BTreeSet::new());
    let addresses = bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len();
    loop {
        let mut decoder =
            Decoder { rest: bytes, receiver, floats: &floats, depth_left, is_key: false };
        let outer = LENDS_AS_LIST.replace(receiver.lends_as_list());
        let decoded = T::deserialize(&mut decoder);
        LENDS_AS_LIST.set(outer);
        match decoded {
            Err(Error { float_as_text: Some(at), .. })
                if addresses.contains(&at) && floats.insert(at) => {}
            decoded => return decoded,
        }
    }
}

struct Decoder<'de, 'a> {
    rest: &'de [u8],
    receiver: &'a dyn Receiver,
    /// The addresses of the texts that stand for floats.
    floats: &'a BTreeSet<usize>,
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
    Text(&'de str),
    /// A handle that was lent as its text.
    Lent(String),
    Bytes(&'de [u8]),
    Some,
    Array(u32),
    Map(u32),
    Handle(Handle),
}

fn malformed<E>(_: E) -> Error {
    Error::new("the value is cut short, or is not MessagePack")
}

fn parse<T: FromStr>(text: &str) -> Result<T> {
    let wanted = std::any::type_name::<T>();
    text.parse().map_err(|_| Error::new(format_args!("expected {wanted}, and got {text:?}")))
}

impl<'de> Decoder<'de, '_> {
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

    fn token(&mut self) -> Result<Token<'de>> {
        let (marker, rest) = (self.marker()?, &mut self.rest);
        match marker {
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
            let text = self.receiver.lend(handle, may_be_text);
            Ok(text.map_or(Token::Handle(handle), Token::Lent))
        } else if self.enter(SOME) {
            Ok(Token::Some)
        } else if self.enter(INT) {
            self.text().map(Token::WideInteger)
        } else {
            self.enter(MAP);
            decode::read_map_len(&mut self.rest).map(Token::Map).map_err(malformed)
        }
    }

    fn nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let too_deep = || Error::new("the value is nested too deeply");
        self.depth_left = self.depth_left.checked_sub(1).ok_or_else(too_deep)?;
        let value = read(self);
        self.depth_left += 1;
        value
    }

    /// Has `visit` read the `count` items of an array or a map, and fails if it leaves any.
    fn items<T>(
        &mut self,
        count: u32,
        visit: impl FnOnce(&mut Items<'_, 'de, '_>) -> Result<T>,
    ) -> Result<T> {
        self.is_key = false;
        self.nested(|decoder| {
            let mut items = Items { decoder, left: count };
            let value = visit(&mut items)?;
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

fn visit_handle<'de, V: Visitor<'de>>(handle: Handle, visitor: V) -> Result<V::Value> {
    visitor.visit_map(MapDeserializer::new(iter::once((handle.kind.id_key(), handle.id))))
}

/// Takes the `f32` that the number's shortest text names, since rounding it twice can give another.
fn narrow(wide: f64) -> Result<f32> {
    let narrow: f32 = parse(&format!("{wide:e}"))?;
    match narrow.is_finite() == wide.is_finite() {
        true => Ok(narrow),
        false => Err(Error::new(format_args!("{wide:e} is too large for an f32"))),
    }
}

/// Each reads its type from text where JSON would have it as text.
macro_rules! from_text {
    ($($method:ident => $visit:ident if $only_in_keys:literal,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            if (self.is_key || !$only_in_keys) && self.is_at_text() {
                return visitor.$visit(parse(self.text()?)?);
            }
            self.deserialize_any(visitor)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de, '_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.token()? {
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
            Token::Text(text) if self.floats.contains(&text.as_ptr().addr()) => {
                visitor.visit_f64(parse(text)?)
            }
            Token::Text(text) => visitor.visit_borrowed_str(text),
            Token::Lent(text) => visitor.visit_string(text),
            Token::Bytes(bytes) => visitor.visit_borrowed_bytes(bytes),
            Token::Some => self.nested(|decoder| visitor.visit_some(decoder)),
            Token::Array(count) => self.items(count, |items| visitor.visit_seq(items)),
            Token::Map(count) => self.items(count, |items| visitor.visit_map(items)),
            Token::Handle(handle) if self.receiver.lends_as_list() => {
                visitor.visit_seq(AsList::new(handle))
            }
            Token::Handle(handle) => visit_handle(handle, visitor),
        }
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
            self.deserialize_any(visitor)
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
        match (name == WANTS_HANDLE).then(|| self.handle()).flatten() {
            Some((handle, _)) => visit_handle(handle, visitor),
            None => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.enter(MAP);
        let has_content = self.marker()? == Marker::FixMap(1);
        self.take(has_content.into())?;
        self.is_key = false;
        self.nested(|decoder| visitor.visit_enum(Variant { decoder, has_content }))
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
            _ => self.deserialize_any(visitor),
        }
    }

    serde::forward_to_deserialize_any! {
        char str string bytes byte_buf unit unit_struct seq tuple tuple_struct map struct
        ignored_any
    }
}

/// The items of an array, or the entries of a map.
struct Items<'d, 'de, 'a> {
    decoder: &'d mut Decoder<'de, 'a>,
    left: u32,
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.decoder.rest.len().min(self.left as usize))
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        self.decoder.is_key = true;
        let key = de::SeqAccess::next_element_seed(self, seed);
        self.decoder.is_key = false;
        key
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(&mut *self.decoder)
    }
}

/// An enum's variant: its name, and perhaps a value after that.
struct Variant<'d, 'de, 'a> {
    decoder: &'d mut Decoder<'de, 'a>,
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

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.content()?.deserialize_any(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        self.content()?.deserialize_any(visitor)
    }
}
