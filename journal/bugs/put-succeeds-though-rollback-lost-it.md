# A put succeeded though a roll-back had lost its files

**Found by.** The tester of histories, a model that wrote none of the code.

**How it showed.** In the middle of a `put --replace`, storage came back on a copy of the idle cluster. The put deleted the old file
there and exited 0. No loss was reported, and the table held half of its old files.

**Cause.** A put wrote a marker only after its changes. A copy with the last earlier marker passed for current.

**Fix.** A put has a marker written between its entry in the journal and its first change. So a copy either lacks that marker and is
noticed, or has the entry and refuses queries. A copy from the middle of the put has both, so after a second marker the put checks each key's
ETag. Only then does it end its entry, and have a third marker written.

**Test.** `OldDiskClientsTest.aPutFailsIfStorageGoesBackToBeforeIt`; `BucketStateTest.aPutFailsIfStorageHasLostItsFirstFileByItsEnd`.

**Cost.** Two more markers for each put, and a request for each key or a listing of the prefix.
