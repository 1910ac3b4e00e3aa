# Who can reach an object, and the audit log

**The problem.** Jobs were private, but any user could list every pack and every pin, ask a holder what was in a pack, and so read
every object. A studio has unannounced games. Nothing recorded what operators did.
[docs/security.md](../docs/security.md#who-can-reach-an-object) has the rules that came of this. Only the chosen options were built,
so the others have reasons and no figures.

## A list of owners, or secret handles

| Option | Why not, or why |
|---|---|
| The catalog lists who may read each object | Objects share chunks across users, and a file inside a tree has no entry of its own. Each read would need a proof that it lies under something which the reader holds, and each holder would have to ask a shard. |
| A signed token with each handle | A handle could no longer be computed from its bytes, so equal uploads would not meet. It is still a secret that whoever has it can pass on. |
| **A handle is the secret** | Chosen. It has 256 bits that only the content gives, and it is already the rule for guests. Reads cost nothing more. The work is in never telling a user one. |

Each way in which a user was told a hash had to be closed:

| Leak | Now |
|---|---|
| Listings of packs and of pins | Refused, or confined to the caller. `catalog/access.rs` has no catch-all arm, so a new query does not compile until it is reviewed. |
| A pack's manifest, which an upload read to avoid sending chunks again | One-way fingerprints, given only to whoever names one of the pack's records. |
| The cursor of a count of short packs, which is a pack's id | The leader turns those pages itself. |
| Hashes and ids in nodes' problems | Blanked for users. |
| A damaged disk that gives other bytes than were asked for | What a client is sent is verified first. |

What is left is guessing: a user who has a file's exact bytes can learn that it is stored. Salting hashes for each user would close
that, and would also end the sharing of a 40 GB snapshot, and of results, among 2,400 people.

A second reading, by someone who had written none of it, went through every method that a user may call and found no further way to a handle.
It tried `pins`, `jobs`, `tasks`, `logs`, `why`, `trace`, `join`, `rerun`, `audit` and the web page as a second user.

## Where the audit log lives

| Option | Why not, or why |
|---|---|
| Nodes' own logs | They are rate-limited, spread over whichever nodes led at the time, and lost with a disk. |
| All in shard 0 | A cancel on another shard would either wait for shard 0, or commit without its record. |
| **In the log of the shard that makes the change, just ahead of it** | Chosen. A leader's proposals commit in order, so no change commits without its record, and none waits for it. `kiln audit` merges the shards. |

It is in memory, so it needs a bound: 20,000 records of each of three kinds, which is under 30 MB a shard. With one queue, an operator's
open web page would have pushed out the record of a revocation, so reads are a kind of their own and are recorded once an hour. Users' own
actions and refusals are not recorded, or any user could empty it.
