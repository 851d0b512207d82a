# Extracting before a shuffle

## Problem

Removing duplicate events sorted their raw JSON, and took its fields out afterwards. A window also
kept every column of a `SELECT *`, because its columns break its ties. An error in a function that
ran after the exchange could not name its file.

## Options

| Option | Why not, or why |
|---|---|
| Move the extraction below the exchange | Not built. It would fail on rows that the window, a join or a `CASE` drops |
| Shuffle a smaller document with only the paths in use | Not built. Each row would carry its keys, numbers would stay text, and errors would still have no file |
| **Compute each value early, and carry a note where it fails** | Chosen. The job fails only where a later step reads the value, and the note holds the file's name |

Every use of a `WITH` query must pick the same rows among ties. So equal windows get the union of
what their uses need, found by repeating the pass until nothing grows.

A note names the file and not the line, since finding a line reads the file again. A batch with a
failure is computed again row by row. That has not been timed on input where most rows fail.

## Measurements

840,093 events in 408 MiB of JSON Lines, of which three fields are used, on 4 local workers. Times are
of the second and third runs on a busy machine, with all of one version's runs before the other's.
The later version has other changes too. The results were equal.

| | Shuffled | Workers' seconds in tasks | Submit to manifest |
|---|---|---|---|
| 0.2.0 | 349 MB | 6.9, 7.6 | 1.9, 2.1 s |
| Extracted first, unused columns dropped | 40 MB | 3.1, 2.8 | 0.9, 0.8 s |

What each of the two changes gains by itself was not measured.
