# Names, public jobs and pins, tested independently

Tested independently, from the manual, on three local nodes with two ordinary users and an unoptimised build.

- **Private jobs.** The second user was refused by id, prefix and `USER:NAME` in every command that reads or changes a job. Searches, pins, metrics and the page's API showed nothing of them.
- **Public jobs** could be read, fetched and rerun, but not cancelled, deleted, pinned, unpinned or reprioritised. `kiln why` tells only the owner how a job differs from earlier ones. The refusals and reads were repeated after the archive interval and a restart.
- **CI.** Exit codes 0, 1, 2, 69, 124 and 125, `--key`, `--deadline` and a limit of one seat worked as written. So did `kiln ninja` with `--name`, `--public` and `--deadline`.
- **Pins.** With a retention of 15 s, pinned jobs kept their logs and outputs through a restart. Others expired, as did a job whose pin ended.
- **Upgrade.** Seven commands, one still running, and a pinned tree were made with the released version. All were found afterwards. The first user's six jobs were pinned and gave their logs or outputs.

No leak, loss or wrong answer was found. These smaller faults were:

- A build whose local step fails has no log, and its report advises a `kiln rerun` that is always refused.
- `kiln ls USER:NAME` named only the user when there was no such job, which is fixed. For a running job, `kiln ls` advises cancelling it.
- A named build's job opens a second or two late, so its listed time is short. Once, a successful build listed its last batch as cancelled.
- `kiln ninja` exits with 130 on SIGTERM. With the cluster down it builds locally, exits with 0 and records no job. docs/ci.md says neither.
- A private job's full id gives `forbidden` and an unknown id gives `unknown_task`, which shows that the job exists.

Not tried: the page in a browser, task handles passed between jobs, reading private objects by handle, the effects of shares and priorities, quotas, faults under load, and upgrading jobs of Rust modules.

# Backups, tested independently

On local clusters of three or four nodes with an optimised build. The first row was done from the manual, before any code was read.

| Tried | Result |
|---|---|
| Native commands as five users: a public nightly build with a seat, a failed one and private ones. Then a backup, the loss of every disk, a restore and more builds. | Outputs, logs, tasks, shares, limits and users were the same afterwards. |
| Twelve commands on another's private job, by id, prefix, name and task, and changing a public one | All refused, before and after the restore |
| Six backups of 1,005 pinned jobs and 250 MB, each with a node killed, while pins were made and removed | All whole |
| Four restores of that: two killed eight times in all and repeated, and two with a node killed | All 1,000 outputs matched each time. A revoked user and a colleague who asked throughout got nothing. |
| A restore killed just after its bootstrap, and every node restarted | The revoked user was refused. |
| A full disk under the backup, and a cluster too small for it | Clear errors. The last backup stayed whole. |
| 76 backups while 150 jobs were pinned for 1 to 6 s, and expired | All whole |
| Names with quotes, `*`, `../` and accents | Came back the same |
| A backup of a cluster that had lost its packs | A new folder named each loss. The old folder kept its data. |

Two faults were found and fixed.

- **A revoked user stayed in after a restore.** A name that is added again after the backup has a later generation than the restored registry knows. `revoke` said "is revoked" and the credential went on working. A name that was new since the backup could not be revoked at all. A restore now records its time in seconds, and later revocations go at least to that generation. Raising every name at the restore would have ended the good credentials too. Taking any name in a restored cluster would have made a misspelt one succeed, so an unknown name needs `--unlisted`.
- **A restore counted a job as restored while its data stayed lost,** because it skipped every job that was still pinned. It now checks those jobs' objects, and pins the lost ones again. The job's own links cannot be changed, so the cluster still reports the old packs as lost. A job whose record is lost is named as missing.

Not tried: separate machines, and a backup after a forced recovery.
