# A user filled every disk with a tenth of their quota
**Found** independently, at bdb6977.

**How it showed.** Packs of 4,126 records of a byte or two took twenty times what they were charged.

**Cause.** Only a pack's data was charged, and not its manifest. Such a pack also seemed too small to be worth pruning.

**Fix.** Each record counts for its length and the 48 bytes of its slot, wherever bytes are charged or marked. A pack counts for at least a block of 4 KiB. Users with many small files or results are charged more than before.

**Test.** `a_pack_of_tiny_records_is_charged_about_what_it_takes` in `crates/store/tests/store/forgery.rs`. It fails with the fix switched off. The script that showed it, ported to the new ids, now holds, and so does its control.
