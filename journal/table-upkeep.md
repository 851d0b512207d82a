# Compaction, expiry and long histories

## Who gives way

A `DELETE` is planned on the file `f`. A compaction then joins `f` and `g` into `h`, and commits first. The `DELETE` names a file that the table no longer has.

| Option | Verdict |
|---|---|
| A conflict that does not count among the writer's tries | Not built. The writer's whole job runs again, so it is the one that gives way |
| The scheduler holds a compaction back while a writer runs | Not built. A busy table would never be compacted, and a writer that is still planning is not known |
| **The writer's commit undoes that part of the compaction** | Chosen. It takes `h` out and puts `f` and `g` back, and then goes on as planned |

That is safe because the writer's snapshot has not expired, or it would meet a conflict, so `f` and `g` are still there. If another writer has changed `h` meanwhile, that
is a conflict. The price is that a removed file can come back, so an expiry must go by what the kept snapshots reach, and not by what each commit removed.
In the other order, the compaction leaves out the partitions whose rows no longer add up.

## What a deleted row leaves behind

The commit that removes a file keeps its entry in the manifest, marked as deleted, with its bounds and partition. Later snapshots inherit that manifest. So after
Iceberg's usual expiry, the greatest name in the file, or the partition of a deleted user, would still be in the bucket.

| Option | Verdict |
|---|---|
| Never write such entries | Not built. Other engines find a snapshot's deletions in them |
| Add a snapshot with clean manifests | Not built. Every kept snapshot before it would still have them |
| **Write the kept snapshots' manifests and lists again, once the file has expired** | Chosen. The library can't, so `DeletedEntries` edits the Avro records |

The first version read every snapshot's list, and every manifest that was no longer needed. Expiring 10,025 appends took 83 s under `--profile aws`. It now skips the
manifests of an expired snapshot that an append follows, which can't release too much. Reading only some of the kept snapshots was a mistake, and
[deleted live files](bugs/expiry-after-a-roll-back-deletes-live-files.md).

An expiry still reads one list for each snapshot, and holds the table's turn meanwhile. These are three runs each, in turn, of one that keeps all of 10,000 snapshots, on four busy cores:

| Lists at once | With `--profile aws` | With no latency |
|---|---|---|
| 32 | 33.8, 34.1 and 34.9 s | 9.0, 10.5 and 9.1 s |
| **128** | 19.0, 16.7 and 18.7 s | 11.0, 12.3 and 10.3 s |

The last column was first taken for the one beside it, since `up` does not remember `--profile`, and the change was nearly dropped. Expiring all but one took 18.4 s,
and an `INSERT` that came 3 s into it took 15.5 s. A stage that reads the lists before the turn would end that wait. It is not built, since its result would have to be
mended for each commit and roll-back in between, and a mistake there deletes live files.

## The head

A head grew by 800 bytes with each commit, so after 10,000 every statement would have read 8 MB. Expiring by itself was ruled out, since only a user may give up history.
Old snapshots now move to archives, a hundred at a time. An `INSERT` from Java took 1.03 and 1.10 s after 10,000 commits, and 1.27 and 1.13 s on a new table, as medians of ten.
`$snapshots` of that table took 5.8 s. The cost is that other engines, which read only the head, see at most the last 120 snapshots.
