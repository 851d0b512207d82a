# A refresh failed where its query did not, once a partial sum passed 38 digits

**Found by** reading the fix for [a product that overflows](view-hides-the-overflow-of-a-product.md).

**How it showed.** In `sum(n * sign)` over a join, one key's sum of `n` passed 38 digits, and another key's cancelled it. The query gave the total, and the refresh failed.

**Cause.** A view stores the state of each key's sum, which has no limit. It made a `DECIMAL(38)` of that state to multiply it.

**Fix.** `WeightedStates` multiplies the state itself, exactly, so only the total can overflow, as in the query.

**Test.** `RefreshTest.aPartialSumMayPassTheDigitsOfTheTotal`. Both cases failed before the fix.

**Cost.** Each joined state takes a multiplication of `BigDecimal`s. That was not timed.
