# A program ran with another program's library

**Found** by independent testing of Python's images.

**How it showed.** Two tools each had their own `libcolour.so`. In a task both loaded the same one.

**Cause.** All libraries went into one `/lib`, the first of each name won, and `LD_LIBRARY_PATH` outranked every run path.

**Fix.** A library whose name is shared, and each library that needs it, goes where its own user looks. See [the design](../python-images.md).

**Test.** `each_program_and_package_keeps_its_own_library_of_a_shared_name`.
