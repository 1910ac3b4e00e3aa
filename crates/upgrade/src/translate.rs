//! Rewrites postcard of one shape as postcard of another, matching fields and variants by name.
//!
//! A field that only the source has is dropped. One that only the target has gets its zero value.

use serde::Deserialize;

use crate::{Schema, schema::Shape};

/// Why a message cannot be said in another release's terms.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TranslateError {
    /// One of the releases has no such method or variant.
    #[error("only one of the releases has `{0}`")]
    Unknown(String),
    /// The types differ by more than fields and variants that only one has.
    #[error("`{0}` has changed its type, or its place among the fields")]
    Changed(String),
    /// Its bytes are not what its shape says.
    #[error("it is damaged")]
    Damaged,
    /// It has more parts than the caller allows.
    #[error("it has too many parts")]
    Excessive,
}

type Result<T> = std::result::Result<T, TranslateError>;

/// What to do with one value.
#[derive(Debug)]
pub(crate) enum Plan {
    Fixed(usize),
    Varint,
    /// A length, and that many bytes.
    Bytes,
    Option(Box<Plan>),
    List(Box<Plan>),
    Parts(Vec<Plan>),
    Drop(Box<Plan>),
    Insert(Vec<u8>),
    /// For each of the source's variants, its number in the target, or else its name.
    Enum(Vec<std::result::Result<(u32, Plan), String>>),
}

/// A shape, with the schema that defines the names in it.
#[derive(Clone, Copy)]
pub(crate) struct Side<'a>(pub(crate) &'a Schema, pub(crate) &'a Shape);

impl<'a> Side<'a> {
    fn shape(self) -> &'a Shape {
        match self.1 {
            Shape::Named(name) => self.at(&self.0[name]).shape(),
            shape => shape,
        }
    }

    fn at(self, shape: &'a Shape) -> Self {
        Self(self.0, shape)
    }

    fn zero(self) -> Vec<u8> {
        let zero = |shape| self.at(shape).zero();
        match self.shape() {
            Shape::Unit => Vec::new(),
            Shape::F32 => vec![0; 4],
            Shape::F64 => vec![0; 8],
            Shape::Array(len, item) => zero(item).repeat(*len),
            Shape::Tuple(items) => items.iter().flat_map(zero).collect(),
            Shape::Struct(fields) => fields.iter().flat_map(|it| zero(&it.1)).collect(),
            Shape::Enum(variants) => [vec![0], zero(&variants[0].1)].concat(),
            _ => vec![0],
        }
    }

    /// A struct or a variant with no fields may gain some.
    fn fields(self) -> Option<&'a [(String, Shape)]> {
        match self.shape() {
            Shape::Unit => Some(&[]),
            Shape::Struct(fields) => Some(fields),
            _ => None,
        }
    }
}

impl Plan {
    /// `path` names the value in errors.
    pub(crate) fn between(from: Side, to: Side, path: &str) -> Result<Self> {
        if let (Some(old), Some(new)) = (from.fields(), to.fields()) {
            return Self::between_fields((from, old), (to, new), path);
        }
        let inner = |(a, b)| Self::between(from.at(a), to.at(b), path);
        Ok(match (from.shape(), to.shape()) {
            (Shape::Option(a), Shape::Option(b)) => Self::Option(inner((a, b))?.into()),
            (Shape::List(a), Shape::List(b)) => Self::List(inner((a, b))?.into()),
            (Shape::Map(a, x), Shape::Map(b, y)) => {
                Self::List(Self::Parts(vec![inner((a, b))?, inner((x, y))?]).into())
            }
            (Shape::Array(len, a), Shape::Array(same, b)) if len == same => match inner((a, b))? {
                Self::Fixed(size_bytes) => Self::Fixed(size_bytes * len),
                _ => Self::Parts((0..*len).map(|_| inner((a, b))).collect::<Result<_>>()?),
            },
            (Shape::Tuple(a), Shape::Tuple(b)) if a.len() == b.len() => {
                Self::Parts(a.iter().zip(b).map(inner).collect::<Result<_>>()?)
            }
            (Shape::Enum(a), Shape::Enum(b)) => {
                let variant = |(name, shape): &(String, _)| {
                    let path = format!("{path}.{name}");
                    let Some(at) = b.iter().position(|it| it.0 == *name) else {
                        return Ok(Err(path));
                    };
                    Ok(Ok((at as u32, Self::between(Side(from.0, shape), to.at(&b[at].1), &path)?)))
                };
                Self::Enum(a.iter().map(variant).collect::<Result<_>>()?)
            }
            (a, b) if a != b => return Err(TranslateError::Changed(path.into())),
            (Shape::Bool | Shape::U8 | Shape::I8, _) => Self::Fixed(1),
            (Shape::F32, _) => Self::Fixed(4),
            (Shape::F64, _) => Self::Fixed(8),
            (Shape::Text | Shape::Bytes, _) => Self::Bytes,
            _ => Self::Varint,
        })
    }

