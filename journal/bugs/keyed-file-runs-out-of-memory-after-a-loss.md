# After an accepted loss, a keyed file ran out of memory

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** A half-done file of one row was sent again, and the command ran out of memory. No release had this.

**Cause.** The check listed every version since the file's first, and a loss raises versions by millions.

**Fix.** It subtracts first, and makes the list only if it is as short as the file.

**Test.** The tester's script. CI has no test of it, since it needs thousands of markers and a small heap.

**Cost.** None.
