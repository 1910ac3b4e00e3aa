# A pool's token stops working once all its contacts have gone

**Found** by independent testing of pools, on real processes.

**How it showed.** A farm's three planned machines were replaced. Every join with an older token then failed.

**Cause.** A new machine knows only what its token says, and nothing answers at those addresses any more.

**Still open.** Nothing inside the farm can reach that machine, so the cure must come from outside it. These were weighed, and none was built.

| Option | Why not |
|---|---|
| Put more nodes in the token | The farm that showed it had no others when the token was made. |
| Have `drain` refuse to take a live token's last contact | Machines also die, and it would refuse an ordinary replacement. |
| Find the farm by multicast | Rented machines' networks rarely carry it. |

DNS names as contacts avoid it. `drain` says to replace tokens, and a failed `join` says how to give other contacts. The script `progress/pool-token-dies-with-the-old-contacts` is expected to fail.
