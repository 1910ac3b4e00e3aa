# No fuzzer decoded a snapshot, and a wrong length in one aborted the node

**Found** by reading, at bdb6977. The abort was found by the new fuzzer's first run.

**How it showed.** Decoding a shard's state tried to allocate 137 GB. A snapshot has a checksum, so a damaged disk does not get that far, and this was not seen on a real node.

**Cause.** `imbl` allocates room for as many entries as a map claims to have, and postcard does not bound that number by the size of its input.

**Fix.** Every such map is decoded by `decode_map`, which grows as entries come. The bytes are the same. What it adds to a restore was not measured.

**Test.** `fuzz_snapshots` in `crates/shard/src/state.rs`, which aborted without the fix. It has run only on its seeds, and not yet under libFuzzer.

**Later.** `fuzz_shard_handlers` in `crates/shard/tests/shard/handlers.rs` sends attempt events, session messages and calls to a real shard that has a running job.
It has run only on its seeds.

**Still open.** No fuzzer reaches the handlers of the store, the reuse store, Raft or the registry of credentials.
