# Which files at a location are data

## Problem

I published a job's output inside its own input folder and ran it three times, expecting the rows to
grow from 3 to 6 to 9, which would have been a trap to close. They stayed at 3, for a worse reason.

The table skipped names that start with `_` or `.`, judged below the deepest folder that all its files
share. Published files live under `_mayfly/jobs/`. Alone, they share that folder and were read. Beside
any uploaded file the shared folder was the bucket's root, so every published row was silently
dropped. The same guess took a folder with nothing but `_temporary/0/` for data.

## Options

| Option | Why not, or why |
|---|---|
| Exempt `_mayfly/` | One line, but `_temporary/` stays wrong, and so does an output in a hidden folder |
| Judge names in the catalog, below what the location spells | Chosen. Only the catalog knows the location, and it sees a manifest's key before that becomes data keys |

## What the fix uncovered

With published rows counted, the trap that I first looked for is real: `--replace` into a job's own
input would add the last run's rows each night. Skipping the job's own output there would still change
the table for every other job, so the submit is refused. Reading an output and replacing that same
output stays allowed, since it says what it means.
