# `kiln ninja` did not send an include folder with a space or `..` in its path

Found by independent testing of `kiln ninja`. `-I"/my sdk/include"` and `-I/sdk/lib/pkgconfig/../../include` failed the compile, and later sent it to the client.

**Cause.** Commands were cut at spaces even within quotes, and only the end of a path was sent.

**Fix.** Search flags are also read as a shell reads them. A folder that a path leaves by `..` is shown empty.

**Test.** `a_compile_stays_on_the_cluster_with_odd_include_folders_and_a_copied_header`.

**Cost.** None.
