# The table checker's old marks stopped every commit

**Found by** a tester, which was a model, with seed 9309 and `--max-history 20 --old-marks`. It is a fault of the checker, and not of Mayfly.

**How it showed.** The record had 18 commits, and 21 statements never ended. The leader's log was full of lost uploads of keys' marks.

**Cause.** The relay sent four looks in every seven to an old disk, in a fixed cycle and for the whole run. The leader confirms a round of commits only if it finds all their marks,
and otherwise writes them again. With at most three right answers in a row, a round of four keys could not pass, and it only grew. A store that never stays on one disk is owed no progress.

The first guess was that the relay split an upload between the disks. It sends no write to the old one. The uploads were the leader's rewrites, and were called lost when a reply was lost and the next look went astray.

**Fix.** For 5 s after a mark is written a second time, the relay sends its looks to the right disk. The look after its first write, and all later ones, go astray as before.

**Test.** The same seed then finished with 182 commits, and the old disk gave 203 answers.

Both runs also showed [a small fault of Mayfly's](old-disk-makes-a-keys-mark-look-damaged.md).
