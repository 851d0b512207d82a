# A key from before an earlier loss committed twice

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** The bucket had lost the marks of keys. After a second accepted loss, a key from before the first ran
again.

**Cause.** Every mark was made again under the last era, where it looked like that of a commit that had been given up.

**Fix.** A mark is named after the era of its own commit.

**Test.** `RestoresTest.aMarkOfAnEarlierEraIsMadeAgain`.

**Cost.** None.
