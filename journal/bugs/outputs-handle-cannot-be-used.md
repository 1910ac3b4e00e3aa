# An output's handle could not be fetched, pinned or mounted
**Found** by independent testing of jobs' outcomes, at f5ca8c1d.

**How it showed.** The handles that `kiln ls --json` printed gave `unknown_object`.

**Cause.** The search for an object with no name looked only at what tasks list, and not inside trees.

**Fix.** The client also searches inside jobs' outputs and pinned trees, and has a leader name what it finds. The leader checks the object as it checks a submit's arguments. Naming every entry as it is listed was rejected, since each name costs a commit and the catalog's memory. A handle that is nowhere now costs a search of those trees, for up to `--timeout`.

**Test.** `the_handle_of_an_entry_of_an_output_or_of_a_stored_tree_works_by_itself` in `crates/cli/tests/cluster/team/outputs.rs`.
