# A page of over 64 MiB got 503 for ever

**Found by** a tester, which was a model.

**Cause.** A user's unread pages may take 64 MiB, so a larger one never fitted. The limits on a row and on the columns now keep pages below that, by arithmetic.

**Fix.** A user who has no unread page may take one that is larger than their share.

**Test.** `BudgetTest`.
