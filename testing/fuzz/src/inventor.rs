//! Makes up commands that mean something to a state machine, and knows only their schema.
//!
//! A random id names nothing. So most of what goes into a command is copied from the state: where a
//! command has a task's id, it gets one that the state has.

use std::collections::{BTreeMap, BTreeSet};

use kiln_upgrade::{Schema, Shape};
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use serde::de::DeserializeOwned;

use crate::messages::encode;

const NUMBERS: [u64; 12] = [0, 0, 0, 1, 1, 1, 2, 2, 3, 1_000, 60_000, 1 << 30];
const LENGTHS: [usize; 10] = [0, 0, 0, 0, 1, 1, 1, 2, 2, 3];
const TEXTS: [&str; 3] = ["ada", "eve", "operator"];
/// The name under which all wide numbers are kept. No type has this name.
const NUMBER: &str = "number";

/// Makes up values of the types in a schema.
pub struct Inventor<'a> {
    schema: &'a Schema,
    /// The values of each named type that the state has, in postcard.
    known: BTreeMap<&'a str, BTreeSet<Vec<u8>>>,
}

/// A kind of command: each enum that it is nested in, with the variant.
pub type CommandKind<'a> = Vec<(&'a str, &'a str)>;

/// Every kind of command that a value of `shape` can be, given which `enums` are commands.
pub fn command_kinds<'a>(
    schema: &'a Schema,
    enums: &[&str],
    shape: &'a Shape,
) -> Vec<CommandKind<'a>> {
    let inside = |shape| command_kinds(schema, enums, shape);
    match shape {
        Shape::Named(name) => match &schema[name] {
            Shape::Enum(variants) if enums.contains(&name.as_str()) => {
                Vec::from_iter(variants.iter().flat_map(|(variant, shape)| {
                    let kinds =
                        Some(inside(shape)).filter(|it| !it.is_empty()).unwrap_or(vec![vec![]]);
                    kinds.into_iter().map(move |kind| [vec![(&**name, &**variant)], kind].concat())
                }))
            }
            other => inside(other),
        },
        Shape::Struct(fields) => fields.iter().flat_map(|it| inside(&it.1)).collect(),
        Shape::List(item) => inside(item),
        _ => Vec::new(),
    }
}

impl<'a> Inventor<'a> {
    /// One that copies from `state`, which is the postcard of the type called `name`.
    pub fn new(schema: &'a Schema, name: &'a str, mut state: &[u8]) -> Self {
        let mut this = Self { schema, known: BTreeMap::new() };
        this.learn(&schema[name], &mut state);
        this
    }

    /// Makes up the postcard of the type called `name`, with one command of `kind` in it.
    pub fn invent(&self, name: &str, kind: &CommandKind, rng: &mut StdRng) -> Vec<u8> {
        let mut out = Vec::new();
        self.write(&self.schema[name], "", kind, rng, &mut out);
        out
    }

    fn learn(&mut self, shape: &'a Shape, from: &mut &[u8]) {
        let start = *from;
        let parts = match shape {
            Shape::Option(item) | Shape::List(item) => vec![&**item; take(from)],
            Shape::Map(key, value) => [&**key, value].repeat(take(from)),
            Shape::Enum(variants) => vec![&variants[take::<usize>(from)].1],
            Shape::Bool | Shape::U8 | Shape::I8 => return skip::<u8>(from),
            Shape::F32 => return skip::<f32>(from),
            Shape::F64 => return skip::<f64>(from),
            Shape::Text | Shape::Bytes => return skip::<Vec<u8>>(from),
            _ => self.fixed_parts(shape).unwrap_or_else(|| {
                skip::<u128>(from);
                Vec::new()
            }),
        };
        parts.into_iter().for_each(|part| self.learn(part, from));
        let known_as = match shape {
            Shape::Named(name) => name,
            Shape::U64 => NUMBER,
            _ => return,
        };
        self.known.entry(known_as).or_default().insert(start[..start.len() - from.len()].into());
    }

    /// What every value of `shape` consists of, unless it is a number.
    fn fixed_parts(&self, shape: &'a Shape) -> Option<Vec<&'a Shape>> {
        Some(match shape {
            Shape::Unit => Vec::new(),
            Shape::Array(len, item) => vec![item; *len],
            Shape::Tuple(items) => items.iter().collect(),
            Shape::Struct(fields) => fields.iter().map(|it| &it.1).collect(),
            Shape::Named(name) => vec![&self.schema[name]],
            _ => return None,
        })
    }

    fn write(
        &self,
        shape: &'a Shape,
        name: &str,
        kind: &CommandKind,
        rng: &mut StdRng,
        out: &mut Vec<u8>,
    ) {
        let (name, known_as, odds) = match shape {
            Shape::Named(name) => (name.as_str(), name.as_str(), 0.75),
            Shape::U64 => (name, NUMBER, 0.3),
            _ => (name, "", 0.0),
        };
        if let Some(known) = self.known.get(known_as).filter(|_| rng.random_bool(odds)) {
            return out.extend(known.iter().choose(rng).into_iter().flatten());
        }
        let len = pick(&LENGTHS, rng);
        let (head, parts) = match shape {
            Shape::Option(item) => (encode(&(len % 2)), vec![&**item; len % 2]),
            Shape::List(item) if matches!(&**item, Shape::Named(of) if kind.iter().any(|it| it.0 == of)) => {
                (encode(&1u8), vec![&**item])
            }
            Shape::List(item) => (encode(&len), vec![&**item; len]),
            Shape::Map(key, value) => (encode(&len), [&**key, value].repeat(len)),
            Shape::Enum(variants) => {
                let wanted = variants.iter().position(|it| kind.contains(&(name, &it.0)));
                let index = wanted.unwrap_or_else(|| rng.random_range(0..variants.len()));
                (encode(&index), vec![&variants[index].1])
            }
            // One byte throughout, so that ids meet by chance and logs compress.
            Shape::Array(len, item) if **item == Shape::U8 => {
                (vec![rng.random_range(0..12); *len], vec![])
            }
            Shape::Bool => (encode(&rng.random_bool(0.5)), vec![]),
            Shape::U8 | Shape::I8 | Shape::U16 | Shape::I16 => (encode(&len), vec![]),
            Shape::F32 => (encode(&(len as f32)), vec![]),
            Shape::F64 => (encode(&(len as f64)), vec![]),
            Shape::Text | Shape::Bytes => (encode(&pick(&TEXTS, rng)), vec![]),
            _ => match self.fixed_parts(shape) {
                Some(parts) => (vec![], parts),
                None => (encode(&pick(&NUMBERS, rng)), vec![]),
            },
        };
        out.extend(head);
        parts.into_iter().for_each(|part| self.write(part, name, kind, rng, out));
    }
}

fn pick<T: Copy>(among: &[T], rng: &mut StdRng) -> T {
    *among.choose(rng).expect("there is a choice")
}

fn take<T: DeserializeOwned>(from: &mut &[u8]) -> T {
    let value;
    (value, *from) = postcard::take_from_bytes(from).expect("the state has its schema's shape");
    value
}

fn skip<T: DeserializeOwned>(from: &mut &[u8]) {
    take::<T>(from);
}
