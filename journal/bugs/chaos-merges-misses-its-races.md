# `chaos merges` failed for lack of a race, with every promise kept

**Found by** a model's run with seed 807041 at a load average of 150, which had no merge that finished its stage. A second run of that seed had no split during a merge.

**Cause.** The test was wrong. It repeated each of twelve faults until its event was seen, for three minutes. All twelve order a long job at once, on twelve slots, so
one job took 80 to 290 s and most faults had a single try. In the second run no task of a merging job was split in the first 185 s, since no slot was spare. Its last job, on an
emptier cluster, was split six times. 0.3.0 runs alike: its first twelve jobs took 70 to 190 s and had one split.

**Fix.** Each fault is dealt once in that crowd. Those whose event is still missing are then repeated, for the same three minutes, on a cluster that has free slots. The faults,
the jobs, the checks and the events that a run needs are unchanged.

**Test.** Three runs of that seed passed, on four to eight shared cores at load averages of about 120. One on two such cores did not end its first twelve jobs in the five and a half minutes that a
pass may take, and failed for that. The limit was left alone.
