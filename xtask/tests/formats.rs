//! Fails when a type that is sent or stored changes, so that nobody forgets to raise its version.
//!
//! Postcard writes no names and no shapes, so a reader with another idea of a type gets nonsense and
//! not an error. `formats.txt` records a hash of the source of each such type. This sees private
//! types too. It also records the functions that lay bytes out by hand, and the versions of the
//! libraries whose encodings are used, and the code that applies a shard's log.
#![allow(clippy::unwrap_used)]

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::Item;

const CRATES: &[&str] = &[
    "backup",
    "catalog",
    "consensus",
    "disk",
    "files",
    "format",
    "hints",
    "kv",
    "ledger",
    "net",
    "node",
    "objects",
    "observation",
    "protocol",
    "scheduler",
    "shard",
    "store",
    "types",
    "upgrade",
];

/// All that is stored is one of these, or is named by one that is.
const STORED: [&str; 14] = [
    "backup::Label",
    "backup::Manifest",
    "backup::Page",
    "consensus::Header",
    "consensus::ReplicaIdentity",
    "consensus::LogRecord",
    "consensus::Proposal",
    "format::PackManifest",
    "kv::ValueSet",
    "shard::EntryBody",
    "shard::IndexEntry",
    "shard::JobReferences",
    "shard::ShardEntry",
    "shard::ShardState",
];

/// Their own types are sent and stored, or they encode Kiln's.
const LIBRARIES: [&str; 2] = ["openraft", "postcard"];

/// The files that write frames by hand, each with the functions, types and constants that do so.
const BY_HAND: [(&str, &str, &[&str]); 9] = [
    ("wire", "net/src/frame.rs", &["FrameKind", "header"]),
    ("wire", "net/src/hello.rs", &["write"]),
    ("disk", "consensus/src/storage/frame.rs", &["MARK", "head", "encode"]),
    ("disk", "consensus/src/storage/mod.rs", &["encode_header"]),
    ("disk", "format/src/record.rs", &["encode", "node_hash", "links_sum"]),
    ("disk", "format/src/compressed.rs", &["MARK_BYTES", "compress"]),
    ("disk", "shard/src/archive/format.rs", &["append"]),
    ("disk", "disk/src/segment.rs", &["checksum", "header_len_bytes"]),
    ("disk", "upgrade/src/lib.rs", &["MARK", "write"]),
];

/// The code that applies a shard's log. Recorded logs cannot reach all of it, so any change counts.
const RULES: [&str; 9] = [
    "format7/src",
    "format12/src",
    "format13/src",
    "ledger/src",
    "catalog/src",
    "shard/src/state.rs",
    "shard/src/registry.rs",
    "shard/src/settings.rs",
    "shard/src/audit/log.rs",
];

/// Any other function that calls one of these is taken to lay bytes out by hand too.
const LAYING_OUT: [&str; 8] = [
    "to_le_bytes",
    "to_be_bytes",
    "put_u16",
    "put_u32",
    "put_u64",
    "put_u16_le",
    "put_u32_le",
    "put_u64_le",
];

/// The items that decide an encoding, by `crate::Name`.
type Items = BTreeMap<String, Source>;

#[derive(Default)]
struct Source {
    words: Vec<String>,
    /// Those of them that are in the types of fields.
    types: Vec<String>,
    /// An alias counts only if something that is encoded names it.
    is_alias: bool,
    /// Nothing shows whether the bytes of a function are stored, so they may be.
    is_by_hand: bool,
}

