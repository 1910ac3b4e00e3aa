//! Whatever Serde value goes in comes out, across a task's boundary and through JSON.
#![allow(clippy::unwrap_used)]

use std::{collections::BTreeMap, net::IpAddr};

use kiln_client::{Blob, decode, decode_args, encode_args, json};
use kiln_types::{Handle, Object, ObjectKind, Param};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const CASES: u64 = 20_000;

/// Each part of Serde's data model, and each way that it represents an enum.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Any {
    Bool(bool),
    Integers(i8, i16, i32, i64, u8, u16, u32, u64),
    Floats(f32, f64),
    Char(char),
    Text(String),
    Bytes(bytes::Bytes),
    Address(IpAddr),
    Unit(()),
    UnitStruct(Nothing),
    UnitVariant,
    Newtype(Wrapper),
    Option(Option<Box<Any>>),
    Sequence(Vec<Any>),
    Names(BTreeMap<String, u8>),
    #[serde(rename = "$some")]
    Reserved(u8),
    Struct {
        #[serde(rename = "$blob")]
        only: Box<Any>,
    },
    Tagged(Tagged),
    Adjacent(Adjacent),
    Untagged(Untagged),
    Flattened(Box<Outer>),
    /// Serde cannot buffer these, so they are never inside the four above.
    Wide(i128, u128),
    Keys(BTreeMap<i64, Any>, BTreeMap<bool, ()>),
    /// JSON cannot tell these from `None`.
    Hollow(Option<Option<Option<u8>>>, Option<()>, Option<Nothing>, Option<Limit>, Option<Value>),
    Blob(Blob),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Nothing;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Limit(Option<u32>);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Wrapper(Box<Any>);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged {
    One { inner: Box<Any> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", content = "content")]
enum Adjacent {
    Empty,
    Full(Box<Any>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    List(Vec<u8>),
    Nothing(Nothing),
    Other { inner: Box<Any> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Outer {
    first: u8,
    #[serde(flatten)]
    rest: BTreeMap<String, Any>,
}

fn handle(byte: u8) -> Handle {
    Handle { kind: ObjectKind::Blob, len_bytes: 1, hash: [byte; 32] }
}

struct Generator {
    rng: StdRng,
    is_for_json: bool,
}

impl Generator {
    fn text(&mut self) -> String {
        let handle = handle(self.rng.random_range(0..3)).to_string();
        let reserved = ["$blob", "$tree", "$task", "$some", "$int", "$map", "$ref"];
        let others = ["", "1", "null", "inf", "\"a\"\r\n", &handle];
        [&reserved[..], &others].concat().choose(&mut self.rng).unwrap().to_string()
    }

    fn maybe<T>(&mut self, value: T) -> Option<T> {
        self.rng.random_bool(0.7).then_some(value)
    }

    fn leaf(&mut self, is_buffered: bool) -> Any {
        let text = self.text();
        let rng = &mut self.rng;
        match rng.random_range(0..16) {
            0 => Any::Bool(rng.random()),
            1 => {
                let n = rng.random::<i64>() >> rng.random_range(0..64);
                Any::Integers(n as _, n as _, n as _, n, n as _, n as _, n as _, n as _)
            }
            2 => {
                let (narrow, wide) = (f32::from_bits(rng.random()), f64::from_bits(rng.random()));
                let is_finite = narrow.is_finite() && wide.is_finite();
                if is_finite { Any::Floats(narrow, wide) } else { Any::Floats(0.1, -0.0) }
            }
            3 => Any::Char(rng.random()),
            4 => Any::Bytes(text.into()),
            5 => Any::Address(rng.random::<[u8; 4]>().into()),
            6 => Any::Unit(()),
            7 => Any::UnitStruct(Nothing),
            8 => Any::UnitVariant,
            9 => Any::Names([(text, 0)].into()),
            10 => Any::Reserved(0),
            11 => Any::Blob(Object::from(handle(rng.random_range(0..3))).try_into().unwrap()),
            12 if !is_buffered => {
                let n = rng.random::<i128>() >> rng.random_range(0..128);
                Any::Wide(n, n as _)
            }
            13 if !self.is_for_json => {
                let (inner, limit) = (self.maybe(0), Limit(self.maybe(0)));
                let middle = self.maybe(inner);
                let (outer, null) = (self.maybe(middle), self.maybe(Value::Null));
                Any::Hollow(outer, self.maybe(()), self.maybe(Nothing), self.maybe(limit), null)
            }
            _ => Any::Text(text),
        }
    }

    fn any(&mut self, depth: u32, is_buffered: bool) -> Any {
        let choice = if depth == 0 { 99 } else { self.rng.random_range(0..14) };
        let mut inner = |is_buffered| Box::new(self.any(depth - 1, is_buffered));
        match choice {
            0 => Any::Newtype(Wrapper(inner(is_buffered))),
            1 => Any::Option(Some(inner(is_buffered))),
            2 => Any::Option(None),
            3 => Any::Sequence((0..depth * 4).map(|_| *inner(is_buffered)).collect()),
            4 => Any::Struct { only: inner(is_buffered) },
            5 => Any::Tagged(Tagged::One { inner: inner(true) }),
            6 => Any::Adjacent(Adjacent::Full(inner(true))),
            7 => Any::Adjacent(Adjacent::Empty),
            8 => Any::Untagged(Untagged::Other { inner: inner(true) }),
            9 => Any::Untagged(Untagged::Nothing(Nothing)),
            10 => {
                Any::Flattened(Outer { first: 1, rest: [("a".into(), *inner(true))].into() }.into())
            }
            11 if !is_buffered => Any::Keys([(-7, *inner(false))].into(), [(true, ())].into()),
            _ => self.leaf(is_buffered),
        }
    }
}

fn values(is_for_json: bool) -> impl Iterator<Item = Any> {
    let generator = move |seed| Generator { rng: StdRng::seed_from_u64(seed), is_for_json };
    (0..CASES).map(move |seed| generator(seed).any(4, false))
}

fn given(shape: &str, json: &str) -> Result<kiln_types::Payload, kiln_client::Error> {
    let param = Param { name: "x".into(), shape: shape.into() };
    json::encode_args(&[param], &[serde_json::from_str(json).unwrap()])
}

fn printed(value: &impl Serialize) -> Value {
    json::decode(&encode_args(&(value,)).unwrap()).unwrap()[0].take()
}

#[test]
fn any_value_survives_a_tasks_boundary() {
    for value in values(false) {
        let sent = (value,);
        assert_eq!(decode::<(Any,)>(&encode_args(&sent).unwrap()).unwrap(), sent);
    }
}

#[test]
fn any_result_that_is_printed_can_be_given_as_an_argument() {
    for value in values(true) {
        let json = printed(&value).to_string();
        assert_eq!(
            decode_args::<(Any,)>(&given("Any", &json).unwrap()).unwrap(),
            (value,),
            "{json}"
        );
    }
}

#[test]
fn results_are_printed_as_what_they_are() {
    let blob = Blob::try_from(Object::from(handle(1))).unwrap();
    assert_eq!(printed(&5000u128), json!(5000));
    assert_eq!(printed(&i128::MIN), json!(i128::MIN.to_string()));
    assert_eq!(printed(&Some(f64::INFINITY)), json!("inf"));
    assert_eq!(printed(&0.1f32), json!(0.1));
    assert_eq!(printed(&(blob, BTreeMap::from([("$blob", 0)])))[1], json!({ "$blob": 0 }));
}

#[test]
fn a_deep_result_is_printed_and_so_is_a_handle_that_is_a_key() {
    let deep = (0..1_000).fold(json!(0), |inner, _| Value::Array(vec![inner]));
    assert!(printed(&deep) == deep);
    let value = b"\x81\x81\xa5$blob\x00\x07".to_vec().into();
    let keyed = kiln_types::Payload { value, objects: vec![handle(1).into()], tasks: Vec::new() };
    assert_eq!(json::decode(&keyed).unwrap(), json!({ handle(1).to_string(): 7 }));
}

#[test]
fn arguments_keep_their_order_and_are_not_rounded_twice_or_to_infinity() {
    let json = r#"{"b":1,"a":2}"#;
    assert_eq!(json::decode(&given("Value", json).unwrap()).unwrap()[0].to_string(), json);
    assert_eq!(
        decode_args::<(f32,)>(&given("f32", "7.038531e-26").unwrap()).unwrap().0,
        7.038531e-26
    );
    assert_eq!(decode_args::<(f32,)>(&given("f32", r#""inf""#).unwrap()).unwrap().0, f32::INFINITY);
    assert!(given("f32", "1e39").is_err());
    assert!(decode_args::<((f32,),)>(&given("(f32,)", "[1e39]").unwrap()).is_err());
}

#[test]
fn no_bytes_upset_the_decoder() {
    let mut rng = StdRng::seed_from_u64(0);
    for value in values(false).take(2_000) {
        let mut payload = encode_args(&value).unwrap();
        let mut bytes = payload.value.to_vec();
        let at = rng.random_range(0..bytes.len());
        bytes[at] = rng.random();
        payload.value = bytes.into();
        _ = (decode::<Any>(&payload), json::decode(&payload));
    }
    // Each map's only key is the next map.
    let value = [vec![0x81; 200], vec![0xa0; 201]].concat().into();
    assert!(json::decode(&kiln_types::Payload { value, ..Default::default() }).is_err());
}

#[test]
fn text_that_could_be_a_number_never_becomes_one_for_another_values_sake() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Plane {
        Far { limit: f64 },
    }
    let given = given("Pair", r#"[{"name": "NaN"}, {"kind": "Far", "limit": "inf"}]"#).unwrap();
    let ((named, Plane::Far { limit }),) =
        decode_args::<((serde_json::Value, Plane),)>(&given).unwrap();
    assert_eq!((named["name"].as_str(), limit), (Some("NaN"), f64::INFINITY));
}

#[test]
fn a_number_that_is_not_finite_is_read_inside_a_tagged_enum() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Plane {
        Far { name: String, limits: Vec<f32>, limit: f64 },
    }
    let json = r#"{"kind": "Far", "name": "inf", "limits": ["-inf", 1, "inf"], "limit": "inf"}"#;
    let limits = vec![f32::NEG_INFINITY, 1.0, f32::INFINITY];
    let far = Plane::Far { name: "inf".into(), limits, limit: f64::INFINITY };
    assert_eq!(decode_args::<(Plane,)>(&given("Plane", json).unwrap()).unwrap().0, far);
}

#[test]
fn a_number_names_a_variant_and_is_never_its_index() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Level {
        #[serde(rename = "1")]
        One,
        #[serde(rename = "2")]
        Two,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "version")]
    enum Config {
        #[serde(rename = "1")]
        One {},
        #[serde(rename = "2")]
        Two {},
    }
    let level = |json| decode_args::<(Level,)>(&given("Level", json).unwrap()).ok();
    assert_eq!(
        (level("0"), level("1"), level("2")),
        (None, Some((Level::One,)), Some((Level::Two,)))
    );
    let config = decode_args::<(Config,)>(&given("Config", r#"{"version": 1}"#).unwrap());
    assert_eq!(config.unwrap().0, Config::One {});

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Settings {
        #[serde(flatten)]
        config: Config,
    }
    let flattened = |json| decode_args::<(Settings,)>(&given("Settings", json).unwrap()).ok();
    assert_eq!(flattened(r#"{"version": 1}"#), None);
    assert_eq!(flattened(r#"{"version": "1"}"#), Some((Settings { config: Config::One {} },)));
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Buffered<T> {
    Is { it: T },
}

fn buffered<T: Serialize + serde::de::DeserializeOwned>(it: Value) -> Result<T, String> {
    let payload = given("Buffered", &json!({ "kind": "Is", "it": it }).to_string()).unwrap();
    let (Buffered::Is { it },) = decode_args(&payload).map_err(|error| error.to_string())?;
    Ok(it)
}

#[test]
fn a_number_that_is_too_large_for_a_buffered_f32_is_refused() {
    assert!(buffered::<f32>(json!(1e39)).unwrap_err().contains("too large for an f32"));
    assert!(buffered::<(f32, f32)>(json!(["inf", -1e39])).is_err());
    assert_eq!(buffered(json!(["inf", 1e39])), Ok((f32::INFINITY, 1e39f64)));
}

#[test]
fn the_readings_of_an_argument_do_not_grow_with_its_infinities() {
    thread_local!(static READS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });
    #[derive(Serialize, Deserialize)]
    #[serde(from = "()")]
    struct Counter;
    impl From<()> for Counter {
        fn from((): ()) -> Self {
            READS.set(READS.get() + 1);
            Self
        }
    }
    let given = json!([null, vec![["inf", "inf"]; 5_000]]);
    let (_, pairs) = buffered::<(Counter, Vec<(String, f64)>)>(given).unwrap();
    assert!(pairs == vec![("inf".into(), f64::INFINITY); 5_000]);
    assert!(READS.get() < 10, "it was read {} times", READS.get());
}

#[test]
fn an_infinity_does_not_pick_the_variant_that_would_drop_it() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Plane {
        Far { limit: f64 },
        Default {},
    }
    assert_eq!(buffered(json!({ "limit": "inf" })), Ok(Plane::Far { limit: f64::INFINITY }));
    assert_eq!(buffered(json!({ "unknown": "inf" })), Ok(Plane::Default {}));
}
