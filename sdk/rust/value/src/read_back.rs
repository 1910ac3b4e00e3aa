//! The sender's half of the rule: it reads its own bytes back, and compares what it gets with what
//! it has. Serde does not say which variant of an untagged enum it picks, nor what it drops, but
//! writing the value again shows both. Variants that write the same differ only in `Debug`.
//!
//! Only two differences are the type's own wish. It may decline to read a field, under any name. And
//! if it gets each part where it wrote it, it may convert that, as with `deserialize_with`.

use std::collections::BTreeSet;

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, Receiver, Result, Sender,
    de::{Decoder, Reading},
    ser::{Encoder, Plan, Source, write},
    shown::{Show, Shown},
    summary::{Digest, Field, Summary, Tuple},
};

/// A larger value is refused for its size, so it is not worth the memory of a second copy.
const MAX_CHECKED_BYTES: usize = 64 << 10;
/// A small hash map may come back in its own order by chance. It is read back until that chance is
/// one in this many. The cost of that chance is only a task that is not reused.
const ODDS: u64 = 1 << 32;
/// How many changed fields may prove to be read before the value is refused. Each costs a reading.
const MAX_SUSPECTS: usize = 128;
/// Bytes that are not text, and a list of such. Hardly a type takes both.
const POISONS: [&[u8]; 2] = [b"\xc4\x01\xff", b"\x91\xc4\x01\xff"];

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
    show: Show<T>,
    sender: &dyn Sender,
    receiver: &dyn Receiver,
) -> Result<Checked> {
    let read_back = ReadBack {
        value: &|encoder| value.serialize(encoder),
        show_value: &|sent| Shown::of(value, show, sent),
        show_read: &|decoder, sent| Ok(Shown::of(&T::deserialize(decoder)?, show, sent)),
        slot: &mut None::<T>,
        sender,
        receiver,
        other_names: BTreeSet::new(),
    };
    read_back.check()
}

struct ReadBack<'a> {
    value: &'a Source<'a>,
    show_value: &'a dyn Fn(&Summary) -> Shown,
    show_read: &'a dyn Fn(&mut Decoder, &Summary) -> Result<Shown>,
    slot: &'a mut dyn Slot,
    sender: &'a dyn Sender,
    receiver: &'a dyn Receiver,
    /// The names by which the type may want a field that it has passed over.
    other_names: BTreeSet<&'static str>,
}

