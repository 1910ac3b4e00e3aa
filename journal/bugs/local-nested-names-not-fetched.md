# A job could publish both `game` and `game/more`, and `kiln run` then wrote none of its outputs

**Found** independently, at bdb6977.

**How it showed.** The job succeeded, and the run exited 1.

**Cause.** The client refused every name inside another, since the outer tree might hold a symlink.

**Fix.** The inner output is added to the outer tree's entries before anything is written. The case `a` with `a/link/b` has moved from
`no_name_leads_out_of_the_folder` to the test below, which has a real symlink there.

**Test.** `an_output_may_be_inside_a_tree_that_is_an_output_too` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without
the fix. The script and its control now hold.

Names that no folder can hold together [were dealt with later](rest-nested-names-clash.md).
