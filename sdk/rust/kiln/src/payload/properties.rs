//! A value arrives as it was sent, or is refused, whatever part of Serde's data model it is made of.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use serde_json::{Value, json};

use super::{
    tests::{delivered, encode_argument},
    *,
};
use crate::Blob;

const CASES: u64 = 10_000;

/// A float that is equal to itself even if it is NaN.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(transparent)]
struct Bits<T>(T);

impl<T: Copy + Into<f64>> PartialEq for Bits<T> {
    fn eq(&self, other: &Self) -> bool {
        let (a, b) = (self.0.into(), other.0.into());
        a.to_bits() == b.to_bits() || (a.is_nan() && b.is_nan())
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Any {
    Unit,
    Integers(bool, i8, i16, i32, i64, u8, u16, u32, u64),
    Floats(Bits<f32>, Bits<f64>),
    Text(char, String),
    Blob(Blob),
    Hollow(Option<Option<Option<()>>>),
    Sets(HashSet<u8>, BTreeSet<String>, HashSet<Blob>),
    Option(Option<Box<Any>>),
    Lists(Vec<Any>, VecDeque<Any>),
    Maps(HashMap<String, Any>, BTreeMap<(u8, bool), Any>),
    Fields(Box<Fields>),
    Tagged(Tagged),
    Adjacent(Adjacent),
    Flattened(Box<Flattened>),
    /// These two may be refused. Serde cannot buffer the first.
    Wide(i128, u128),
    Untagged(Untagged),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Fields {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    optional: Option<Any>,
    #[serde(skip)]
    _skipped: u8,
    #[serde(skip_deserializing)]
    derived: Derived,
}

/// It is written, but by its owner's choice never read.
#[derive(Debug, Default, Serialize)]
struct Derived(Option<u8>);

impl PartialEq for Derived {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged {
    Empty,
    Named { inner: Box<Any> },
    Hashed(HashMap<String, Any>),
    Ordered(Pairs),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", content = "content")]
enum Adjacent {
    Empty,
    Full(Box<Any>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Flattened {
    first: Any,
    #[serde(flatten)]
    rest: HashMap<String, Any>,
}

/// A map whose order is part of its value.
#[derive(Debug, PartialEq)]
struct Pairs(Vec<(String, Any)>);

impl Serialize for Pairs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(key, value)| (key, value)))
    }
}

impl<'de> Deserialize<'de> for Pairs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> serde::de::Visitor<'de> for Pairs {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a map")
    }

    fn visit_map<A: serde::de::MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect::<Result<_, _>>().map(Self)
    }
}

/// Most of its variants take some values of a later one.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Small(u8),
    Large(i64),
    Single(Bits<f32>),
    Double(Bits<f64>),
    Char(char),
    Text(String),
    Set(BTreeSet<u8>),
    List(Vec<Untagged>),
    Short { inner: Box<Any> },
    Long { inner: Box<Any>, more: u8 },
    Map(BTreeMap<String, Untagged>),
    Options { level: Option<u8> },
    File(Blob),
    Maybe(Option<Option<bool>>),
    Untyped(Value),
}

struct Generator<'a> {
    state: u64,
    blobs: &'a [Blob],
    /// Whether it has made something that may be refused.
    is_doubtful: bool,
}

