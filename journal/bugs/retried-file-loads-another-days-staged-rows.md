# A retried file appended another day's staged rows

**Found by** the tester of the manual, a model that wrote none of the code.

**How it showed.** Day 4's file stopped between staging and appending, day 5 ran, and day 4's retry exited 0 with day 5 loaded
twice.

**Cause.** The staging step was skipped as a repeat, and nothing checked that its rows were still there.

**Fix.** A statement of a keyed file is refused unless it reads what the file wrote. See [what a keyed file may
read](../what-a-keyed-file-may-read.md).

**Test.** `KeyedFilesTest`, with seven ways to stage and two days that overlap.

**Cost.** Such a statement reads the manifests of the commits since. A sound file is refused if others change the very files that
it wrote and then reads.
