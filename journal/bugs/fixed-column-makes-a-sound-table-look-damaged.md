# A fixed(n) column makes another engine's table look damaged

**Found by** the tester of the fast paths, a model.

**How it showed.** Any query of a table that is partitioned by a `fixed[2]` column failed with "Length is negative". So did a filter with bytes of another length, in other words.

**Cause.** Iceberg's Java library writes a length before a partition's `fixed` value, which Avro does not, and reads only that form. It also can't bind a constant of another length.

**Fix.** Such a constant prunes nothing. `FixedPartitions` gives the library a copy of the manifest in its own form. Both forms exist under one schema, and the library's is sometimes valid Avro too.
So a manifest counts as Avro's only if its values then include the bounds in its list.

**Test.** `OddOutsideTablesTest.aFixedColumnIsReadAsBytes` and `aFixedPartitionMayFollowAvroOrTheLibrary`.

**Cost.** Each manifest's header is parsed once more, and one with such a partition is decoded once more.
