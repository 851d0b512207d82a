# A function of a long constant fills the heap beside a dictionary

**Found by** the tester of scans, a model.

**How it showed.** `contains` of an array of 2,500 texts ran a worker out of memory, on a Parquet column with 60,000 different values.

**Cause.** `ByEntry.applyToEntries` takes the whole dictionary at once, and each constant is copied for each entry.

**Fix.** It takes as many entries at a time as leave the copies within a batch's bytes, and goes by rows if the results outgrow the entries by 8 MiB. A long array or map is also
[shared](element-of-a-long-array-costs-its-length.md) by the rows that look into it.

**Test.** `LongConstantsTest`.

**Cost.** The entries and their results are copied once more.
