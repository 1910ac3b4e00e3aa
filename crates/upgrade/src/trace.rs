//! Finds a type's shape by noting what its decoder asks for.
//!
//! One pass sees one variant of each enum. So passes are repeated until all have been seen.
//! Private types are found as well as public ones.

use std::{collections::BTreeMap, slice};

use serde::de::{
    self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor, value::Error as Failure,
};

use crate::{schema::Shape, variants::Explorer};

/// These have one name for many shapes, so each use is written out.
const GENERIC: [&str; 2] = ["Range", "RangeInclusive"];

/// Returns the shape of `T`, and adds the types that it names to `types`.
pub(crate) fn shape_of<T: DeserializeOwned>(types: &mut BTreeMap<String, Shape>) -> Shape {
    let (variants, inside, explorer) = Default::default();
    let (mut found, mut shape) = (Found { types, variants, inside, explorer }, Shape::Unit);
    loop {
        if let Err(error) = T::deserialize(Tracer { found: &mut found, shape: &mut shape }) {
            panic!("a schema cannot describe {:?}: {error}", found.inside);
        }
        if found.explorer.end_pass() {
            break;
        }
    }
    for (name, variants) in std::mem::take(&mut found.variants) {
        let defined = found.define(name, Shape::Enum(variants.into_iter().flatten().collect()));
        defined.unwrap_or_else(|error| panic!("{error}"));
    }
    shape
}

struct Found<'a> {
    types: &'a mut BTreeMap<String, Shape>,
    variants: BTreeMap<&'static str, Vec<Option<(String, Shape)>>>,
    /// The names of the types that are being decoded, outermost first.
    inside: Vec<&'static str>,
    explorer: Explorer,
}

impl Found<'_> {
    fn define(&mut self, name: &str, shape: Shape) -> Result<Shape, Failure> {
        if GENERIC.contains(&name) {
            return Ok(shape);
        }
        match *self.types.entry(name.into()).or_insert_with(|| shape.clone()) == shape {
            true => Ok(Shape::Named(name.into())),
            false => Err(namesakes(name)),
        }
    }
}

fn namesakes(name: &str) -> Failure {
    de::Error::custom(format!("two stored types are called {name}, or one holds itself"))
}

/// Decodes one made-up value, and leaves its shape in `shape`.
struct Tracer<'a, 'f> {
    found: &'a mut Found<'f>,
    shape: &'a mut Shape,
}

impl<'f> Tracer<'_, 'f> {
    /// Runs `decode` inside the type called `name`.
    fn inside<T>(
        &mut self,
        name: &'static str,
        decode: impl FnOnce(Tracer<'_, 'f>) -> Result<T, Failure>,
    ) -> Result<(T, Shape), Failure> {
        if self.found.inside.contains(&name) {
            return Err(namesakes(name));
        }
        self.found.inside.push(name);
        let mut shape = Shape::Unit;
        let value = decode(Tracer { found: self.found, shape: &mut shape })?;
        self.found.inside.pop();
        Ok((value, shape))
    }

    fn named<T>(
        mut self,
        name: &'static str,
        decode: impl FnOnce(Tracer<'_, 'f>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let (value, shape) = self.inside(name, decode)?;
        *self.shape = self.found.define(name, shape)?;
        Ok(value)
    }

    /// Has `visit` decode up to `count` items, and makes this value's shape from theirs.
    fn items<T>(
        self,
        count: usize,
        visit: impl FnOnce(&mut Items<'_, 'f>) -> Result<T, Failure>,
        join: impl FnOnce(Vec<Shape>) -> Result<Shape, Failure>,
    ) -> Result<T, Failure> {
        let mut shapes = vec![Shape::Unit; count];
        let mut items = Items { found: self.found, shapes: shapes.iter_mut() };
        let value = visit(&mut items)?;
        let unused_count = items.shapes.len();
        shapes.truncate(count - unused_count);
        *self.shape = join(shapes)?;
        Ok(value)
    }
}

