# A node panicked if a call's detour failed, and then its stalled direct link did too

**Found** by the simulation, in seed 7345, soon after detours were added.

**How it showed.** "`async fn` resumed after completion", in `Leaders::send`.

**Cause.** The detour's failure only disabled its branch of a `select!`. When the direct call then failed, the finished detour was awaited again.

**Fix.** Once the detour has failed, only the direct call is awaited.

**Test.** `a_call_whose_detour_fails_before_its_stalled_link_does_returns_an_error` in `crates/protocol/src/detour.rs`. It was seen to panic in the same way without the fix.
