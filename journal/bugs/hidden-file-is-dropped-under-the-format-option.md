# `_other.txt` was left out of a table of `.txt` files

**Found by** a tester of the clients, a model. 0.3.0 has it too.

**How it showed.** With `format 'csv'`, a table of `acme.txt` and `_other.txt` counted one file, with no notice, even under `hidden_files 'data'`.

**Cause.** A hidden file looked like data only by a format's own ending or a digit. With `format`, any name is data.

**Fix.** It also looks like data if it ends as one of the location's visible files does. Passing the table's options to the catalog was the other way, but `ls` and job code that
resolves a location have none, and `_notes.md` would then be doubted too.

**Test.** `LocationsTest.aHiddenFileThatEndsAsItsTablesOthersDoNeedsAChoice`.

**Cost.** `_notes.txt` beside `.txt` files now needs `hidden_files 'skip'`. At first `_README` and `_DONE` did too, until a tester showed it. They now count as markers.
