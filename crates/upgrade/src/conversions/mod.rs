//! Each change that a format has made to a stored type, and what it does to older values.
//!
//! A new field needs only `#[serde(default)]`, and a new variant or a wider number needs nothing. What
//! must look at a whole state, such as a recount, goes in `step_towards` in `shard/replicated.rs`.

mod catalog;
mod ledger;
mod types;

use rmpv::Value;

/// One change to one type.
pub(crate) struct Conversion {
    /// The first format that has it.
    pub(crate) format: u32,
    /// `Type`, `Type.field` or `Type.Variant`, as the schemas before `format` call it.
    pub(crate) of: &'static str,
    pub(crate) change: Change,
}

pub(crate) enum Change {
    /// Throws a field away.
    Remove,
    /// Gives a field or a variant a new name.
    Rename(&'static str),
    /// Changes the value, after the conversions of its parts. A struct is a map from its fields' names,
    /// a variant is a map with one entry, and `None` is nil. The value is held as a tree, at 40 bytes for
    /// each number, so edit the smallest type that will do. It must not panic.
    Edit(fn(&mut Value)),
}

/// The conversions that take a value of the format `from` to the format `to`, in the order in which to make them.
pub(crate) fn between(from: u32, to: u32) -> Vec<&'static Conversion> {
    let all = [types::CONVERSIONS, ledger::CONVERSIONS, catalog::CONVERSIONS].into_iter().flatten();
    let mut needed = Vec::from_iter(all.filter(|it| from < it.format && it.format <= to));
    needed.sort_by_key(|it| it.format);
    needed
}

/// Takes a field out of a struct. It is nil if there is none.
pub(crate) fn take(from: &mut Value, field: &str) -> Value {
    let Value::Map(fields) = from else { return Value::Nil };
    let place = fields.iter().position(|(name, _)| name.as_str() == Some(field));
    place.map_or(Value::Nil, |place| fields.remove(place).1)
}

/// Gives a struct a field, in place of any of that name.
pub(crate) fn set(of: &mut Value, field: &str, value: impl Into<Value>) {
    take(of, field);
    if let Value::Map(fields) = of {
        fields.push((field.into(), value.into()));
    }
}
