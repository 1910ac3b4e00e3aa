# What CMake wrote passed for a source

**Found by** independent testing of uploads.

**How it showed.** A key from `-DAPI_KEY` was uploaded in a project without Git, after `cmake .`, inside a nested project, and from a superbuild's outer folder. A PIN of four digits went from any layout.

**Cause.** Folders were sorted into sources and build folders by their marks, and a header went if it had only the project's words and small numbers.

**Fix.** The guess is deleted: see [the one rule](../ninja-uploads.md).

**Test.** `what_cmake_wrote_stays_here_until_*`. `only_the_nearest_checkout_says_which_files_are_sources`.
