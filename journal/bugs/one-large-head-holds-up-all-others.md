# One user's large head held up every other user's Iceberg requests

**Found by** a model that read the code.

**How it showed.** In a test, while storage was slow with one head of 48 MiB, a request for any other table waited.

**Cause.** One head could take all the memory for heads, whose queue was in order of arrival. The limit for a user counted requests, and not bytes.

**Fix.** A user holds or waits for at most half of the memory for large heads. Heads of up to 1 MiB have memory of their own.

**Test.** `HeadsTest.oneUsersSlowHeadsLeaveRoomForOthers`.

**Cost.** Heads take up to 128 MiB, in place of 48.
