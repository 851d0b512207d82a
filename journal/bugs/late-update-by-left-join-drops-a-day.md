# A late update by a left join dropped a later day

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A job is now refused if any input was made from an older version of the path that it replaces, or by way of a path that several keys have written, whatever its query does. The test is `LateStepsTest`.

## As it stood in 0.4.0

**Found by** a tester of the fixes, a model.

**How it showed.** `staged/DAY` held new balances, and the copy took `coalesce(s.balance, t.balance)` from `total LEFT JOIN staged`. Day 1's copy came after day 2's, exited 0 and overwrote its balance.

**Cause.** A column counted as kept if any expression mentioned it.

**Fix.** It is kept only as it is, through a cast or in a sum. Any other step that keeps every row [is checked](../what-a-step-takes.md).

**Test.** `RowsTakenTest` and `StaleInputsTest.aLateUpdateDoesNotOverwriteALaterOne`.

**What is open.** A late update still overwrites a value that one job has changed in place meanwhile. Refusing that was the first form, and it [refused a sound workflow every day](table-with-two-daily-updates-is-refused-every-day.md).
The two differ only in whether both jobs change the same column. [A record of each result's columns](../where-columns-come-from.md) told them apart, but lost other rows and was undone. `StaleInputsTest.norOneThatWasMadeInPlace` and two cases of `LateStepsTest` are marked as expected to fail.
