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

## An append of several jobs

One job adds a day to `total` and publishes `staged`, and a second copies `staged` to `total`. Neither reads
its own output. A retry of the first found its input changed, took that for late data, and added the day again.

| Option, weighed on paper | |
|---|---|
| An option that declares an append | Whoever forgets it gets a wrong total, with no message |
| Never run again because an output changed, only because files did | Late data would not reach the second step of an ordinary pipeline |
| Each manifest lists every output that it came from | It outlasts the history, but every manifest grows, and the format changes |
| Follow the ids of the jobs whose results were read | Exact, but the chain breaks as jobs leave the history, just when a key must be marked as spent |
| **The reservation names the outputs that it reads, and the log looks for a loop among paths** | Chosen. It searches only when a key that has succeeded is retried or forgotten |

A reservation has room for 20 paths, and a folder may have thousands of outputs. Naming the folder instead
would make a job that reads the last seven days and writes the eighth look like an append. So each location
gives its newest outputs, since a result can only come back in something newer than itself.

The price is that any loop counts. If a daily job reads a table of users that is itself updated from that job's
result, its retry is returned as a repeat, and late data needs a new key.
