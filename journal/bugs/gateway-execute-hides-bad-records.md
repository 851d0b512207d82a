# Python's `execute` dropped the warning about bad records

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** A load that left out 17 of 19 records returned a `Commit` and no warning. A repeat under its key had
no such warning in any client.

**Cause.** Only `Gateway.pages` read warnings, `Cluster.execute` had the count only in its log, and a repeat never asked
about the first job.

**Fix.** Both kinds of `execute` warn. A repeat gives the first job's count for as long as its user can see that job.
Trino's Python client keeps only the first response's warnings, which comes before anything has run, so the gateway also
puts them in the statistics, which that client does keep.

**Test.** `test_a_write_and_its_repeat_warn_of_bad_records` in the Python package.

**Cost.** One more request for a repeat.