#[test]
fn no_type_that_is_sent_or_stored_changes_unless_its_version_is_raised() {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut items = Items::new();
    CRATES.iter().for_each(|name| {
        read_folder(&here.join("../crates").join(name).join("src"), name, &mut items)
    });
    let now =
        [describe(&items), describe_frames(here), describe_rules(here), describe_libraries(here)]
            .concat();
    let path = here.join("tests/formats.txt");
    let recorded = fs::read_to_string(&path).unwrap();
    let released =
        fs::read_to_string(here.join("../crates/upgrade/recorded/released.txt")).unwrap();
    let changed = changes(&now, &recorded);
    let unraised = unraised_versions(&changed, &now, &released);
    if unraised.is_empty() && std::env::var_os("KILN_BLESS").is_some() {
        return fs::write(&path, &now).unwrap();
    }
    assert!(
        changed.is_empty(),
        "\nThese have changed:\n    {}\nThe versions to raise first are {unraised:?}. \
         See \"Changing a format\" in CONTRIBUTING.md. The new lines are:\n{}\n",
        Vec::from_iter(changed).join("\n    "),
        Vec::from_iter(now.lines().filter(|line| !recorded.contains(line))).join("\n")
    );
}

/// The kind and the name of each line that differs.
fn changes<'a>(now: &'a str, recorded: &'a str) -> BTreeSet<&'a str> {
    let (now, recorded) = (BTreeSet::from_iter(now.lines()), BTreeSet::from_iter(recorded.lines()));
    // Any other line is left from a conflict in a merge.
    now.symmetric_difference(&recorded).filter_map(|line| Some(line.rsplit_once(' ')?.0)).collect()
}

/// The versions that `changed` affects, and that are still those of a release. What is stored is sent too.
fn unraised_versions(changed: &BTreeSet<&str>, now: &str, released: &str) -> Vec<&'static str> {
    let number = |text: &str, name: &str| -> u32 {
        let line = text.lines().find(|line| line.contains(name)).unwrap();
        line.rsplit_once(' ').unwrap().1.parse().unwrap()
    };
    let versions = [("WIRE_VERSION", &["wire ", "disk "][..]), ("FORMAT_VERSION", &["disk "])];
    let unraised = versions.into_iter().filter(|(name, kinds)| {
        let is_affected = changed.iter().any(|it| kinds.iter().any(|kind| it.starts_with(kind)));
        is_affected && number(now, name) <= number(released, name)
    });
    unraised.map(|(name, _)| name).collect()
}

#[test]
fn a_change_to_a_released_version_cannot_be_blessed() {
    let now = "version net::WIRE_VERSION 9\nversion upgrade::FORMAT_VERSION 8\n";
    let check = |change, released| unraised_versions(&[change].into(), now, released);
    assert_eq!(check("disk a", "FORMAT_VERSION 8\nWIRE_VERSION 8"), ["FORMAT_VERSION"]);
    assert_eq!(check("wire a", "FORMAT_VERSION 8\nWIRE_VERSION 9"), ["WIRE_VERSION"]);
    assert_eq!(check("wire a", "FORMAT_VERSION 8\nWIRE_VERSION 8"), [""; 0]);
}

fn describe(items: &Items) -> String {
    let encoded = items.iter().filter(|(_, source)| !source.is_alias).map(|(name, _)| &**name);
    let (all, stored) = (reach(items, encoded.collect()), reach(items, STORED.to_vec()));
    let line = |(name, Source { words, is_by_hand, .. }): (&String, &Source)| {
        if name.ends_with("_VERSION") {
            return format!("version {name} {}\n", words.iter().nth_back(1).unwrap());
        }
        let kind = if *is_by_hand || stored.contains(name.as_str()) { "disk" } else { "wire" };
        format!("{kind} {name} {}\n", &blake3::hash(words.join(" ").as_bytes()).to_hex()[..12])
    };
    items.iter().filter(|(name, _)| all.contains(name.as_str())).map(line).collect()
}

fn describe_frames(here: &Path) -> String {
    let mut lines = String::new();
    for (kind, path, names) in BY_HAND {
        let text = fs::read_to_string(here.join("../crates").join(path)).unwrap();
        let items = syn::parse_file(&text).unwrap().items;
        for name in names {
            let mut words = Vec::new();
            items.iter().flat_map(|it| named(it, name)).for_each(|it| add_words(it, &mut words));
            assert!(!words.is_empty(), "{path} has no `{name}`");
            let hash = blake3::hash(words.join(" ").as_bytes()).to_hex();
            lines += &format!("{kind} {path}::{name} {}\n", &hash[..12]);
        }
    }
    lines
}

