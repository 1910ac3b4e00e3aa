//! Finds a type's `==` without requiring one, since only some values need it to cross a boundary.

use std::marker::PhantomData;

use kiln_sdk_value::Equality;

/// `EqualityOf::<T>::EQUALITY` is this type's own constant if `T` is `PartialEq`, and otherwise
/// [`Incomparable`]'s.
pub struct EqualityOf<T>(PhantomData<T>);

impl<T: PartialEq> EqualityOf<T> {
    /// The `==` of `T`.
    pub const EQUALITY: Equality<T> = Some(T::eq);
}

/// See [`EqualityOf`].
pub trait Incomparable<T> {
    /// `T` has no `==`.
    const EQUALITY: Equality<T> = None;
}

impl<T> Incomparable<T> for EqualityOf<T> {}
