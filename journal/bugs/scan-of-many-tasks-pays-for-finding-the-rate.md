# A scan of many small tasks pays for finding the store's rate

**Found by** a second reader of changed tests, which was a model.

**How it showed.** `ReadBudgetTest` held a scan's bill to 1.25 times its least, or 5,000 worker-seconds. Once the leader [sought the store's rate](../finding-the-stores-rate.md) by default,
a scan of 500 tasks cost 5,179, and that case was allowed 1.3. No row is wrong, and the scan is as quick.

**Cause.** `StoreRate` tries higher rates, and settles 5% above what was served. The workers beyond the store's rate wait, and are billed. With `--store-reads` set, the old limit holds.

**Not fixed.** None of these trials reached the limit. Each passed the other 15 cases, but none was kept, since only a run on a real store could show what it costs in time.

| Trial | Worker-seconds |
|---|---|
| Twice the rest between two tries | 5,179 |
| No headroom | 5,140 |
| Both | 5,031 |

**Test.** `ReadBudgetTest.aScanOfManyTasksFindsTheRateWithinTheSameBill` is expected to fail. The limit of 1.3 is still required.
