use super::*;
use crate::Blob;

/// Encodes one argument, without the array around it.
pub(super) fn encode_argument<T: Serialize + DeserializeOwned>(
    value: &T,
    equality: Equality<T>,
) -> Result<sys::Sent> {
    let mut sent = super::encode_arguments(1, &|it| it.push("value", value, equality))?;
    sent.value.remove(0);
    Ok(sent)
}

fn encode_arguments<T: Serialize + DeserializeOwned + PartialEq>(value: &T) -> Result<sys::Sent> {
    encode_argument(value, Some(T::eq))
}

fn encode_result<T: Serialize + DeserializeOwned + PartialEq>(result: &T) -> Result<sys::Sent> {
    super::encode_result(result, Some(T::eq))
}

#[test]
fn a_handle_is_a_map_of_one_index_in_order_of_first_mention() {
    let blob = Blob::from_raw;
    let sent = encode(&(blob(9), blob(4), blob(9))).unwrap();
    assert_eq!(sent.objects, [9, 4]);
    assert_eq!(sent.value, b"\x93\x81\xa5$blob\x00\x81\xa5$blob\x01\x81\xa5$blob\x00");
}

/// What the receiver gets, if its ids are the sender's. Every object is a blob.
pub(super) fn delivered(sent: sys::Sent) -> sys::Received {
    let blob = |id| sys::Object { id, kind: sys::Kind::Blob };
    let objects = sent.objects.into_iter().map(blob).collect();
    sys::Received { value: sent.value, objects, tasks: sent.tasks }
}

fn received<T: DeserializeOwned>(sent: sys::Sent) -> Result<T> {
    decode(&delivered(sent))
}

fn arrived<T: DeserializeOwned>(sent: sys::Sent) -> T {
    received(sent).unwrap()
}

#[test]
fn a_handle_in_an_untyped_value_is_passed_on_as_itself() {
    let icon: serde_json::Value = arrived(encode(&Blob::from_raw(7)).unwrap());
    let (output, icon): (Blob, Blob) = arrived(encode(&(Blob::from_raw(3), icon)).unwrap());
    assert_eq!((output.id(), icon.id()), (3, 7));
}

#[test]
fn an_ordinary_map_is_never_taken_for_a_handle() {
    for key in ["$blob", "$kiln::blob"] {
        let map = serde_json::json!({ key: 0 });
        let sent = encode(&(Blob::from_raw(5), &map)).unwrap();
        assert_eq!(arrived::<(Blob, serde_json::Value)>(sent).1, map);
    }
}

