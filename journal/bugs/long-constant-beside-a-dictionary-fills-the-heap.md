# A function of a long constant fills the heap beside a dictionary

This bug is open. No fix has been tried, and it has no test yet.

**Found by** the tester of scans, a model.

**How it showed.** `contains` of an array of 2,500 texts ran a worker out of memory, on a Parquet column with 60,000 different values.

**Cause.** `ByEntry.applyToEntries` takes the whole dictionary at once, and each constant is copied for each entry.