fn describe_rules(here: &Path) -> String {
    let (crates, mut lines) = (here.join("../crates"), BTreeSet::new());
    let mut unread = Vec::from(RULES.map(|it| crates.join(it)));
    while let Some(path) = unread.pop() {
        if path.is_dir() {
            let inside = fs::read_dir(path).unwrap().map(|it| it.unwrap().path());
            unread.extend(inside.filter(|it| it.file_stem().unwrap() != "tests"));
        } else {
            let mut words = Vec::new();
            let items = syn::parse_file(&fs::read_to_string(&path).unwrap()).unwrap().items;
            items
                .iter()
                .filter(|it| is_rule(it))
                .for_each(|it| add_words(it.to_token_stream(), &mut words));
            let hash = blake3::hash(words.join(" ").as_bytes()).to_hex();
            lines.insert(format!(
                "disk {} {}\n",
                path.strip_prefix(&crates).unwrap().display(),
                &hash[..12]
            ));
        }
    }
    lines.into_iter().collect()
}

/// Imports and tests are not.
fn is_rule(item: &Item) -> bool {
    match item {
        Item::Use(_) | Item::Mod(_) => false,
        Item::Fn(it) => !it.attrs.iter().any(|it| it.path().is_ident("test")),
        _ => true,
    }
}

/// The source of `item` or of its method, if that is called `name`.
fn named(item: &Item, name: &str) -> Option<TokenStream> {
    match item {
        Item::Fn(it) if it.sig.ident == name => Some(it.to_token_stream()),
        Item::Const(it) if it.ident == name => Some(it.to_token_stream()),
        Item::Enum(it) if it.ident == name => Some(it.to_token_stream()),
        Item::Impl(it) => it.items.iter().find_map(|it| match it {
            syn::ImplItem::Fn(it) if it.sig.ident == name => Some(it.to_token_stream()),
            _ => None,
        }),
        _ => None,
    }
}

fn describe_libraries(here: &Path) -> String {
    let lock = fs::read_to_string(here.join("../Cargo.lock")).unwrap();
    let line = |name| {
        let (_, after) = lock.split_once(&format!("name = \"{name}\"\nversion = \"")).unwrap();
        format!("disk {name} {}\n", after.split_once('"').unwrap().0)
    };
    LIBRARIES.map(line).concat()
}

/// The items in `unread`, and all that they name. It goes by names alone,
/// so it may take in a namesake from another crate.
fn reach<'a>(items: &'a Items, mut unread: Vec<&'a str>) -> BTreeSet<&'a str> {
    let mut found = BTreeSet::new();
    while let Some(name) = unread.pop() {
        if found.insert(name) {
            let types = &items.get(name).unwrap_or_else(|| panic!("{name} has gone")).types;
            let is_named =
                |other: &&String| types.iter().any(|it| other.ends_with(&format!("::{it}")));
            unread.extend(items.keys().filter(is_named).map(String::as_str));
        }
    }
    found
}

fn read_folder(dir: &Path, krate: &str, items: &mut Items) {
    let paths = BTreeSet::from_iter(fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()));
    for path in paths.iter().filter(|path| {
        !["tests", "fuzz", "formats"].iter().any(|it| path.file_stem().unwrap() == *it)
    }) {
        if path.is_dir() {
            read_folder(path, krate, items);
        } else if path.extension().is_some_and(|it| it == "rs") {
            for item in syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap().items {
                for (name, words) in laying_out(&item) {
                    let source = items.entry(format!("{krate}::{name}()")).or_default();
                    source.words.extend(words);
                    source.is_by_hand = true;
                }
                if let Some(name) = name_if_encoded(&item) {
                    let source = items.entry(format!("{krate}::{name}")).or_default();
                    add_words(item.to_token_stream(), &mut source.words);
                    source.is_alias = matches!(item, Item::Type(_)) && source.types.is_empty();
                    for named in types(&item) {
                        add_words(named.to_token_stream(), &mut source.types);
                    }
                }
            }
        }
    }
}

