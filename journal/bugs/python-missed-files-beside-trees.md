# A file beside a Tree or a Blob looked absent

**Found** by independent testing of the Python layer. A native task took its default when it looked for `hero.cfg` beside the folder `hero`, or through a symlink that left it. `kiln.testing` did the same for a file given as one path, and for any look by native code or another program.

**Cause.** Only a `File` was compared with the place that it came from, and `entries()` did not note that place. The test host saw only Python's own calls.

**Fix.** Every object that is found in a tree keeps its origin. A miss outside an unnamed input is looked up there, and fails if the origin is unknown. The test host lists the folder of each file that it is given, and [traces system calls](../python-misses.md#the-test-host).

**Test.** `a_native_task_cannot_miss_a_file_beside_a_tree_or_a_blob`.
