# Keeping an exchange's requests down

## Problem

A store serves on the order of 10,000 reads a second. If each of 3,000 consumers read each of 15,000
producers' segments, that would be 45 million.

## Design

- A segment starts with an index of fixed-size entries, each with its own checksum. A consumer reads
  its entry and then its range. A segment under 256 KB is fetched whole, in one request.
- Parallelism alone never asks for more than 64 partitions. More are made only to keep each under
  about 256 MB.
- When producers times consumers is over 4,096 and the pieces are under 1 MB, a merge stage goes
  between. About the square root of the producers each read whole, unpartitioned segments, aggregate
  them again and partition the result. For 15,000 producers and 64 consumers that is 15,000 reads and
  then at most 15,744, in place of 960,000.

The thresholds come from this arithmetic and have not been tuned by measurement. The 3 GB join, with 16
producers and 16 consumers, makes 915 reads and 38 writes in all, its input included.

Sending the index through the scheduler would save one read in two, but the scheduler would then hold
producers times consumers of offsets.
