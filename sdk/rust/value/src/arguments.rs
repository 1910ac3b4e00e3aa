//! The receiver's half of the rule, for arguments that may have been JSON.
//!
//! Serde buffers a flattened struct, or an enum with `tag` or `untagged`, before it knows the types
//! of the fields. The decoder then cannot tell whether `"inf"` is text, whether `1e39` is bound for an
//! `f32`, or whether a handle is wanted as its text. So it notes each such doubt, and the value that it
//! read is written again to see what became of it. A value without doubts is read once.
//!
//! Serde also drops a misspelt field, and gives the one that was meant its default. That is refused. In a
//! buffer the decoder cannot see that, so a key that the value does not write is read again with its value spoiled.

use std::collections::{BTreeSet, VecDeque};

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, Form, Receiver, Result,
    de::{Decoder, Doubts, Reading},
    floats, outline,
    read_back::{Slot, summarize},
    ser::Plan,
    summary::{Digest, Summary},
};

/// How often a value is read in search of the texts that stand for floats.
const MAX_READINGS: u32 = 512;

/// Decodes a task's arguments, whoever sent them.
pub fn decode_arguments<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    receiver: &dyn Receiver,
) -> Result<T> {
    let mut slot = None;
    let mut arguments = Arguments {
        bytes,
        receiver,
        slot: &mut slot,
        places: Vec::new(),
        has_text_handles: false,
        left: 0,
        buffering: None,
    };
    arguments.settle()?;
    arguments.check_buffered_keys()?;
    slot.ok_or_else(|| Error::new("nothing was read"))
}

struct Arguments<'a> {
    bytes: &'a [u8],
    receiver: &'a dyn Receiver,
    /// It has the value of the latest reading.
    slot: &'a mut dyn Slot,
    /// Where text such as `"inf"` has been in doubt, in the order of discovery.
    places: Vec<Digest>,
    has_text_handles: bool,
    /// How many more readings the search may take.
    left: u32,
    /// The latest reading, if Serde may have buffered a part of the value.
    buffering: Option<Reading>,
}

/// What the decoder gave to the type, and what the value then held.
struct Trial {
    given: Doubts,
    held: Summary,
}

impl Trial {
    fn holds_its_floats(&self) -> bool {
        self.held.non_finite.floats >= self.given.non_finite.floats
    }
}

