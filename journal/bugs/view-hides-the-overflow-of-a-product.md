# A materialized view summed products that overflow in its query

**Found by** a tester, a model, who gave it as a lead with no script.

**How it showed.** `sum(n * rate)` over a join failed as a query, since one row's product was too large for a `BIGINT`. Its view was refreshed, since another row cancelled that one.

**Cause.** A view stores the sum of `n`, and multiplies that in 38 digits.

**Fix.** Where a product can overflow, the view also stores the least and the greatest `n`, and multiplies those in the query's own type. Some row overflows just if one of them does.

**Test.** `RefreshTest.aProductThatOverflowsFailsARefreshAsItDoesTheQuery`.

**Cost.** Two more values in each stored state of such a sum. [A partial sum that others cancel](partial-sum-fails-only-the-refresh.md) was fixed later.
