# Equal `HashSet<Blob>`s were not reused if the parent had got the blobs in another order

**Found** independently, at caaf656.

**How it showed.** A cached child ran again. So it did for a `HashMap` whose keys were blobs or trees.

**Cause.** Keys were sorted by their encoding, which for a handle was the attempt's own id for it.

**Fix.** They are sorted by a hash of the handle's text. That costs a host call for each key, and no reuse, since hashing the key has observed all of it already.

**Test.** `a_set_of_blobs_is_sent_in_an_order_that_their_contents_decide` in `sdk/rust/kiln/src/payload/tests.rs`. It failed without the fix. The script holds, and so does its control.