#[test]
fn a_handle_that_would_travel_as_the_senders_own_number_is_refused() {
    #[derive(Serialize)]
    #[serde(tag = "kind")]
    enum Tagged {
        Bare(Blob),
        Named {
            file: Blob,
        },
        Quoted {
            #[serde(serialize_with = "as_json")]
            file: Blob,
        },
    }
    fn as_json<S: Serializer>(blob: &Blob, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(blob).unwrap())
    }
    let file = Blob::from_raw(7);
    assert!(encode(&(file, Tagged::Bare(file))).is_err());
    assert!(encode(&Tagged::Quoted { file }).is_err());
    assert_eq!(encode(&Tagged::Named { file }).unwrap().objects, [7]);
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
struct Options {
    level: Option<u32>,
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
#[serde(untagged)]
enum Either<A, B> {
    First(A),
    Second(B),
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
struct Field<T> {
    file: T,
}

#[test]
fn a_handle_in_an_untagged_enum_is_not_taken_for_a_struct_of_optional_fields() {
    fn whole<T: Serialize + DeserializeOwned>(value: impl Serialize, is_right: fn(T) -> bool) {
        assert!(is_right(arrived(encode(&value).unwrap())));
    }
    type Config = Either<Options, Blob>;
    let file = Blob::from_raw(7);
    whole(file, |it| matches!(it, Config::Second(_)));
    whole(file, |it| matches!(it, Either::<Option<Options>, Blob>::Second(_)));
    whole(file, |it| matches!(it, Either::<BTreeMap<String, u32>, Blob>::Second(_)));
    whole(file, |it| {
        matches!(it, Either::<Options, Either<String, Blob>>::Second(Either::Second(_)))
    });
    whole((file, file, file), |it: (Blob, serde_json::Value, _)| {
        matches!(it.2, Some(Config::Second(_)))
    });
    whole([Field { file }], |it: Vec<Field<_>>| matches!(it[0].file, Config::Second(_)));
    let error = received::<Options>(encode(&file).unwrap()).unwrap_err();
    assert_eq!(error.to_string(), "invalid type: a handle, expected struct Options");
}

#[test]
fn a_handle_arrives_beside_one_that_was_taken_twice() {
    type Twice = Either<(Blob, String), (Blob, u32)>;
    let file = Blob::from_raw(7);
    let value = arrived::<(Twice, Either<Options, Blob>)>(encode(&((file, 1), file)).unwrap());
    assert!(matches!(value, (_, Either::Second(_))), "it became another variant");
}

#[test]
fn a_list_that_looks_like_a_handle_stays_a_list() {
    let sent = encode(&(Blob::from_raw(7), ("$kiln::blob", 7))).unwrap();
    let (_, list) = arrived::<(Blob, Either<Blob, (String, u32)>)>(sent);
    assert!(matches!(list, Either::Second(_)));
}

#[test]
fn a_handle_that_is_buffered_ignored_or_untyped_is_not_refused() {
    use serde_json::Value;
    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    #[serde(tag = "kind")]
    enum Tagged<T> {
        Named { file: T },
    }
    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    struct Flat<T> {
        #[serde(flatten)]
        inner: T,
    }
    fn same<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(value: T) {
        assert_eq!(arrived::<T>(encode(&value).unwrap()), value);
    }
    crate::testing::run(async {
        let file = Blob::from_bytes(b"a").unwrap();
        let untyped = || arrived::<Value>(encode(&file).unwrap());
        same((untyped(), Either::<Blob, Options>::First(file)));
        same((untyped(), Either::<String, Blob>::Second(file)));
        same((untyped(), Either::<Options, Blob>::First(Options { level: None })));
        same((untyped(), Tagged::Named { file }, Flat { inner: Field { file: Some(file) } }));
        same((Tagged::Named { file: untyped() }, Flat { inner: Field { file: untyped() } }));
        same(Either::<Field<Value>, Field<Blob>>::First(Field { file: untyped() }));
        same(Either::<Blob, Value>::Second(Value::Array(vec![untyped()])));
        let sent = || encode(&Field { file }).unwrap();
        arrived::<Options>(sent());
        arrived::<Flat<Options>>(sent());
        arrived::<Either<Blob, Options>>(sent());
        assert!(received::<Field<BTreeMap<String, Value>>>(sent()).is_err(), "it is no map");
        let value = [&b"\x81\xa5$blob\xcf"[..], &[0; 8]].concat();
        let typed_in = sys::Sent { value, objects: vec![file.id()], tasks: vec![] };
        assert_eq!(arrived::<Either<Options, Blob>>(typed_in), Either::Second(file));
    });
}

#[test]
fn a_set_of_blobs_is_sent_in_an_order_that_their_contents_decide() {
    crate::testing::run(async {
        let mut blobs = Vec::from_iter((0..20).map(|it| Blob::from_bytes(&[it]).unwrap()));
        let sent = encode(&std::collections::HashSet::<&Blob>::from_iter(&blobs)).unwrap();
        let hasher = std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::new();
        blobs.sort_by_key(|it| std::hash::BuildHasher::hash_one(&hasher, it.to_string()) as u32);
        assert_eq!(sent.objects, Vec::from_iter(blobs.iter().map(Blob::id)));
    });
}

#[test]
fn a_set_whose_keys_differ_by_name_does_not_look_at_their_handles() {
    #[derive(Serialize)]
    struct Named(u8, Blob);
    impl PartialEq for Named {
        fn eq(&self, other: &Self) -> bool {
            self.0 == other.0
        }
    }
    impl Eq for Named {}
    impl std::hash::Hash for Named {
        fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
            self.0.hash(state);
        }
    }
    // There is no host here, so asking it about a handle would panic.
    let named = [Named(2, Blob::from_raw(7)), Named(1, Blob::from_raw(8))];
    assert_eq!(encode(&std::collections::HashSet::from(named)).unwrap().objects, [8, 7]);
}

#[test]
fn a_commands_arguments_stay_text_even_if_they_came_as_a_handle() {
    let handle = Handle { kind: Kind::Blob, id: 7 };
    LENT.set(Lent { handles: [handle].into(), texts: [("blob-7".into(), handle)].into() });
    let call = crate::process::Command::new(Blob::from_raw(0)).arg("blob-7").call();
    assert_eq!(call.child.unwrap().args.objects, [0; 0]);
}

#[test]
fn a_handle_is_still_text_for_the_variant_after_one_that_took_it_as_a_blob() {
    #[derive(Deserialize, Debug, PartialEq)]
    #[serde(untagged)]
    enum Step {
        Compress { input: Blob, level: u32 },
        Note { input: String },
        Nothing {},
    }
    crate::testing::run(async {
        let blob = Blob::from_bytes(b"a").unwrap();
        // A command line sends an index in eight bytes to say that it had the handle as text.
        let value = [&b"\x81\xa5input\x81\xa5$blob\xcf"[..], &[0; 8]].concat();
        let step: Step = arrived(sys::Sent { value, objects: vec![blob.id()], tasks: vec![] });
        assert_eq!(step, Step::Note { input: blob.to_string() });
    });
}

#[test]
fn a_handle_that_is_read_twice_is_its_text_to_a_reader_that_takes_any_bytes() {
    struct Raw(Vec<u8>);
    struct RawVisitor;
    impl serde::de::Visitor<'_> for RawVisitor {
        type Value = Raw;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("text or bytes")
        }

        fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Raw, E> {
            Ok(Raw(bytes.into()))
        }

        fn visit_str<E>(self, text: &str) -> Result<Raw, E> {
            Ok(Raw(text.into()))
        }
    }
    impl<'de> Deserialize<'de> for Raw {
        fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
            input.deserialize_any(RawVisitor)
        }
    }
    #[derive(Deserialize)]
    struct Both {
        #[serde(flatten)]
        raw: BTreeMap<String, Raw>,
        #[serde(flatten)]
        blobs: BTreeMap<String, Blob>,
    }
    crate::testing::run(async {
        let blob = Blob::from_bytes(b"a").unwrap();
        let value = [&b"\x81\xa5input\x81\xa5$blob\xcf"[..], &[0; 8]].concat();
        let both: Both = arrived(sys::Sent { value, objects: vec![blob.id()], tasks: vec![] });
        assert_eq!(
            (&*both.raw["input"].0, both.blobs["input"]),
            (blob.to_string().as_bytes(), blob)
        );
    });
}

#[test]
fn equal_hash_maps_and_sets_encode_equally_and_other_orders_are_kept() {
    use std::collections::{HashMap, HashSet};
    let sent = || {
        let map: HashMap<_, _> = (0..50).map(|it| (it.to_string(), Blob::from_raw(it))).collect();
        let sent = encode(&(map, HashSet::<u32>::from_iter(0..50))).unwrap();
        (sent.value, sent.objects)
    };
    assert_eq!(sent(), sent());
    let list = vec![HashSet::from([2]), HashSet::from([1])];
    assert_eq!(arrived::<Vec<HashSet<u32>>>(encode(&list).unwrap()), list);
}

#[test]
fn something_that_holds_nothing_is_not_nothing() {
    let values = (Some(None::<u32>), Some(()), Some(Some(None::<()>)), None::<Option<u8>>);
    assert_eq!(values, arrived(encode(&values).unwrap()));
}

#[test]
fn equal_hash_maps_encode_equally_when_they_are_flattened() {
    #[derive(Serialize, Deserialize, PartialEq)]
    struct Settings {
        #[serde(flatten)]
        more: std::collections::HashMap<String, u32>,
    }
    let settings = || Settings { more: (0..50).map(|it| (it.to_string(), it)).collect() };
    let sent = || encode_arguments(&settings()).unwrap().value;
    assert!(sent() == sent(), "its order shows");
}

#[test]
fn many_equal_small_hash_maps_encode_equally_when_they_are_flattened() {
    #[derive(Serialize, Deserialize, PartialEq)]
    struct Item {
        #[serde(flatten)]
        flags: std::collections::HashMap<String, bool>,
    }
    let item = |_| Item { flags: [("a".into(), true), ("b".into(), false)].into() };
    let sent = || encode_arguments(&Vec::from_iter((0..100).map(item))).unwrap().value;
    assert!(sent() == sent(), "their order shows");
}

#[test]
fn sorting_one_arguments_map_leaves_the_handles_of_another_alone() {
    type Files = Flat<std::collections::HashMap<String, Blob>>;
    let files =
        || Files { inner: (0..20).map(|it| (it.to_string(), Blob::from_raw(it))).collect() };
    let sent = || {
        let push_all = |it: &mut Arguments| {
            it.push("first", &[Blob::from_raw(99), Blob::from_raw(7)], None)?;
            it.push("files", &files(), Some(Files::eq))
        };
        super::encode_arguments(2, &push_all).unwrap()
    };
    assert_eq!((sent().value, sent().objects), (sent().value, sent().objects));
    let (first, rest): ([Blob; 2], Files) = arrived(sent());
    assert_eq!(first.map(|it| it.id()), [99, 7]);
    assert!(rest == files());
}

