# Knowing a commit by its chain

A rebuild took any commit at or below its starting summary's number for its own. When the log and the bucket go back
together nothing notices, and the next commits take the numbers of the lost ones. Testers then [spent a key without its
rows](bugs/better-backup-keeps-a-key-without-its-change.md) and [had a table's files
swept](bugs/last-sweep-deletes-a-better-backups-files.md).

| Option | Verdict |
|---|---|
| Compare the number and the job | One queued job can commit under one number in both histories, with different files |
| Put a hash of its predecessor in each commit | It is exact, but the log builds a commit when it applies the seal. It would need a new record, and do nothing for existing copies |
| Follow `previous` back from the last commit, and compare whole summaries, which have the seal's time | Chosen. The rebuild already read every copy, for its keys |

Across a missing copy the walk takes the only copy of the next number. If there are two, neither counts, and the rebuild
objects. An old log now learns the fate of each of its jobs, and forgets them only if a copy is missing.

## Rights

The log holds the present grants, but no revocations. My first plan was to replay the `REVOKE` statements of the jobs in
the history, but an ended job drops its transaction. My second was a three-way merge from the last shared commit. That
brings back a grant which both histories made and the log's then revoked, as when a script is sent again after a restore.

So the log has a say only if its last change of rights is not in the bucket, and then only the grants of both stay. An
accepted loss used to count as such a change. It now keeps the number of the real one, so that a better backup which has
that commit is not narrowed.

The simulator's sequences of restores found two more cases in 1,500 seeds. Two histories can each create a table of one
name, so names are matched even if the shared history lacks them. And once the log has forgotten its jobs, it knows
only that the histories part somewhere below a mismatch, so every entry from before that counts as shared.

## Whether the tests can fail

Several tests of these fixes were written after them. So 20 pieces of the fixes were later taken out again, in five
batches. Each earlier test in `RestoresTest` failed in some batch, and so did each in `TakeoverTest` but
`ofTwoTakeoversAtOnceTheLaterWins`. That one has still not been seen to fail.
