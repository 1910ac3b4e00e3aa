//! Holds each format's types and rules still.

use kiln_upgrade::{Schema, Stored};

use crate::{
    archive::format::{BLOCK, INDEX, JOB},
    entry::ENTRY,
    replicated::STATE,
};

fn schema() -> Schema {
    Schema::default().with(&STATE).with(&ENTRY).with(&JOB).with(&BLOCK).with(&INDEX)
}

#[test]
fn a_schema_can_describe_all_that_is_stored() {
    assert_eq!(schema().to_string().parse::<Schema>().unwrap(), schema());
}

#[test]
fn every_field_and_variant_of_each_earlier_format_is_converted() {
    STATE.check_conversions().unwrap();
    ENTRY.check_conversions().unwrap();
    JOB.check_conversions().unwrap();
    BLOCK.check_conversions().unwrap();
    INDEX.check_conversions().unwrap();
}

#[test]
fn the_frozen_state_machine_has_the_types_of_format_7() {
    let frozen = Schema::default().with(&Stored::<kiln_format7::State>::new("state")).to_string();
    let recorded = Schema::of(7).unwrap().to_string();
    let changed = frozen.lines().find(|line| !recorded.contains(line.trim_end_matches(',')));
    assert_eq!(changed, None);
}
