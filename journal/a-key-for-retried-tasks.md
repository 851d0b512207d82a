# A key for a task that is retried

## Problem

A workflow retries a task after a timeout, after a failure, and when someone clears it for late data. A fixed
key returned the failed job for ever, and the old success after late data. A new key on each try was refused
while the earlier try ran, and appended twice if the earlier try's answer had been lost.

## Options

None was timed.

| Option | |
|---|---|
| The client looks up the key's job, and derives `KEY-2` after a failure | Two tries can decide differently, and every client must repeat the logic |
| A key is free again once its job has ended | Appends twice after a lost answer |
| A key is free only after a failure | Late data needs a new key, which a cleared task does not have |
| Change what `--key` means | Scripts that rely on a failed job staying failed would start paying for it again |
| **`--retry`: the log decides, from the job's end and a hash of its input** | Chosen. The hash is of the keys and ETags that planning pins anyway |

## Details that matter

- **An append is a job that read its own output,** which the reservation already says. It never runs again
  after a success, whatever has changed. That also holds if only the new try reads the output, since a
  pipeline's first run often creates what its retry would then find and add to.
- **A request is still repeatable.** A job keeps the ids of the tries that started or joined it, so a late
  copy of one gets the failed job and starts nothing.
- **Two tries can share a reservation with different input,** and either plan may run. The job's hash then
  matches nothing, so the next try runs it again rather than trust it.
- **The history lasts a week, and a backfill does not wait for that.** A forgotten append leaves its key in
  the state, for the latest 100,000. Keeping the keys in the manifest would last longer, but every version
  would have to carry all the earlier ones.
