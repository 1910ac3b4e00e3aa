//! Makes up values from a schema, for tests of conversions.

use std::collections::BTreeSet;

use rmpv::Value;

use crate::{Schema, schema::Shape, variants::Explorer};

impl Schema {
    /// Values of `root`, in postcard, that between them have each variant of each enum in it. Every option
    /// is filled, and every list and map has one item.
    pub(crate) fn samples(&self, root: &str) -> Vec<Vec<u8>> {
        let (mut sampler, mut all) =
            (Sampler { schema: self, explorer: Explorer::default() }, Vec::new());
        let Some(shape) = self.types.get(root) else { return all };
        while all.is_empty() || !sampler.explorer.end_pass() {
            let mut bytes = Vec::new();
            sampler.write(shape, root, &mut bytes);
            all.push(bytes);
        }
        all
    }
}

/// The first field or variant that `old` has and `new` lacks. Both are MessagePack with named fields.
pub(crate) fn first_lost(old: &[u8], new: &[u8]) -> Option<String> {
    let [old, new] = [old, new].map(|mut bytes| {
        let (value, mut paths) = (rmpv::decode::read_value(&mut bytes), BTreeSet::new());
        add_paths(&value.unwrap_or(Value::Nil), "", &mut paths);
        paths
    });
    old.difference(&new).next().cloned()
}

fn add_paths(value: &Value, path: &str, paths: &mut BTreeSet<String>) {
    let inner = |key: &Value| key.as_str().map_or(path.into(), |name| format!("{path}.{name}"));
    match value {
        Value::String(_) => _ = paths.insert(inner(value)),
        Value::Array(items) => items.iter().for_each(|item| add_paths(item, path, paths)),
        Value::Map(entries) => entries.iter().for_each(|(key, value)| {
            add_paths(key, path, paths);
            add_paths(value, &inner(key), paths);
        }),
        _ => {}
    }
}

struct Sampler<'a> {
    schema: &'a Schema,
    explorer: Explorer,
}

impl<'a> Sampler<'a> {
    fn write(&mut self, shape: &'a Shape, name: &'a str, out: &mut Vec<u8>) {
        let parts: Vec<&Shape> = match shape {
            Shape::Unit => Vec::new(),
            Shape::Bool | Shape::U8 | Shape::U16 | Shape::U32 | Shape::U64 | Shape::U128 => {
                return out.push(1);
            }
            Shape::I8 | Shape::I16 | Shape::I32 | Shape::I64 => return out.push(1),
            Shape::F32 => return out.extend([0; 4]),
            Shape::F64 => return out.extend([0; 8]),
            Shape::Text | Shape::Bytes => return out.extend([1, b'a']),
            Shape::Option(item) | Shape::List(item) => {
                out.push(1);
                vec![item]
            }
            Shape::Map(key, value) => {
                out.push(1);
                vec![key, value]
            }
            Shape::Array(len, item) => vec![item; *len],
            Shape::Tuple(items) => items.iter().collect(),
            Shape::Struct(fields) => fields.iter().map(|it| &it.1).collect(),
            Shape::Enum(variants) => {
                let visit = self.explorer.enter(name, variants.len());
                out.extend(postcard::to_stdvec(&visit.index).expect("a number always encodes"));
                self.write(&variants[visit.index].1, name, out);
                return self.explorer.leave(name, visit);
            }
            Shape::Named(name) => return self.write(&self.schema.types[name], name, out),
        };
        parts.into_iter().for_each(|part| self.write(part, name, out));
    }
}
