//! Arguments and results as JSON, for callers that do not know their types. A handle is a string,
//! and so is a number that JSON cannot hold.

use std::{cell::RefCell, collections::BTreeSet, fmt};

use kiln_sdk_value::{Kind, Sender};
use kiln_types::{Handle, Object, ObjectKind, Param, Payload};
use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, SeqAccess, Visitor},
};
use serde_json::{Map, Value};

use crate::{
    Error,
    value::{decode_by, intern, kind_of},
};

const NOT_FINITE: [&str; 3] = ["inf", "-inf", "NaN"];

/// Encodes one value for each of `params`, after checking those whose shapes are well known.
pub fn encode_args(params: &[Param], args: &[Value]) -> Result<Payload, Error> {
    if params.len() != args.len() {
        let params: Vec<_> = params.iter().map(Param::to_string).collect();
        let params = params.join(", ");
        let given = args.len();
        return Err(Error::BadArguments(format!("it takes ({params}), and {given} were given")));
    }
    let bad = |error: &dyn fmt::Display| Error::BadArguments(error.to_string());
    let (objects, mut value) = (RefCell::default(), Vec::new());
    rmp::encode::write_array_len(&mut value, args.len() as u32).map_err(|error| bad(&error))?;
    for (Param { name, shape }, arg) in params.iter().zip(args) {
        if !fits(shape, arg) {
            return Err(Error::BadArguments(format!(
                "`{name}` must be a {shape}, and {arg} is not"
            )));
        }
        let sender = Argument { objects: &objects, shape: innermost(shape) };
        value.extend(kiln_sdk_value::encode(arg, &sender).map_err(|error| bad(&error))?);
    }
    Ok(Payload { value: value.into(), objects: objects.into_inner(), tasks: Vec::new() })
}

/// Decodes any result. Byte strings become arrays of numbers, and map keys become strings.
pub fn decode(payload: &Payload) -> Result<Value, Error> {
    decode_by(payload, |bytes, receiver| kiln_sdk_value::decode_to_print(bytes, receiver))
        .map(|Printed(value)| value)
}

/// Splits `std::vec::Vec<u8>` into `Vec` and `u8`.
pub fn split_shape(shape: &str) -> (&str, &str) {
    let (outer, inner) = shape.split_once('<').unwrap_or((shape, ""));
    let inner = inner.trim();
    (outer.rsplit("::").next().unwrap_or(outer).trim(), inner.strip_suffix('>').unwrap_or(inner))
}

/// Whether an argument of type `shape` is the text that was given, whatever that looks like.
pub fn is_text(shape: &str) -> bool {
    matches!(split_shape(shape).0, "String" | "PathBuf" | "char")
}

fn innermost(shape: &str) -> &str {
    match split_shape(shape) {
        ("Vec" | "Option", inner) => innermost(inner),
        _ => shape,
    }
}

/// Sends one argument, whose strings may be handles.
struct Argument<'a> {
    objects: &'a RefCell<Vec<Object>>,
    /// Its type, without any `Vec` or `Option` around it.
    shape: &'a str,
}

impl Sender for Argument<'_> {
    fn index(&self, _: kiln_sdk_value::Handle) -> Option<u32> {
        None
    }

    fn index_of_text(&self, text: &str) -> Option<(Kind, u32)> {
        let is_exact = |handle: &Handle| self.is_text_a_handle() || handle.to_string() == text;
        let handle = text.parse().ok().filter(|it| !is_text(self.shape) && is_exact(it))?;
        Some((kind_of(handle), intern(&mut self.objects.borrow_mut(), &handle.into()) as u32))
    }

    fn is_text_a_handle(&self) -> bool {
        matches!(split_shape(self.shape), ("Blob" | "Tree", ""))
    }
}

/// Whether `value` has the type `shape`. An unknown type is accepted, and left for the guest to
/// check.
fn fits(shape: &str, value: &Value) -> bool {
    let is_handle = |kind| handle_in(value).is_some_and(|handle| handle.kind == kind);
    let is_unsigned = |max: u64| value.as_u64().is_some_and(|number| number <= max);
    let is_signed = |max: i64| value.as_i64().is_some_and(|n| (-max - 1..=max).contains(&n));
    match split_shape(shape) {
        ("Blob", "") => is_handle(ObjectKind::Blob),
        ("Tree", "") => is_handle(ObjectKind::Tree),
        ("String", _) => value.is_string(),
        ("bool", _) => value.is_boolean(),
        ("f32" | "f64", _) if NOT_FINITE.iter().any(|text| value == text) => true,
        ("f32", _) => value.as_f64().is_some_and(|number| (number as f32).is_finite()),
        ("f64", _) => value.is_number(),
        ("u128", _) => {
            value.is_u64() || value.as_str().is_some_and(|it| it.parse::<u128>().is_ok())
        }
        ("i128", _) => {
            let is_digits = value.as_str().is_some_and(|it| it.parse::<i128>().is_ok());
            value.is_u64() || value.is_i64() || is_digits
        }
        ("u8", _) => is_unsigned(u8::MAX.into()),
        ("u16", _) => is_unsigned(u16::MAX.into()),
        ("u32" | "usize", _) => is_unsigned(u32::MAX.into()),
        ("u64", _) => is_unsigned(u64::MAX),
        ("i8", _) => is_signed(i8::MAX.into()),
        ("i16", _) => is_signed(i16::MAX.into()),
        ("i32" | "isize", _) => is_signed(i32::MAX.into()),
        ("i64", _) => is_signed(i64::MAX),
        // These two are Python's.
        ("int", "") => value.is_i64() || value.is_u64() || value.is_boolean(),
        ("float", "") => value.is_number() || value.is_boolean(),
        ("Option", inner) => value.is_null() || fits(inner, value),
        ("Vec", inner) => {
            value.as_array().is_some_and(|all| all.iter().all(|one| fits(inner, one)))
        }
        _ => true,
    }
}

