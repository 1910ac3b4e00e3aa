# An old machine that boots while another replica is away stops the shard

**Found** independently. [A fix](copied-node-votes-twice-and-loses-jobs.md) caused it, and is kept, since without it twins lose jobs.

**How it showed.** A shard of three had no quorum until the absent node returned, although the old machine was stopped again after 5 s.

**Cause.** A starting replica claims its id before it knows that it can take part. That displaces the serving one, which must then recover, and needs
the absent node for that.

**Still open.** No fix has been tried. It could claim only once a round without a claim has given it a floor.
[Its script](../../testing/known-bugs/progress/old-twin-stops-a-degraded-shard) shows it.
