use std::{collections::BTreeMap, ops::Range};

use serde::Deserialize;

use super::*;
use crate::conversions::{Change, set, take};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Old {
    name: String,
    size_kib: u32,
    parts: BTreeMap<[u8; 2], OldPart>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum OldPart {
    Empty,
    Span(Range<u64>, Option<i32>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct New {
    #[serde(default)]
    added: bool,
    parts: BTreeMap<[u8; 2], NewPart>,
    title: Option<String>,
    size_bytes: Option<u64>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum NewPart {
    Added,
    Span(Range<u64>, Option<i64>),
    Empty,
}

const OLD: Stored<Old> = Stored::new("thing");
const NEW: Stored<New> = Stored::new("thing");

fn old() -> Old {
    let parts = [([1, 200], OldPart::Empty), ([2, 0], OldPart::Span(3..400, Some(-5)))];
    Old { name: "a".into(), size_kib: 2, parts: parts.into() }
}

fn check(changes: Vec<(&'static str, Change)>) -> Result<New, ReadError> {
    let all = Vec::from_iter(changes.into_iter().map(|(of, change)| Conversion {
        format: 8,
        of,
        change,
    }));
    let schema = Schema::default().with(&OLD).to_string().parse().unwrap();
    NEW.check(&schema, &Vec::from_iter(&all))?;
    NEW.convert(&schema, &Vec::from_iter(&all), &postcard::to_stdvec(&old()).unwrap())
}

#[test]
fn fields_and_variants_are_read_by_name_and_converted() {
    let in_bytes = Change::Edit(|it| {
        let size_kib = take(it, "size_kib").as_u64().unwrap();
        set(it, "size_bytes", size_kib << 10);
    });
    let new = check(vec![("Old.name", Change::Rename("title")), ("Old", in_bytes)]).unwrap();
    let parts = [([1, 200], NewPart::Empty), ([2, 0], NewPart::Span(3..400, Some(-5)))].into();
    assert_eq!(new, New { added: false, parts, title: Some("a".into()), size_bytes: Some(2048) });
}

#[test]
fn a_field_is_lost_only_if_a_conversion_removes_it() {
    let error = check(vec![("Old.size_kib", Change::Remove)]).unwrap_err();
    assert!(error.to_string().contains("`thing.name` would be lost"), "{error}");
    let new = check(vec![("Old.size_kib", Change::Remove), ("Old.name", Change::Remove)]).unwrap();
    assert_eq!((new.title, new.size_bytes, new.parts.len()), (None, None, 2));
}

#[test]
fn a_later_format_is_refused() {
    let mut stored = Vec::new();
    OLD.write(&old(), &mut stored).unwrap();
    assert_eq!(OLD.read(&stored).unwrap(), old());
    stored[MARK.len()] += 1;
    assert!(matches!(OLD.read(&stored), Err(ReadError::Format(it)) if it == FORMAT_VERSION + 1));
}

#[test]
fn each_conversion_is_of_something_that_an_earlier_format_had() {
    for Conversion { format, of, .. } in conversions::between(0, FORMAT_VERSION) {
        let schema = Schema::of(format - 1).unwrap();
        let (name, part) = of.split_once('.').unwrap_or((of, ""));
        let is_there = match schema.types.get(name) {
            Some(schema::Shape::Struct(parts) | schema::Shape::Enum(parts)) if !part.is_empty() => {
                parts.iter().any(|it| it.0 == part)
            }
            found => found.is_some() && part.is_empty(),
        };
        assert!(is_there, "format {} has no {of}", format - 1);
    }
}
