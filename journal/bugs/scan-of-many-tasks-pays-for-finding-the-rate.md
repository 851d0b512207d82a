# A scan of many small tasks seemed to pay for finding the store's rate

**Found by** a second reader of changed tests, which was a model.

**How it showed.** `ReadBudgetTest` held a scan's bill to 1.25 times its least, or 5,000 worker-seconds. Once the leader [sought the store's rate](../finding-the-stores-rate.md) by default,
a scan of 500 tasks cost 5,179, and that case was allowed 1.3. No row is wrong, and the scan is as quick.

**A wrong guess.** I blamed `StoreRate`, which tries higher rates and settles 5% above what was served. These trials missed the limit.

| Trial | Worker-seconds |
|---|---|
| Twice the rest between two tries | 5,179 |
| No headroom | 5,140 |
| Both | 5,031 |

**Cause.** A trace of the scan's width showed no try of a higher rate at all. It began with all 100 slots, and kept them for 7 s, since a new scan gets a period to warm up.

**Fix.** A new scan that is refused most of its reads is narrowed at once. Warming up could only raise its need. The bill is 4,875, and that of 60 tasks is 4,458.

**Test.** `ReadBudgetTest.aScanFindsTheRateHoweverItWasPlanned` holds every case to 1.25 again. The marked test of that limit passed with the fix, and is merged into it.

**Cost.** None in that test's model of a store. It was not timed on a real one.
