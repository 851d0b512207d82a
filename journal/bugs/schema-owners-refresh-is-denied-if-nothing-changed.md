# A schema's owner was denied a refresh if nothing had changed

**Found by** a tester of rights, a model that wrote none of the code.

**How it showed.** ana refreshed bo's materialized view in her schema. That worked after an insert, and otherwise failed with "ana can't define a view that reads with the rights of bo".

**Cause.** A refresh that finds no change stores a new head without a stage, and was judged as a change of the view's definition.

**Fix.** It is judged as any refresh is. It differs from a comment in that it reads entries, which is also how the log tells them apart.

**Test.** `RightsTest.aSchemasOwnerMayRefreshAViewThatHasNotChanged`, which was seen to fail without the fix.

**Cost.** None.
