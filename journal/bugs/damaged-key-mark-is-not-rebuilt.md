# `accept-loss` did not mend a damaged mark

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** After an accepted loss, a key whose mark had a wrong bit was still refused as unknown.

**Cause.** A write beside a witness did nothing if the key existed.

**Fix.** The survey compares each mark with its copy, and such a write replaces an object whose bytes differ.

**Test.** `RestoresTest.aMarkOfAnEarlierEraIsMadeAgain` and `WitnessedWorkTest`.

**Cost.** If any mark is wrong, the copies since its commit are read a second time.
