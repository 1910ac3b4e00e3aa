//! Arguments and results as JSON, for callers that do not know their types. A handle is a string.

use kiln_types::{Handle, Object, ObjectKind, Param, Payload};
use rmpv::Value as Packed;
use serde_json::{Value, json};

use crate::{Error, value::intern};

/// The deepest nesting that is decoded. A guest chooses how deep its result is, and printing it
/// recurses.
const MAX_DEPTH: usize = 256;

/// Encodes one value for each of `params`, after checking those whose shapes are well known.
pub fn encode_args(params: &[Param], args: &[Value]) -> Result<Payload, Error> {
    if params.len() != args.len() {
        let params: Vec<_> = params.iter().map(Param::to_string).collect();
        let params = params.join(", ");
        let given = args.len();
        return Err(Error::BadArguments(format!("it takes ({params}), and {given} were given")));
    }
    let mut objects = Vec::new();
    let mut values = Vec::new();
    for (Param { name, shape }, arg) in params.iter().zip(args) {
        if !fits(shape, arg) {
            return Err(Error::BadArguments(format!(
                "`{name}` must be a {shape}, and {arg} is not"
            )));
        }
        values.push(if is_text(shape) { arg.clone() } else { index_handles(arg, &mut objects) });
    }
    Ok(Payload { objects, ..crate::encode_args(&values)? })
}

/// Decodes any result. Byte strings become arrays of numbers, and map keys become strings.
pub fn decode(payload: &Payload) -> Result<Value, Error> {
    let packed = rmpv::decode::read_value_with_max_depth(&mut &payload.value[..], MAX_DEPTH);
    Ok(unpack(packed.map_err(|error| Error::BadResult(error.to_string()))?, &payload.objects))
}

/// Splits `std::vec::Vec<u8>` into `Vec` and `u8`.
pub fn split_shape(shape: &str) -> (&str, &str) {
    let (outer, inner) = shape.split_once('<').unwrap_or((shape, ""));
    let inner = inner.trim();
    (outer.rsplit("::").next().unwrap_or(outer).trim(), inner.strip_suffix('>').unwrap_or(inner))
}

fn is_text(shape: &str) -> bool {
    match split_shape(shape) {
        ("Vec" | "Option", inner) => is_text(inner),
        (outer, _) => outer == "String",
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
        ("f32" | "f64", _) => value.is_number(),
        ("u8", _) => is_unsigned(u8::MAX.into()),
        ("u16", _) => is_unsigned(u16::MAX.into()),
        ("u32" | "usize", _) => is_unsigned(u32::MAX.into()),
        ("u64", _) => is_unsigned(u64::MAX),
        ("i8", _) => is_signed(i8::MAX.into()),
        ("i16", _) => is_signed(i16::MAX.into()),
        ("i32" | "isize", _) => is_signed(i32::MAX.into()),
        ("i64", _) => is_signed(i64::MAX),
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

fn key_of(kind: ObjectKind) -> &'static str {
    match kind {
        ObjectKind::Blob => "$blob",
        ObjectKind::Tree => "$tree",
    }
}

fn index_handles(value: &Value, table: &mut Vec<Object>) -> Value {
    match (value, handle_in(value)) {
        (_, Some(handle)) => json!({ key_of(handle.kind): intern(table, &handle.into()) }),
        (Value::Array(items), _) => items.iter().map(|item| index_handles(item, table)).collect(),
        (Value::Object(fields), _) => {
            fields.iter().map(|(key, field)| (key.clone(), index_handles(field, table))).collect()
        }
        _ => value.clone(),
    }
}

fn unpack(packed: Packed, table: &[Object]) -> Value {
    match packed {
        Packed::Nil => Value::Null,
        Packed::Boolean(truth) => truth.into(),
        Packed::Integer(n) => n.as_u64().map_or_else(|| n.as_i64().into(), Value::from),
        Packed::F32(number) => number.into(),
        Packed::F64(number) => number.into(),
        Packed::String(text) => String::from_utf8_lossy(text.as_bytes()).into(),
        Packed::Binary(bytes) | Packed::Ext(_, bytes) => bytes.into(),
        Packed::Array(items) => items.into_iter().map(|item| unpack(item, table)).collect(),
        Packed::Map(fields) => match indexed_handle(&fields, table) {
            Some(handle) => handle.to_string().into(),
            None => fields
                .into_iter()
                .map(|(key, field)| (key_text(key), unpack(field, table)))
                .collect(),
        },
    }
}

fn indexed_handle(fields: &[(Packed, Packed)], table: &[Object]) -> Option<Handle> {
    let [(key, index)] = fields else { return None };
    let handle = table.get(usize::try_from(index.as_u64()?).ok()?)?.handle;
    (key.as_str()? == key_of(handle.kind)).then_some(handle)
}

fn key_text(key: Packed) -> String {
    key.as_str().map_or_else(|| key.to_string(), String::from)
}

#[cfg(test)]
mod tests {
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
    fn a_bottomless_result_is_an_error() {
        assert!(
            decode(&Payload { value: vec![0x91; 60_000].into(), ..Payload::default() }).is_err()
        );
    }
}
