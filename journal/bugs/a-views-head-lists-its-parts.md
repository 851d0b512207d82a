# A materialized view's head told which hidden files it had read

**Found by** the author of the fix for [the bytes that a query reads](l58-bytes-read-tell-a-hidden-rows-value.md), a model, by reading.

**How it showed.** The Iceberg route gave a view's owner the size of the index of its stored parts, and their keys. A view of `pay > N` over
another's view has a part only for files whose bounds reach N.

**Cause.** The route served the head as it is stored.

**Fix.** Both properties are blank for a user who is not trusted. Each user also has only two places in the queue for heads, which one user
could fill.

**Test.** `HiddenValuesTest.noAnswerDependsOnAHiddenValue` and `HeadsTest.oneUsersSlowHeadsLeaveRoomForOthers`.

**Cost.** Such a user's head is copied twice more.
