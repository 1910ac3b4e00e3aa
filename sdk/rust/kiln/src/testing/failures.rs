//! The failures that the test host reports.

use std::fmt::Display;

use crate::{ErrorKind, sys};

pub(super) fn failure(kind: ErrorKind, message: impl Display) -> sys::Failure {
    sys::Failure { code: kind.code().into(), message: message.to_string(), backtrace: Vec::new() }
}

pub(super) fn cancelled() -> sys::Failure {
    failure(ErrorKind::Cancelled, "cancelled")
}

pub(super) fn is_circumstantial(failure: &sys::Failure) -> bool {
    use ErrorKind::{Denied, Error, Misuse, Panic, Trap};
    ![Error, Panic, Trap, Denied, Misuse].iter().any(|kind| kind.code() == failure.code)
}
