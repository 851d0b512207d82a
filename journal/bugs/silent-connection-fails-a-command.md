# One silent connection failed a command, though its leader was well

**Found by** a model's run of a tester's history checker, with seed 8102 on a busy machine.

**How it showed.** Two queries and a `put` each failed with "no scheduler led within 120 s", while that scheduler served others.

**Cause.** The checker's relay held the three calls. During a cut it scans the victim's sockets under one lock, and trusts a scan for 0.5 s. Once
a scan takes longer, every held packet makes its own, and the queue outlasts the cut. The three calls began within 0.2 s of the start of a 9 s cut, and the
members' logs show Raft messages from that cut arriving 18 and 24 s after its end. The scheduler gives up each of its waits for the log after 20 s. The run's own scans were not timed.

| The relay alone, with 195 calls in a cut of 9 s | Longest call | A new call after the cut |
|---|---|---|
| A scan is made to take 0.02 s | 0.2 s | At once |
| A scan is made to take 0.6 s | 118.7 s | At once |

The fault in Mayfly was that a client never sent a call again while its member answered probes. A gateway that forgets one connection does the same as that relay.

**Fix.** A call with no answer is sent again on another connection after each quarter of the client's patience, which is 30 s. A long poll's time is added, and a second
for each 256 KiB of the body. The first try stays open. A shorter timeout would have been one line, but a reservation that takes longer on a slow store would then never be answered.

**Test.** `SchedulerApiTest.repeatsACallThatALiveLeaderNeverAnswers` and `keepsASlowCallWhoseRepeatsAreTurnedAway`. Through a proxy that swallows one reservation,
`mayfly sql` now succeeds after 32 s.

**Cost.** A slow leader gets up to three more copies of a request. A plan of over 22 MiB is not sent again within the two minutes.
