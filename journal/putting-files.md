# Putting files that may be put again

## A late try

The engine writes each key with one byte string, but `mayfly put` does not. With three writes in ten
delivered late, 7 of 20 second puts of a key were undone by a try of the first.

| Option | Requests for a small file | |
|---|---|---|
| Read the ETag, then PUT with `If-Match` | 2 | Garage ignores the condition. And an ETag depends only on the bytes, so after A, B, A the late try of B passes |
| Wait out any try whose outcome is unknown | 1 | Nothing bounds the wait |
| Store under fresh keys, and name them in a manifest | 1 and a manifest | Other tools would no longer find the files at their keys |
| Always use a multipart upload | 3 | Chosen. An upload's id is spent by its first completion or abort, on every store |

Only the last was built. It gave two more things. All files can be sent before any appears, so an
interrupted put changes nothing. And the next put of a key aborts the uploads of a killed one, which
both frees their parts and fences their completions.

## Files that have gone

A folder that is exported again under new file names doubled its table. Deleting whatever the folder
lacks would destroy the data of everyone who puts one day after another under one prefix, which the
manual allowed. So the bucket records which keys each local folder stored, and only those are deleted.
One folder that is refilled each day looks the same as one that is exported again. At first the recorded
files were deleted unless the prefix held others too, and so the second day's put deleted the first day's
files. No guess is safe, so the record now only tells `put` when to ask.

## A put that is killed

After `kill -9`, a query succeeded on 18 of a put's 2,000 files.

| Option | |
|---|---|
| Store under fresh keys, and name them in a manifest | As above, other tools would not find the files |
| A marker file in the folder | A query of one subfolder or of a glob would not list it |
| Record the uploads' ids, and let the next reader complete them | No refusal is ever needed. But readers would write, and MinIO loses uploads in a crash |
| Name the keys in `_mayfly/` first, and refuse queries that cover them | Chosen, and the only one built |

One look at the entries is not enough, since a whole put can fall between two pages of a long listing. So an
entry that has ended stays for 35 minutes, and a reader compares the entries before and after. That costs a
plan one listing, and one more for each table. An entry ends only when a later put covers all its keys.
Ending it on any put of the same folder would let the next day's `--add` hide half a day.

## A late delete

A try of a delete was held in a proxy. The put retried and succeeded, a later put stored the file again,
and the held try then removed it.

| Option | |
|---|---|
| Delete with `If-Match` | The file often comes back with the same bytes, and so the same ETag. Not every store has the condition |
| Overwrite with an empty file, and never delete | Other tools trip over empty Parquet files |
| Note the keys until the try's signature has run out, and refuse them meanwhile | Chosen. It needs nothing of the store |

The note goes as soon as a first try is answered, so the refusal needs both a fault and a name that comes
back within 35 minutes. It rests on a store acting on a request soon after it has checked the signature.
