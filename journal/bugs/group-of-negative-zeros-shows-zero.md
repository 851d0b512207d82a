# A group whose only key was -0.0 showed 0.0

**Found by** a model that compared SQL with Trino. It had been fixed in Trino's dialect alone.

**How it showed.** In the default dialect, `GROUP BY`, `DISTINCT` and `UNION` turned `-0.0` into `0.0`, inside arrays too.

**Cause.** A key is hashed by its bits, so both zeros become one, and the group showed that.

**Fix.** The planner now does for every plan what Trino's dialect did: a group shows an extreme of its rows' keys. It does so after filters have moved, so those still reach the scan.

**Test.** Four cases of `EqualValuesTest.eachRowKeepsItsOwnValue`.

**Cost.** One more aggregate for each floating key that a later step reads. It was not timed.
