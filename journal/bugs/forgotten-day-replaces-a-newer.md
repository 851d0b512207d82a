# A day that had left the history ran again over a newer one

**Found by** a tester of the operator's tools, a model, with `--max-history 5`.

**How it showed.** Each day replaced one output, and the days were repeated in order. Day 1 was forgotten and ran again, day 2 returned its job, and the output stayed at day 1.
Both exited 0. With the defaults, that takes a repeat of days over a week old.

**Cause.** Only the keys of appends outlasted the history. The manual states that limit for `--key`, but it also says that repeating the commands after a loss rebuilds only what was lost.

**Fix.** Each remembered result identifies [its work](../what-makes-two-inputs-the-same.md). A forgotten key is refused if that is the same and a later key's result is the newest at its path.

| Other option | |
|---|---|
| Refuse every forgotten key at a shared path | A backfill with late data would fail |
| Refuse only while the later job is remembered | With all forgotten, day 1 would run and then bar day 2 |
| Put the job back in the history and return it | A forgotten next step would read another day's rows from a shared path |

**Test.** `KeptDaysTest`.

**Cost.** Such a day needs a new key to run again, which it did not in 0.3.0.
