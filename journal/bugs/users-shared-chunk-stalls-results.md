# A user who stored a common file first held up other users' results
**Found** independently, at bdb6977.

**How it showed.** A pack with a common file also led to 40,960 packs with one copy each. Another user's job that returned that file took 12 to 17 s.

**Cause.** Before a result was accepted, every pack that its packs refer to was counted, and copied if it was short, whether or not the result needed it.

**Fix.** Past 256 packs, and one more for each megabyte of the result, its own links say which packs are counted. Only packs that it links to are ever copied. So a wide tree of small blobs now has its Merkle nodes read before it is accepted, which was not measured.

**Test.** `a_result_copies_none_of_the_packs_that_its_file_s_first_writer_attached` in `crates/store/tests/store/forgery.rs`. It fails with the fix switched off. No test covers the bound on counting. The script that showed it, ported to the new ids, now holds, and so does its control.

**Still open.** A lookup for reuse still holds every pack that references lead to, and a pin or an output still has them all raised to three copies in the background.
`an_output_has_repair_copy_none_of_the_packs_that_its_file_s_first_writer_attached`, beside that test, shows the copies, and is expected to fail.
