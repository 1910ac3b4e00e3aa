//! Makes sure that a value arrives as it was sent. Its sender decodes a copy, and applies one rule:
//!
//! - If the type said what it wanted at each step, and read each field and variant where it had written
//!   it, the value is exact by construction. Only the type's own attributes change it, such as `skip`.
//! - Otherwise Serde has decided something, and does not say what. The value must then be `PartialEq`,
//!   and equal its copy.

use std::{any::type_name, collections::BTreeSet};

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, Receiver, Result, Sender,
    de::{Decoder, Reading},
    outline,
    ser::{Encoder, Plan, Source, write},
    summary::{Digest, Run, Summary},
};

/// A larger value is refused for its size, so it is not worth the memory of a second copy.
const MAX_CHECKED_BYTES: usize = 64 << 10;
/// A small hash map may come back in its own order by chance. It is read back until that chance is
/// one in this many. The cost of that chance is only a task that is not reused.
const ODDS: u64 = 1 << 32;

/// The `==` of a type, if it has one.
pub type Equality<T> = Option<fn(&T, &T) -> bool>;

/// Room for a value whose type is hidden, so that a module has only one copy of the code here.
pub(crate) trait Slot {
    fn read(&mut self, decoder: &mut Decoder) -> Result<()>;
    fn write(&self, encoder: &mut Encoder) -> Result<Digest>;
}

impl<T: Serialize + DeserializeOwned> Slot for Option<T> {
    fn read(&mut self, decoder: &mut Decoder) -> Result<()> {
        *self = None;
        *self = Some(T::deserialize(decoder)?);
        Ok(())
    }

    fn write(&self, encoder: &mut Encoder) -> Result<Digest> {
        self.as_ref().ok_or_else(|| Error::new("nothing was read"))?.serialize(encoder)
    }
}

pub(crate) fn summarize(slot: &dyn Slot, plan: &Plan) -> Result<Summary> {
    Ok(write(&|encoder| slot.write(encoder), None, plan)?.summary)
}

/// An encoded value, and what came of reading it back.
pub struct Checked {
    bytes: Vec<u8>,
    verdict: Verdict,
}

enum Verdict {
    Sound,
    /// Its own type refuses these bytes.
    Unreadable(Error),
    /// Its own type may read these bytes as another value.
    Unsound(Error),
}

impl Checked {
    /// The encoding, for a reader of the same type.
    pub fn into_argument(self) -> Result<Vec<u8>> {
        match self.verdict {
            Verdict::Sound => Ok(self.bytes),
            Verdict::Unreadable(error) | Verdict::Unsound(error) => Err(error),
        }
    }

    /// The encoding of a result, which may only ever be printed. If it could arrive changed, the reason
    /// follows it, and [`decode`](crate::decode) refuses it for that.
    pub fn into_result(mut self) -> Vec<u8> {
        if let Verdict::Unsound(reason) = self.verdict {
            _ = rmp::encode::write_str(&mut self.bytes, &reason.to_string());
        }
        self.bytes
    }
}

/// Encodes `value`, and reads it back. `receiver` gives the handles that `sender` has entered.
pub fn encode_checked<T: Serialize + DeserializeOwned>(
    value: &T,
    equality: Equality<T>,
    sender: &dyn Sender,
    receiver: &dyn Receiver,
) -> Result<Checked> {
    let source = &|encoder: &mut Encoder| value.serialize(encoder);
    ReadBack { source, copy: &mut Pair { value, copy: None, equality }, sender, receiver }.check()
}

/// A [`Slot`] for the copy of a value.
trait Comparable {
    fn slot(&mut self) -> &mut dyn Slot;
    fn compare(&self) -> Comparison;
    fn type_name(&self) -> &'static str;
}

enum Comparison {
    Equal,
    Unequal,
    /// The value does not even equal itself.
    Irreflexive,
    NoEquality,
}

struct Pair<'a, T> {
    value: &'a T,
    copy: Option<T>,
    equality: Equality<T>,
}

impl<T: Serialize + DeserializeOwned> Comparable for Pair<'_, T> {
    fn slot(&mut self) -> &mut dyn Slot {
        &mut self.copy
    }

    fn compare(&self) -> Comparison {
        match (self.equality, &self.copy) {
            (None, _) => Comparison::NoEquality,
            (Some(eq), Some(copy)) if eq(self.value, copy) => Comparison::Equal,
            (Some(eq), _) if eq(self.value, self.value) => Comparison::Unequal,
            (Some(_), _) => Comparison::Irreflexive,
        }
    }

    fn type_name(&self) -> &'static str {
        type_name::<T>()
    }
}

/// Why a value is not exact by construction.
enum Doubt {
    SerdeChose,
    ShortTuple,
    /// This field or variant may be read by another name than it is written under.
    Misplaced(String),
}

