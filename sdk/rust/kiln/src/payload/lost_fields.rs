//! Types that read a field from another place than they write it to.

use serde::{Deserialize, Serialize, de::DeserializeOwned, ser::SerializeStruct};

use super::tests::passed;

#[derive(Serialize, Deserialize, Debug, PartialEq)]
struct Flat<T> {
    #[serde(flatten)]
    inner: T,
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
#[serde(tag = "kind")]
enum Tagged<T> {
    Of { inner: T },
}

#[track_caller]
fn assert_refused<T: Serialize + DeserializeOwned + Clone>(value: T, reason: &str) {
    let inner = value.clone();
    for refusal in [passed(vec![value]).err(), passed(Tagged::Of { inner }).err()] {
        let refusal = refusal.expect("it arrived").to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}

#[test]
fn a_field_that_is_read_by_another_name_is_refused_unless_it_has_its_default() {
    #[derive(Clone, Default, Serialize, Deserialize)]
    #[serde(rename_all(deserialize = "kebab-case"))]
    struct Kebab<T: Default> {
        #[serde(default)]
        max_size: T,
    }
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(rename_all(serialize = "camelCase"))]
    struct Camel {
        first_error: Option<String>,
        line_1: Option<u8>,
    }
    #[derive(Serialize, Deserialize)]
    struct Renamed {
        #[serde(rename(serialize = "colour"))]
        tint: Option<u8>,
    }
    assert_refused(Kebab { max_size: 512 }, "only as `max-size`");
    assert_refused(Kebab { max_size: 0.5f32 }, "only as `max-size`");
    assert_refused(
        Camel { first_error: Some("bad".into()), line_1: None },
        "only as `first_error`",
    );
    assert_refused(Camel { first_error: None, line_1: Some(1) }, "only as `line_1`");
    assert!(passed(Flat { inner: Kebab { max_size: 512 } }).is_err());
    assert!(passed(Renamed { tint: Some(1) }).is_err());
    assert!(passed((Kebab { max_size: 0 }, Renamed { tint: None })).is_ok());
}

#[test]
fn a_field_that_is_never_read_arrives_as_its_default_beside_one_that_is_never_written() {
    #[derive(Serialize, Deserialize, Debug, Default, PartialEq)]
    struct Report {
        #[serde(skip_deserializing)]
        total: f32,
        #[serde(skip_serializing)]
        scale: Option<f32>,
    }
    let report = || Report { total: 1.0, scale: None };
    assert_eq!(passed(report()).unwrap(), Report::default());
    assert_eq!(passed(Flat { inner: report() }).unwrap().inner, Report::default());
}

#[test]
fn a_tuple_is_refused_if_it_cannot_say_which_field_it_has_left_out() {
    #[derive(Clone, Serialize, Deserialize, Debug, PartialEq)]
    struct Both(
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u32>,
    );
    #[derive(Clone, Serialize, Deserialize)]
    struct First(
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u32>,
        #[serde(default)] u32,
    );
    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    struct Last(u32, #[serde(default, skip_serializing_if = "Option::is_none")] Option<u32>);
    #[derive(Serialize, Deserialize)]
    struct Unwritten(#[serde(skip_serializing, default)] u32, #[serde(default)] u32);
    assert!(passed(Unwritten(0, 5)).map(|it| it.0).is_err());
    assert_refused(Both(None, Some(256)), "which of its fields");
    assert_refused(First(None, 256), "which of its fields");
    let sound = || (Both(Some(1), Some(2)), Both(None, None), Last(1, None));
    assert_eq!(passed(sound()).unwrap(), sound());
}

#[test]
fn a_field_that_was_left_out_gets_no_other_value() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Export {
        #[serde(default = "one", skip_serializing_if = "Vec::is_empty")]
        formats: Vec<u8>,
        #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
        note: Option<u8>,
    }
    #[derive(Clone, Deserialize)]
    struct ByHand {
        #[serde(default = "one")]
        formats: Vec<u8>,
    }
    impl Serialize for ByHand {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            let mut fields = serializer.serialize_struct("ByHand", 1)?;
            if !self.formats.is_empty() {
                fields.serialize_field("formats", &self.formats)?;
            }
            fields.end()
        }
    }
    fn one() -> Vec<u8> {
        vec![1]
    }
    assert_refused(Export { formats: vec![], note: Some(1) }, "`formats` in `Export`");
    assert_refused(ByHand { formats: vec![] }, "`formats` in `ByHand`");
}

#[test]
fn a_variant_whose_name_is_not_read_does_not_arrive_as_the_other() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(rename_all(serialize = "lowercase"))]
    enum Format {
        Png,
        #[serde(other)]
        Unknown,
    }
    #[derive(Serialize, Deserialize)]
    struct Settings {
        format: Format,
    }
    assert_refused(Format::Png, "would arrive changed");
    assert!(passed(Settings { format: Format::Png }).is_err());
}

#[test]
fn a_flattened_value_loses_no_field() {
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Size {
        Square { width: u32 },
        Rectangle { width: u32, height: u32 },
    }
    #[derive(Serialize, Deserialize)]
    struct Signing {
        key_id: u128,
    }
    assert!(passed(Flat { inner: Size::Rectangle { width: 2, height: 1 } }).is_err());
    assert!(passed(Flat { inner: Some(Signing { key_id: 7 }) }).is_err());
    assert!(passed(Flat { inner: Size::Square { width: 2 } }).is_ok());
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "it arrived"]
fn a_nested_untagged_variant_without_debug_does_not_arrive_as_another() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Size {
        Pixels(u32),
        Percent(u32),
    }
    assert_refused(Size::Percent(50), "would arrive changed");
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "it arrived"]
fn a_buffered_field_with_two_unrelated_names_is_refused() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Renamed {
        #[serde(rename(deserialize = "colour"))]
        tint: Option<u8>,
    }
    assert_refused(Renamed { tint: Some(1) }, "only as `colour`");
}
