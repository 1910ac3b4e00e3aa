# `kiln rerun` succeeded with a result whose bytes were stored nowhere
**Found** independently, at bdb6977.

**How it showed.** A child was rerun after the file that it had been given was pruned. It returned a tree of that file, and succeeded. `kiln get` of the tree said `object_lost`, even if the old folder had been put again first.

**Cause.** A rerun copied the old spec and its stand-ins' results into the ledger with their old hints. Nothing verified or held them.

**Fix.** They are admitted as a submit's are (`Store::admit_all`), under [an epoch](k1-stalled-commit.md). A file or folder that has no name, and whose old copy has gone, is looked for in the current copies of the first 16 trees that the task's ancestors were given. If anything is not found, the rerun is refused with `unknown_object`. A rerun now costs a lookup for each object.

**Test.** `a_rerun_is_refused_once_its_argument_has_gone_and_works_once_that_is_put_again` in `crates/cli/tests/cluster/holds.rs`, and `an_old_hint_is_admitted_again_only_as_a_copy_that_is_there` in `crates/store/tests/store/holds.rs`. Both fail with the fix switched off. The script that showed it now holds, and so does its control.
