//! Which counterpart a changed task is given, and which path.

mod matching;
mod paths;

use kiln_types::{Entrypoint, Handle, Object, ObjectKind, Payload, Spec};

fn object(content: u8) -> Object {
    Handle { kind: ObjectKind::Tree, len_bytes: 1, hash: [content; 32] }.into()
}

fn spec(entrypoint: &str, value: &str, objects: &[u8]) -> Spec {
    let objects = objects.iter().copied().map(object).collect();
    let args = Payload { value: value.to_owned().into(), objects, tasks: Vec::new() };
    Entrypoint {
        name: entrypoint.into(),
        params: Vec::new(),
        caps: Default::default(),
        grants: Default::default(),
        options: Default::default(),
    }
    .spec(object(0), args)
}
