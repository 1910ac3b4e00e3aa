# A very old disk forked a shard, and the intact replicas joined the fork

**Found** by independent testing of old disks. The journal had called the fork impossible to prevent.

**How it showed.** After two replacements and a power cut, one node booted from an old copy beside the two former voters. The farm became `healthy` without a joined job, and deleted a pinned file.

**Cause.** The wiped voter's answer was taken for the one bad disk. The replicas that had every commit then obeyed a leader that lacked them.

**Fix.** [A lost voter proves nothing](../a-disk-of-any-age.md), a log never drops a commit, and a leader that lacks one stops.

**Test.** `crates/consensus/tests/group/old_disks.rs`, and the model.
