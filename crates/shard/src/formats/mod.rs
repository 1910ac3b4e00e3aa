//! Tests that hold each format's types and rules still. CONTRIBUTING.md says what to do if one fails.

mod logs;

use std::{env, fs, path::PathBuf};

use kiln_upgrade::{FORMAT_VERSION, Schema, Stored};

use crate::{
    archive::format::{BLOCK, CONTENTS, INDEX, JOB},
    entry::{ENTRY, ENTRY_12, ENTRY_13},
    replicated::{STATE, STATE_12, STATE_13},
};

const WHAT_TO_DO: &str = "see \"Changing a format\" in CONTRIBUTING.md";

fn schema() -> Schema {
    Schema::default().with(&STATE).with(&ENTRY).with(&JOB).with(&BLOCK).with(&INDEX).with(&CONTENTS)
}

fn in_repository(path: &str) -> PathBuf {
    PathBuf::from_iter([env!("CARGO_MANIFEST_DIR"), "../..", path])
}

/// Whether to record this format anew. That is refused once a release has written it.
fn is_blessing() -> bool {
    let released =
        fs::read_to_string(in_repository("crates/upgrade/recorded/released.txt")).unwrap();
    let released = released.lines().find_map(|line| line.strip_prefix("FORMAT_VERSION "));
    let is_released = FORMAT_VERSION <= released.unwrap().parse().unwrap();
    env::var_os("KILN_BLESS").is_some() && !is_released
}

#[test]
fn no_stored_type_changes_within_a_format() {
    let path = in_repository(&format!("crates/upgrade/schemas/{FORMAT_VERSION}.json"));
    let now = schema().to_string();
    if is_blessing() {
        fs::write(&path, &now).unwrap();
    }
    let recorded = fs::read_to_string(path).unwrap();
    assert!(now == recorded, "{:?} have changed; {WHAT_TO_DO}", changed_types(&now, &recorded));
}

#[test]
fn the_frozen_state_machine_has_the_types_of_format_7() {
    let frozen = Schema::default().with(&Stored::<kiln_format7::State>::new("state")).to_string();
    assert_eq!(changed_types(&frozen, &Schema::of(7).unwrap().to_string()), [""; 0]);
}

#[test]
fn the_frozen_state_machine_has_the_types_of_format_12() {
    let frozen = Schema::default().with(&STATE_12).with(&ENTRY_12).to_string();
    assert_eq!(changed_types(&frozen, &Schema::of(12).unwrap().to_string()), [""; 0]);
}

#[test]
fn the_frozen_state_machine_has_the_types_of_format_13() {
    let frozen = Schema::default().with(&STATE_13).with(&ENTRY_13).to_string();
    assert_eq!(changed_types(&frozen, &Schema::of(13).unwrap().to_string()), [""; 0]);
}

/// The types in the schema `now` that are not the same in `recorded`.
fn changed_types<'a>(now: &'a str, recorded: &str) -> Vec<&'a str> {
    let changed = now.lines().filter(|line| !recorded.contains(line.trim_end_matches(',')));
    changed.filter_map(|line| line.split('"').nth(1)).collect()
}

#[test]
fn every_field_and_variant_of_each_earlier_format_is_converted() {
    STATE.check_conversions().unwrap();
    STATE_13.check_conversions().unwrap();
    STATE_12.check_conversions().unwrap();
    ENTRY_12.check_conversions().unwrap();
    JOB.check_conversions().unwrap();
    CONTENTS.check_conversions().unwrap();
    BLOCK.check_conversions().unwrap();
    INDEX.check_conversions().unwrap();
}

#[test]
fn a_quota_of_format_7_is_kept_and_its_garbage_gets_nothing_refused() {
    use kiln_catalog::{Answer, Catalog, Query};

    // One account, with a quota, 50 pinned bytes and 70 recent ones. All else is zero or empty.
    let account = [&b"\x01\x03ada\x01\x64"[..], &[50, 0, 0, 70], &[0; 13]].concat();
    let old = [&[0; 11][..], &account, &[0; 10]].concat();
    let catalog = Stored::<Catalog>::new("Catalog").read_in(7, &old).unwrap();
    let Answer::Accounts(accounts) = catalog.query(Query::Accounts(None)) else { panic!() };
    assert_eq!((&*accounts[0].user, accounts[0].quota_bytes), ("ada", 100));
    assert_eq!(accounts[0].room_after(0), Ok(50));
}
