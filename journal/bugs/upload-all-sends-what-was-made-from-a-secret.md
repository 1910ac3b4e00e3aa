# `--upload '**'` sent what a script made from a key

**Found by** independent testing of `kiln ninja`.

**How it showed.** A header that was made from a private key reached a node's disk. The key was fetched by an earlier step, or the header was undeclared, or a copy of the key was behind an order-only edge, or only a depfile named the key. [Compiles leaked in three more ways](upload-all-sends-a-wrapped-compiles-header.md).

**Cause.** The doubtful steps were found once, from the files that existed and along declared inputs. Any file with no declared maker was released.

**Fix.** The doubt spreads through every file that a step's inputs or command name. A missing file is judged by its name, and each step is judged again once it has run. See [the rule](../ninja-uploads.md#decisions-within-the-rule).

**Cost.** The output of any step with a depfile needs a replay. An undeclared file that a doubtful script only reads may need a glob of its own.

**Test.** `uploading_everything_leaves_out_all_that_a_doubtful_step_may_have_written`.