impl Doubt {
    fn refusal(&self, comparison: &Comparison, type_name: &str) -> Option<Error> {
        let (cause, advice) = match self {
            Self::SerdeChose => (
                "it uses Serde's `tag`, `untagged` or `flatten`, or an untyped value".into(),
                "give an untagged enum a tag, and see that no field is skipped, converted or renamed one way",
            ),
            Self::ShortTuple => {
                ("a tuple in it leaves out a field".into(), "name its fields, or write them all")
            }
            Self::Misplaced(part) => (
                format!("{part} is not read as it is written"),
                "always write it, and give it one name for both",
            ),
        };
        let message = match comparison {
            Comparison::Equal => return None,
            Comparison::Unequal => {
                format!("`{type_name}` would arrive changed, since {cause}; {advice}")
            }
            Comparison::Irreflexive => format!(
                "`{type_name}` must equal its decoded copy, since {cause}, but it does not equal itself; \
                 send `None` in place of a NaN"
            ),
            Comparison::NoEquality => format!(
                "`{type_name}` must equal its decoded copy, since {cause}; \
                 add `#[derive(PartialEq)]` to it, and to the types inside it"
            ),
        };
        Some(Error::new(message))
    }
}

struct ReadBack<'a> {
    source: &'a Source<'a>,
    copy: &'a mut dyn Comparable,
    sender: &'a dyn Sender,
    receiver: &'a dyn Receiver,
}

impl ReadBack<'_> {
    fn check(mut self) -> Result<Checked> {
        let plan = Plan { is_outlined: true, ..Plan::default() };
        let Encoder { out: bytes, summary: sent, .. } =
            write(self.source, Some(self.sender), &plan)?;
        if bytes.len() > MAX_CHECKED_BYTES {
            return Ok(Checked { bytes, verdict: Verdict::Sound });
        }
        let verdict = match self.doubt(&bytes, &sent, &plan) {
            Ok(doubt) => doubt
                .and_then(|it| it.refusal(&self.copy.compare(), self.copy.type_name()))
                .map_or(Verdict::Sound, Verdict::Unsound),
            Err(error) => Verdict::Unreadable(Error::new(format_args!(
                "`{}` cannot read what it writes: {error}",
                self.copy.type_name()
            ))),
        };
        let unordered = match verdict {
            Verdict::Sound => self.unordered_runs(&bytes, sent.runs),
            _ => BTreeSet::new(),
        };
        let bytes = if unordered.is_empty() { bytes } else { self.write_sorted(unordered)? };
        Ok(Checked { bytes, verdict })
    }

    /// Reads the copy, and says why it may differ from the value.
    fn doubt(&mut self, bytes: &[u8], sent: &Summary, plan: &Plan) -> Result<Option<Doubt>> {
        let reading = Reading { notes_structs: true, ..Reading::default() };
        let mut decoder = Decoder::new(bytes, self.receiver, &reading);
        self.copy.slot().read(&mut decoder)?;
        // Serde decides what a flattened field is even if it has nothing to buffer for it.
        Ok(if decoder.has_serde_chosen || sent.may_be_flattened {
            Some(Doubt::SerdeChose)
        } else if decoder.has_short_tuple {
            Some(Doubt::ShortTuple)
        } else if sent.outline.is_empty() && decoder.structs.is_empty() {
            None
        } else {
            // With the sender, the copy's hash maps are sorted as the value's were.
            let slot = &*self.copy.slot();
            let copy = write(&|encoder| slot.write(encoder), Some(self.sender), plan)?.summary;
            outline::misplaced(&sent.outline, &decoder.structs, &copy.outline).map(Doubt::Misplaced)
        })
    }

    /// The runs whose order does not survive being read, and so is no part of the value.
    fn unordered_runs(&mut self, bytes: &[u8], mut kept: Vec<Run>) -> BTreeSet<Digest> {
        let (mut lost, mut tries) = (BTreeSet::new(), 0);
        while !kept.is_empty() {
            let (slot, reading) = (self.copy.slot(), Reading::default());
            let read = slot.read(&mut Decoder::new(bytes, self.receiver, &reading));
            let Ok(copy) = read.and_then(|()| summarize(slot, &Plan::default())) else { break };
            let orders = BTreeSet::from_iter(copy.runs.iter().map(|run| run.digest));
            lost.extend(
                kept.extract_if(.., |run| !orders.contains(&run.digest)).map(|it| it.digest),
            );
            tries += 1;
            kept.retain(|run| (run.len as u64).saturating_pow(tries) < ODDS);
        }
        lost
    }

    /// Handles are numbered as they first come, and sorting changes that order.
    fn write_sorted(&self, unordered: BTreeSet<Digest>) -> Result<Vec<u8>> {
        let plan = Plan { unordered, is_outlined: false };
        self.sender.renumber(&write(self.source, Some(self.sender), &plan)?.mentions);
        Ok(write(self.source, Some(self.sender), &plan)?.out)
    }
}
