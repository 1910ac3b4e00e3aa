//! How a result is kept in the key-value store, and which results of earlier releases still hold.

use std::sync::Arc;

use kiln_types::{Cap, Manifest, Payload, Spec};

use crate::kv_values::encode;

/// Follows each result. It is raised when a guest that does the same could be shown something else.
/// Format 7 wrote nothing there.
const RULES: u8 = 3;

/// A result as it was found.
pub(super) struct Entry {
    pub(super) result: Arc<Payload>,
    rules: u8,
}

impl Entry {
    pub(super) fn encode(result: &Payload) -> Vec<u8> {
        encode(&(result, RULES))
    }

    pub(super) fn decode(value: &[u8]) -> Option<Self> {
        let (result, rest) = postcard::take_from_bytes(value).ok()?;
        Some(Self { result, rules: rest.first().copied().unwrap_or(0) })
    }

    pub(super) fn has_current_rules(&self) -> bool {
        self.rules == RULES
    }

    /// Whether a result of earlier rules is what the task would give now. Its record does not say whether
    /// it met a hard link, asked for a file's time or drew random bytes,
    /// so this asks whether it or a child could have.
    pub(super) fn outlives_its_rules(&self, spec: &Spec, manifest: &Manifest) -> bool {
        let imports_any = |names: &[&str]| names.iter().any(|name| manifest.imports(name));
        let may_differ = imports_any(&["fd_filestat_get", "path_filestat_get", "random_get"]);
        let is_outdated = match self.rules {
            // A command may also have failed by the clock, or for want of a device.
            0 => {
                may_differ || manifest.is_command() && imports_any(&["clock_time_get", "path_open"])
            }
            1 => may_differ && manifest.is_command(),
            _ => false,
        };
        let may_meet_links = spec.caps.allows(Cap::Native)
            || imports_any(&[
                "path_open",
                "path_link",
                "path_rename",
                "path_filestat_get",
                "fd_readdir",
            ]);
        !is_outdated && !may_meet_links && !spec.caps.allows(Cap::Spawn)
    }
}

#[test]
fn a_result_of_an_earlier_format_is_kept_only_if_its_task_could_see_nothing_that_has_changed() {
    use kiln_types::{Caps, Handle, ObjectKind};

    let result = Payload { value: vec![7].into(), ..Payload::default() };
    let is_current = |value: Vec<u8>| Entry::decode(&value).unwrap().has_current_rules();
    assert_eq!([encode(&result), Entry::encode(&result)].map(is_current), [false, true]);

    let command = Manifest::of_command();
    let module = Handle { kind: ObjectKind::Blob, len_bytes: 0, hash: [0; 32] }.into();
    let leaf = command.spec("tool", module, Payload::default(), Caps::all()).unwrap();
    let is_kept = |spec: &Spec, manifest: &Manifest, import: &str| {
        let wasi_imports = [import.into()].into();
        let entry = Entry::decode(&encode(&result)).unwrap();
        entry.outlives_its_rules(spec, &Manifest { wasi_imports, ..manifest.clone() })
    };
    let task = Manifest::default();
    assert!(is_kept(&leaf, &command, "fd_write") && is_kept(&leaf, &task, "clock_time_get"));
    assert!(!is_kept(&leaf, &command, "clock_time_get"));
    assert!(!is_kept(&leaf, &task, "random_get") && !is_kept(&leaf, &task, "path_filestat_get"));
    let of_format_8 = Entry::decode(&encode(&(&result, 1_u8))).unwrap();
    let drawing =
        |it: &Manifest| Manifest { wasi_imports: ["random_get".into()].into(), ..it.clone() };
    assert_eq!(
        [&task, &command].map(|it| of_format_8.outlives_its_rules(&leaf, &drawing(it))),
        [true, false]
    );
    let of_format_9 = Entry::decode(&encode(&(&result, 2_u8))).unwrap();
    let opening = Manifest { wasi_imports: ["path_open".into()].into(), ..task.clone() };
    assert_eq!(
        [drawing(&command), opening].map(|it| of_format_9.outlives_its_rules(&leaf, &it)),
        [true, false]
    );
    assert!(!is_kept(&Spec { caps: Caps::all(), ..leaf }, &task, "fd_write"));
}
