# Reporting a full heap

A task that runs out of memory should fail with that cause, not look like a lost worker. Closing the
task frees its memory, unless the memory is in a static field. For that case the first version held
back 512 KiB and released it on `OutOfMemoryError`.

A test with a task that fills a static list saw the connection close with no report. The GC log
showed why: after the release, full collections still ended with the old generation and eden full,
and 1,746 KiB of live objects in a survivor space. Whatever was freed, compaction filled from there.

| Option | Against it |
|---|---|
| A reserve larger than a survivor space, from the start | About 65 MiB resident in every worker |
| No survivor spaces | Changes every job's collections for a rare failure; not measured |
| Exit on the error | The cause is lost |
| **That reserve, taken once a third of the heap is in use** | Misses a single step that fills the other two thirds between two heartbeats |

The last is in `HeapReserve`. The test passes with a 256 MB worker, and the same task was reported
correctly by a 2 GB one. In the case that it misses, the process dies or stalls and the lease ends as
for any lost worker.
