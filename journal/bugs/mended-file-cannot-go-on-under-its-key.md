# A mended file could not go on under its key

**Found by** the tester of real use, a model that wrote none of the code.

**How it showed.** A file's second load asked for a table option. With the option added, the first load's key was refused as spent
on another statement.

**Cause.** Every declaration so far was part of each statement's hash.

**Fix.** From level 6, the hash has only the declarations whose names the statement has. The client first asks whether the key is
known with the earlier hash, so keys that 0.5.0 spent are still repeats.

**Test.** `KeyedFilesTest.aFileGoesOnOnceALaterStatementsDeclarationIsMended`.

**Cost.** Two more requests for a keyed statement that leaves a declaration unused. A file whose first keys were spent before
level 6 still can't be mended, since a hash does not tell which part has changed.
