# `cargo test` failed tasks that a cluster runs, and passed tasks that a cluster fails

**Found** independently, at bdb6977.

**How it showed.** Five tasks ended differently, over `writes`, open blobs, `logs` and `.kilnignore`.

**Cause.** The test host stored files as new blobs, charged nothing for a folder's entries, and read no ignore files.

**Fix.** It charges nothing for what is still as it was mounted, takes no writer for a file, and charges for entries. `tree_from` shares its patterns'
code with the client. Two differences remain, and are in the documents' list: `println!` cannot be counted natively on stable Rust, and an entry's
charge leaves out its holders, which only a cluster has.

**Test.** `the_stand_in_keeps_the_rules_that_a_cluster_does` in `testing/guests/probes/src/rules.rs`, whose rules a cluster runs too, and
`a_folder_is_stored_without_what_ignore_files_in_it_and_above_it_name` in `sdk/rust/kiln/src/testing/local.rs`. Both failed with the fix switched off.
The script holds, with its trigger and without.
