# Two plans with too many tasks exhausted the leader's heap

**Found by** a tester of the core, a model.

**How it showed.** An analyst sent two bodies of 64 MiB at once, each with 22 million tasks spelled `{}`. The leader ended with
`OutOfMemoryError`, and so did the next when the requests were repeated.

**Cause.** The whole body was parsed before any limit was checked, and three bytes became about 44. The bound on open requests
counted only the bodies.

**Fix.** The parser stops at 12 million tokens, on every route. Requests with a body of over 64 KiB also take turns, 16 MiB at a time,
from parsing until their answer.

**Test.** `HttpApiTest.aPlanOfCountlessValuesIsRefusedWhileItIsRead` and `LargeBodiesTest`.

**Cost.** A plan of 16 MiB or more is submitted alone.
