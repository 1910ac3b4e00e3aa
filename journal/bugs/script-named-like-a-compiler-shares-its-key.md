# A script that was named like a compiler, or a symlink to `/dev/urandom`, gave an earlier run's key

**Found** by reading, after results had been limited to known programs.

**How it showed.** A second user got the result of a script called `gcc`. A build's second run got the first one's bytes from a script `cc` in an image that was given by its handle, and from `dd if=seed`, where `seed` led to `/dev/urandom`.

**Cause.** The node judged a command by its words alone. Only clients looked at the programs, and a build did so only on its own disk.

**Fix.** The node judges after the run, by what the command found (`node/attempt/native/sharing.rs`), so no caller can leave that out. Plain tools take no paths from files. So they can get to `/dev` only by a word, a symlink or a listing of `/`, and the node sees all three.
A build also reads the start of each program in a stored image, once, so that a script sees real times.

At first the bare word `dev` counted as a way there. Independent testing showed that `-DCHANNEL=dev` then ended all reuse.

Watching the device itself would be exact. But inotify sees all commands' reads of the one inode, and a mount's expiry mark would need process 1 to keep `CAP_SYS_ADMIN`. Neither was built.

**Cost.** A compile reads four bytes of each of its programs. A build's plain step that lists `/` is not reused. The first build with a stored image connects even if nothing is stale.

**Test.** `no_step_gets_an_earlier_builds_key` in `crates/cli/tests/cluster/ninja/chance.rs`, and `a_script_that_is_named_like_a_compiler` in `native/reuse.rs`.