impl ReadBack<'_> {
    fn check(mut self) -> Result<Checked> {
        let mut plan = Plan::default();
        let Encoder { out: bytes, summary: sent, .. } =
            write(self.value, Some(self.sender), &plan)?;
        let (reading, receiver) = (Reading::default(), self.receiver);
        let mut decoder = Decoder::new(&bytes, receiver, &reading);
        let read = || self.slot.read(&mut decoder).and_then(|()| summarize(self.slot, &plan));
        let Some(Ok(back)) = (bytes.len() <= MAX_CHECKED_BYTES).then(read) else {
            return Ok(Checked { bytes, change: None });
        };
        // Serde decides what a flattened field is even if it has nothing to buffer for it.
        let may_convert = !decoder.has_serde_chosen && !sent.may_be_flattened;
        self.other_names = decoder.other_names;
        let compared = match sent.tuples.keys().find(|it| self.may_have_shifted(it, &sent)) {
            Some(tuple) => Err(shifted(tuple)),
            None if back.digest == sent.digest => Ok(Some((sent, back))),
            None => self.explain(&bytes, back.digest, may_convert, &mut plan),
        };
        let Ok(Some((sent, back))) = compared else {
            return Ok(Checked { bytes, change: compared.err() });
        };
        if !may_convert && let Err(change) = self.check_variants(&bytes, &plan) {
            return Ok(Checked { bytes, change: Some(change) });
        }
        plan.unordered = self.unordered_runs(&bytes, &plan, sent, back);
        let bytes = if plan.unordered.is_empty() { bytes } else { self.write_sorted(&plan)? };
        Ok(Checked { bytes, change: None })
    }

    /// Fails if a variant is read as another that writes the same.
    fn check_variants(&self, bytes: &[u8], plan: &Plan) -> Result<()> {
        let plan = Plan { unread: plan.unread.clone(), lists_fields: true, ..Plan::default() };
        let (sent, reading) = (write(self.value, None, &plan)?.summary, Reading::default());
        let back = (self.show_read)(&mut Decoder::new(bytes, self.receiver, &reading), &sent)?;
        match (self.show_value)(&sent).swap(&back) {
            Some([sent, read]) => Err(Error::new(format_args!(
                "`{sent}` would arrive changed, as `{read}`, since the two are written alike; \
                 give their enum a tag"
            ))),
            None => Ok(()),
        }
    }

    fn read(&mut self, bytes: &[u8], plan: &Plan) -> Result<Summary> {
        self.slot.read(&mut Decoder::new(bytes, self.receiver, &Reading::default()))?;
        summarize(self.slot, plan)
    }

    /// What the type makes of the value if it is written by `plan`.
    fn probe(&mut self, plan: &Plan) -> Result<Summary> {
        let bytes = write(self.value, Some(self.sender), plan)?.out;
        self.read(&bytes, &Plan { lists_fields: true, ..Plan::default() })
    }

    /// Serde does not say which field of a tuple it has left out. So if the last that it wrote would do for
    /// the next place too, and its own place may be empty, it could have come from either.
    fn may_have_shifted(&mut self, tuple: &Tuple, sent: &Summary) -> bool {
        let mut arrives_with = |len| {
            let back = self.probe(&Plan { resized: Some((*tuple, len)), ..Plan::default() });
            back.is_ok_and(|back| back.has_more(&Tuple { len, ..*tuple }, sent))
        };
        tuple.len > 0 && arrives_with(tuple.len - 1) && arrives_with(tuple.len + 1)
    }

    /// Succeeds if the type wished for each difference. It adds those to `plan`, and sums up the value
    /// and its copy without them, unless the type has converted more than floats.
    fn explain(
        &mut self,
        bytes: &[u8],
        whole: Digest,
        may_convert: bool,
        plan: &mut Plan,
    ) -> Result<Option<(Summary, Summary)>> {
        plan.lists_fields = true;
        let mut read_fields = BTreeSet::new();
        loop {
            let (sent, back) = (write(self.value, None, plan)?.summary, self.read(bytes, plan)?);
            if sent.digest == back.digest {
                return Ok(Some((sent, back)));
            }
            let changed =
                sent.fields.iter().filter(|it| back.values_of(*it.0) != Some(it.1.values));
            let untried = changed.clone().filter(|(id, _)| !read_fields.contains(*id));
            match untried.max_by_key(|(_, field)| field.position) {
                Some((&id, field)) if read_fields.len() < MAX_SUSPECTS => {
                    let mut unread_with = |poison| {
                        let plan = Plan { poisoned: Some((id, poison)), ..Plan::default() };
                        self.probe(&plan).ok().filter(|it| it.digest == whole)
                    };
                    let unread_in = unread_with(POISONS[0]).and_then(|_| unread_with(POISONS[1]));
                    self.check_name((id, field), unread_in.as_ref())?;
                    if unread_in.is_some() { &mut plan.unread } else { &mut read_fields }
                        .insert(id);
                }
                // A type's own arithmetic, as for a duration in seconds, changes some floats and not others.
                None if !plan.blurs_floats => plan.blurs_floats = true,
                None if let Some(field) = back.filled_field(&sent) => return Err(filled(field)),
                None if let Some(tuple) = back.resized_tuple(&sent) => return Err(shifted(&tuple)),
                None if may_convert => return Ok(None),
                _ => return Err(changed_in(changed.map(|it| it.1).min_by_key(|it| it.position))),
            }
        }
    }

    /// Fails if the type reads the field by another name than it writes. `unread_in` is the value's
    /// copy, if the field is known to have been left out of that.
    fn check_name(
        &mut self,
        (id, field): (Digest, &Field),
        unread_in: Option<&Summary>,
    ) -> Result<()> {
        let mut names = BTreeSet::from_iter(self.other_names.iter().map(|it| it.to_string()));
        // Serde does not list the names of a struct that it reads from a buffer.
        let mut shown_names = BTreeSet::new();
        if unread_in.is_some() {
            names.extend([false, true].into_iter().flat_map(|it| in_every_case(&field.name, it)));
            shown_names = (self.show_value)(&Summary::default()).fields;
        }
        for name in names.union(&shown_names).filter(|it| **it != field.name) {
            let plan = Plan { renamed: Some((id, name.clone())), ..Plan::default() };
            let Ok(values) = self.probe(&plan).map(|it| it.values_of(id)) else { continue };
            // A name from `Debug` may be any other field's, so there a mere change proves nothing.
            let is_read = unread_in.is_some_and(|it| it.values_of(id) != values);
            if values == Some(field.values) || is_read && names.contains(name) {
                return Err(Error::new(format_args!(
                    "{} would arrive changed, since its type reads it only as `{name}`; \
                     give it one name for both",
                    describe(Some(field))
                )));
            }
        }
        Ok(())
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

/// A name as each rule of `rename_all` would spell it. Camel case does not show whether a number is a word.
fn in_every_case(name: &str, numbers_are_words: bool) -> [String; 6] {
    let (mut snake, mut pascal) = (String::new(), String::new());
    let is_mixed = name.contains(|it: char| it.is_ascii_lowercase());
    for (at, letter) in name.replace('-', "_").char_indices() {
        let begins_number =
            letter.is_ascii_digit() && snake.ends_with(|it: char| it.is_ascii_alphabetic());
        let begins_word =
            is_mixed && letter.is_ascii_uppercase() || numbers_are_words && begins_number;
        snake.extend((at > 0 && begins_word).then_some('_'));
        snake.push(letter.to_ascii_lowercase());
    }
    for mut letters in snake.split('_').map(str::chars) {
        pascal.extend(letters.next().map(|it| it.to_ascii_uppercase()).into_iter().chain(letters));
    }
    let (kebab, mut camel) = (snake.replace('_', "-"), pascal.clone());
    camel.get_mut(..1).into_iter().for_each(str::make_ascii_lowercase);
    [snake.to_ascii_uppercase(), kebab.to_ascii_uppercase(), snake, kebab, camel, pascal]
}

fn describe(field: Option<&Field>) -> String {
    match field {
        Some(Field { name, owner: Some((owner, _)), .. }) => format!("`{name}` in `{owner}`"),
        Some(Field { name, .. }) => format!("`{name}`"),
        None => "it".into(),
    }
}

fn changed_in(field: Option<&Field>) -> Error {
    Error::new(format_args!(
        "{} would arrive changed, since its type reads it back as another value; \
         if an earlier variant of an untagged enum takes it, reorder the variants or add a tag",
        describe(field)
    ))
}

fn filled(field: &Field) -> Error {
    Error::new(format_args!(
        "{} would arrive changed, since it is left out and has another default; always write it",
        describe(Some(field))
    ))
}

fn shifted(tuple: &Tuple) -> Error {
    Error::new(format_args!(
        "`{}` could arrive changed, since a tuple cannot say which of its fields it has left out; \
         name its fields, or write them all",
        tuple.name
    ))
}
