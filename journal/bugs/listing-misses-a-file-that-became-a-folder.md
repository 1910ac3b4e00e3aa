# A listing missed a file that became a folder

**Found** by independent testing of `kiln ninja`.

**How it showed.** The output of `find` stayed stale, with exit code 0.

**Cause.** Kiln remembered a listing's names, but a listing also gives each one's type.

**Fix.** It remembers whether each is a folder, a symlink or neither.

**Test.** cli `a_listing_is_stale_when_a_name_becomes_another_kind_of_thing`.

**Cost.** A byte for each name. Each step is rechecked once after the upgrade.
