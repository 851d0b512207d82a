# An adopted file showed a dropped column's values under a renamed one

**Found by** a tester, a model, by reading the code.

**How it showed.** Another engine's table had adopted a file with `y` and `x`, in that order and with no field ids. It dropped `x`, and renamed `y` to `x`. Mayfly then gave the dropped column's values.

**Cause.** After the rename, the table's name mapping gives both names to one field. `Footer.withIds` took the last column with that id.

**Fix.** A name gives way if it was another field's when the file was added. Once that snapshot has expired, any of the table's schemas counts. Two columns that still stand for one field are refused by name.

**Test.** `OddOutsideTablesTest.anAdoptedColumnKeepsItsValuesUnderTheNameOfADroppedOne`, which failed without the fix.

**Cost.** A task's payload has one mapping for each schema under which its files were added.
