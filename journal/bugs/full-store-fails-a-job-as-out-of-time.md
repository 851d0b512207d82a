# A store that refused writes failed a sound job as out of time

**Found by** a tester of the core, a model. 0.3.0 does the same.

**How it showed.** With lives of 15 s and a full disk under the store, a query that writes 12 MB failed after four lives with "the last step and the checkpoint after it were not done".
Nothing named storage.

**Cause.** The store refuses a write after its body, and the client tries for 90 s. So bytes never stopped leaving. The worker saw no stall, and counted each repeated body as useful work.

**Fix.** The client says which keys it is trying again. From a large write's first failure until its end, the attempt counts as waiting for storage, and what it sends earns no time.
The tester's job now waits with storage as its reason, and succeeds once the disk has room.

Counting each byte only once was the other way. It would have missed a refusal in a life's last 4 s, and the leader would have taken a repeated write for a hung one and backed it up.

**Test.** `RefusedWritesTest`.

**Cost.** A life that ends while a large write is being repeated is never held against its job.
