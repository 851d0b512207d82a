# A user kept his access after a REVOKE, through a grant that he had passed on

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** bo had a right with the grant option, and granted it to `PUBLIC`. After `REVOKE ALL` he still read and deleted rows.

**Cause.** A grant did not say who had made it.

**Fix.** The seal records the grantor unless that is an owner. `StandingGrants` counts such a grant only while a chain leads to it from an
owner, also through schemas and roles. A later change that could bring a lapsed grant back removes it first. [The options are with the
design](../rights-over-time.md).

A grant from before level 6 has no grantor, and at first outlived the `REVOKE`. Now the leader reads the commits' copies back until it
has found who made each, and the next seal records that.

A tester's lead was that the trace missed a grantor whose option had since moved to a role. It now also counts a later option that stands without the grant in question.

**Still open.** A grant stays if its maker lost the option before the raise, as it did under the release that stored it. Ending it at the raise would take stored rights away unasked.

A prototype kept such a grant, with its maker's name, until a later `REVOKE` from that maker. The marked test then passed, but it was not kept:

- It also ended an administrator's own grant, if he had held and lost an option that he did not need. No trace can tell the two: `anAdministratorsGrantStaysIfHeLostAnOptionThatHeDidNotNeed` shows that both histories store the same bytes.
- An option that nobody holds any more may be behind any grant, so every cluster with a grant would read its copies back. With one owner's grant and 300 later commits, it made 303 reads, and changes of rights wait for those.

`EarlierGrantsTest.aRevokeEndsWhatWasPassedOnWithAnOptionThatWasLostBeforeTheRaise` is marked as expected to fail.

**Test.** `PassedOnGrantsTest` and `EarlierGrantsTest`.

**Cost.** It needs level 6. If anyone holds a grant option, then after the level is raised, statements that can
change a right wait until the leader has read the copies, eight at a time. An earlier grant stays the owner's if its copy is lost, or if its
maker lost the option before the raise. A copy does not show a grant that changed nothing, so an owner's repeat of an earlier grant
that another user had passed on ends with that user's option.