#[test]
fn only_the_keys_that_tie_are_ranked() {
    #[derive(Serialize)]
    struct Named(u8, Blob);
    crate::testing::run(async {
        let [a, b] = [b"a", b"b"].map(|it| Blob::from_bytes(it).unwrap());
        // The host does not know the last, so asking it about that would panic.
        let keys = [Named(1, a), Named(1, b), Named(2, Blob::from_raw(999))];
        let set = std::collections::HashSet::from([0, 1, 2].map(|at| ByPosition(at, &keys[at])));
        assert_eq!(encode(&set).unwrap().objects[2], 999);
    });

    #[derive(Serialize)]
    struct ByPosition<'a>(#[serde(skip)] usize, &'a Named);
    impl PartialEq for ByPosition<'_> {
        fn eq(&self, other: &Self) -> bool {
            self.0 == other.0
        }
    }
    impl Eq for ByPosition<'_> {}
    impl std::hash::Hash for ByPosition<'_> {
        fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
            self.0.hash(state);
        }
    }
}

/// `{"file": ..}` with a handle, as a command line sends it.
fn typed_in(id: sys::ObjectId) -> sys::Received {
    let value = [&b"\x81\xa4file\x81\xa5$blob\xcf"[..], &[0; 8]].concat();
    delivered(sys::Sent { value, objects: vec![id], tasks: vec![] })
}

#[derive(Serialize, Deserialize, PartialEq)]
struct Flat<T> {
    #[serde(flatten)]
    inner: T,
}

#[test]
fn the_text_of_a_buffered_handle_is_asked_for_only_if_the_value_depends_on_it() {
    // There is no host here, so asking it would panic.
    let flat: Flat<Field<Blob>> = decode_arguments(&typed_in(7)).unwrap();
    assert_eq!(flat.inner.file.id(), 7);
    crate::testing::run(async {
        let blob = Blob::from_bytes(b"a").unwrap();
        let either: Field<Either<String, Blob>> = decode_arguments(&typed_in(blob.id())).unwrap();
        assert_eq!(either.file, Either::First(blob.to_string()));
        let untyped: serde_json::Value = decode_arguments(&typed_in(blob.id())).unwrap();
        assert_eq!(untyped["file"], blob.to_string());
    });
}

#[test]
fn a_value_that_no_reader_could_take_for_its_depth_is_refused_by_its_sender() {
    struct Bottomless;
    impl Serialize for Bottomless {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_seq([Self])
        }
    }
    let encode = || encode(&Bottomless).unwrap_err().to_string();
    let thread = std::thread::Builder::new().stack_size(16 << 20).spawn(encode).unwrap();
    assert_eq!(thread.join().unwrap(), "the value is nested too deeply");
}

#[test]
fn a_result_that_is_joined_as_a_buffered_f32_does_not_become_infinity() {
    #[derive(Deserialize, Debug, PartialEq)]
    struct Metres(f32);
    #[derive(Deserialize, Debug, PartialEq)]
    #[serde(untagged)]
    enum Length {
        Named(String),
        Exact(Option<Metres>),
    }
    fn joined<T: DeserializeOwned>(file: (f64, f64)) -> Result<T> {
        received(encode_result(&Field { file }).unwrap()).map(|it: Flat<Field<T>>| it.inner.file)
    }
    let refusals =
        [joined::<(f64, f32)>((1e40, 1e39)).err(), joined::<(f64, Length)>((1e40, 1e39)).err()];
    for refusal in refusals {
        let refusal = refusal.expect("it became infinity").to_string();
        assert!(refusal.contains("1e39 is too large for an f32"), "{refusal}");
    }
    assert_eq!(joined::<(f64, f32)>((1e39, f64::INFINITY)).unwrap(), (1e39, f32::INFINITY));
    assert_eq!(joined::<serde_json::Value>((1e39, 0.5)).unwrap(), serde_json::json!([1e39, 0.5]));
}

#[test]
fn one_f32_is_found_among_thousands_of_large_f64s() {
    let sent = || encode_result(&Field { file: (vec![f64::MAX; 2000], 1e39) }).unwrap();
    assert!(received::<Flat<Field<(Vec<f64>, f64)>>>(sent()).is_ok());
    assert!(received::<Flat<Field<(Vec<f64>, f32)>>>(sent()).is_err());
}

