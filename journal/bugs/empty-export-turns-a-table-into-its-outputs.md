# After an empty export, a table of files became the outputs in it

**Found by** a tester of the clients, a model. 0.3.0 has it too.

**How it showed.** A result lay at `orders/scratch`, and was left out of `orders`. A `put --replace` of an export that held only `_SUCCESS` then made `orders` read that result, with no notice.

**Cause.** A folder is a table of files if it has any, and otherwise one of outputs. `put` guarded only the change from outputs to files.

**Fix.** It also refuses to delete the last file of any folder, above or below its prefix, in which outputs lie or are about to be published. Having readers take `_SUCCESS` as a sign of a table of files was
the other way. It would not cover a partition that is dropped whole, and people mark folders of outputs in that way too.

**Test.** `FilesTest.theLastFilesOfATableAreNotDeletedIfOutputsWouldTakeTheirPlace`.

**Cost.** Such a put fails until the outputs are removed. Another tool that deletes the last file is not stopped.
