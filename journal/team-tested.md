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
