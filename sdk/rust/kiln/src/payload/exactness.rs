//! Which values cross a boundary as they are, and which must equal their copies.

use serde::{Deserialize, Serialize, de::DeserializeOwned, ser::SerializeStruct};
use serde_json::json;

use super::{
    tests::{delivered, encode_argument},
    *,
};

#[derive(Clone, Serialize, Deserialize, Debug, PartialEq)]
struct Flat<T> {
    #[serde(flatten)]
    inner: T,
}

#[derive(Clone, Serialize, Deserialize, Debug, PartialEq)]
#[serde(tag = "kind")]
enum Tagged<T> {
    Of { inner: T },
}

#[derive(Clone, Serialize, Deserialize, Debug, PartialEq)]
struct Field<T> {
    inner: T,
}

#[derive(Clone, Serialize, Deserialize, Debug, PartialEq)]
#[serde(from = "String")]
struct Lowercase(String);

impl From<String> for Lowercase {
    fn from(text: String) -> Self {
        Self(text.to_lowercase())
    }
}

/// What arrives of `value` as an argument. A result must fare alike.
fn passed<T: Serialize + DeserializeOwned>(value: &T, equality: Equality<T>) -> Result<T> {
    let as_result = decode::<T>(&delivered(encode_result(value, equality)?));
    let as_argument =
        encode_argument(value, equality).and_then(|it| decode_arguments(&delivered(it)));
    assert_eq!(as_result.is_ok(), as_argument.is_ok());
    as_argument
}

#[track_caller]
fn assert_refused_for<T: Serialize + DeserializeOwned>(
    value: &T,
    equality: Equality<T>,
    reason: &str,
) {
    let refusal = passed(value, equality).err().expect("it arrived").to_string();
    assert!(refusal.contains(reason), "{refusal}");
}

/// It is refused whether or not it can be compared, and also where Serde buffers it.
#[track_caller]
fn assert_refused<T: Serialize + DeserializeOwned + Clone + PartialEq>(value: T, reason: &str) {
    assert_refused_for(&vec![value.clone()], None, reason);
    assert_refused_for(&value, Some(T::eq), "would arrive changed");
    assert_refused_for(&Tagged::Of { inner: value }, Some(Tagged::eq), "would arrive changed");
}

#[track_caller]
fn assert_needs_equality<T: Serialize + DeserializeOwned + PartialEq>(value: T) {
    assert_refused_for(&value, None, "add `#[derive(PartialEq)]`");
    assert!(passed(&value, Some(T::eq)).unwrap() == value);
}

#[test]
fn a_value_that_serde_chooses_for_arrives_only_if_it_can_be_compared() {
    assert_needs_equality(Tagged::Of { inner: 1 });
    assert_needs_equality(Flat { inner: Field { inner: 1 } });
    assert_needs_equality(Field { inner: json!({ "a": [1, 0.5, null] }) });
    assert_needs_equality(Tagged::Of { inner: Lowercase("a".into()) });
}

#[test]
fn a_variant_does_not_arrive_as_another_that_writes_the_same() {
    #[derive(Clone, Serialize, Deserialize, PartialEq)]
    #[serde(untagged)]
    enum Size {
        Pixels(u32),
        Percent(u32),
        Square { width: u32 },
        Rectangle { width: u32, height: u32 },
    }
    assert_refused(Size::Percent(50), "`untagged`");
    assert_refused(Flat { inner: Size::Rectangle { width: 2, height: 1 } }, "`flatten`");
    assert_needs_equality((Size::Pixels(50), Flat { inner: Size::Square { width: 2 } }));
}

#[test]
fn a_flattened_none_does_not_arrive_as_a_struct_of_empty_fields() {
    assert_refused(Flat { inner: None::<Field<Option<u8>>> }, "`flatten`");
}

#[test]
fn a_nan_is_refused_only_in_a_value_that_must_be_compared() {
    assert!(passed(&Field { inner: f32::NAN }, Some(Field::eq)).unwrap().inner.is_nan());
    assert_refused_for(&Tagged::Of { inner: f32::NAN }, Some(Tagged::eq), "in place of a NaN");
}

