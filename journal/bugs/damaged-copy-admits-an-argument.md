# A job was accepted with an argument whose only copy was damaged

**Found** by [the store's simulation](../simulating-the-store.md), in one of its first 150 seeds.

**How it showed.** A power loss undid part of a collected pack's erasure, and its holder reported the damaged copy. A submit with an old hint at it was accepted, where it should have been refused as unknown.

**Cause.** A holder checks links against its manifest, and reads no chunk. It did so for a copy that it knew to be damaged.

**Fix.** Such a holder says that it lacks the pack, so another is asked. So while every copy of a pack is damaged, even in different places, a submit by hint or a pin is refused until one has been healed.

**What is left.** A copy that has not been read since its node started still answers, and so does one whose damage nobody has met. The job then fails with `object_lost`.

**Test.** `a_hint_at_copies_that_are_all_known_to_be_damaged_is_not_admitted` in `crates/store/tests/store/holds.rs`. It was seen to fail without the fix.
