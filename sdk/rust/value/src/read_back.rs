//! The sender's half of the rule: it reads its own bytes back, and compares what it gets with what
//! it has. Serde does not say which variant of an untagged enum it picks, nor what it drops, but
//! writing the value again shows both.
//!
//! A type that says what it wants of every part gets just what it wrote. What it then makes of that, as
//! with `deserialize_with`, is its owner's choice, and is not refused.

use std::collections::BTreeSet;

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, Receiver, Result, Sender,
    de::{Decoder, Reading},
    ser::{Encoder, Plan, Source, write},
    summary::{Digest, Summary},
};

/// A larger value is refused for its size, so it is not worth the memory of a second copy.
const MAX_CHECKED_BYTES: usize = 64 << 10;
/// A small hash map may come back in its own order by chance. It is read back until that chance is
/// one in this many. The cost of that chance is only a task that is not reused.
const ODDS: u64 = 1 << 32;
/// How many changed fields may prove to be read before the value is refused. Each costs a reading.
const MAX_SUSPECTS: usize = 128;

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
    /// The encoding.
    pub bytes: Vec<u8>,
    /// How it would change, if its own type reads these bytes as another value.
    pub change: Option<Error>,
}

impl Checked {
    /// The bytes, followed by the reason for any change. [`decode`](crate::decode) refuses a value
    /// with such a warning, but it can still be printed.
    pub fn with_warning(mut self) -> Vec<u8> {
        if let Some(change) = self.change {
            _ = rmp::encode::write_str(&mut self.bytes, &change.to_string());
        }
        self.bytes
    }
}

/// Encodes `value`, and reads it back. `receiver` gives the handles that `sender` has entered.
///
/// A value that its type cannot read at all has no `change`. Its reader will say why it fails, and it
/// may only ever be printed.
pub fn encode_checked<T: Serialize + DeserializeOwned>(
    value: &T,
    sender: &dyn Sender,
    receiver: &dyn Receiver,
) -> Result<Checked> {
    let value: &Source = &|encoder| value.serialize(encoder);
    ReadBack { value, slot: &mut None::<T>, sender, receiver }.check()
}

struct ReadBack<'a> {
    value: &'a Source<'a>,
    slot: &'a mut dyn Slot,
    sender: &'a dyn Sender,
    receiver: &'a dyn Receiver,
}

impl ReadBack<'_> {
    fn check(mut self) -> Result<Checked> {
        let mut plan = Plan::default();
        let Encoder { out: bytes, summary: mut sent, .. } =
            write(self.value, Some(self.sender), &plan)?;
        let is_typed = (bytes.len() <= MAX_CHECKED_BYTES).then(|| self.fill_slot(&bytes));
        let Some(Ok(is_typed)) = is_typed else { return Ok(Checked { bytes, change: None }) };
        // Serde decides what a flattened field is even if it has nothing to buffer for it.
        let is_typed = is_typed && !sent.may_be_flattened;
        let is_in_doubt = !is_typed || sent.skipped > 0 || !sent.runs.is_empty();
        let back = is_in_doubt.then(|| summarize(self.slot, &plan));
        let Some(Ok(mut back)) = back else { return Ok(Checked { bytes, change: None }) };
        if back.digest != sent.digest {
            // A field that was skipped must not come back with some other default.
            let is_by_choice = is_typed && back.skipped >= sent.skipped;
            (sent, back) = match self.explain(&bytes, back.digest, &mut plan) {
                Ok(summaries) => summaries,
                Err(change) => {
                    return Ok(Checked { bytes, change: (!is_by_choice).then_some(change) });
                }
            };
        }
        plan.unordered = self.unordered_runs(&bytes, &plan, sent, back);
        let bytes = if plan.unordered.is_empty() { bytes } else { self.write_sorted(&plan)? };
        Ok(Checked { bytes, change: None })
    }

    /// Returns whether the type said what it wants of every part.
    fn fill_slot(&mut self, bytes: &[u8]) -> Result<bool> {
        let reading = Reading::default();
        let mut decoder = Decoder::new(bytes, self.receiver, &reading);
        self.slot.read(&mut decoder)?;
        Ok(!decoder.has_read_untyped)
    }

    fn read(&mut self, bytes: &[u8], plan: &Plan) -> Result<Summary> {
        self.fill_slot(bytes)?;
        summarize(self.slot, plan)
    }

    /// Succeeds if the value differs only in fields that its type has but declines to read, as with
    /// `skip_deserializing`. It adds those to `plan`, and sums up the value and its copy without them.
    fn explain(
        &mut self,
        bytes: &[u8],
        whole: Digest,
        plan: &mut Plan,
    ) -> Result<(Summary, Summary)> {
        plan.lists_fields = true;
        let mut read_fields = BTreeSet::new();
        loop {
            let (sent, back) = (write(self.value, None, plan)?.summary, self.read(bytes, plan)?);
            if sent.digest == back.digest {
                return Ok((sent, back));
            }
            let changed = sent.fields.iter().filter(|(id, field)| {
                back.fields.get(id).is_none_or(|other| other.values != field.values)
            });
            let untried = changed.clone().filter(|(id, _)| !read_fields.contains(*id));
            let outermost = untried.max_by_key(|(_, field)| field.position);
            let Some((&id, _)) = outermost.filter(|_| read_fields.len() < MAX_SUSPECTS) else {
                return Err(changed_in(
                    changed.min_by_key(|it| it.1.position).and_then(|it| it.1.names),
                ));
            };
            match self.is_unread(id, whole) {
                true => plan.unread.insert(id),
                false => read_fields.insert(id),
            };
        }
    }

    /// Whether the type reads the same value, of the digest `whole`, with anything in that field.
    fn is_unread(&mut self, field: Digest, whole: Digest) -> bool {
        let plan = Plan { poisoned: Some(field), ..Plan::default() };
        let back = write(self.value, Some(self.sender), &plan)
            .and_then(|poisoned| self.read(&poisoned.out, &Plan::default()));
        back.is_ok_and(|back| back.digest == whole)
    }

    /// The runs whose order does not survive being read, and so is no part of the value.
    fn unordered_runs(
        &mut self,
        bytes: &[u8],
        plan: &Plan,
        sent: Summary,
        mut back: Summary,
    ) -> BTreeSet<Digest> {
        let (mut kept, mut lost) = (sent.runs, BTreeSet::new());
        for tries in 1.. {
            let orders = BTreeSet::from_iter(back.runs.iter().map(|run| run.digest));
            lost.extend(
                kept.extract_if(.., |run| !orders.contains(&run.digest)).map(|it| it.digest),
            );
            kept.retain(|run| (run.len as u64).saturating_pow(tries) < ODDS);
            let again = (!kept.is_empty()).then(|| self.read(bytes, plan));
            let Some(Ok(again)) = again else { break };
            back = again;
        }
        lost
    }

    /// Handles are numbered as they first come, and sorting changes that order.
    fn write_sorted(&self, plan: &Plan) -> Result<Vec<u8>> {
        self.sender.renumber(&write(self.value, Some(self.sender), plan)?.mentions);
        Ok(write(self.value, Some(self.sender), plan)?.out)
    }
}

fn changed_in(names: Option<(&str, &str)>) -> Error {
    let part = names.map_or("it".into(), |(owner, field)| format!("`{field}` in `{owner}`"));
    Error::new(format_args!(
        "{part} would arrive changed, since its type reads it back as another value; \
         if an earlier variant of an untagged enum takes it, reorder the variants or add a tag"
    ))
}
