# A renewed task drew other random bytes, and so undid a client's cancel

**Found** by independent testing of de893528.

**How it showed.** A stage spawned `deploy` with a list from a `HashSet`, and a user cancelled that. The root timed the stage out and restarted. `deploy` ran and published.

**Cause.** An uncached task was seeded from its present id, which a renewal changes.

**Fix.** It is seeded from its first id. Besides, a lost node [no longer renews anything](../transcripts.md). Jobs that began in an earlier format keep their seeds, and their cancels hold as [lookalikes'](fresh-start-undoes-a-clients-cancel.md) do.

**Test.** `a_renewed_task_keeps_its_seed_unless_its_job_began_in_an_earlier_format`, and the simulation's `restarts` scenario.

**Cost.** One id in the order that starts a renewed task.
