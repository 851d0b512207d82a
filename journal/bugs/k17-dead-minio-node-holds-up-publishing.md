# A dead MinIO node's lock on a marker stopped publishing for 95 s

**Found by.** The tester of storage, a model that wrote none of the code. The manual already admitted it.

**How it showed.** One of four nodes was killed halfway through the PUT of a marker, and `SELECT 1` took 94 s.

**Cause.** The node's lock on that key stays until MinIO expires it. The leader tried the same key again, and every
check and manifest waits for the marker.

**Fix.** After 10 s the leader logs and writes the next marker. The stuck one stays intended and is never confirmed, as
after a failover, so it does no harm when it lands. The next one is awaited for good. Without that limit, a store whose
every write takes 11 s would never have one confirmed.

That left waits of 46 to 54 s at a third kill, in three runs of four. The stuck write goes on, and stalls at one healthy node after
another. The client avoids a node for 30 s after a stall, but for at most 4 s after a refusal, and took the one that would be free first. So
once the three healthy nodes had stalled, every request went to the dead one. A node at which a request stalled now comes before one that is down or was found silent.
My first version asked that it had been heard from in the last 2 s, but probes come less and less often, and two runs of three still waited.
Avoiding such a node only briefly was the other option, but one with a hung disk answers probes too.

**Test.** `VouchingTest.aMarkerWhoseKeyIsLockedIsPassedOverAndDoesNoHarmWhenItLands`, and `EndpointTest`.

**Cost.** Publishing still waits 10 s. On a store that takes over 10 s for every write, each marker takes 10 s more.
