# Who owns a folder of outputs, and how an output is removed

## Problem

With `bill/day=1` published by one analyst, a second published `bill/sample`, and the sum over `bill/`
doubled. A path had an owner and a folder had none. Nothing could remove the intruder, since a prune
keeps the newest version. The options below were weighed by reasoning, and none was timed.

## Which folders have an owner

| Option | |
|---|---|
| Only the folder directly around an output | A table takes outputs at any depth, so `bill/x/sample` would double the sum as well |
| Readers leave out other analysts' outputs | Nobody is refused, but a folder that a team filled on purpose would silently lose rows |
| Readers refuse a folder of mixed owners | Anyone could break another's nightly job by publishing |
| **Every folder that is a table of outputs, up to the top of the bucket** | Chosen. It is exactly the set of tables that a new output changes |

The price is that `reports/ana/x` makes `reports/` ana's. An operator names such a folder in
`--shared-folders`. Two of the project's own load generators and `doctor` had put every analyst's
results in one folder, so real teams will meet this too. The refusal says what to do.

## Where the owner is kept

A record of each folder in the log would need a migration that reads every manifest, and would be lost
with the log. An owner object in the bucket is a second thing to publish, with races of its own. So
nothing is kept: a folder belongs to those who own an output in it. That needs no migration, and a folder
that several analysts filled under 0.2.0 stays open to each of them. Only the nearest folder that holds
anything is looked at, since whatever lets a job in there lies in every folder further out too.

A new path costs a few listings and one manifest, at the reservation and at the seal. An analyst who does
not own the folder's first output makes the leader read all its manifests, 32 at a time.

An administrator's output goes to the folder's owner. Otherwise a backfill of one day would stop the
owner's next `--replace` of it.

## The race for an empty folder

Two first jobs can both find the folder empty before their seals. Comparing the time of the look with
other jobs' ends would rest safety on a clock. Instead the reservation carries the nearest folder that
was not empty, and two analysts' jobs can't both be active in a folder deeper than that. The look before
the seal then sees whatever came earlier. `outputs.pml` fails without either half.

## Removing

| Option | |
|---|---|
| The client deletes the manifests, as a prune does | A late write of a manifest brings the output back, and the next job repeats a version |
| A new kind of record, with its own reserve, write and confirm steps | Repeats the publisher, its markers and its recovery |
| **A removal is a job with no tasks, whose manifest is a tombstone** | Chosen. It holds the path, is sealed, survives a failover and is adopted after a loss, by the code that does so for results. The list of jobs shows who removed what |

The tombstone says what it is in its key, so a listing is enough to leave removed outputs out of a
table. Its format number is not a manifest's, because a reader that follows the older manual would take
an empty list of files for an empty result. The data is then deleted by the prune's own code.

## A path that the store can't hold

A name of over 255 bytes left a job on MinIO in PUBLISHING for good. The first guess was to ask the store with a
`HEAD`, but MinIO answers 404 for a long name under a folder that does not exist yet. The second was to write
and delete an empty object of that shape. One MinIO drive then answers 400, but four answer 503 `SlowDownWrite`,
just as in an outage. So a new path's names may have 255 bytes on every store, and one that is already stored
keeps working. The trial write stays for what a store does refuse by name, such as ` .. ` on MinIO. It is skipped
for a path of letters, digits and `_=-`. MinIO also takes a manifest under a key that is a file, and then omits it
from listings, so that is refused on every store.
