# A refresh failed on a product that its CASE leaves out

**Found by** a tester of the fixes, a model. No release had it.

**How it showed.** A view of `sum(CASE WHEN c THEN units * price END)` over a join failed on an overflow in a row for which `c` is false.

**Cause.** [The new check of overflows](view-hides-the-overflow-of-a-product.md) sat in a term's weight, and a condition guards only its value.

**Fix.** The check is part of the value. It costs nothing more.

**Test.** `RefreshTest.unlessAConditionLeavesItOut`, which failed without the fix.
