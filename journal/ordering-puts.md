# Ordering puts

`put` had four partial fences in the bucket, and two puts that started together went wrong in 6 of 16 tries. Only the chosen
options below were built.

## Where the order lives

| Option | |
|---|---|
| In the bucket alone, each put writing its entry and then looking for others | It can't order a put with a job, and nothing says which put began first |
| In the log alone | A restored bucket with half of a put would not say so, and nor would another cluster's bucket that a query reads |
| The turn in the log, and the journal in the bucket | Chosen |

## What is held, and when

| Option | |
|---|---|
| The names, from the start, under a lease | A killed put blocks its retry for a lease, and an upload of hours needs a leader throughout |
| The names, only while files appear | A hung first try wakes after its retry and stores older files. That is a valid order, and nobody wants it |
| A place in the order from the start, and the names only while files appear | Chosen. A put that is sending holds nothing and says nothing. Taking hold ends the overlapping puts that began earlier |

Holding only the prefix would have kept the log small, but then the later of two puts of different files would end the earlier. So the log
keeps the names, up to about 40,000 for a put, and 16 million characters in all. When that room is short,
[a put overtakes its earlier tries as it begins](bugs/killed-put-keeps-its-room-and-blocks-its-repeat.md).

A later put waits for a live holder. Overtaking at once would leave half of the earlier put, and a refused table, with no fault at all.
The holder renews only when it makes progress, and not from a timer, so one whose link to storage is down gives way after 5 s as a dead one does.

## Fencing

A token stops nothing at the store. So a put writes down what a successor must stop, then confirms its turn, and only then sends
the request. Either the confirmation fails, or the successor finds the note. Uploads are aborted by their ids. Deletes can't be stopped, so
[their wait](putting-files.md#a-late-delete) stays.

The successor can be paused too, and must not abort the uploads of its own successor. So it lists first, confirms its turn, and then aborts what it had listed.
The old abort at the start of each put is gone, since it hit live puts.

`puts.pml` has 25,748 states, and each of its eight looser readings breaks it.

## Cost

- A put makes about five log records and three markers, where it made one marker, and checks the prefix before it sends and again under its turn.
- If no scheduler leads for two minutes while files appear, the put fails, and its table is refused until it is run again.
- Puts of one file now leave two small objects in the journal for 35 minutes, which every plan lists.
- The log and snapshots have a new record, and commands up to 0.3.0 are refused. They send no version, so they are known by the JDK's default `User-Agent`.