fn handle_in(value: &Value) -> Option<Handle> {
    value.as_str()?.parse().ok()
}

/// Any value, as the JSON that would be read back as it.
struct Printed(Value);

impl<'de> Deserialize<'de> for Printed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Printer).map(Self)
    }
}

struct Printer;

macro_rules! printed_as {
    ($($method:ident($value:ident: $type:ty) => $json:expr,)*) => {$(
        fn $method<E>(self, $value: $type) -> Result<Value, E> {
            Ok($json.into())
        }
    )*};
}

impl<'de> Visitor<'de> for Printer {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("any value")
    }

    printed_as! {
        visit_bool(truth: bool) => truth,
        visit_i64(number: i64) => number,
        visit_u64(number: u64) => number,
        visit_i128(number: i128) => number.to_string(),
        visit_u128(number: u128) => number.to_string(),
        // Widening it would add digits that it never had.
        visit_f32(number: f32) => float(number.to_string().parse().unwrap_or(f64::NAN)),
        visit_f64(number: f64) => float(number),
        visit_str(text: &str) => text,
        visit_bytes(bytes: &[u8]) => bytes,
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_some<D: Deserializer<'de>>(self, inner: D) -> Result<Value, D::Error> {
        inner.deserialize_any(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let mut all = Vec::new();
        while let Some(Printed(item)) = items.next_element()? {
            all.push(item);
        }
        Ok(all.into())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        let (mut texts, mut pairs) = (Vec::new(), Vec::new());
        while let Some((Printed(key), Printed(value))) = entries.next_entry()? {
            texts.push(key_text(key.clone()).map_err(serde::de::Error::custom)?);
            pairs.push([key, value]);
        }
        // Keys such as `None` and `Some("null")` print alike, and one entry would hide the other.
        if BTreeSet::from_iter(&texts).len() < texts.len() {
            return Ok(pairs.into_iter().map(Vec::from).collect());
        }
        Ok(Map::from_iter(texts.into_iter().zip(pairs.into_iter().map(|[_, it]| it))).into())
    }
}

fn float(number: f64) -> Value {
    if number.is_finite() { number.into() } else { number.to_string().into() }
}

/// A key that is a map is quoted again at each level, which doubles its length. So that is bounded.
fn key_text(key: Value) -> Result<String, &'static str> {
    let Value::String(text) = key else {
        let text = key.to_string();
        let is_bounded = !text.contains(&"\\".repeat(15));
        return is_bounded.then_some(text).ok_or("its maps' keys are nested too deeply to print");
    };
    Ok(text)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn encode(shape: &str, arg: &Value) -> Result<Payload, Error> {
        encode_args(&[Param { name: "x".into(), shape: shape.into() }], std::slice::from_ref(arg))
    }

    #[test]
    fn arguments_are_checked_against_their_shapes_and_survive_the_trip() {
        let blob = Handle { kind: ObjectKind::Blob, len_bytes: 1, hash: [3; 32] }.to_string();
        // Each case ends with how many handles it holds, or `None` if it does not fit.
        for (shape, arg, handles) in [
            ("u8", json!(255), Some(0)),
            ("u8", json!(256), None),
            ("i32", json!(-5), Some(0)),
            ("kiln :: Blob", json!(blob), Some(1)),
            ("Tree", json!(blob), None),
            ("String", json!(blob), Some(0)),
            ("Vec < Option < Blob > >", json!([blob, null, blob]), Some(1)),
            ("Vec<Vec<u32>>", json!([[1], ["two"]]), None),
            ("Flags", json!({ "source": blob, "level": 1.5 }), Some(1)),
        ] {
            let payload = encode(shape, &arg).ok();
            assert_eq!(payload.as_ref().map(|payload| payload.objects.len()), handles, "{shape}");
            if let Some(payload) = payload {
                assert_eq!(decode(&payload).unwrap(), json!([arg]));
            }
        }
    }

    #[test]
    fn a_map_whose_keys_print_alike_loses_no_entry() {
        let value = b"\x82\xc0\x01\xa4null\x02".to_vec().into();
        let printed = decode(&Payload { value, ..Payload::default() }).unwrap();
        assert_eq!(printed, json!([[null, 1], ["null", 2]]));
    }

    #[test]
    fn a_bottomless_result_is_an_error() {
        assert!(
            decode(&Payload { value: vec![0x91; 60_000].into(), ..Payload::default() }).is_err()
        );
    }
}
