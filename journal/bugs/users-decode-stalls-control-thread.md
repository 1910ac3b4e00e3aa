# Sixteen refused submits stalled every node for 30 s

**Found** independently, at bdb6977.

**How it showed.** A user sent submits of 16 MiB with 3.7 million labels each. Others' jobs took 30 s, and their tasks restarted.

**Cause.** A request is decoded on the control thread before anything looks at it, and was charged by its bytes, which do not bound its
cost.

**Fix.** A user's control request, of any method, is decoded through a counter (`net/bounded.rs`). It is refused past 2 MiB outside its
strings, where a string counts for 32 bytes: so at most 65,536 strings. The time that a request of over 4 KiB takes to decode is charged to
the user's rate limit, so one user gets about a sixteenth of the thread and all users a quarter. The client reports `oversized_arguments`.
The counting costs a little for each byte, which was not measured. What a request takes once decoded can still be several times its size.

**Test.** `a_users_control_request_is_bounded_before_it_is_decoded` in `crates/net/tests/net.rs`, which fails without the fix. The charge
for time has no test of its own. The script holds: 0.4 s, and no restart.
`a_catalog_write_too_large_for_the_log_does_not_end_the_leadership` now sends its write as a node too, since a user's no longer gets as far
as the log.

The bound refuses nothing that would otherwise be accepted from Kiln's own clients, by reading: arguments weigh at most 64 KiB, handles included, and a write to the catalog has at most 512 packs.
