# A refresh could reuse parts that workers of another build had computed

**Found by** a model, by reading.

**How it showed.** It was not seen in a run. A command of a mended build, on a cluster whose workers were still the
faulty one at the same level, would store wrong parts and reuse them after the workers were replaced.

**Cause.** A view recorded only its planner's build.

**Fix.** The task that commits a view adds its own build. Parts are reused only if both are the next planner's.

**Test.** `RefreshTest.aViewRecordsTheBuildOfItsWorkerBesideThatOfItsPlanner`. `MaterializedViewsTest` shows that real
workers and planners agree on the name.

**Cost.** While a planner and the workers are of different builds, every refresh is a full one.
