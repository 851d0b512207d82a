# The simulator's commits reported no rows

**Found by** the simulator, in 5 of 6,000 seeds from 1061000001. It is a fault of the simulator, and not of Mayfly.

**How it showed.** `A_KEY_COMMITS_ONCE` broke, since an insert that had committed in a group was called a repeat after a roll-back.

**Cause.** A roll-back can't take the rows of a group's member that added none, so its key stays a repeat. The simulated commit stage added files, but always reported no rows.

**Fix.** It reports one row. The oracle is unchanged.

**Test.** The five seeds pass, and so does 1061000012.

**Cost.** None.
