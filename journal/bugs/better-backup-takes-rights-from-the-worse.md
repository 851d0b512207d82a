# Accepting a better backup brought back a former owner, and dropped its grants

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** An older backup was accepted, and then a newer one. The tables had the newer rows, with the older
owners and grants.

**Cause.** The log counted as the later state whenever its last commit was not in the bucket.

**Fix.** The log narrows rights only if it has [changed one since the last shared
commit](../commits-by-their-chain.md#rights).

**Test.** `RestoresTest.aBetterBackupKeepsItsOwnRights` and `butUndoesNoRevocationThatItLacks`.

**Cost.** If both histories changed rights, only the grants of both stay. The others are printed.
