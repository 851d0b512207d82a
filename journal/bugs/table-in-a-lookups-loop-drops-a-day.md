# A late copy dropped a later day if the table's first version had read a lookup

**Found by** a tester of the core, a model.

**How it showed.** Each day's copy read a lookup that was refreshed from the total. Day 1's copy came after day 2, exited 0 and dropped day 2.

**Cause.** The first total lay between two versions of the lookup, so its path was taken for a staging path. The check for a stale input beside a fresh one was skipped at those.

**Fix.** The check is made at every path. So a job that begins to read an old lookup at a shared staging path is refused once, as it already was at a table.

**Test.** `RetriedAppendTest.aLateCopyIsRefusedThoughTheFirstTotalWasMadeFromTheLookup`.
