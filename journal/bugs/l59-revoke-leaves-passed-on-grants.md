# A user kept his access after a REVOKE, through a grant that he had passed on

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** bo had a right with the grant option, and granted it to `PUBLIC`. After `REVOKE ALL` he still read and deleted rows.

**Cause.** A grant did not say who had made it.

**Fix.** The seal records the grantor unless that is an owner. `StandingGrants` counts such a grant only while a chain leads to it from an
owner, also through schemas and roles. A later change that could bring a lapsed grant back removes it first. [The options are with the
design](../rights-over-time.md).

**Still open.** A grant that was passed on before level 6 outlives its grantor's right.
`PassedOnGrantsTest.aGrantPassedOnBeforeLevelSixEndsWithItsGrantors` shows this, and is marked as expected to fail.

**Test.** `PassedOnGrantsTest`.

**Cost.** It needs level 6. Earlier grants have no grantor, and stay until they are revoked by name.
