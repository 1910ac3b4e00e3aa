# An `ExternalProject` was configured in every build

**Found** by building CMake projects in turn with Ninja.

**How it showed.** `kiln ninja` always had one step to run.

**Cause.** The step looks for the nested build's `.ninja_log`, which is never sent. Kiln remembered it as missing, and found it there each time.

**Fix.** What a step finds of those logs is not remembered.

**Test.** cli `a_step_that_looks_for_the_log_of_a_nested_build_settles`.

**Cost.** None.