macro_rules! plain {
    ($($method:ident: $shape:ident = $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failure> {
            *self.shape = Shape::$shape;
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Tracer<'_, '_> {
    type Error = Failure;

    plain! {
        deserialize_unit: Unit = visit_unit(),
        deserialize_bool: Bool = visit_bool(false),
        deserialize_u8: U8 = visit_u8(1),
        deserialize_u16: U16 = visit_u16(1),
        deserialize_u32: U32 = visit_u32(1),
        deserialize_u64: U64 = visit_u64(1),
        deserialize_u128: U128 = visit_u128(1),
        deserialize_i8: I8 = visit_i8(1),
        deserialize_i16: I16 = visit_i16(1),
        deserialize_i32: I32 = visit_i32(1),
        deserialize_i64: I64 = visit_i64(1),
        deserialize_f32: F32 = visit_f32(1.0),
        deserialize_f64: F64 = visit_f64(1.0),
        deserialize_str: Text = visit_borrowed_str(""),
        deserialize_string: Text = visit_borrowed_str(""),
        deserialize_bytes: Bytes = visit_borrowed_bytes(&[]),
        deserialize_byte_buf: Bytes = visit_borrowed_bytes(&[]),
    }

    serde::forward_to_deserialize_any!(char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Failure> {
        Err(de::Error::custom("it has a kind of value that schemas lack"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failure> {
        let mut shape = Shape::Unit;
        let value = visitor.visit_some(Tracer { found: self.found, shape: &mut shape })?;
        if matches!(shape, Shape::Unit | Shape::Option(_)) {
            return Err(de::Error::custom("MessagePack would turn its `Some` into `None`"));
        }
        *self.shape = Shape::Option(shape.into());
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failure> {
        self.items(1, |it| visitor.visit_seq(it), |it| Ok(Shape::List(it[0].clone().into())))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failure> {
        let join = |it: Vec<Shape>| Ok(Shape::Map(it[0].clone().into(), it[1].clone().into()));
        self.items(2, |it| visitor.visit_map(it), join)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Failure> {
        let join = |shapes: Vec<Shape>| match &shapes[..] {
            [first, rest @ ..] if rest.iter().all(|it| it == first) => {
                Ok(Shape::Array(len, first.clone().into()))
            }
            _ => Ok(Shape::Tuple(shapes)),
        };
        self.items(len, |it| visitor.visit_seq(it), join)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Failure> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Failure> {
        self.named(name, |it| visitor.visit_newtype_struct(it))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Failure> {
        self.named(name, |it| it.deserialize_tuple(len, visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&str],
        visitor: V,
    ) -> Result<V::Value, Failure> {
        self.named(name, |it| de::VariantAccess::struct_variant(it, fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        mut self,
        name: &'static str,
        variants: &'static [&str],
        visitor: V,
    ) -> Result<V::Value, Failure> {
        let visit = self.found.explorer.enter(name, variants.len());
        let index = visit.index;
        let (value, shape) = self.inside(name, |it| visitor.visit_enum(Variant(index, it)))?;
        self.found.explorer.leave(name, visit);
        let seen = self.found.variants.entry(name).or_insert_with(|| vec![None; variants.len()]);
        let variant = (variants[index].to_string(), shape);
        if seen.len() != variants.len() || *seen[index].get_or_insert(variant.clone()) != variant {
            return Err(namesakes(name));
        }
        *self.shape = Shape::Named(name.into());
        Ok(value)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<'a, 'f> {
    found: &'a mut Found<'f>,
    shapes: slice::IterMut<'a, Shape>,
}

impl<'de> de::SeqAccess<'de> for Items<'_, '_> {
    type Error = Failure;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Failure> {
        let next = self.shapes.next();
        next.map(|shape| seed.deserialize(Tracer { found: self.found, shape })).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_> {
    type Error = Failure;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Failure> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Failure> {
        self.next_key_seed(seed)?.ok_or_else(|| de::Error::custom("a value without a key"))
    }
}

struct Variant<'a, 'f>(usize, Tracer<'a, 'f>);

impl<'de, 'a, 'f> de::EnumAccess<'de> for Variant<'a, 'f> {
    type Error = Failure;
    type Variant = Tracer<'a, 'f>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Failure> {
        Ok((
            seed.deserialize(IntoDeserializer::<Failure>::into_deserializer(self.0 as u32))?,
            self.1,
        ))
    }
}

impl<'de> de::VariantAccess<'de> for Tracer<'_, '_> {
    type Error = Failure;

    fn unit_variant(self) -> Result<(), Failure> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Failure> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Failure> {
        de::Deserializer::deserialize_tuple(self, len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&str],
        visitor: V,
    ) -> Result<V::Value, Failure> {
        // Serde lists aliases among the fields, and nothing tells them apart.
        let join = |shapes: Vec<Shape>| match shapes.len() == fields.len() {
            true => Ok(Shape::Struct(fields.iter().map(|it| it.to_string()).zip(shapes).collect())),
            false => Err(de::Error::custom("use a conversion's `Rename`, and not an alias")),
        };
        self.items(fields.len(), |it| visitor.visit_seq(it), join)
    }
}
