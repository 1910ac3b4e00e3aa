//! Rewrites postcard as MessagePack with named fields, and makes the conversions on the way.
//!
//! It streams. Only what a conversion edits is ever held as a tree of values.

use std::collections::BTreeMap;

use rmp::encode::{self as pack, ByteBuf};
use serde::Deserialize;

use crate::{
    ReadError, Schema,
    conversions::{Change, Conversion},
    schema::Shape,
};

const DAMAGED: ReadError = ReadError::Damaged(postcard::Error::DeserializeBadEncoding);

pub(crate) struct Transcoder<'a> {
    schema: &'a Schema,
    /// By the name of the type: each conversion, with the field or variant that it is for.
    changes: BTreeMap<&'a str, Vec<(Option<&'a str>, &'a Change)>>,
    from: &'a [u8],
    out: ByteBuf,
}

/// What is done to one type, field or variant.
#[derive(Default)]
struct Changes<'a> {
    name: &'a str,
    is_removed: bool,
    edits: Vec<fn(&mut rmpv::Value)>,
}

impl<'a> Transcoder<'a> {
    pub(crate) fn new(schema: &'a Schema, conversions: &[&'a Conversion], from: &'a [u8]) -> Self {
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for Conversion { of, change, .. } in conversions {
            let (name, part) = of.split_once('.').map_or((*of, None), |(a, b)| (a, Some(b)));
            changes.entry(name).or_default().push((part, change));
        }
        Self { schema, changes, from, out: ByteBuf::new() }
    }

    pub(crate) fn run(mut self, root: &'a str) -> Result<Vec<u8>, ReadError> {
        self.named(root)?;
        if self.from.is_empty() { Ok(self.out.into_vec()) } else { Err(DAMAGED) }
    }

    fn take<T: Deserialize<'a>>(&mut self) -> Result<T, ReadError> {
        let value;
        (value, self.from) = postcard::take_from_bytes(self.from)?;
        Ok(value)
    }

    /// No stored list has items that take no bytes, so a longer one is damaged.
    fn take_len(&mut self) -> Result<u32, ReadError> {
        Some(self.take::<u32>()?).filter(|&len| len as usize <= self.from.len()).ok_or(DAMAGED)
    }

    fn copy<T: Deserialize<'a> + serde::Serialize>(&mut self) -> Result<(), ReadError> {
        let value = self.take::<T>()?;
        rmp_serde::encode::write(self.out.as_mut_vec(), &value).map_err(ReadError::conversion)
    }

    fn named(&mut self, name: &'a str) -> Result<(), ReadError> {
        let shape = self
            .schema
            .types
            .get(name)
            .ok_or_else(|| ReadError::Conversion(format!("no {name}")))?;
        self.changed(&self.changes_to(name, None), shape, name)
    }

    /// Copies a value that is the type called `owner`, or lies directly in it.
    fn value(&mut self, shape: &'a Shape, owner: &'a str) -> Result<(), ReadError> {
        match shape {
            Shape::Unit => self.copy::<()>(),
            Shape::Bool => self.copy::<bool>(),
            Shape::U8 => self.copy::<u8>(),
            Shape::U16 | Shape::U32 | Shape::U64 => self.copy::<u64>(),
            Shape::U128 => self.copy::<u128>(),
            Shape::I8 => self.copy::<i8>(),
            Shape::I16 | Shape::I32 | Shape::I64 => self.copy::<i64>(),
            Shape::F32 => self.copy::<f32>(),
            Shape::F64 => self.copy::<f64>(),
            Shape::Text => self.copy::<&str>(),
            Shape::Bytes => {
                let bytes = self.take()?;
                pack::write_bin(&mut self.out, bytes).map_err(ReadError::conversion)
            }
            Shape::Option(inner) => {
                let shape = if self.take()? { inner } else { &Shape::Unit };
                self.value(shape, "")
            }
            Shape::List(item) => self.take_len().and_then(|len| self.array(len, item)),
            Shape::Array(len, item) => self.array(*len as u32, item),
            Shape::Tuple(items) => {
                pack::write_array_len(&mut self.out, items.len() as u32)
                    .map_err(ReadError::conversion)?;
                items.iter().try_for_each(|item| self.value(item, ""))
            }
            Shape::Map(key, value) => {
                let len = self.take_len()?;
                pack::write_map_len(&mut self.out, len).map_err(ReadError::conversion)?;
                (0..len).try_for_each(|_| self.value(key, "").and_then(|()| self.value(value, "")))
            }
            Shape::Struct(fields) => self.fields(fields, owner),
            Shape::Enum(variants) => {
                let index = self.take::<u32>()? as usize;
                self.fields(variants.get(index..=index).ok_or(DAMAGED)?, owner)
            }
            Shape::Named(name) => self.named(name),
        }
    }

    fn array(&mut self, len: u32, item: &'a Shape) -> Result<(), ReadError> {
        pack::write_array_len(&mut self.out, len).map_err(ReadError::conversion)?;
        (0..len).try_for_each(|_| self.value(item, ""))
    }

    /// Copies a struct's fields, or an enum's variant, as a map from their names.
    fn fields(&mut self, fields: &'a [(String, Shape)], owner: &'a str) -> Result<(), ReadError> {
        let changes = Vec::from_iter(fields.iter().map(|it| self.changes_to(owner, Some(&it.0))));
        let kept_count = changes.iter().filter(|it| !it.is_removed).count();
        pack::write_map_len(&mut self.out, kept_count as u32).map_err(ReadError::conversion)?;
        for ((_, shape), changes) in fields.iter().zip(changes) {
            let start = self.out.as_vec().len();
            pack::write_str(&mut self.out, changes.name).map_err(ReadError::conversion)?;
            self.changed(&changes, shape, "")?;
            if changes.is_removed {
                self.out.as_mut_vec().truncate(start);
            }
        }
        Ok(())
    }

    fn changes_to(&self, owner: &str, mut part: Option<&'a str>) -> Changes<'a> {
        let mut found = Changes::default();
        for &(of, change) in self.changes.get(owner).into_iter().flatten() {
            match change {
                _ if of != part => {}
                Change::Remove => found.is_removed = true,
                Change::Rename(name) => part = Some(name),
                Change::Edit(edit) => found.edits.push(*edit),
            }
        }
        Changes { name: part.unwrap_or_default(), ..found }
    }

    fn changed(
        &mut self,
        changes: &Changes,
        shape: &'a Shape,
        owner: &'a str,
    ) -> Result<(), ReadError> {
        let start = self.out.as_vec().len();
        self.value(shape, owner)?;
        if changes.edits.is_empty() {
            return Ok(());
        }
        let out = self.out.as_mut_vec();
        let mut value =
            rmpv::decode::read_value(&mut &out[start..]).map_err(ReadError::conversion)?;
        changes.edits.iter().for_each(|edit| edit(&mut value));
        out.truncate(start);
        rmpv::encode::write_value(out, &value).map_err(ReadError::conversion)
    }
}
