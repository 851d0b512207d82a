# A query of two tables saw half of one put

**Found by.** The testers of histories and of the clients, models that wrote none of the code.

**How it showed.** One put added a file to `shop/orders` and one to `shop/payments`. A query counted 1 order and 2 payments.
On a table of 4,000 files, one of the first 7 plain queries showed it.

**Cause.** The journal of puts was compared before and after each location's listing, and never across them. The same gap let a query
see the second of two puts, or of two jobs' results, without the first.

**Fix.** All of a plan is made from [one snapshot](../planning-from-one-state.md). A put of one file now has an entry in the journal too.

**Test.** `RacingPutsTest.aQueryOfTwoTablesSeesAllOfAPut`, and `BucketStateTest`.

**Cost.** A job's planning code runs again if an input changed meanwhile.
