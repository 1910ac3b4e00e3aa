# A copied `#pragma once` header failed the compile

Found by independent testing of `kiln ninja`. A source that reached a header and its `cp -p` copy failed with a redefinition.

**Cause.** GCC takes files of equal bytes and times for one, and derived times differ with the path.

**Fix.** A step that fails after finding such twins runs again with real times. `kiln exec` has no list of what was found, so it tries any failed compile again.

**Test.** `a_compile_stays_on_the_cluster_with_odd_include_folders_and_a_copied_header`.

**Cost.** Those compiles are not shared between checkouts, and under `kiln exec` an error takes two runs.
