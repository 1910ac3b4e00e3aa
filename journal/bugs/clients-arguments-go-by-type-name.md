# `kiln run` went by how a type was spelt

**Found** independently, at bdb6977.

**How it showed.** A user's own struct called `Tree` could not be passed at all, and an alias of `Blob` took no path.

**Cause.** The macro put the type's text in the manifest, and the client looked only at its last part.

**Fix.** The macro leaves room in the manifest, and the compiler fills it in from the type itself, in `sdk/rust/kiln/src/shape.rs`. Another type with
one of the SDK's names is shown as "Tree as JSON". Each parameter takes about 60 bytes more in a module.

**Test.** `an_argument_is_read_by_its_type_and_not_by_how_that_is_spelt` in `crates/cli/tests/cluster/values.rs`. It failed without the fix. The
script holds, with its trigger and without.
