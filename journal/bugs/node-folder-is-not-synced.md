# A new node's folder can vanish in a power cut, with copies that had counted

**Found** by reading the code.

**How it showed.** In the store's simulation, once the node makes its own folder, a job's packs were on no disk that would outlive a power loss.

**Cause.** A new segment's name was fsynced only up to the node's folder, and not that folder's own name.

**Fix.** It fsyncs every folder above it that is on the same file system, up to the first that Kiln may not change.

**Test.** Every seed of the store's simulation, whose stores are now three folders deep.
