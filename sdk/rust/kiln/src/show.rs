//! Finds how a task's argument or result can be shown, so that its variants are checked too.

use std::{
    any::type_name,
    cell::Cell,
    fmt::{self, Debug},
    marker::PhantomData,
    mem,
};

pub use kiln_sdk_value::Show;

thread_local! {
    static IS_SHOWING: Cell<bool> = const { Cell::new(false) };
}

/// Whether the check is what calls `Debug`. It must not make a cached task depend on an object.
pub(crate) fn is_showing() -> bool {
    IS_SHOWING.get()
}

/// `ShowOf::<T>::SHOW` is this type's own constant if `T` is `Debug`, and otherwise [`Opaque`]'s.
pub struct ShowOf<T>(PhantomData<T>);

impl<T: Debug> ShowOf<T> {
    /// Shows all of a `T`.
    pub const SHOW: Show<T> = |value, out| show(value, out);
}

fn show(value: &dyn Debug, out: &mut dyn fmt::Write) -> fmt::Result {
    let was_showing = IS_SHOWING.replace(true);
    let written = write!(out, "{value:?}, ");
    IS_SHOWING.set(was_showing);
    written
}

/// See [`ShowOf`].
pub trait Opaque<T> {
    /// Shows only which variant `T` itself is, if it is an enum.
    const SHOW: Show<T> =
        |value, out| show_variant(&mem::discriminant(value), type_name::<T>(), out);
}

impl<T> Opaque<T> for ShowOf<T> {}

/// Writes, for instance, `variant_1("Size"), `.
fn show_variant(discriminant: &dyn Debug, of: &str, out: &mut dyn fmt::Write) -> fmt::Result {
    let number = format!("{discriminant:?}").replace(|it: char| !it.is_numeric(), "");
    write!(out, "variant_{number}({of:?}), ")
}
