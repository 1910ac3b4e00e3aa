# A mapping of an input kept its old bytes

Found by independent testing of native commands. SQLite, with `mmap_size` and a read-only connection, returned an old row after another connection had committed.

**Cause.** The first write copies a file to the overlay's upper layer. A mapping through a descriptor that was opened before that stays on the lower file.

**Fix.** Process 1 hears of each shared mapping that is not for writing. If that file is also changed, the command runs again with it copied up. See [overlay-and-linux.md](../overlay-and-linux.md).

**Test.** `a_mapping_of_an_input_sees_what_is_written_to_it`.

**Cost.** Such a command runs twice. Such an `mmap` is now among the calls that a signal without `SA_RESTART` can interrupt.
