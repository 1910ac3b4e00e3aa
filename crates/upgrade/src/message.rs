//! Says a message in the terms of either of the two releases before this one, and reads what they say.
//!
//! Their shapes are recorded in `messages/`. Today's are traced when they are first needed.

use std::{
    borrow::Cow,
    collections::BTreeMap,
    fmt,
    sync::{Arc, LazyLock},
};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::{
    Schema, Shape, TranslateError,
    trace::{self, Naming},
    translate::{Plan, Side},
};

/// The schemas of the wire versions that this release still speaks, newest first.
static PREVIOUS: [LazyLock<Schema>; 2] = [
    LazyLock::new(|| include_str!("../messages/11.json").parse().expect("a test reads it")),
    LazyLock::new(|| include_str!("../messages/10.json").parse().expect("a test reads it")),
];

/// An earlier release that this one talks to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Release {
    /// The one before this.
    Previous,
    /// The one before that.
    BeforePrevious,
}

/// The plans that read the other release's encoding, and that write it.
struct Plans {
    read: Plan,
    write: Plan,
}

/// What one method carries in one direction.
#[derive(Clone, Copy)]
pub struct Message {
    method: &'static str,
    direction: &'static str,
    trace: fn(&mut BTreeMap<String, Shape>, Naming) -> Shape,
}

impl Message {
    /// A call's request, or what a stream's opener sends.
    pub fn up<T: DeserializeOwned>(method: &'static str) -> Self {
        Self { method, direction: "up", trace: trace::shape_of::<T> }
    }

    /// What comes back.
    pub fn down<T: DeserializeOwned>(method: &'static str) -> Self {
        Self { direction: "down", ..Self::up::<T>(method) }
    }

    /// Gives today's encoding of what an earlier release sent, unless that has over `max_parts` values.
    pub fn read_previous(
        self,
        release: Release,
        bytes: &[u8],
        max_parts: usize,
    ) -> Result<Cow<'_, [u8]>, TranslateError> {
        apply(&self.plans(release)?.read, bytes, max_parts)
    }

    /// Gives an earlier release's encoding of what this one would send.
    pub fn write_previous(
        self,
        release: Release,
        bytes: &[u8],
    ) -> Result<Cow<'_, [u8]>, TranslateError> {
        apply(&self.plans(release)?.write, bytes, usize::MAX)
    }

    fn plans(self, release: Release) -> Result<Arc<Plans>, TranslateError> {
        type Made = BTreeMap<(Release, [&'static str; 2]), Result<Arc<Plans>, TranslateError>>;
        static MADE: Mutex<Made> = Mutex::new(BTreeMap::new());
        let make = || {
            Schema::from_iter([self])
                .plans(Schema::of_messages(release), &self.to_string())
                .map(Arc::new)
        };
        MADE.lock().entry((release, [self.method, self.direction])).or_insert_with(make).clone()
    }
}

fn apply<'a>(
    plan: &Plan,
    bytes: &'a [u8],
    max_parts: usize,
) -> Result<Cow<'a, [u8]>, TranslateError> {
    if plan.is_copy() { Ok(bytes.into()) } else { plan.apply(bytes, max_parts).map(Cow::Owned) }
}

/// Its name in a schema. No type's name starts like this.
impl fmt::Display for Message {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "/{}/{}", self.method, self.direction)
    }
}

impl FromIterator<Message> for Schema {
    fn from_iter<I: IntoIterator<Item = Message>>(messages: I) -> Self {
        let mut types = BTreeMap::new();
        for message in messages {
            let shape = (message.trace)(&mut types, Naming::Rust);
            types.insert(message.to_string(), shape);
        }
        Self { types }
    }
}