impl Generator<'_> {
    fn number(&mut self) -> u64 {
        self.state = BuildHasherDefault::<DefaultHasher>::new().hash_one(self.state);
        self.state
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.number() as usize % all.len()]
    }

    fn text(&mut self) -> String {
        let texts = ["", "a", "b", "1", "null", "inf", "NaN", "$blob", "$some", "$map", "$int"];
        self.pick(&texts).into()
    }

    fn float(&mut self) -> f64 {
        let any = f64::from_bits(self.number());
        self.pick(&[any, -0.0, 0.1, 1e39, f64::INFINITY, f64::NEG_INFINITY, f64::NAN])
    }

    fn several<T, C: FromIterator<T>>(&mut self, make: impl Fn(&mut Self) -> T) -> C {
        (0..self.number() % 4).map(|_| make(self)).collect()
    }

    fn leaf(&mut self) -> Any {
        let n = self.number() as i64 >> (self.number() % 64);
        match self.number() % 7 {
            0 => Any::Unit,
            1 => Any::Integers(n < 0, n as _, n as _, n as _, n, n as _, n as _, n as _, n as _),
            2 => Any::Floats(Bits(self.float() as f32), Bits(self.float())),
            3 => Any::Text(self.pick(&['a', '$', '\u{1f525}']), self.text()),
            4 => {
                Any::Hollow(self.pick(&[None, Some(None), Some(Some(None)), Some(Some(Some(())))]))
            }
            5 => Any::Sets(
                self.several(|it| it.number() as u8),
                self.several(Self::text),
                self.several(|it| it.pick(it.blobs)),
            ),
            _ => Any::Blob(self.pick(self.blobs)),
        }
    }

    fn any(&mut self, depth: u32) -> Any {
        let inner = |it: &mut Self| it.any(depth - 1);
        let entry = |it: &mut Self| (it.text(), inner(it));
        let choice = if depth == 0 { 99 } else { self.number() % 18 };
        self.is_doubtful |= (11..15).contains(&choice);
        match choice {
            0 => Any::Option(self.several::<_, Vec<_>>(inner).pop().map(Box::new)),
            1 => Any::Lists(self.several(inner), self.several(inner)),
            2 => Any::Maps(
                self.several(entry),
                self.several(|it| ((it.number() as u8, true), inner(it))),
            ),
            3 => {
                let optional = self.several::<_, Vec<_>>(inner).pop();
                let derived = Derived(self.pick(&[None, Some(1)]));
                Any::Fields(Fields { optional, _skipped: 0, derived }.into())
            }
            4 => Any::Tagged(Tagged::Empty),
            5 => Any::Tagged(Tagged::Named { inner: inner(self).into() }),
            6 => Any::Tagged(Tagged::Hashed(self.several(entry))),
            7 => Any::Tagged(Tagged::Ordered(Pairs(self.several(entry)))),
            8 => Any::Adjacent(Adjacent::Empty),
            9 => Any::Adjacent(Adjacent::Full(inner(self).into())),
            10 => {
                Any::Flattened(Flattened { first: inner(self), rest: self.several(entry) }.into())
            }
            11 => Any::Wide(
                i128::from(self.number()) << self.pick(&[0, 64]),
                self.pick(&[1, u128::MAX]),
            ),
            12..15 => Any::Untagged(self.untagged(depth - 1)),
            _ => self.leaf(),
        }
    }

    fn untagged(&mut self, depth: u32) -> Untagged {
        match self.number() % if depth == 0 { 11 } else { 15 } {
            0 => Untagged::Small(self.number() as u8),
            1 => Untagged::Large(self.pick(&[1, -1, 1 << 40])),
            2 => Untagged::Single(Bits(self.float() as f32)),
            3 => Untagged::Double(Bits(self.float())),
            4 => Untagged::Char('a'),
            5 => Untagged::Text(self.text()),
            6 => Untagged::Set(self.several(|it| it.number() as u8)),
            7 => Untagged::Options { level: self.pick(&[None, Some(1)]) },
            8 => Untagged::File(self.pick(self.blobs)),
            9 => Untagged::Maybe(self.pick(&[None, Some(None), Some(Some(true))])),
            10 => Untagged::Untyped(self.pick(&[&json!(null), &json!([true]), &json!({})]).clone()),
            11 => Untagged::List(self.several(|it| it.untagged(depth - 1))),
            12 => Untagged::Map(self.several(|it| (it.text(), it.untagged(depth - 1)))),
            13 => Untagged::Short { inner: self.any(depth - 1).into() },
            _ => Untagged::Long { inner: self.any(depth - 1).into(), more: 1 },
        }
    }
}

/// Gives `check` a way to make each case, and whether that may be refused.
fn for_all(check: impl Fn(&dyn Fn() -> Any, bool) + Send + 'static) {
    crate::testing::run(async move {
        let blobs = [b"a", b"b", b"c"].map(|it| Blob::from_bytes(it).unwrap());
        for state in 0..CASES {
            let generator = || Generator { state, blobs: &blobs, is_doubtful: false };
            let mut first = generator();
            first.any(3);
            check(&|| generator().any(3), first.is_doubtful);
        }
    });
}

#[test]
fn a_value_arrives_as_it_was_sent_or_is_refused_and_never_without_need() {
    for_all(|make, is_doubtful| {
        let value = make();
        let unchecked = decode::<Any>(&delivered(encode(&value).unwrap()));
        let as_argument =
            encode_argument(&value, Some(Any::eq)).and_then(|it| decode_arguments(&delivered(it)));
        let as_result = decode(&delivered(encode_result(&value, Some(Any::eq)).unwrap()));
        for arrived in [as_argument, as_result] {
            match arrived {
                Ok::<Any, _>(arrived) => assert_eq!(arrived, value),
                Err(error) => {
                    let would_arrive = unchecked.as_ref().is_ok_and(|it| *it == value);
                    assert!(is_doubtful && !would_arrive, "{error}: {value:?}");
                }
            }
        }
    });
}

#[test]
fn a_value_that_cannot_be_compared_never_arrives_changed() {
    for_all(|make, _| {
        if let Ok(sent) = encode_argument(&make(), None) {
            assert_eq!(decode_arguments::<Any>(&delivered(sent)).unwrap(), make());
        }
    });
}

#[test]
fn equal_values_are_equal_arguments() {
    for_all(|make, is_doubtful| {
        let sent = || encode_argument(&make(), Some(Any::eq)).map(|it| (it.value, it.objects)).ok();
        assert!(is_doubtful || sent() == sent(), "{:?}", make());
    });
}