/// The functions of `item` that turn numbers into bytes, each with its words.
fn laying_out(item: &Item) -> Vec<(String, Vec<String>)> {
    let functions = match item {
        Item::Fn(it) => vec![(&it.attrs, &it.sig, &*it.block)],
        Item::Impl(it) => Vec::from_iter(it.items.iter().filter_map(|it| match it {
            syn::ImplItem::Fn(it) => Some((&it.attrs, &it.sig, &it.block)),
            _ => None,
        })),
        _ => Vec::new(),
    };
    let is_test = |it: &syn::Attribute| {
        it.meta.to_token_stream().to_string().trim_end_matches(')').ends_with("test")
    };
    let functions =
        functions.into_iter().filter(|(attributes, ..)| !attributes.iter().any(is_test));
    let read = functions.map(|(_, signature, body)| {
        let mut words = Vec::new();
        add_words(body.to_token_stream(), &mut words);
        (signature.ident.to_string(), words)
    });
    read.filter(|(_, words)| words.iter().any(|it| LAYING_OUT.contains(&&**it))).collect()
}

#[test]
fn a_new_function_that_lays_bytes_out_is_found_without_being_listed() {
    let item = syn::parse_str("impl Frame { fn a() { n.to_le_bytes(); } fn b() { n.len(); } }");
    assert_eq!(Vec::from_iter(laying_out(&item.unwrap()).into_iter().map(|it| it.0)), ["a"]);
}

fn types(item: &Item) -> Vec<&syn::Type> {
    match item {
        Item::Struct(it) => it.fields.iter().map(|field| &field.ty).collect(),
        Item::Enum(it) => it.variants.iter().flat_map(|it| &it.fields).map(|it| &it.ty).collect(),
        Item::Type(it) => vec![&it.ty],
        _ => Vec::new(),
    }
}

fn name_if_encoded(item: &Item) -> Option<String> {
    let text = |tokens: &dyn ToTokens| tokens.to_token_stream().to_string().replace(' ', "");
    let is_serialized = |attributes: &[syn::Attribute]| {
        let all = String::from_iter(attributes.iter().map(|it| text(it)));
        // Configuration is TOML, which names its fields.
        all.contains("Serialize") && !all.contains("deny_unknown_fields")
    };
    match item {
        Item::Struct(it) if is_serialized(&it.attrs) => Some(text(&it.ident)),
        Item::Enum(it) if is_serialized(&it.attrs) => Some(text(&it.ident)),
        Item::Impl(it) => {
            let name = it.trait_.as_ref()?.1.segments.last()?.ident.to_string();
            ["Serialize", "Call", "Stream"].contains(&&*name).then(|| text(&it.self_ty))
        }
        Item::Type(it) => Some(text(&it.ident)),
        Item::Const(it) => Some(text(&it.ident)).filter(|name| name.ends_with("_VERSION")),
        // Calls and ids are declared through macros.
        Item::Macro(it) => Some(it.ident.as_ref().map_or(text(&it.mac.path), |it| text(it)) + "!"),
        _ => None,
    }
}

/// Leaves out what changes no encoding: comments, commas, visibility and all attributes but serde's.
fn add_words(tokens: TokenStream, words: &mut Vec<String>) {
    let mut last = String::new();
    for token in tokens {
        match &token {
            TokenTree::Group(group) => {
                let is_attribute = last == "#" && !group.stream().to_string().starts_with("serde");
                let is_visibility = last == "pub"
                    && group.delimiter() == Delimiter::Parenthesis
                    && ["crate", "super"].contains(&&*group.stream().to_string());
                if !is_attribute && !is_visibility {
                    words.push(format!("{:?}", group.delimiter()).to_lowercase());
                    add_words(group.stream(), words);
                    words.push("end".into());
                }
            }
            _ if ["#", ",", "pub"].contains(&&*token.to_string()) => {}
            _ => words.push(token.to_string()),
        }
        last = token.to_string();
    }
}
