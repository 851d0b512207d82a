# A paused store used up a statement's time for planning

**Found by.** A model that wrote none of the code, as a lead.

**How it showed.** With a limit of 8 s, the store was paused for 12 s while a gateway planned an insert. It failed with `EXCEEDED_TIME_LIMIT`. The same pause of the gateway alone did not fail it, in one try.

**Cause.** The limit was one wait by the clock.

**Fix.** The gateway waits a second at a time, and asks storage and the leader something in each. A second counts only once they have answered. Counting the planner's processor time was weighed, but a listing of millions of
files would then hold a planner without a limit.

**Test.** `PlanningTimeTest`. The pause above was repeated on real processes, and the insert committed.

**Still open.** The gateway can't tell a paused planner from a busy one. `PlanningTimeTest.norDoesAPlannerThatIsPaused` is marked as expected to fail.

**Cost.** Two requests a second for each statement whose planning takes over a second. A pause of only the planner, or of one node of several, still counts.
