# A failover forgot a `drain`

**Found by** a model that read the code.

**How it showed.** `drain` says that a host gets no task for 30 s. A leader that took over in that time gave it one.

**Cause.** A drain was not logged, and the command repeats it only until the host is empty.

**Fix.** The leader logs a `DrainHost` before it answers, and a new leader starts with the drains that have not ended. Telling the followers in place of the log would have
worked at level 5 too, but a member that restarts would forget it.

A tester of that fix, a model, showed that an ended drain came back once a fast clock was put right. A later record now drops it, and a new leader keeps none for longer than its period.

**Test.** `DrainTest`, and `TwoReleasesTest.aDrainOutlastsAFailover` and `aClockThatIsSetBackRevivesNoDrainAndKeepsNoneBeyondItsPeriod`.

**Cost.** A new record, written for each look of the command, and so only from level 6. During the upgrade from 0.5.0, a failover still forgets a drain.
`TwoReleasesTest.aDrainOutlastsAFailoverBeforeTheLevelIsRaised` is marked for that. A leader of 0.5.0 knows no drain but the one that it was sent, and it may lead until the level is raised.

The test of the clock was seen to fail with each half of that fix taken out.
