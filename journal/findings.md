# What only the whole job can judge

## Problem

Two questions have no answer inside one task. Does any input have this JSON key, or is the column
misspelled? Have all tasks together met more than `max_bad_records`? The second must also count each
record once, though tasks are killed, rolled back and backed up.

## Options

| Option | Why not, or why |
|---|---|
| Sample the files while planning | A key that is merely rare looks the same as a misspelled one |
| Findings in checkpoints, kept as one set for the job | Chosen for columns, and at first for bad records too |
| **Bad records as objects that checkpoints name, with their counts in the log** | Chosen for bad records, once the set proved too small |
| The list as a task's kept state, published at its end | One object for each task, not for each checkpoint. But a resumed task would have to read it back, and a checkpoint would grow with it |

Inputs are pinned, so that a column is there is a fact about the input and not about an attempt. Adding
it twice changes nothing, and no roll-back has to remove it. The price is that a misspelled column fails
the job only after its scan.

Bad records were such a set too, named by file and offset. The scheduler held every one, hence a limit of
10,000, which 40 TB passes at one bad line in 50 million. Even 9,500 failed a job whose keys had 145
characters, because they did not fit in a checkpoint.

## Counting without the set

A task now writes its bad records to an object, which its next checkpoint names with its number of rows.
The count is committed, fenced and rolled back exactly as the task's rows are. The seal checks those
objects and the manifest names them, so sweeps and `prune` needed no new rule.

That leaves a table that is scanned twice. Letting one scan own each file's count would lose records
if that scan stopped at a `LIMIT`, and a job that lays out its own tasks has no planner to choose the
owner. So every scan counts, and of the scans of the same files only the one that got furthest is taken.
Filters on folders make scans overlap only in part, so the planner divides a table into parts, each read
wholly or not at all by each scan. There is usually one. A sample for hot keys reads rows that its
scan reads again, so it counts as a scan of its own.

A share is judged at the seal. Failing sooner on the share so far would fail a table whose bad records
all lie in its first file.

## Two scans of one table

A scan parses only the columns that it uses, so `count(*)` counted a record that `sum(amount)` in the
same query had set aside. Checking every declared column would fix that, but a job that reads 3 columns
of 100 would parse them all, and lose rows for faults in columns that it never looks at. So the planner
gives each scan the columns that any scan of the table uses. A text reader parses those too and drops
them. Parquet has no bad records, and reads no more than before.

## Splitting a damaged file

The old search for a split's first record could be wrong about a malformed file, which was safe
because the job then failed. Once bad records are allowed, two tasks must agree on every boundary. So
recovery is now part of the grammar: a record with bad quotes ends at its first line break. The search
looks for a line that no quoted value can span, and tokenizes from there by the same rules. That also
replaced the class that followed every possible quote state.

Joined JSON objects had the same need, and Firehose writes 128 MB with no line break. `}{"` and then
the start of a key can't occur inside a valid string, so it is a boundary that any task can see with
no context.

On a cluster with 40% of invocations going wrong, four jobs over 6M rows each listed exactly the 3,086
damaged lines. Counting lines as the scan goes slowed plain CSV from about 1,400 to 850 MB/s, so it is
done only when the option is set.
