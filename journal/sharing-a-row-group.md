# Tasks that share a row group

## The problem

On [the fleet](where-the-time-goes/beside-the-last-release.md), a scan of 1,777 files of 45 MB fetched 159 GB for 80. Each file was one row group with no index of its pages, as pyarrow writes them by default.
The plan made 1,942 even tasks, so many lay across two files, and each fetched all of every group that it touched. The leader then split 703 times.

My first guess was that the reader ignored indexes of pages. It has [used them all along](split-boundaries.md#parquet). Without one, only the headers of the earlier pages lead to a row, so a piece must fetch all that lies before it.
The mistakes were that it also fetched what lay after it, and that the plan took every cut to be free.

## Options

| Option | |
|---|---|
| Walk the pages' headers with small requests | Not built. A round trip costs as much as 2 MB of the link, and a page usually has under 1 MB |
| Write an index of pages into Mayfly's own files | Not built. Their groups have 16 or 32 MB, and it does nothing for other writers' files. Where requests are scarce, the gaps would be read through anyway |
| Never cut a file that is about a task's size | Not built. It would unbalance files of many small groups, which are free to cut |
| A larger least split for such files | Not built. A slow function over one group would then be held to a few workers |
| **Guess where a piece ends, and fetch the rest only if it gets there** | Chosen. The guess is the piece's part of each chunk, a sixteenth more, and a page. A wrong one costs one round trip for all columns |
| **Read two footers, and cut at whole groups or at up to four even pieces of one** | Chosen |

If fetching a group takes `f` and computing it takes `c`, the last of `k` pieces ends after about `f × (k − 1) / k + c / k`, and together they fetch `(k + 1) / 2` groups.
With `c` at two or three times `f`, as in the heavy forms, a fifth piece saves under a tenth. Where a task has more than a group, it is rounded up to whole groups if that adds at most half of one. Otherwise the cuts stay even.

The footers cost a round trip before the submit. So they are read only for files of over 16 MB that Mayfly did not write, and only if a task has fewer than eight of them.

## Results

These are counts of the bytes that the planned tasks ask for, with no splits and with requests to spare. Each file is one group of 61 MB with nine columns.

| Files | Slots | Tasks, before and after | Times the input, before | After |
|---|---|---|---|---|
| 11 | 12 | 12, 11 | 1.19 | 1.00 |
| 20 | 12 | 12, 12 | 1.41 | 1.00 |
| 9 | 8 | 8, 8 | 1.45 | 1.29 |
| 4 | 24 | 12, 12 | 3.01 | 2.37 |
| 2 | 24 | 8, 8 | 4.02 | 3.04 |

The last three rows are the guessed ends alone.

## What is left

**The leader's splits still fall anywhere, and each costs up to a group.** In one pair of runs of `--form exchange --workers 12 --size 1.86GB` on five starved cores, it split the scan 23 and 21 times.
The scan then fetched 1.9 GB before and 1.7 GB after, of 0.49. The leader would have to know what a cut costs. No run has been on a fleet, where scarce requests also make a reader go through the ends that it would have left out.
