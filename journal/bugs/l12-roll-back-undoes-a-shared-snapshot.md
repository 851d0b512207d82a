# A roll-back of one insert also undid the inserts that shared its snapshot

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was the recorded bugs.

**How it showed.** Seven of eight inserts by two users shared a snapshot. The nearest roll-back that undid the last of
them undid the other six too.

**Cause.** [A group](../commits-in-groups.md) put the files of all its jobs into one snapshot.

**Fix.** Its commit stage makes a snapshot for each job, in one head. The group is still one commit and one version.

The catalog knows undone keys by version, so that alone would get the keys of a parted group wrong. Counting the version
as kept would report an undone load as a repeat. Counting it as undone refuses the key of a load whose rows are there.
So the roll-back undoes the version, and names the jobs that it spares. That list is new in the log, and is left out
before level 6, where all the group's keys are refused.

**Test.** `OffersTest.oneHeadTakesEveryOfferThatStillSuitsTheTable`, and the tests of spared jobs in `GroupsTest`.

**Cost.** A group's turn writes a manifest and a list for each job, one after another, where it wrote one of each. That
was not timed. An insert of no rows can't be spared, since its job is known by its files.
