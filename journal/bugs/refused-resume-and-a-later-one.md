# A resume was refused, and a later one committed

**Found by.** The table checker, which a model wrote that wrote none of the code.

**How it showed.** A table was renamed away, and the resume of an insert failed since it did not exist. It was renamed back, and
the next resume committed, once.

**Cause.** A refused resume starts no job, so the work stays kept. Nothing said so, and a user who then sent the statement anew
could have it applied twice.

**Fix.** The command says that a later resume may still commit, and names `mayfly cancel`. Making the refusal final was weighed.
It would delete hours of work over a missing right or a moment's rename.

**Test.** `NewerWorkTest.aResumeThatIsRefusedWhileItsTableIsAwaySaysThatALaterOneMayCommit`. It was seen to fail without the fix.

**Cost.** One more request after a refusal.
