# What only the whole job can judge

## Problem

Two questions have no answer inside one task. Does any input have this JSON key, or is the column
misspelled? Have all tasks together met more than `max_bad_records`? The second must also count each
record once, though tasks are killed, rolled back and backed up.

## Options

These were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Sample the files while planning | A key that is merely rare looks the same as a misspelled one |
| Counters in each task's checkpoint | A roll-back must subtract them, and a table that is scanned twice counts double |
| Bad records as output objects | No limit on their number, but a second kind of published object for the sweep, the seal and `prune` |
| **Findings in checkpoints, kept as one set for the job** | Chosen |

Inputs are pinned, so a finding is a fact about the input and not about an attempt. A bad record is
named by its file and offset. Adding it twice changes nothing, and no roll-back has to remove it. The
price is that the scheduler holds every one until the job ends, hence the limit of 10,000, and that a
misspelled column fails the job only after its scan.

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
