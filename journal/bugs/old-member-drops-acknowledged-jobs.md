# One member's folder from before a restore dropped acknowledged jobs, or left no leader

**Found by** the tester of operations, a model, in two forms.

**How it showed.** A cluster was restored from Monday's backup and ran three jobs. One member then got its folder from
Tuesday's. It "caught up", and once it led, the three jobs got 404. In the second form all logs were lost and the loss
accepted. An old disk with a higher term then won every election, and could never commit.

**Cause.** Raft takes an equal term and index for an equal prefix, and a higher term for a better log. After a restore
neither holds.

**Fix.** Each leader begins its term with an `Opening`, an entry with a random number that listeners never see. Snapshots
carry the openings that they cover. A starting member already waits for both others, and now compares openings with them.
If one lacks an opening that another has committed, and its log reaches that place all the same, they have two histories. The odd
member waits, and the other two take no floor from it. When their leader has found that its log agrees with the bucket, it
moves its log aside and starts empty, which to them is a lost disk. If the third can't choose, all wait and say so.

The first version let any two members outvote the third, and did not use what a member knew to be committed. See
[the folders that were put back in turn](current-logs-put-back-in-turn-are-erased.md).

| Other option | Why it lost |
|---|---|
| An id for the log, made when it is empty | A restore keeps the id |
| Raise the term to the time of day at each start | Safety would rest on clocks, and Raft can't cut into a snapshot |
| Use the client id that Ratis stores in entries | An idle term has no such entry, and a snapshot of 0.3.0 hides which one was first |
| Refuse the folder | That is known only after the member has said that it is ready, and the manual promises that it catches up |

**Test.** `TwoHistoriesTest`.

**Cost.** One more entry for each term. The snapshot's file has version 2, and version 1 is still read. Members of 0.3.0
and 0.4.0 can't start together. Histories that parted before 0.4.0 ran on them are not told apart. A member whose uncommitted tail is from a
later term than an opening that it missed looks like another history too. It then catches up from an empty log. That loses nothing,
since only a leader that is vouched for can cause it, and such a leader has every committed entry.
