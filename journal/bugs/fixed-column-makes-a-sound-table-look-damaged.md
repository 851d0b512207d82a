# A fixed(n) column makes another engine's table look damaged

This bug is open. No fix has been tried, and it has no test yet.

**Found by** the tester of the fast paths, a model.

**How it showed.** Any query of a table that is partitioned by a `fixed[2]` column failed with "Length is negative". So did a filter with bytes of another length, in other words.

**Cause.** By reading, the reader of manifests takes an Avro `fixed` for `bytes`, and `OrderedTerm.comparedWith` passes a constant that the library can't bind.
