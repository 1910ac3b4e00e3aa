# A build after Ninja wiped edits in unpacked sources

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** The first `kiln ninja` after plain Ninja ran an `ExternalProject`'s download step again, which removed the user's edits and new files. A patch step was applied twice. Another variable or an empty cache did the same.

**Cause.** A step that Kiln had not observed was run and written back like one that Ninja finds stale.

**Fix.** Such a run is now [a recheck](../ninja-rechecks.md), whose result is sifted.

**Test.** cli `unpacked_sources_keep_their_edits`, `no_patch_is_applied_twice`, and the rest of `ninja/rechecks.rs`.

**Cost.** A recheck that would change an existing file may take three jobs. A kept file can differ from a clean build's.
