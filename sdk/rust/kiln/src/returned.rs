//! Tells a task's `Result` from a plain value by its type, whatever alias that goes by.

use std::marker::PhantomData;

use crate::{Error, Result};

/// `KindOf::<T>::IS_RESULT` is this type's own constant if `T` is a `Result`, and otherwise
/// [`NoResult`]'s.
pub struct KindOf<T>(PhantomData<T>);

impl<T, E> KindOf<Result<T, E>> {
    /// The task can fail.
    pub const IS_RESULT: bool = true;
}

/// See [`KindOf`].
pub trait NoResult {
    /// The task returns a plain value.
    const IS_RESULT: bool = false;
}

impl<T> NoResult for KindOf<T> {}

/// What a task's body returns. The parameter is from [`KindOf`].
#[diagnostic::on_unimplemented(
    message = "a task cannot return `{Self}`",
    note = "return `kiln::Result<T>`, or a `Result` whose error is a `std::error::Error`"
)]
pub trait Returned<const IS_RESULT: bool> {
    /// The value that joining the task returns.
    type Value;

    /// Converts the error, if there can be one.
    fn into_result(self) -> Result<Self::Value>;
}

#[diagnostic::do_not_recommend]
impl<T> Returned<false> for T {
    type Value = T;

    fn into_result(self) -> Result<T> {
        Ok(self)
    }
}

#[diagnostic::do_not_recommend]
impl<T, E: Into<Error>> Returned<true> for Result<T, E> {
    type Value = T;

    fn into_result(self) -> Result<T> {
        self.map_err(Into::into)
    }
}
