# The catalog in the log

## The problem

Mayfly could only replace a whole path, so appending a day rewrote the table, and the scheduler guessed
from lineage whether a retry would add rows twice. Tables need a catalog that swaps several heads at once,
spends a key in the same step, and survives the loss of the log. [docs/internals/catalog.md](../docs/internals/catalog.md) has
the result. Only the chosen design was built; the others lost on reasoning, unless a number is given.

## Where the transaction travels

The first sketch put it in the reservation. Two tries of one submit key share a reservation and may have
planned from different heads, so one try's plan could have run under the other's transaction. A dead client
would also have held its key for the reservation's 30 minutes. It travels with the plan instead.

A second job under a held key could have been answered with the first job's id. It waits instead, and then
ends as a repeat or runs. That gives every submit key a job of its own, shows nobody another user's job, and
needs no second protocol for the case in which the first job fails. Conflicts, denials and spent keys are
all outcomes of the job, so a client has one path for them, whether they are found at the start or at the seal.

## Two states of the catalog

A commit may be served only once its copy is durable, which takes two markers and three more requests. If
the table were held for all that time, each writer would wait for it. So seals are compared with everything
that is sealed, and readers get what is copied.

That has a trap. A job that loses to a sealed commit would be planned again from the served catalog, get the
same plan, and use up its tries. The rival may also still be lost. So a conflict is reported only when the
served catalog shows it too. The mutation `early_conflict` takes that out.

## A marker after the seal

Outputs share the marker before their check with their manifest, and so need adoption for a log that went
back by a moment without being noticed. Copies get a marker after their seals. It costs one round, which
all waiting commits share, and no log that lacks a seal can then be trusted beside its copy.

## Naming a key's mark

| Name | Against |
|---|---|
| `HASH` | A key whose commit was given up is spent again, so one object would have two contents, and a late write could bring back the first |
| `HASH/SEQUENCE-JOB`, found by a listing | A store that is healing can leave an object out of a listing, and the key would commit twice |
| `HASH-N`, the first free number | A late mark can take the number between the look and the write |
| **`HASH-ERA`** | One request for each loss that was ever accepted |

## Rebuilding

Each copy names its predecessor, and an accepted loss ends with a commit far above all others. So a late copy
is on a branch that never counts. That commit goes to the bucket before the log: in the other order, a second
try could keep a commit whose job had already been reported as failed.

The first rule was to stop at the first commit that lacks an object. One rotten file of a table that was
dropped years ago would then have emptied the catalog. The prefix now ends at the last commit after which no
*living* entry lacks one. An old file of a living table still has that effect. A better answer is to show
what would be given up, and to let the operator drop that table instead. Rebuilding also holds the name of
every copy in memory, so it needs periodic summaries before there are millions of them.
[Deleting files](deleting-the-files-of-tables.md) brought those, and changed this rule.

## Measured

One run, with three schedulers, eight workers, `--profile aws`, and the client all on four cores of a busy machine:

| | Time |
|---|---|
| `CREATE TABLE`, after the first | 0.71 to 0.84 s |
| An `INSERT` of one row, with warm workers | 1.0 to 1.5 s |
| The same with a key | 1.2 to 1.5 s |
| 100 such inserts into one table at once | 68 s. All succeeded, with 201 grants for 200 tasks |

The goal for the last is 30 s. A turn takes 0.68 s, and the one commit task that was looked at took 0.2 s of
that. The rest is the marker, the check and the listing before the seal. Writing the marker while the task
runs would save some, but is unsafe: a copy of the disk that is taken after the marker could receive the
task's objects and pass the check. Two ways remain. A commit stage could build on its predecessor's head
before that is sealed, or one task could commit for a group of jobs. [The second was built](commits-in-groups.md).

## Checks

1,500 simulated runs with tables pass, and each of ten planted bugs is caught within 300. They use a range
of seeds of their own, so that the older seeds keep their workloads. The simulator found no fault in the
product. Its one alarm was in the workload, which let a user read a table with only `INSERT`. `tables.pml`
has 63,158 states, and each of its nine flags fails.
