# A second expiry after a roll-back deleted live files

**How it showed.** A model that tested tables made four snapshots, and rolled back to the second. One expiry took the third, and the next took the fourth. The table could no longer be read.

**Cause.** To save time, an expiry asked only the kept snapshots next to an expired one what they needed, since a file passes only from parent to child. But an earlier expiry can leave a gap, and
then the fourth snapshot has no neighbour. The random test had roll-backs, but always expired a whole branch at once.

**Fix.** Every kept snapshot is asked. `UpkeepTest` has the case, and its random test expires any subset. No release had the bug.
