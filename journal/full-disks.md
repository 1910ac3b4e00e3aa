# Waiting for disk space

Disks that were full for 25 s failed running jobs, although collection would soon have made room.

| Option | Why not, or why |
|---|---|
| Hand the attempt back, and count its tries in the ledger | The work is lost each time, and a long task may never finish between two full spells. |
| Retry the guest's call on the node | A write has consumed part of its bytes by the time that it fails. |
| **The pack waits, in the store** | The guest and its result are kept. Everything that stores a pack waits in the same way. |

Only the last was built. The default of ten minutes is longer than the six that freed space can take to come back.

A guest that waits for the store has no slot, but its node still counts it as work and so is sent no more. One that waits
for disk space therefore stops counting. That alone would let a node run a whole build into its memory, so once
256 MiB waits, those attempts count again. Waiting packs take turns to retry, since each try may go to 48 nodes.
A log used not to wait, and was dropped. [It now waits too](bugs/k2-dropped-log.md).

The first version threw the attempt away just as room came back. A pack's age was counted from when it was sealed, so
one that had waited looked as if it had been collected and forgotten. Its age now counts from the try that stored it.
