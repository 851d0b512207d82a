# A delete that storage applies over 35 minutes late can remove a later put's file

This lies [beyond any engine](../what-no-engine-can-see.md), and the promises rest on its not happening. The bundled store prevents it.

**Found by.** Reading the code, when the wait was designed.

**How it shows.** Storage does not answer a try of a `put --replace`'s delete, and keeps it. After 35 minutes the name may be put again.
If storage then applies the try, the new file is gone.

**Cause.** No store can be told to drop a delete that it has taken. The wait rests on storage acting soon after it has checked the
signature, which lasts 15 minutes.

**What was fixed.** A put that was paused after it had noted its keys could sign the delete at any later time. Each try now first confirms the put's turn, and is
refused 5 minutes after the note. It is signed before that check, so no pause can make it last longer.

The bundled store checked the signature's age only when a request's head arrived. A batch whose body came after the signature had expired removed a file that was
stored in between. It now checks again for each key, under the lock that a write of that key takes.

**What was considered for other stores.**

| Option | Why not |
|---|---|
| A token in the log | The store never sees it |
| A delete on condition of the ETag | A file that comes back with the same bytes has the same ETag, and MinIO ignores the condition |
| Never put such a name again | One lost reply would bar `part-0.csv` for good |
| Refuse a table that lacks a file which a put stored | Other tools may remove files |

**Test.** `LateDeleteTest`. `VeryLateDeleteTest` shows the rest, and is marked as a known bug.
