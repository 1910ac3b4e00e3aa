# A put was charged for a copy on each full node that refused it
**Found** independently, at 17a8669.

**How it showed.** With 12 full nodes and three new ones, a put of 10 MB failed under a quota of 20 MB.

**Cause.** A holder charged before it wrote, and nothing took the charge back.

**Fix.** A holder whose disk refuses the pack sends a `Refund` before it answers. That is one more commit for each refusal.

**Test.** `a_node_that_is_full_charges_for_no_copy` in `crates/store/tests/store/quotas.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.
