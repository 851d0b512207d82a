# A large join with one column in two equalities changed that column's values

**Found by** a tester of large inputs, a model.

**How it showed.** A join on `c.account_id = b.account_id AND c.account_id = b.payer_id` over 840 MB charged clicks to
other accounts, and succeeded. Small joins were right.

**Cause.** A sorted block leaves out the lowest byte of its first number key, and the reader works it out from the
bucket and the other keys. Here the other key was the same column, and so lacked the byte too.

**Fix.** `KeyNumbering` keeps the byte if that column is named twice. Joins, groupings and windows all pass through it.

**Test.** `CompactorTest.aKeyThatIsNamedTwiceComesBackAsItWas`, and `FastPathsTest`, which found it in a join and below
a window.

**Cost.** Up to a byte for each row of such an exchange.
