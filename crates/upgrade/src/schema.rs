//! What postcard leaves out of a format's values: their shapes, and the names of their parts.

use std::{collections::BTreeMap, fmt, ops::Index, str::FromStr, sync::LazyLock};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{FORMAT_VERSION, OLDEST_FORMAT, Stored, trace};

/// The schema of each earlier format, oldest first.
const EARLIER: [&str; (FORMAT_VERSION - OLDEST_FORMAT) as usize] = [
    include_str!("../schemas/7.json"),
    include_str!("../schemas/8.json"),
    include_str!("../schemas/9.json"),
    include_str!("../schemas/10.json"),
    include_str!("../schemas/11.json"),
    include_str!("../schemas/12.json"),
    include_str!("../schemas/13.json"),
];

/// The shapes of one format's stored types.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Schema {
    /// Each struct and enum by its name in serde, and each [`Stored`] type by its own.
    pub(crate) types: BTreeMap<String, Shape>,
}

/// How a value is laid out, in the terms of serde's data model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "serde documents its data model")]
pub enum Shape {
    Unit,
    Bool,
    U8,
    U16,
    U32,
    U64,
    U128,
    I8,
    I16,
    I32,
    I64,
    F32,
    F64,
    Text,
    Bytes,
    Option(Box<Shape>),
    List(Box<Shape>),
    Map(Box<Shape>, Box<Shape>),
    /// A tuple whose items are all alike.
    Array(usize, Box<Shape>),
    Tuple(Vec<Shape>),
    Struct(Vec<(String, Shape)>),
    Enum(Vec<(String, Shape)>),
    Named(String),
}

impl Schema {
    /// The schema of an earlier format that this release reads.
    pub fn of(format: u32) -> Option<&'static Self> {
        static PARSED: LazyLock<[Schema; EARLIER.len()]> =
            LazyLock::new(|| EARLIER.map(|text| text.parse().expect("tests read each schema")));
        PARSED.get(format.checked_sub(OLDEST_FORMAT)? as usize)
    }

    /// Adds today's shape of `T`, and of all that it holds.
    ///
    /// # Panics
    ///
    /// If a schema cannot describe it. Only tests call this.
    pub fn with<T: DeserializeOwned>(mut self, stored: &Stored<T>) -> Self {
        let root = trace::shape_of::<T>(&mut self.types);
        self.types.insert(stored.name.into(), root);
        self
    }
}

impl Index<&str> for Schema {
    type Output = Shape;

    fn index(&self, name: &str) -> &Shape {
        &self.types[name]
    }
}

/// JSON, with a line for each type so that a change is easy to review.
impl fmt::Display for Schema {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let line = |(name, shape)| format!("{name:?}: {}", serde_json::json!(shape));
        writeln!(f, "{{\n{}\n}}", Vec::from_iter(self.types.iter().map(line)).join(",\n"))
    }
}

impl FromStr for Schema {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> serde_json::Result<Self> {
        serde_json::from_str(text)
    }
}
