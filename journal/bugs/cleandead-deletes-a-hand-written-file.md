# `-t cleandead` deleted a hand-written file

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** A file at a path that had once been an output was removed, even after `-t recompact`.

**Cause.** Ninja's compaction forgets outputs that are gone from both the build file and the disk. Kiln's forgot none, and it never compacted a long log.

**Fix.** `Logs::recompact` uses Ninja's rule, and `Logs::open` compacts when Ninja would.

**Test.** cli `a_file_at_the_path_of_a_forgotten_output_is_not_dead`.

**Cost.** None known.
