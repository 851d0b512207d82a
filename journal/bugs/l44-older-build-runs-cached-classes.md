# Another build with older times ran the first one's cached classes

**Found by** a tester, a model that wrote none of the code, whose part was the recorded bugs.

**How it showed.** After `tar` had replaced a JAR with one that was older than the start-up cache, the command printed
the old help.

**Cause.** The script only checked that no JAR was newer than the cache. The page on workers also said that the JVM
ignores a stale cache.

**Fix.** Training writes each JAR's name, size and time beside the cache, and the script uses the cache only if they are
all the same. The page's commands name a worker's cache after the hash of its JARs.

**Test.** `ScriptTest.aStartUpCacheIsUsedOnlyWithTheJarsThatItWasTrainedOn`.

**Cost.** One run of `stat` for each command.