    fn between_fields(
        (from, old): (Side, &[(String, Shape)]),
        (to, new): (Side, &[(String, Shape)]),
        path: &str,
    ) -> Result<Self> {
        let lacks = |fields: &[(String, _)], name: &str| fields.iter().all(|it| it.0 != name);
        let (mut sources, mut targets) = (old.iter().peekable(), new.iter().peekable());
        let mut parts = Vec::new();
        loop {
            parts.push(if let Some((_, shape)) = sources.next_if(|it| lacks(new, &it.0)) {
                let dropped = Side(from.0, shape);
                Self::Drop(Self::between(dropped, dropped, path)?.into())
            } else if let Some((_, shape)) = targets.next_if(|it| lacks(old, &it.0)) {
                Self::Insert(Side(to.0, shape).zero())
            } else if let Some(((name, a), (same, b))) = sources.next().zip(targets.next()) {
                let path = format!("{path}.{name}");
                if name != same {
                    return Err(TranslateError::Changed(path));
                }
                Self::between(Side(from.0, a), Side(to.0, b), &path)?
            } else {
                return Ok(Self::Parts(parts));
            });
        }
    }

    /// Whether it changes nothing.
    pub(crate) fn is_copy(&self) -> bool {
        match self {
            Self::Fixed(_) | Self::Varint | Self::Bytes => true,
            Self::Option(inner) | Self::List(inner) => inner.is_copy(),
            Self::Parts(parts) => parts.iter().all(Self::is_copy),
            Self::Drop(_) | Self::Insert(_) => false,
            Self::Enum(variants) => (0..).zip(variants).all(|(from, variant)| {
                variant.as_ref().is_ok_and(|(to, plan)| from == *to && plan.is_copy())
            }),
        }
    }

    pub(crate) fn apply(&self, from: &[u8], max_parts: usize) -> Result<Vec<u8>> {
        let mut run = Run { from, out: Vec::with_capacity(from.len()), parts_left: max_parts };
        run.value(self).map(|()| run.out)
    }
}

struct Run<'a> {
    from: &'a [u8],
    out: Vec<u8>,
    parts_left: usize,
}

impl<'a> Run<'a> {
    fn value(&mut self, plan: &Plan) -> Result<()> {
        self.parts_left = self.parts_left.checked_sub(1).ok_or(TranslateError::Excessive)?;
        match plan {
            Plan::Fixed(size_bytes) => self.copy_bytes(*size_bytes),
            Plan::Varint => self.copy::<u128>().map(drop),
            Plan::Bytes => self.copy::<&[u8]>().map(drop),
            Plan::Option(inner) => {
                (0..self.copy::<bool>()?.into()).try_for_each(|_: u8| self.value(inner))
            }
            Plan::List(item) => (0..self.copy::<u32>()?).try_for_each(|_| self.value(item)),
            Plan::Parts(parts) => parts.iter().try_for_each(|part| self.value(part)),
            Plan::Drop(dropped) => {
                let kept_bytes = self.out.len();
                self.value(dropped).map(|()| self.out.truncate(kept_bytes))
            }
            Plan::Insert(bytes) => {
                self.out.extend(bytes);
                Ok(())
            }
            Plan::Enum(variants) => {
                let variant = variants.get(self.take::<usize>()?).ok_or(TranslateError::Damaged)?;
                let (number, plan) =
                    variant.as_ref().map_err(|it| TranslateError::Unknown(it.clone()))?;
                postcard::to_io(number, &mut self.out).or(Err(TranslateError::Damaged))?;
                self.value(plan)
            }
        }
    }

    fn take<T: Deserialize<'a>>(&mut self) -> Result<T> {
        let value;
        (value, self.from) =
            postcard::take_from_bytes(self.from).or(Err(TranslateError::Damaged))?;
        Ok(value)
    }

    fn copy<T: Deserialize<'a>>(&mut self) -> Result<T> {
        let (before, value) = (self.from, self.take()?);
        self.out.extend(&before[..before.len() - self.from.len()]);
        Ok(value)
    }

    fn copy_bytes(&mut self, size_bytes: usize) -> Result<()> {
        self.out.extend(self.from.split_off(..size_bytes).ok_or(TranslateError::Damaged)?);
        Ok(())
    }
}
