# A failed training of the workers' cache was not repeated

**Found by** a model that read the code.

**Cause.** A host ran the command once, as an ordinary child, so it also outlived a killed host.

**Fix.** It has five tries over a quarter of an hour, and ends with its host. A step that it had begun still runs to its end.

**Test.** `PreparationTest`, for the tries.
