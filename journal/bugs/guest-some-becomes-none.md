# `Some(None)`, `Some(())` and the like arrived as `None`

**Found** independently, at bdb6977.

**How it showed.** A task that returned `Some(())` was joined as `None`. Unit structs, 128-bit integers and addresses also changed, or failed, inside
untagged and flattened types.

**Cause.** `rmp_serde` writes `Some(x)` as `x`, and has forms of its own for the others that Serde's buffering cannot read back.

**Fix.** The SDK and the client share one encoder and decoder, `sdk/rust/value`. It writes MessagePack in JSON's shape, and what that would lose as a
map with a reserved key. Ordinary values are encoded as before, except that types such as `IpAddr` now take their readable form. A project gets it
with `kiln new --sdk-only`; until then its modules run, and keep the old faults. The host's interface is unchanged. Its speed was not measured.

**Test.** `any_value_survives_a_tasks_boundary` in `crates/client/tests/values.rs` tries 20,000 random values over Serde's data model, and
`something_that_holds_nothing_is_not_nothing` is in `sdk/rust/kiln/src/payload/tests.rs`. They failed without the fix. The script holds, with its trigger
and without.