#[test]
fn an_ordinary_types_own_attributes_apply_without_equality() {
    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    #[serde(rename_all = "camelCase")]
    struct User {
        #[serde(skip_deserializing)]
        derived: Vec<Field<Result<u8, u8>>>,
        full_name: Lowercase,
        #[serde(skip_serializing_if = "Option::is_none")]
        age: Option<u8>,
        #[serde(skip)]
        cached: u8,
    }
    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    struct Aliased {
        #[serde(alias = "z", alias = "a")]
        first: u8,
        #[serde(skip_serializing, default)]
        secret: u8,
        last: u8,
    }
    let user = |name: &str, derived, cached| User {
        derived,
        full_name: Lowercase(name.into()),
        age: None,
        cached,
    };
    let sent = user("Ann", vec![Field { inner: Ok(1) }], 1);
    assert_eq!(passed(&sent, None).unwrap(), user("ann", vec![], 0));
    let aliased = |secret| Aliased { first: 1, secret, last: 2 };
    assert_eq!(passed(&aliased(9), None).unwrap(), aliased(0));
    assert_refused_for(&Tagged::Of { inner: sent }, Some(Tagged::eq), "would arrive changed");
}

#[test]
fn a_field_does_not_arrive_as_its_default_for_being_read_by_another_name() {
    #[derive(Clone, Serialize, Deserialize, PartialEq)]
    #[serde(rename_all(deserialize = "kebab-case"))]
    struct Kebab {
        #[serde(default)]
        max_size: u32,
    }
    #[derive(Clone, Serialize, Deserialize, PartialEq)]
    enum Paint {
        Flat {
            #[serde(rename(serialize = "colour"))]
            tint: Option<u8>,
        },
    }
    assert_refused(Kebab { max_size: 512 }, "`max_size` in `Kebab`");
    assert_refused(Paint::Flat { tint: Some(1) }, "`colour` in `Paint`");
}

#[test]
fn a_field_does_not_arrive_as_its_sibling() {
    #[derive(Clone, Serialize, Deserialize, PartialEq)]
    struct Swapped {
        #[serde(rename(deserialize = "height"))]
        width: u32,
        #[serde(rename(deserialize = "width"))]
        height: u32,
    }
    assert_refused(Swapped { width: 1, height: 2 }, "`height` in `Swapped`");
}

#[test]
fn a_tuple_that_leaves_out_a_field_must_equal_its_copy() {
    #[derive(Clone, Serialize, Deserialize, Debug, PartialEq)]
    struct Both(
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u32>,
    );
    assert_refused(Both(None, Some(256)), "leaves out a field");
    assert_needs_equality(Both(Some(256), None));
    assert_eq!(passed(&Both(Some(1), Some(2)), None).unwrap(), Both(Some(1), Some(2)));
}

#[test]
fn a_field_that_was_left_out_gets_no_other_value() {
    #[derive(Clone, Serialize, Deserialize, PartialEq)]
    struct Export {
        #[serde(default = "one", skip_serializing_if = "Vec::is_empty")]
        formats: Vec<u8>,
    }
    #[derive(Clone, Deserialize, PartialEq)]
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
    assert_refused(Export { formats: vec![] }, "`formats` in `Export`");
    assert_refused(ByHand { formats: vec![] }, "`formats` in `ByHand`");
}

#[test]
fn a_variant_does_not_arrive_as_another_by_its_name() {
    #[derive(Clone, Serialize, Deserialize, PartialEq)]
    enum Format {
        #[serde(rename(serialize = "png"))]
        Png,
        Jpeg,
        #[serde(rename(serialize = "Jpeg"))]
        JpegXl,
        #[serde(other)]
        Unknown,
    }
    assert_refused(Format::Png, "`png` in `Format`");
    assert_refused(Field { inner: Format::JpegXl }, "`Jpeg` in `Format`");
    assert!(passed(&[Format::Jpeg, Format::Unknown], None).is_ok());
}

#[test]
fn an_argument_that_its_own_type_cannot_read_is_refused_by_its_sender() {
    let refusal = encode_argument(&Tagged::Of { inner: u128::MAX }, Some(Tagged::eq)).unwrap_err();
    assert!(refusal.to_string().contains("cannot read what it writes"), "{refusal}");
}

#[test]
fn a_hash_map_of_plain_enums_needs_no_equality() {
    let outcome = |it: u8| if it < 25 { Ok(Field { inner: it }) } else { Err(it) };
    let map = std::collections::HashMap::<_, _>::from_iter((0..50).map(|it| (it, outcome(it))));
    assert_eq!(passed(&map, None).unwrap(), map);
}
