# A late update by a left join dropped a later day

**Found by** a tester of the fixes, a model.

**How it showed.** `staged/DAY` held new balances, and the copy took `coalesce(s.balance, t.balance)` from `total LEFT JOIN staged`. Day 1's copy came after day 2's, exited 0 and overwrote its balance.

**Cause.** A column counted as kept if any expression mentioned it.

**Fix.** It is kept only as it is, through a cast or in a sum. Any other step is refused if it [puts an old value over one that has changed](../where-columns-come-from.md), whether
that change was staged or made in place. The first fix knew no columns, so it had to let changes in place pass, or [refuse a sound workflow every day](table-with-two-daily-updates-is-refused-every-day.md).

**Test.** `RowsTakenTest`; `StaleInputsTest.aLateUpdateDoesNotOverwriteALaterOne` and `norOneThatWasMadeInPlace`; `DailyUpdatesTest.aChainMayRunWithinAnotherOnlyIfItsChangeSurvives`.

**What is open.** An update with no record of its columns, as of a table of over about 1,400, is judged by its levels. It overwrites what a job that filters the table has changed in place meanwhile.
Refusing that would refuse every such update around an append with a retention. `StaleInputsTest.norAnUpsertIfTheUpdateHasNoRecordOfItsColumns` is marked as expected to fail.
