# What makes two inputs the same

**Superseded** by [declaring-what-a-retry-means](declaring-what-a-retry-means.md). The code and tests that this names were in 0.4.0.

A retry must return its key's job if its input is unchanged, and run if it has changed. Either mistake gives wrong rows with exit 0: an old day over a newer one, or a
correction that is missed. The first two answers went by ETags, and then by sizes and times. A tester broke the second in five ways by reading it.

**The rule.** Two jobs of a key do the same work if they have one query, the files that they read have the same names and bytes, and the outputs that they read came from the same work.

**Files.** An ETag depends on the bytes and on how they were uploaded. So a job logs a hash of its files' names and sizes, a hash of their ETags, and the style of each run of ETags,
such as `p12a3` for twelve files from `put` and three from the AWS CLI. If only the ETags differ at a retry, the client reads the files whose style has changed, and works out the ETags that
they would have had. A match proves that they are the same. A mismatch is a change, unless the bucket has been copied and a file had several parts, over eight came from `put`, or
the store's ETags are no digests. Then the input is in doubt. The time of a copy only decides how much is read, and whether a mismatch can be doubted.

**Outputs.** A result keeps 8 bytes for its work, which cover those of its sources, and 8 for its bytes. A source that was made again by the same work is unchanged if its bytes are the same, and in doubt if not.
A job whose source was made again still runs if its own result is the newest, which harms nothing.

**Doubt.** A job whose input is in doubt is refused if another key has published at its path since. Otherwise it runs, and counts as the same work, so its readers are in doubt unless it gives the same bytes.

| Option | |
|---|---|
| Compare by names and sizes if all files are older than the accepted copy | Was built. It missed a correction from before the copy, a lost log moved the copy's end, and one file that was put again spoilt it |
| Do that for each location, and keep the end in the bucket | Mends two of those three, and still guesses |
| Hash the contents at every submit | The client would read 40 TB to plan a job. Now it reads only after a copy, and no more than the tool that copied did |
| Store each job's list of ETags in the bucket | Each file could be judged alone, but it is one more kind of object to write, keep and clear out |
| Keep a checksum in an object's metadata | A backup in a folder drops it, and other tools' files have none |
| Refuse whenever only the ETags differ | Every retry after a sound restore would fail |
| Know a source by its files' checksums alone | A job that runs again may cut its rows into other files. And a nightly job would be skipped whenever a source with new input gave the same rows, though another had used its scratch path since |
| Know a source by its work alone | Was built. It skipped a task whose source was not deterministic |
| Refuse every doubt | Was built. A fixed key was then refused though it would replace only its own result |
| For a forgotten job that reads outputs, go by its query alone | Was built. A fixed key was then refused for good after one run by hand |

**A wrong guess.** The form of an ETag seemed enough to say which files to read. But `put` gets other ETags of the same form from the bundled store than from MinIO, so after a copy a mismatch is
checked once more with every file read. A count of parts seemed to show their size, and does not.

**The model.** `RepeatedDaysTest` runs 300 seeds of 80 steps: days, corrections that may be taken back, copies, old and empty logs, removals, runs by hand and forgotten jobs. It knows only rows. A task whose rows would differ
must run, one whose rows would not must replace no later task's, and only a forgotten one may be refused. It takes the client's comparison as given, which `FingerprintTest` checks. Some seeds are marked for [a correction that is taken back across a copy](bugs/correction-taken-back-across-a-copy-reruns-a-day.md). Its first run found `old-job-answers-for-its-forgotten-successor`.

**Cost.** A retry no longer lists each file that is named by itself. A remembered result has about 60 more bytes. After a copy, each retry of an earlier job reads the files that the tool uploaded in another style,
and all its files if one was corrected at the same size. Without a copy, it reads at most 1 GiB.

**What is left.** The earlier ETags are taken for digests in a usual style if the present ones are. So after a move from a store that draws its ETags, as S3 does with KMS keys, to one that does not, kept jobs look changed.
