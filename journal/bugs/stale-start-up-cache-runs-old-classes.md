# A stale start-up cache ran the command's old classes

**Found by** a model that built with Maven and then ran `./mayfly`.

**How it showed.** The command behaved as it had before the build. Once, `up` failed with a bare `MatchException`, which is
what a switch throws when it meets a newer enum. That failure was not reproduced.

**Cause.** The script gave the JVM whichever cache lay beside the JAR, in the belief that a JVM ignores a stale one.
JDK 25.0.3 does not. With a program of one class, it ran the cached class after the JAR was replaced, and even for a JAR of
another name. So a release that was unpacked over 0.4.0 would have run the command of 0.4.0. Only the script's own build
trained the caches again. Local workers were safe, since their cache is looked up by a hash of their JARs' sizes and times.

**Fix.** A cache's name has the release, and the script passes over one that is older than any of the command's JARs.
Times alone would not do, since `tar` restores old ones. The next `up` or `prepare` trains a new cache.

**Test.** `ScriptTest.aStartUpCacheIsUsedOnlyWithTheJarsThatItWasTrainedOn`.

**Later.** Another build of the same release with older times was [not noticed at first](l44-older-build-runs-cached-classes.md).
