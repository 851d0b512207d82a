# A restore gave a table back to those who had lost it by a move, or by a change of owner before a drop

**Found by** the tester of restores, a model that wrote none of the code. 0.5.0 has it too.

**How it showed.** One table was renamed out of a schema that a user could read. Another was taken from her, and dropped. After a restore she read both.

**Cause.** Only an entry's own grants were compared, and the log knew nothing of a dropped entry's last owner.

**Fix.** The schema that gets a moved entry back keeps only the rights whose holders still had them on that entry, and the others are printed. To keep the later name was the other way.
But that name may be taken or lack its schema in the backup, and the statements that are sent again would fail. The log now [remembers dropped entries' owners](restore-drops-grants-of-replaced-tables.md).

**Test.** `BusyRestoresTest.aTableThatWasMovedOutOfASchemaDoesNotGoBackToThatOnesReaders`, which failed without the fix.

**Cost.** The operator must move the table again, and then grant those rights on the schema again.
