# A `Blob` in a newtype variant of an enum with a `tag` reached the other task as a different blob

**Found** independently, at caaf656.

**How it showed.** `#[serde(tag = "kind")] enum Source { File(Blob) }` gave the child another argument's bytes, and the job succeeded. A `Tree`, a `Task` and a flattened handle went the same way.

**Cause.** To Serde a handle is a map of one entry, with the sender's own id. Serde added the tag to that map, so the encoder no longer knew it, and the receiver took the id for one of its own.

**Fix.** The encoder refuses a map that has such an entry and any other, and says to put the handle in a named field. The client library shares it.
The SDK also refuses a value if one of its handles was serialized and never entered in the table, as when it is written into a JSON string.

**Test.** `a_handle_that_would_travel_as_the_senders_own_number_is_refused` in `sdk/rust/kiln/src/payload/tests.rs`. It failed without the fix. The script holds, and so does its control.
