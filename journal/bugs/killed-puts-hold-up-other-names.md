# Killed puts made a put of other names wait for 35 minutes

**Found by** the fix of [killed-put-keeps-its-room-and-blocks-its-repeat](killed-put-keeps-its-room-and-blocks-its-repeat.md), which left it open.

**How it showed.** Four of the largest puts, killed and never repeated, filled the log's room for names.

**Cause.** A put said nothing while it sent its files, so a killed one looked like a live one.

**Fix.** It now reports every 15 s. When room is short, a put that has been silent for a minute gives way. One that held its names stays, with its folder in their place,
so that it is still fenced. Cutting every slow put down to its folder would have needed no report, but live puts of different names would then end each other.

**Test.** `PutOrderTest.killedPutsOfOtherNamesGiveWayAfterAMinuteAndLiveOnesStay`, and `PutTurnTest`.

**Cost.** A small record every 15 s for each put. In a full log, a put that is paused or cut off for a minute can fail.
