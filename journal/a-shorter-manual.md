# A shorter manual

## The problem

The manual grew with every fix, since each added the sentence that described its case. The guide, the guarantees and the reference had 50,700 words before 0.7.0, by `wc -w`, which also counts
code and the bars of tables. A model's review quoted sentences that no newcomer could follow. They were all true, and each transcribed a branch of the code.

## Options

| Option | Verdict |
|---|---|
| Say the same in fewer words | Rejected untried. That is how the hard sentences came about |
| Move the special cases to the internals or the journal | Rejected. It only moves the words, and the code's tests already hold each case |
| **Cut whole things** | Chosen. These pages now have about 33,500 words |

| What went | Where a user finds it now | Largest gain |
|---|---|---|
| Lists of what is refused | The error, which names the remedy | `files.md`, from 3,500 words to 2,100 |
| Tables of commands and options | `--help`, which has the defaults | `cli.md`, from 1,400 to 700 |
| The cases of a rule, as for rights after a restore or a failed job's kept work | One sentence for the rule, and the known issues for its exceptions | `recovery.md`, from 2,000 to 1,200 |
| What the guide and the reference both said | A link | `guide.md`, from 5,800 to 3,800, with every tested command kept |
| Functions that mean what they mean in Trino | `functions.md` | `sql.md`, from 2,900 to 1,800 |
| Routes that only Mayfly's own clients call | The comment of the server's package | `http-api.md`, from 2,200 to 1,200 |
| Steps from 0.4.0 and from level 5 | The changelog | `upgrading.md`, from 900 to 460 |

The internals went from 23,300 words to about 14,300 in the same way. They keep the stored formats, the bucket's keys and the arguments for safety. They lost the thresholds of the planner and the
leader, which are constants in the code and have their reasons in this journal.

## What went wrong

The first pass cut too much. It dropped choices that Mayfly makes silently, such as reading half of a surrogate pair as U+FFFD, or `from_unixtime` having another meaning in the default
dialect. No error will ever tell a user of those, so about 800 words went back. The test for a cut is whether the product says it at the moment when the user needs it.

Shortening also made sentences false. "A file is deleted only after a statement has expired, replaced or dropped it" reads as if `INSERT OVERWRITE` deleted files. And "`DROP` works as for a table"
invited `DROP TABLE` of a materialized view, which is refused. Only the README, the guide and the first Java job are run by tests, so nothing catches such a slip in the reference.
