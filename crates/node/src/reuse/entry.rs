//! How a result is kept in the key-value store, and which results of earlier releases still hold.

use std::sync::Arc;

use kiln_command::is_invocation;
use kiln_types::{Cap, Manifest, ObjectKind, Payload, Spec};

use crate::kv_values::encode;

/// Follows each result. It is raised when a guest that does the same could be shown something else, or
/// when stored results may be wrong. Format 7 wrote nothing there.
const RULES: u8 = 5;

/// A result as it was found.
pub(super) struct Entry {
    pub(super) result: Arc<Payload>,
    rules: u8,
    /// The only user who may have it, if it is private.
    pub(super) owner: Option<String>,
}

impl Entry {
    pub(super) fn encode(result: &Payload, owner: Option<&str>) -> Vec<u8> {
        encode(&(result, RULES, owner))
    }

    pub(super) fn decode(value: &[u8]) -> Option<Self> {
        let (result, rest) = postcard::take_from_bytes(value).ok()?;
        let (rules, owner) = match rest {
            [] => (0, None),
            &[rules] => (rules, None),
            _ => postcard::from_bytes(rest).ok()?,
        };
        Some(Self { result, rules, owner })
    }

    /// Whether it holds for this task, whatever the task's module imports.
    pub(super) fn has_current_rules(&self, spec: &Spec) -> bool {
        // Under the last rules, a parent's result could hold another user's random bytes, or a late child's win.
        // A command's could lack a time that it set, or hold an overridden variable or an old date.
        let was_right = || !spec.caps.allows(Cap::Join) && !is_invocation(&spec.args.value);
        self.rules == RULES || self.rules == 4 && was_right()
    }

    /// Whether a result of earlier rules is what the task would give now. Its record does not say whether
    /// it met a hard link, asked for a file's time or drew random bytes,
    /// so this asks whether it or a child could have.
    pub(super) fn outlives_its_rules(&self, spec: &Spec, manifest: &Manifest) -> bool {
        let imports_any = |names: &[&str]| names.iter().any(|name| manifest.imports(name));
        // Anybody could compute the random bytes of those times.
        let is_outdated = imports_any(&["random_get"])
            || manifest.is_command() && imports_any(&["clock_time_get", "fd_filestat_get"])
            || manifest.is_command() && imports_any(&["environ_get", "path_filestat_set_times"])
            || self.rules == 0 && imports_any(&["fd_filestat_get"]);
        let may_meet_links = spec.caps.allows(Cap::Native)
            || imports_any(&[
                "path_open",
                "path_link",
                "path_rename",
                "path_filestat_get",
                "fd_readdir",
            ]);
        // Format 10 left a user's file out of listings if it had the name of the table of hard links.
        let may_have_listed = self.rules == 3
            && spec.args.objects.iter().any(|it| it.handle.kind == ObjectKind::Tree);
        !is_outdated && !may_meet_links && !may_have_listed && !spec.caps.allows(Cap::Join)
    }
}

#[test]
fn a_result_of_an_earlier_format_is_kept_only_if_its_task_could_see_nothing_that_has_changed() {
    use kiln_types::{Caps, Handle};

    let result = Payload { value: vec![7].into(), ..Payload::default() };
    let command = Manifest::of_command();
    let module = Handle { kind: ObjectKind::Blob, len_bytes: 0, hash: [0; 32] }.into();
    let leaf = command.spec("tool", module, Payload::default(), Caps::all()).unwrap();
    let is_current = |value: Vec<u8>| Entry::decode(&value).unwrap().has_current_rules(&leaf);
    assert_eq!([encode(&result), Entry::encode(&result, None)].map(is_current), [false, true]);

    let is_kept = |spec: &Spec, manifest: &Manifest, import: &str| {
        let wasi_imports = [import.into()].into();
        let entry = Entry::decode(&encode(&result)).unwrap();
        entry.outlives_its_rules(spec, &Manifest { wasi_imports, ..manifest.clone() })
    };
    let task = Manifest::default();
    assert!(is_kept(&leaf, &command, "fd_write") && is_kept(&leaf, &task, "clock_time_get"));
    assert!(!is_kept(&leaf, &command, "clock_time_get"));
    assert!(!is_kept(&leaf, &task, "random_get") && !is_kept(&leaf, &task, "path_filestat_get"));
    let of_format_10 = Entry::decode(&encode(&(&result, 3_u8))).unwrap();
    let importing = |it: &str| Manifest { wasi_imports: [it.into()].into(), ..task.clone() };
    let manifests = ["fd_filestat_get", "random_get", "path_open"].map(importing);
    assert_eq!(
        manifests.map(|it| of_format_10.outlives_its_rules(&leaf, &it)),
        [true, false, false]
    );
    for rules in [1_u8, 2] {
        let entry = Entry::decode(&encode(&(&result, rules))).unwrap();
        let manifests = ["fd_write", "random_get", "path_open"].map(importing);
        assert_eq!(manifests.map(|it| entry.outlives_its_rules(&leaf, &it)), [true, false, false]);
    }
    let mut lister = leaf.clone();
    lister.args.objects.push(Handle { kind: ObjectKind::Tree, ..leaf.module.handle }.into());
    assert!(!of_format_10.outlives_its_rules(&lister, &task));
    assert!(!is_kept(&Spec { caps: Caps::all(), ..leaf }, &task, "fd_write"));
}

#[test]
fn a_parents_result_of_format_13_is_never_reused_and_a_leafs_still_is() {
    use kiln_types::{Caps, Handle};

    let module = Handle { kind: ObjectKind::Blob, len_bytes: 0, hash: [0; 32] }.into();
    let leaf = Manifest::of_command().spec("a", module, Payload::default(), Caps::all()).unwrap();
    let parent = Spec { caps: Caps::all(), ..leaf.clone() };
    for owner in [None, Some("bob")] {
        let entry = Entry::decode(&encode(&(Payload::default(), 4_u8, owner))).unwrap();
        let is_kept =
            |it| entry.has_current_rules(it) || entry.outlives_its_rules(it, &Manifest::default());
        assert_eq!([&leaf, &parent].map(is_kept), [true, false]);
    }
}

#[test]
fn a_commands_result_of_format_13_is_not_reused_if_it_could_set_a_time_or_read_a_variable() {
    use kiln_types::{Caps, Handle};

    let module = Handle { kind: ObjectKind::Blob, len_bytes: 0, hash: [0; 32] }.into();
    // No arguments, variables, input or mounts.
    let args = Payload { value: vec![0x94, 0x90, 0x90, 0xc0, 0x90].into(), ..Payload::default() };
    let spec = Manifest::of_command().spec("tool", module, args, Caps::all()).unwrap();
    let entry = Entry::decode(&encode(&(Payload::default(), 4_u8, None::<&str>))).unwrap();
    let is_kept = |import: &str| {
        let manifest = Manifest { wasi_imports: [import.into()].into(), ..Manifest::of_command() };
        entry.has_current_rules(&spec) || entry.outlives_its_rules(&spec, &manifest)
    };
    let imports = ["environ_get", "path_filestat_set_times", "path_open", "fd_write"];
    assert_eq!(imports.map(is_kept), [false, false, false, true]);
}
