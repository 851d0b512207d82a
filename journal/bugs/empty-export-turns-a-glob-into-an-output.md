# A glob whose last file has gone reads an output that it used to leave out

**Found by** a tester of [the fix for folders](empty-export-turns-a-table-into-its-outputs.md), a model. 0.3.0 has it too.

**How it showed.** `orders/2027-*` left out an output at `orders/2027-forecast`. A `put --replace` then emptied `orders/2027-01`, and the glob gave the forecast's rows with no notice.

**Cause.** A glob that matches only outputs is a table of outputs. `put` guards whole folders, and `orders/` still had last year's files.

**Why no guess mends it.** `put` can't know the globs that people use. The reader sees the same bucket and the same request as for a glob that was meant for outputs, such as `orders/summary-*`.

| Option | Why not |
|---|---|
| Refuse a wildcard that finds outputs in a folder that has files | Publishing summaries among a table's files, and reading them by a glob, is an ordinary use |
| Take a `_SUCCESS` among the matches for a sign of files | It covers Spark's empty export, but not a partition that was dropped whole |

Neither was built.

**Fix.** The two intentions now have two spellings. A wildcard stands for files, and a glob for outputs ends in `/manifest-*`. That breaks `daily/2027-*`, loudly, and the refusal gives the new spelling.

A plain folder had the same fault when another tool, such as an expiry rule, deleted its last file. Asking for `daily/**/manifest-*` there would break nearly every reader of daily
results. But the scheduler already finds out, before each seal, whether a new output lies among files. It now leaves a mark under `_mayfly/file-folders/`, and a reader that finds only
outputs in a folder looks for one, with one more listing. I first put the mark inside the folder, where it would cost no request. But `put --replace`, `ls` and the very expiry rule would all have met it there.

The mark could also have spared globs their new spelling. I kept the spelling, since it needs no stored fact, and so also holds for outputs that 0.4.0 published.

That left the other direction: a folder of outputs to which another tool added a file became a table of files, with only a notice. Now a folder with both kinds and no mark is refused, and the next
publish in it leaves no mark. That also refuses a folder of files whose outputs are from before 0.5.0, so its readers move to a glob while it still has files.

**What is left.** If such an old folder has lost its last file before anyone reads it on 0.5.0, it is byte for byte a folder of outputs. The scheduler also looked at only one page of a folder,
which has [since been fixed](l50-stray-files-hide-a-folders-outputs.md).

**Test.** `LocationsTest.aGlobWhoseLastFileHasGoneStillLeavesOutAnOutput`, `soDoesAFolderWhoseFilesAnotherToolHasDeleted` and `StoredOutputsTest.onlyAFolderOfFilesIsMarkedAsOne`.

Marking such folders at an upgrade would not help. One that has lost its files can't be found, and one that still has them is refused already, since it looks like a folder of outputs with a stray file.
`LocationsTest.soDoesOneWhoseOutputsAreOlderThanMarks` is expected to fail.

Three more ways were weighed, and none was built. The journal of `put` is forgotten soon after a put has ended, so it can't show that a folder once had files. Refusing every folder that has only outputs from before 0.5.0
would stop the readers of all old daily results. A mark by the reader that is refused helps only a user who has been warned already, and would refuse a folder of outputs for good once it had had a stray file.

**No fix is possible for those old folders.** On the real 0.4.0, I published `SELECT 100 AS n` at `files/summary` and at `outs/summary`. An S3 client had first stored `files/a.csv`, and later deleted it.

| Folder | Sum while the file was there | Right answer afterwards | What it holds afterwards |
|---|---|---|---|
| `files` | 1 | A refusal, since it has no file | One manifest |
| `outs` | 100 | 100 | One manifest |

The two manifests differed only in their paths, random ids and times. The file came and went without any command of Mayfly, so nothing records it as a fact of the folder.
