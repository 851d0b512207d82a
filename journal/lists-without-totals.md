# Lists of manifests without totals

Another engine's list of manifests has no recorded length, and one that is [cut between two blocks](bugs/l8-cut-list-of-manifests-reads-as-fewer-rows.md) is valid Avro.
Its snapshot's totals show the cut, but the format makes them optional.

| Option | Result |
|---|---|
| Refuse a snapshot with no totals | Built first. It refused sound tables that 0.5.0 had read |
| Compare the list with its parent's | It misses a first snapshot, which is the tester's case, and each manifest that the snapshot itself wrote |
| Refuse a list whose last block is full | Writers choose the sizes of blocks freely. The tester's has one manifest in each |
| Look for the lost manifest | Chosen |

I had written that nothing else could tell the two cases apart. That was wrong: a cut takes a manifest out of the list, but not out of the bucket.

`OtherManifests` reads every Avro file in the folders of the list and of its manifests, and the parent's manifests. An unlisted manifest is harmless if the listed ones hold or delete
all its files. That clears those that were merged or rewritten, and those of a commit's earlier tries. It is also harmless if it can't be the snapshot's: another snapshot wrote it, and the parent does not list it.
If the parent has expired, its list [may still be stored](bugs/sound-snapshot-without-totals-is-refused.md). Otherwise only a later snapshot's manifest is cleared in that way, and one whose writer took no sequence number.

Three sound cases look exactly like a cut, and are refused with the manifest's name unless the table has `missing_totals 'trust'`:

- The parent's list has gone, some commit is known neither from the table nor from the list, and a failed commit or an older snapshot has a manifest with other files.
- A failed or running commit has left a manifest that no list names, and whose entries name no snapshot.
- A writer dropped a parent's manifest without recording its files as deleted.

The work grows with the folder, at 16 reads at a time. It was not timed.
