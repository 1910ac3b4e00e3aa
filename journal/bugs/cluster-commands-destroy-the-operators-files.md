# `kiln cluster` commands overwrote keys, and deleted the operator's files

**Found** by independent testing of the operator's tools.

**How it showed.** `add-user -o DIR` replaced a `credential.pem` that was there. `remove` deleted all of `config/NAME/`, with the operator's notes, and with the data of a node that ran in place.
Reading found more: `plan`, `up` and `add-node` replaced `operator.pem` and nodes' files, a pool's `join` replaced an edited `node.toml`, and draining a contact stripped the comments from every node's configuration.

**Cause.** Each command looked for one file, and took the rest of the folder for its own.

**Fix.** A command refuses if any file that it would make exists. `ClusterFolder::write_new` lists those files before it writes them, so an interrupted `plan`, `up` or `add-node` can still be run again.
`remove` deletes nothing but the lock: it moves the node's two files to `removed/`, which frees the name. New contacts replace only that value in a file's text.

`kiln new` already refused a folder that is not empty. With `--sdk-only` it replaces the SDK's files in `vendor/kiln`, which is what it is asked to do.

**Test.** `crates/cli/tests/cluster/operators_files.rs`.

**Cost.** An `add-user` that is killed between its two writes leaves a folder that it then refuses.
