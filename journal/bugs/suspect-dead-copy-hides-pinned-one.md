# A job failed with "every copy is lost" while its argument was pinned and whole
**Found** independently, at bdb6977.

**How it showed.** The same bytes were stored twice, and the holders of the newer copy were killed. A job that was given the handle, and returned it, failed after six attempts.

**Cause.** A lookup by name took the copy that was held last, whether or not it had a holder. Looking for another copy was the same lookup.

**Fix.** A node's lookup takes a copy with no holder that is up only as a last resort, and so does a pin. A shard also lists older copies that are on other nodes than its latest four, and a lookup asks again if all that were listed have just gone. A pinned upload of what was stored already used to get no name, and is now named as a last resort, which costs two commits. A result whose copy is lost moves to another whose links holders vouch for now. An attempt that follows a miss does that for its arguments before it starts, so that trees which it makes link to the whole copy. `kiln get` may still wait for a dead copy before it goes on to the whole one.

**Test.** `a_copy_whose_holders_are_down_hides_no_whole_one` in `crates/store/tests/store/holds.rs`. It fails with the fix switched off. `many_recent_copies_on_the_same_nodes_do_not_hide_an_older_one_elsewhere` in `crates/catalog/src/tests.rs` covers the listing, and `a_pinned_later_copy_is_found_once_the_holders_of_the_first_are_down` in `crates/store/tests/store/forgery.rs` the last resort. Both fail with those switched off. The script that showed it now holds, and so does its control.