impl Schema {
    /// The schema of an earlier release's messages.
    pub fn of_messages(release: Release) -> &'static Self {
        &PREVIOUS[release as usize]
    }

    /// Each of its messages that `other` encodes differently, and whether that can be translated.
    pub fn changed_messages(&self, other: &Self) -> Vec<(&str, Result<(), TranslateError>)> {
        let names = self.types.keys().filter(|name| name.starts_with('/'));
        let changes = names.filter_map(|name| match self.plans(other, name) {
            Ok(plans) if plans.read.is_copy() && plans.write.is_copy() => None,
            plans => Some((&name[..], plans.map(drop))),
        });
        changes.collect()
    }

    fn plans(&self, other: &Self, name: &str) -> Result<Plans, TranslateError> {
        let theirs = other.types.get(name).ok_or_else(|| TranslateError::Unknown(name.into()))?;
        let (ours, theirs) = (Side(self, &self[name]), Side(other, theirs));
        Ok(Plans {
            read: Plan::between(theirs, ours, name)?,
            write: Plan::between(ours, theirs, name)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Ping,
        Start { id: [u8; 4], gone: Vec<String>, times: BTreeMap<u8, (f32, i64)> },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Rest,
        Start { cores: Option<u32>, id: [u8; 4], times: BTreeMap<u8, (f32, i64)>, share: f64 },
        Ping { is_urgent: bool },
    }

    fn plans<Ours: DeserializeOwned, Theirs: DeserializeOwned>() -> Result<Plans, TranslateError> {
        let theirs = Schema::from_iter([Message::up::<Theirs>("m")]).to_string().parse().unwrap();
        Schema::from_iter([Message::up::<Ours>("m")]).plans(&theirs, "/m/up")
    }

    fn through<T: DeserializeOwned>(
        plan: &Plan,
        value: &impl Serialize,
    ) -> Result<T, TranslateError> {
        let bytes = plan.apply(&postcard::to_stdvec(value).unwrap(), 100)?;
        let (value, rest) = postcard::take_from_bytes(&bytes).unwrap();
        assert_eq!(rest, [0; 0]);
        Ok(value)
    }

    fn old(gone: &[&str]) -> Vec<Old> {
        let gone = gone.iter().map(|it| it.to_string()).collect();
        vec![Old::Ping, Old::Start { id: [1; 4], gone, times: [(7, (0.5, -300))].into() }]
    }

    fn new(cores: Option<u32>, share: f64) -> Vec<New> {
        let start = New::Start { cores, id: [1; 4], times: [(7, (0.5, -300))].into(), share };
        vec![New::Ping { is_urgent: cores.is_some() }, start]
    }

    #[test]
    fn fields_and_variants_are_matched_by_name_both_ways() {
        let Plans { read, write } = plans::<Vec<New>, Vec<Old>>().unwrap();
        assert_eq!(through(&read, &old(&["a", "b"])), Ok(new(None, 0.0)));
        assert_eq!(through(&write, &new(Some(900), 1.5)), Ok(old(&[])));
        let unknown = through::<Vec<Old>>(&write, &vec![New::Rest]);
        assert_eq!(unknown, Err(TranslateError::Unknown("/m/up.Rest".into())));
    }

    #[test]
    fn a_field_that_has_changed_its_type_or_its_place_is_named() {
        #[derive(Serialize, Deserialize)]
        struct Before {
            a: u8,
            b: u8,
        }
        #[derive(Serialize, Deserialize)]
        struct Wider {
            a: u8,
            b: u32,
        }
        #[derive(Serialize, Deserialize)]
        struct Swapped {
            b: u8,
            a: u8,
        }
        assert_eq!(plans::<Wider, Before>().err(), Some(TranslateError::Changed("/m/up.b".into())));
        assert_eq!(
            plans::<Swapped, Before>().err(),
            Some(TranslateError::Changed("/m/up.a".into()))
        );
    }

    #[test]
    fn damaged_and_excessive_messages_are_refused() {
        let read = plans::<Vec<New>, Vec<Old>>().unwrap().read;
        let bytes = postcard::to_stdvec(&old(&["a"])).unwrap();
        for len in 0..bytes.len() {
            assert_eq!(read.apply(&bytes[..len], 100), Err(TranslateError::Damaged));
        }
        assert_eq!(through::<Vec<New>>(&read, &old(&[""; 100])), Err(TranslateError::Excessive));
    }
}
