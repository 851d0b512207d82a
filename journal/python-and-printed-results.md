# Python, and results that are only printed

## The package calls the command

Planning runs in the client, in Java, so a package that spoke HTTP would still need the JVM to submit. It
would also repeat how to find the leader, retry and verify. The price is a JVM's start for each call, which a
nightly task does not notice.

Reading needed one thing that Python alone can do: making Arrow columns. `get --json` therefore lists each
output's columns and files. Arrow's guesses lose long decimals and turn `007` into 7, so text formats are
read as text and cast to the manifest's types. For the same reason a folder's `key=value` stays text. A
manifest does not say whether its CSV has a header, but its count of rows does.

Converting every result to Parquet with a second job would have kept all parsing in Java. It lost because a
read would then need workers, cost money and wait in the queue.

## A printed result is published first

Returning rows through the scheduler would break the rule that it carries no bulk bytes, and would be a second
way to end a job. So the query publishes at a random path, and the command reads and removes it. One fixed
path for each analyst would leave fewer tombstones, but two terminals would then refuse each other.

Printing the first rows of a large result would give a pipe a wrong answer that looks whole. Adding a limit to
the plan would make the refusal quick, but throw away a scan that may have cost dollars. So a large result is
kept, nothing is printed, and the message names its path.
