//! Tells a command that failed from any other task that returned a value.

use serde::{Deserialize, de::IgnoredAny};

use crate::{HandleIndex, invocation::Encoded};

/// How every result has begun, after the marker of its map: with the name of its first field.
const FIRST_KEY: &[u8] = b"\xa4code";
/// No result is longer. Its only text is one path.
const MAX_RESULT_BYTES: usize = 8 << 10;

#[derive(Deserialize)]
#[expect(dead_code, reason = "the other fields only have to be there")]
struct Exit {
    code: u32,
    stdout: HandleIndex,
    stderr: HandleIndex,
    files: IgnoredAny,
}

/// The exit code, if these are the encoded arguments and result of a command, and it is not 0.
pub fn failing_code(args: &[u8], result: &[u8]) -> Option<u32> {
    let ([0xde, _, _, fields @ ..] | [_, fields @ ..]) = result else { return None };
    if result.len() > MAX_RESULT_BYTES || fields.strip_prefix(FIRST_KEY)?.starts_with(&[0]) {
        return None;
    }
    // A function may return what a command gave it.
    rmp_serde::from_slice::<Encoded>(args).ok()?;
    Some(rmp_serde::from_slice::<Exit>(result).ok()?.code)
}

#[test]
fn only_a_command_that_exits_with_another_code_than_0_has_failed() {
    #[derive(serde::Serialize)]
    struct Output {
        code: Option<u32>,
        stdout: HandleIndex,
        stderr: HandleIndex,
        files: HandleIndex,
    }
    let [stdout, stderr, files] =
        [HandleIndex::Blob(0), HandleIndex::Blob(1), HandleIndex::Tree(2)];
    let result = |code| rmp_serde::to_vec_named(&Output { code, stdout, stderr, files }).unwrap();
    let command = rmp_serde::to_vec(&(["cc"], [""; 0], (), [""; 0])).unwrap();
    let codes = [Some(3), Some(256), Some(0), None].map(|it| failing_code(&command, &result(it)));
    assert_eq!(codes, [Some(3), Some(256), None, None]);
    let function = rmp_serde::to_vec(&("main.c", 1, 2, 3)).unwrap();
    assert_eq!(failing_code(&function, &result(Some(3))), None);
}
