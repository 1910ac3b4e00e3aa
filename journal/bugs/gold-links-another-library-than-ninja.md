# gold linked another library than under Ninja

**Found by** independent testing of accepting results.

**How it showed.** A withheld `libpng.a` was passed over for the system's, through the symlink `libpng.so`. A shell's `*.o` lost objects too.

**Cause.** An unsent entry of a listed folder was overlooked unless a *file* of its stem was read, whoever had listed it.

**Fix.** Every name that the step met counts, and nothing is overlooked if the command has a wildcard. See [the proofs](../ninja-exemptions.md).

**Test.** `gold_links_on_the_farm_unless_*`.