impl Arguments<'_> {
    /// A handle's real text makes a cached task depend on all of the object. It is not needed if only
    /// handles' own types take it, and the value is the same with text as without.
    fn settle(&mut self) -> Result<()> {
        let with_text = self.read_with(Form::StandIn);
        if !self.has_text_handles {
            return with_text.map(drop);
        }
        if let Ok(Trial { given, held }) = with_text
            && held.typed_handles == given.handles
            && self.read_with(Form::Handle).is_ok_and(|it| it.held.digest == held.digest)
        {
            return Ok(());
        }
        self.read_with(Form::Text).map(drop)
    }

    fn read_with(&mut self, handles: Form) -> Result<Trial> {
        let mut reading = Reading { handles, ..Reading::default() };
        let mut trial = self.read(&reading);
        let holds_all = |it: &Trial| it.held.non_finite.total() >= it.given.non_finite.total();
        if !self.places.is_empty() && !trial.as_ref().is_ok_and(holds_all) {
            reading.texts = self.find_texts(&reading)?;
            // The items of a long list share their places, but its variants may differ in their types.
            if reading.texts.is_none() && trial.is_err() {
                (reading.heeds_tags, self.places) = (true, Vec::new());
                reading.texts = self.find_texts(&reading)?;
            }
            trial = self.read(&reading);
        }
        let trial = trial?;
        if trial.given.fragile.is_empty() { Ok(trial) } else { self.narrow(reading, &trial.held) }
    }

    /// Reads the value with no cast of a fragile number. `held` is what it had with the casts.
    fn narrow(&mut self, mut reading: Reading, held: &Summary) -> Result<Trial> {
        let may_be_cast = |number| match floats::overflows(number) {
            true => held.infinite_f32s > 0,
            false => held.has_f32s,
        };
        let found = floats::bound_for_f32(&reading, &may_be_cast, &mut |reading| {
            let mut decoder = Decoder::new(self.bytes, self.receiver, reading);
            drop(self.slot.read(&mut decoder));
            decoder.doubts
        });
        reading.narrowed = found.iter().map(|(it, _)| it.position).collect();
        let trial = self.read(&reading)?;
        if trial.held.f64s == held.f64s {
            return Ok(trial);
        }
        // A variant that asked for an `f32` was not the one that took the value.
        let certain = found.iter().filter(|(_, wanted)| !wanted.as_other);
        reading.narrowed = certain.map(|(it, _)| it.position).collect();
        self.read(&reading)
    }

    fn read(&mut self, reading: &Reading) -> Result<Trial> {
        let mut decoder = Decoder::new(self.bytes, self.receiver, reading);
        let (outcome, given) = (self.slot.read(&mut decoder), decoder.doubts);
        let structs = decoder.structs;
        self.buffering = decoder.has_serde_chosen.then(|| reading.clone());
        self.has_text_handles |= given.has_text_handles;
        let known = BTreeSet::from_iter(self.places.iter().copied());
        self.places.extend(given.places.iter().filter(|it| !known.contains(it)));
        outcome?;
        if given.has_ignored && !reading.notes_structs {
            return self.read(&Reading { notes_structs: true, ..reading.clone() });
        } else if given.has_ignored
            && let Ok(copy) = summarize(self.slot, &Plan { is_outlined: true, ..Plan::default() })
            && let Some(mistake) = outline::misspelt(&structs, &copy.outline)
        {
            return Err(Error::new(mistake));
        }
        let held = given.is_any().then(|| summarize(self.slot, &Plan::default()));
        Ok(Trial { held: held.and_then(Result::ok).unwrap_or_default(), given })
    }

    /// Refuses a key that Serde has dropped from a buffer, unless the struct there was surely given all its fields.
    fn check_buffered_keys(&mut self) -> Result<()> {
        let Some(reading) = self.buffering.take() else { return Ok(()) };
        let outlined = Plan { is_outlined: true, ..Plan::default() };
        let Ok(copy) = summarize(self.slot, &outlined) else { return Ok(()) };
        let reading = Reading { notes_structs: true, ..reading };
        let mut decoder = Decoder::new(self.bytes, self.receiver, &reading);
        self.slot.read(&mut decoder)?;
        let doubted = outline::unwritten_keys(&decoder.buffered, &copy);
        for (key, missing) in doubted.iter().take(MAX_READINGS as usize) {
            // An alias is not written either, but its value counts.
            let spoiling = Reading { spoiled: Some(key.to_vec()), ..reading.clone() };
            let read = self.slot.read(&mut Decoder::new(self.bytes, self.receiver, &spoiling));
            let spoiled = read.and_then(|()| summarize(self.slot, &Plan::default()));
            if spoiled.is_ok_and(|it| it.digest == copy.digest) {
                return Err(Error::new(outline::describe_dropped(key, missing)));
            }
        }
        match doubted.is_empty() {
            true => Ok(()),
            false => self.slot.read(&mut Decoder::new(self.bytes, self.receiver, &reading)),
        }
    }

    /// The places that must or may stay text, so that the value holds floats in the others. `None` if
    /// there is no such reading.
    fn find_texts(&mut self, base: &Reading) -> Result<Option<BTreeSet<Digest>>> {
        self.left = MAX_READINGS;
        // Each is a guess, and the first of the places that may be added to it. Few texts come first.
        let mut guesses = VecDeque::from([(BTreeSet::new(), 0)]);
        while let Some((texts, first)) = guesses.pop_front() {
            if let Some(held) = self.held_with(base, &texts)? {
                return self.widen(base, texts, held).map(Some);
            }
            for (at, place) in
                self.places.iter().enumerate().skip(first).take(self.left as usize + 1)
            {
                guesses.push_back((texts.iter().chain([place]).copied().collect(), at + 1));
            }
            guesses.truncate(self.left as usize + 1);
        }
        Ok(None)
    }

    /// What may be either is text, as it was given.
    fn widen(
        &mut self,
        base: &Reading,
        mut texts: BTreeSet<Digest>,
        held: usize,
    ) -> Result<BTreeSet<Digest>> {
        for place in self.places.clone() {
            if texts.insert(place) && self.held_with(base, &texts)? < Some(held) {
                texts.remove(&place);
            }
        }
        Ok(texts)
    }

    /// How many of the floats and texts the value holds, if it can be read with `texts` as text.
    fn held_with(&mut self, base: &Reading, texts: &BTreeSet<Digest>) -> Result<Option<usize>> {
        self.left = self.left.checked_sub(1).ok_or_else(|| {
            let reason = self.read(base).err();
            let reason = reason.map_or(String::new(), |it| format!(" (with all as text: {it})"));
            Error::new(format_args!(
                "{MAX_READINGS} tries did not find which of its \"inf\" and \"NaN\" are numbers{reason}"
            ))
        })?;
        let trial = self.read(&Reading { texts: Some(texts.clone()), ..base.clone() });
        Ok(trial.ok().filter(Trial::holds_its_floats).map(|it| it.held.non_finite.total()))
    }
}
