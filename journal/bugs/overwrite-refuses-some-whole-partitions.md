# INSERT OVERWRITE ... PARTITION refused some whole partitions

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was the others' leads.

**How it showed.** The partitions of 0.0, NaN, the largest `BIGINT` and a decimal of 23 digits could not be replaced.

**Cause.** Old and new files were judged by filters that are made for pruning, and may pass too much.

**Fix.** `NamedPartitions` has the engine compute the condition on each file's partition values. The two zeros are equal
there, so either names both.

**Test.** `ExactWritesTest.anOverwriteReplacesThePartitionOfAnyValue`.

**Cost.** None measured.
