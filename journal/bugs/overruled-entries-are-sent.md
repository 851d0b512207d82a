# A leader sent entries that had never been committed, and its followers' state differed from its own

**Found by** a run of `PartitionTest`'s random faults on five members, with one more cut off in each round. In one run of two, an
emptied member did not catch up in 30 s. The log showed a leader that had been deposed, and had then been sent a snapshot.

**How it showed.** A test that stages this on three members gave worse than a stall: two members applied a deposed leader's
entries in place of 30 acknowledged ones. The code was that of 0.4.0.

**Cause.** Raft has a member drop its whole log if a snapshot that it installs conflicts with it. Ratis drops only the segments that end
by the snapshot. A deposed leader's long tail stays, and is later cut only after the snapshot. Once that member leads again, it
sends the rest to a follower that is behind. The stall was probably the same entries, whose term at the snapshot's index matches no follower's.

**Fix.** `FollowerFeed` never sends or names an entry up to the last snapshot that this member loaded, and sends the snapshot. Snapshots that it
took since don't count, or a follower that is one batch behind would be sent the whole state. `SelfReport` leaves out the openings
among those entries too. Ratis has no call that deletes them.

**Votes.** A second reading found that Ratis also votes and stands by such a tail, until a later entry cuts it off. A member on an old
disk caught up by the snapshot alone and was restarted, and the leader lost its disk. The third was elected with 2 of 8 acknowledged
entries, or, if it restarted too, nobody was. So a start deletes a log whose last entry is before the snapshot's, by term and then index.
A first try compared the terms at the snapshot's index, which also deleted good entries that had come since.

**Without a restart,** such a member could not stand, so nobody led if it alone had every entry. It now opens its log again when it has such a tail and
no leader. It keeps its floor, or with one of three dead it would wait for that one. Stating the snapshot's entry in its requests for votes would have been
less code, but as leader it would then have committed the tail. `StoredLog`, which reads a folder before an upgrade, passed the tail on too, and now leaves out
entries of a term before the snapshot's.

**Tests.** `OverruledEntriesTest` and `OverruledTailTest`.
