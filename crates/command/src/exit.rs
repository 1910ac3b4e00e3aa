//! Tells a command from any other task, and finds its exit code and its streams in its result.

use kiln_types::{Object, Payload};
use serde::{Deserialize, de::IgnoredAny};

use crate::{HandleIndex, invocation::Encoded};

/// How every result has begun, after the marker of its map: with the name of its first field.
const FIRST_KEY: &[u8] = b"\xa4code";
/// No result is longer. Its only text is one path.
const MAX_RESULT_BYTES: usize = 8 << 10;

#[derive(Deserialize)]
#[expect(dead_code, reason = "the files only have to be there")]
struct Exit {
    code: u32,
    stdout: HandleIndex,
    stderr: HandleIndex,
    files: IgnoredAny,
}

/// A successful command's standard output and standard error are shown in its log up to these sizes.
/// For more, the log says how to fetch them.
pub const LOGGED_BYTES: [u64; 2] = [64 << 10, 1 << 20];

/// Whether these are the encoded arguments of a command.
pub fn is_invocation(args: &[u8]) -> bool {
    rmp_serde::from_slice::<Encoded>(args).is_ok()
}

/// The exit code, if these are the encoded arguments and result of a command, and it is not 0.
pub fn failing_code(args: &[u8], result: &[u8]) -> Option<u32> {
    // A function may return what a command gave it.
    if from_code(result)?.starts_with(&[0]) || !is_invocation(args) {
        return None;
    }
    Some(rmp_serde::from_slice::<Exit>(result).ok()?.code)
}

/// Whether these are the encoded arguments and result of a command that was stopped when it asked for
/// its standard input, which had been withheld.
pub fn lacked_input(args: &[u8], result: &[u8]) -> bool {
    const NIL: u8 = 0xc0;
    from_code(result).is_some_and(|it| it.starts_with(&[NIL])) && is_invocation(args)
}

/// Standard output and standard error, if `result` is what a command gave.
pub fn streams_in(result: &Payload) -> Option<[&Object; 2]> {
    from_code(&result.value)?;
    let Exit { stdout, stderr, .. } = rmp_serde::from_slice(&result.value).ok()?;
    let blob = |index| match index {
        HandleIndex::Blob(at) => result.objects.get(at as usize),
        HandleIndex::Tree(_) => None,
    };
    Some([blob(stdout)?, blob(stderr)?])
}

/// A result from its exit code on, unless it cannot be a command's. This is far quicker than decoding.
fn from_code(result: &[u8]) -> Option<&[u8]> {
    let ([0xde, _, _, fields @ ..] | [_, fields @ ..]) = result else { return None };
    fields.strip_prefix(FIRST_KEY).filter(|_| result.len() <= MAX_RESULT_BYTES)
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
    assert_eq!([Some(0), None].map(|it| lacked_input(&command, &result(it))), [false, true]);
    let function = rmp_serde::to_vec(&("main.c", 1, 2, 3)).unwrap();
    assert_eq!(failing_code(&function, &result(Some(3))), None);
}
