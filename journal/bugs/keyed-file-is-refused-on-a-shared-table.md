# A keyed file was refused when others changed a table that it shares

**Found by.** The table checker, which a model wrote that wrote none of the code.

**How it showed.** A file wrote a table and later read it. Others had changed other rows in between, and it was refused. No
release had this.

**Cause.** The check of staged rows compared whole data files, and took any `DELETE` or overwrite for a claim to the whole table.

**Fix.** It looks only at the rows that the file wrote or replaced. See [what a keyed file may
read](../what-a-keyed-file-may-read.md#the-second-rule).

**Test.** `KeyedFilesTest.aFileReadsATableThatItSharesAsItIsNow`. It was seen to fail without the fix.

**Cost.** Queries of the rewritten data files, where it used to be refused. It is still refused if others change the very rows
that it wrote.
