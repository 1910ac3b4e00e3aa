//! Typed arguments and results. A handle is encoded as an index into its payload's table of
//! objects. Serde cannot pass that table along, so it is kept in a thread-local while a payload is
//! encoded or decoded.

use std::cell::RefCell;

use kiln_sdk_value::{Form, Kind, Mention, Receiver, Sender};
use kiln_types::{Handle, Object, ObjectKind, Payload};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{DeserializeOwned, Error as _},
    ser::Error as _,
};

use crate::Error;

/// The deepest nesting that is decoded. A guest chooses how deep its result is, and decoding and
/// printing it recurse.
const MAX_DEPTH: u32 = 1024;

thread_local! {
    static TABLE: RefCell<Option<Vec<Object>>> = const { RefCell::new(None) };
}

/// Encodes a task's arguments: a tuple with one member for each, or `()` for none.
pub fn encode_args(args: &impl Serialize) -> Result<Payload, Error> {
    const NIL: [u8; 1] = [0xc0];
    const EMPTY_ARRAY: [u8; 1] = [0x90];
    let (value, objects) = with_table(Vec::new(), || kiln_sdk_value::encode(args, &Typed));
    let value = value.map_err(|error| Error::BadArguments(error.to_string()))?;
    let value = if value == NIL { EMPTY_ARRAY.into() } else { value };
    Ok(Payload { value: value.into(), objects, tasks: Vec::new() })
}

/// Decodes a task's result.
pub fn decode<T: DeserializeOwned>(payload: &Payload) -> Result<T, Error> {
    decode_by(payload, |bytes, receiver| kiln_sdk_value::decode(bytes, receiver))
}

/// Decodes arguments as a task that takes this tuple does, so also those that were given as JSON.
pub fn decode_args<T: Serialize + DeserializeOwned>(payload: &Payload) -> Result<T, Error> {
    decode_by(payload, kiln_sdk_value::decode_arguments)
}

pub(crate) fn decode_by<T>(
    payload: &Payload,
    decode: fn(&[u8], &dyn Receiver) -> Result<T, kiln_sdk_value::Error>,
) -> Result<T, Error> {
    let decode = || decode(&payload.value, &Incoming(&payload.objects));
    let (value, _) = with_table(payload.objects.clone(), decode);
    value.map_err(|error| Error::BadResult(error.to_string()))
}

pub(crate) fn kind_of(handle: Handle) -> Kind {
    match handle.kind {
        ObjectKind::Blob => Kind::Blob,
        ObjectKind::Tree => Kind::Tree,
    }
}

/// Sends values whose handles have put themselves in [`TABLE`]. A handle's id is its index there.
struct Typed;

impl Sender for Typed {
    fn index(&self, handle: kiln_sdk_value::Handle) -> Option<u32> {
        TABLE.with_borrow(|table| Incoming(table.as_ref()?).handle(handle.kind, handle.id))?;
        Some(handle.id)
    }

    fn index_of_text(&self, _: &str) -> Option<(Kind, u32)> {
        None
    }
}

/// A result's objects. A value of any type but a handle's gets their text.
struct Incoming<'a>(&'a [Object]);

impl Receiver for Incoming<'_> {
    fn handle(&self, kind: Kind, id: u32) -> Option<kiln_sdk_value::Handle> {
        let is_there = kind_of(self.0.get(id as usize)?.handle) == kind;
        is_there.then_some(kiln_sdk_value::Handle { kind, id })
    }

    fn lend(&self, handle: kiln_sdk_value::Handle, _: Form) -> Option<String> {
        Some(self.0.get(handle.id as usize)?.handle.to_string())
    }

    fn max_depth(&self) -> u32 {
        MAX_DEPTH
    }
}

/// The object in [`TABLE`] that `mention` names.
fn mentioned(mention: &Mention) -> Option<Object> {
    TABLE.with_borrow(|table| match mention {
        Mention::Handle(handle) => table.as_ref()?.get(handle.id as usize).cloned(),
        Mention::Text(text) => {
            let handle = text.parse().ok()?;
            table.as_ref()?.iter().find(|object| object.handle == handle).cloned()
        }
    })
}

fn with_table<T>(objects: Vec<Object>, code: impl FnOnce() -> T) -> (T, Vec<Object>) {
    let outer = TABLE.replace(Some(objects));
    (code(), TABLE.replace(outer).unwrap_or_default())
}

/// Returns the index of `object` in `table`, and first adds it if it is not there.
pub(crate) fn intern(table: &mut Vec<Object>, object: &Object) -> usize {
    table.iter().position(|known| known.handle == object.handle).unwrap_or_else(|| {
        table.push(object.clone());
        table.len() - 1
    })
}

const NO_TABLE: &str = "a handle can be encoded only as part of a task's arguments or result";

macro_rules! handle_type {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Debug)]
        pub struct $name(Object);

        impl $name {
            /// The handle that names its content.
            pub fn handle(&self) -> Handle {
                self.0.handle
            }

            /// Its handle, with the hint of where it is.
            pub fn object(&self) -> &Object {
                &self.0
            }
        }

        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                self.handle() == other.handle()
            }
        }

        impl Eq for $name {}

        impl TryFrom<Object> for $name {
            type Error = Error;

            fn try_from(object: Object) -> Result<Self, Error> {
                match object.handle.kind {
                    ObjectKind::$name => Ok(Self(object)),
                    _ => Err(Error::WrongKind(object.handle)),
                }
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let index = TABLE.with_borrow_mut(|table| Some(intern(table.as_mut()?, &self.0)));
                let id = index.ok_or_else(|| S::Error::custom(NO_TABLE))? as u32;
                kiln_sdk_value::Handle { kind: Kind::$name, id }.serialize(serializer)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let object = mentioned(&Mention::deserialize(deserializer)?);
                let object = object.ok_or_else(|| D::Error::custom("no such handle in the table"))?;
                object.try_into().map_err(D::Error::custom)
            }
        }
    };
}

handle_type!(
    /// Stored bytes, as an argument or a result.
    Blob
);
handle_type!(
    /// A stored folder, as an argument or a result.
    Tree
);

#[cfg(test)]
mod tests {
    use super::*;

    fn object(kind: ObjectKind) -> Object {
        Handle { kind, len_bytes: 1, hash: [3; 32] }.into()
    }

    #[test]
    fn handles_travel_in_the_table_once_each() {
        let blob = Blob::try_from(object(ObjectKind::Blob)).unwrap();
        let args = (vec![blob.clone(), blob], Tree::try_from(object(ObjectKind::Tree)).unwrap(), 7);
        let payload = encode_args(&args).unwrap();
        assert_eq!(payload.objects, [object(ObjectKind::Blob), object(ObjectKind::Tree)]);
        assert_eq!(decode::<(Vec<Blob>, Tree, i32)>(&payload).unwrap(), args);
    }

    #[test]
    fn a_result_cannot_pass_a_tree_off_as_a_blob() {
        let mut payload = encode_args(&Blob::try_from(object(ObjectKind::Blob)).unwrap()).unwrap();
        payload.objects = vec![object(ObjectKind::Tree)];
        assert!(decode::<Blob>(&payload).is_err());
    }
}
