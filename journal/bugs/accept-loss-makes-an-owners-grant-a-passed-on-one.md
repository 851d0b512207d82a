# After an accepted loss, a direct grant counted as passed on

**Found by** a tester of rights, a model that wrote none of the code.

**How it showed.** A grant by an administrator who also held the option, or an owner's repeat of an earlier grant, ended at another's `REVOKE` once a loss had been accepted.

**Cause.** The rebuilt catalog forgot that the grantors had been traced. The leader traced them again, and took grants of level 6 for earlier ones.

**Fix.** The copy of the commit that names the grantors says so, and a rebuild keeps that fact. A new log is still at level 5 when it gets the rebuilt catalog, and must hold no new field.
So the trace also ends, with no change, at a closing copy that has the fact.

**Test.** `EarlierGrantsTest.aLossDoesNotHaveThemTracedAgain`, which was seen to fail without the fix.

**Cost.** One field in one copy.
