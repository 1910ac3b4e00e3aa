# One outcome for a command, and for a build

## The problem

`kiln exec` could be four jobs of one name, and [a trial counted as a success](bugs/unfinished-exec-is-a-succeeded-nightly.md). [A build's success could be lost](bugs/successful-builds-job-fails.md) in an outage. The options below were compared on paper.

## Trial runs

| Option | Why not |
|---|---|
| Run trials with no name, and name the job that counts | Most first runs are the ones that count. They must have their name while they run, and go on if their client dies. |
| Always read the input first | A pipe may never end, or be meant for the next command. |
| Give the second run the first one's key | A repeat could not tell whether to read its pipe, and a wrong guess hangs. |
| **Avoid trials for a command with a name or a key, and delete the one that cannot be avoided** | See below. |

What it costs:

- A compile with a name or a key sees real times, so another checkout does not reuse it, unless it has `--cache shared`.
- A program that reads a pipe or a file still has a trial. From its end until the input has been uploaded, the name means that trial, which is shown as failed. A repeat with the same key runs the program up to its first read again, and then finds the job.
- A named command that had `/dev/null` for input is refused with `key_in_use` if it is repeated with a pipe or a terminal.
- The time between a command's jobs is measured by the client, so an outage during a trial counts against the deadline.

## A build's outcome

| Option | Why not |
|---|---|
| Every build waits for the cluster | A build that fell back to this machine should not then wait 20 s for a farm that is down. |
| Show a lapsed job as cancelled | That is no truer, and hides a client that was killed. |
| **A build that others look for waits, and any build leaves a process to deliver its success** | That process lives for up to an hour. |

A client that is cut off for over 30 s from a shard that has a leader still loses its job, since the shard cannot tell it from a dead one. If it is back by the build's end, a new job gets the outcome.
