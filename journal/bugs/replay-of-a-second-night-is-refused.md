# After a restore, the replay of a second night that reads the clock was refused

**Found by.** A tester of restores, a model that wrote none of the code, before the cause was released.

**How it showed.** Two lost nights each replaced a table with `current_date` in it. They were sent again in order on a later day, and the second was refused.

**Cause.** A replay keeps the clock of its lost send. The first night's replay was written after that time, and so passed for newer work.

**Fix.** The leader says that a key's last send was lost. Its replay, and the rest of its file, then take the day and nothing else.

**Test.** `CatalogTest.lostNightsThatReadTheClockAreReplayedOnALaterDay`.

**Cost.** Nights must be replayed in order, as they must if they read no clock.
