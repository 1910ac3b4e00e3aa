//! Messages of any type, found by asking its decoder, and damage to do to them.

use std::io::Cursor;

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Serialize, de::DeserializeOwned};

const MESSAGE_BYTES: usize = 2048;
const TRIES: usize = 100_000;
/// The greatest numbers of 16, 32 and 64 bits, as postcard writes them.
const GREATEST: [&[u8]; 3] = [
    &[0xff, 0xff, 0x03],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

pub(crate) fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("what was decoded can be encoded")
}

/// Small bytes are good tags, lengths and letters. Where the decoder stops, this tries another.
pub(crate) fn sound<T: DeserializeOwned>(rng: &mut StdRng) -> T {
    let small = |rng: &mut StdRng| {
        let limit = if rng.random_ratio(2, 3) { 2 } else { 16 };
        rng.random_range(0..limit)
    };
    let (mut bytes, mut scratch) = (Vec::new(), [0; MESSAGE_BYTES]);
    for _ in 0..TRIES {
        let mut cursor = Cursor::new(&bytes);
        if let Ok((message, _)) = postcard::from_io((&mut cursor, &mut scratch[..])) {
            return message;
        }
        let read_bytes = cursor.position() as usize;
        if bytes.len() > MESSAGE_BYTES || rng.random_ratio(1, 500) {
            bytes.clear();
        } else if read_bytes == bytes.len() {
            bytes.extend([(); 64].map(|()| small(rng)));
        } else {
            bytes[read_bytes.saturating_sub(1)] = small(rng);
        }
    }
    panic!("found no sound {}", std::any::type_name::<T>())
}

/// A message that decodes, but whose fields may hold anything, the greatest numbers included.
pub fn wild<T: Serialize + DeserializeOwned>(rng: &mut StdRng) -> T {
    let mut message = sound(rng);
    for _ in 0..rng.random_range(0..20) {
        message = postcard::from_bytes(&damage(rng, encode(&message))).unwrap_or(message);
    }
    message
}

/// A copy of `bytes` with a few of them changed, added or taken out.
pub fn damaged(bytes: &[u8], seed: u64) -> Vec<u8> {
    let rng = &mut StdRng::seed_from_u64(seed);
    (0..rng.random_range(1..4)).fold(bytes.into(), |bytes, _| damage(rng, bytes))
}

pub(crate) fn damage(rng: &mut StdRng, mut bytes: Vec<u8>) -> Vec<u8> {
    let at = rng.random_range(0..=bytes.len());
    let some = at..bytes.len().min(at + rng.random_range(1..4));
    let with = match rng.random_range(0..100) {
        // A type that holds itself would overflow the stack on this.
        0 => bytes[some.clone()].repeat(30_000),
        1..10 => return bytes[..at].into(),
        10..20 => Vec::new(),
        20..30 => bytes[some.clone()].repeat(2),
        30..60 => GREATEST[rng.random_range(0..GREATEST.len())].into(),
        _ => some.clone().map(|_| rng.random()).collect(),
    };
    bytes.splice(some, with);
    bytes
}