#[test]
fn a_buffered_f32_from_json_is_rounded_once_and_an_f64_not_at_all() {
    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    #[serde(untagged)]
    enum Pair {
        Named(f32, String),
        Mixed(f64, f32),
    }
    let given = delivered(encode(&Field { file: [7.038531e-26f64; 2] }).unwrap());
    let flat: Flat<Field<(f32, f64)>> = decode_arguments(&given).unwrap();
    assert_eq!(flat.inner.file, (7.038531e-26, 7.038531e-26));
    let given = delivered(encode(&[7.038531e-26, 0.5]).unwrap());
    assert_eq!(decode_arguments::<Pair>(&given).unwrap(), Pair::Mixed(7.038531e-26, 0.5));
}

#[test]
fn the_variants_in_a_long_list_may_differ_on_whether_inf_is_text() {
    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    #[serde(tag = "type")]
    enum Setting {
        Number { value: f64 },
        Text { value: String },
    }
    let pair =
        |_| [Setting::Number { value: f64::INFINITY }, Setting::Text { value: "inf".into() }];
    let json =
        |at: usize| serde_json::json!({ "type": (["Number", "Text"][at % 2]), "value": "inf" });
    let given = delivered(encode(&Vec::from_iter((0..100).map(json))).unwrap());
    let settings: Vec<Setting> = decode_arguments(&given).unwrap();
    assert_eq!(settings, Vec::from_iter((0..50).flat_map(pair)));
}

#[test]
fn a_misspelt_field_is_refused_though_serde_buffers_its_struct() {
    use serde::Deserialize;
    use serde_json::{Value, json};

    #[derive(Serialize, Deserialize)]
    struct Inner {
        #[serde(alias = "grade", skip_serializing_if = "Option::is_none")]
        level: Option<u32>,
    }
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged {
        Cook { level: Option<u32> },
        Wrapped(Inner),
        Nested { inner: Vec<Inner> },
    }
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Text(String),
        Settings(Inner),
    }
    #[derive(Serialize, Deserialize)]
    struct Flat<T> {
        name: String,
        #[serde(flatten)]
        rest: T,
    }
    fn check<T: Serialize + DeserializeOwned>(refused: &[Value], allowed: &[Value]) {
        let read = |given| decode_arguments::<(T,)>(&delivered(encode(&(given,)).unwrap()));
        for given in refused {
            let refusal = read(given).map_or_else(|it| it.to_string(), |_| given.to_string());
            assert!(refusal.contains("no field `levle`"), "{refusal}");
        }
        for given in allowed {
            let held = serde_json::to_string(&read(given).unwrap()).unwrap();
            assert_eq!(held.contains('3'), given.to_string().contains('3'), "{given}: {held}");
        }
    }
    check::<Tagged>(
        &[
            json!({"kind": "Cook", "levle": 3}),
            json!({"kind": "Wrapped", "levle": 3}),
            json!({"kind": "Nested", "inner": [{"level": 1}, {"levle": 3}]}),
        ],
        &[
            json!({"kind": "Cook"}),
            json!({"kind": "Cook", "level": 3, "comment": "a"}),
            json!({"kind": "Wrapped", "grade": 3}),
            json!({"kind": "Wrapped", "grade": null}),
        ],
    );
    check::<Untagged>(&[json!({"levle": 3})], &[json!({}), json!({"grade": 3}), json!("levle")]);
    let (misspelt, aliased) = (json!({"name": "a", "levle": 3}), json!({"name": "a", "grade": 3}));
    check::<Flat<Inner>>(std::slice::from_ref(&misspelt), &[aliased, json!({"name": "a"})]);
    check::<Flat<std::collections::HashMap<String, u32>>>(&[], std::slice::from_ref(&misspelt));
    check::<Value>(&[], &[misspelt]);
}

#[test]
fn a_misspelt_field_is_refused_and_does_not_become_a_default() {
    use serde_json::json;

    #[derive(Debug, Serialize, serde::Deserialize)]
    struct Settings {
        level: Option<u32>,
        #[serde(skip_deserializing)]
        note: u32,
    }
    let level_in = |given: serde_json::Value| {
        decode_arguments::<Vec<Settings>>(&delivered(encode(&[given]).unwrap()))
            .map(|it| it[0].level)
    };
    let refusal = level_in(json!({"levle": 3})).unwrap_err().to_string();
    assert!(refusal.contains("no field `levle`") && refusal.contains("`level`"), "{refusal}");
    let allowed = [json!({}), json!({"note": 1}), json!({"level": 3, "comment": "a"})];
    assert_eq!(allowed.map(|it| level_in(it).unwrap()), [None, None, Some(3)]);
}
