# Fencing a takeover

`accept-loss` surveyed the bucket, and stopped the old cluster only with its last marker. Testers [lost confirmed
commits](bugs/move-to-a-new-cluster-loses-commits.md) and [whole
tables](bugs/upkeep-during-a-takeover-destroys-a-table.md) in between. The old cluster may run 0.5.0, so the only thing
that can stop it is a marker that it does not know, at or above its own last one.

| Option | Verdict |
|---|---|
| Tell operators to stop the old cluster first | One whose machines are cut off can't be stopped, and that is when a bucket is taken over |
| Survey, object, log the acceptance, write its marker, and survey again | It doubles a survey that can take 20 minutes. The first survey runs beside live deletions, and calls sound tables damaged. If the second objects, the log has already failed every job |
| Write a marker that no log intends, survey once, and delete that marker if the survey objects | Chosen. It needs no record, so it works at either level |

A cluster lists the markers after it has stored a commit's copy or a manifest, and confirms only if it knows them all.
So once the fence stands, the bucket has all that the old cluster will ever confirm.

The fence stands only when a listing after its write shows nothing as high. Otherwise the old cluster may have passed
it, and a higher one follows. Its nonce has the top bit set, which no other marker's has, so that its own cluster
reports an unfinished `accept-loss` and not an old log.

Only the try that wrote a fence deletes it. An earlier try may have written its closing copy, below which no cluster may
commit.

Two takeovers can overlap. The new floor is just above the fence, so any later fence stops the earlier taker. Its
closing copy may still land late. The number of a closing copy therefore grows by 1,000 for each number of its fence,
and the later taker's is the higher.
