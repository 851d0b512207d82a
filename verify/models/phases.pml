/*
 * A transaction that is one job, submitted in phases. Two clients share its reservation, and each has
 * a private catalog of its own. Requests may be repeated and arrive late, storage loses what a phase
 * wrote, and the leader may give up on the sender. The seal must commit every phase once, all by one
 * sender, and each planned from what the one before has really left.
 *
 * Flags that each loosen one rule:
 *   SEALS_WHILE_OPEN  a job whose stages have finished is sealed although a phase is to come
 *   ANY_SENDER        whoever shares the job may add a phase
 *   ANY_NUMBER        a phase is added whenever the job waits
 *   LOSS_ROLLS_BACK   the task that wrote a lost file runs again, even if its phase has been read
 *   LOSS_AFTER_READ   the same, but only until the next phase is in the log
 */
#define PHASES 3

mtype = { RESERVED, RUNNING, FAILED, SEALED };
mtype job = RESERVED;
byte sender, added;
bool open, finished;

/* For each phase in the job: its number, who planned it, and which run of the one before it saw. */
byte number[PHASES + 1], planner[PHASES + 1], basis[PHASES + 1];
/* How often its task has run again. Each run writes other files. */
byte runs[PHASES + 1];

/* The last request of each client, which may be applied at any time, and again. */
byte sentNumber[2], sentBasis[2];

inline add(who) {
  number[added] = sentNumber[who];
  planner[added] = who;
  basis[added] = sentBasis[who];
  open = sentNumber[who] < PHASES - 1;
  finished = false;
  added++
}

#ifdef ANY_SENDER
#define MAY_ADD(who) true
#else
#define MAY_ADD(who) (sender == who)
#endif

#ifdef ANY_NUMBER
#define IS_NEXT(who) (sentNumber[who] > 0 && added <= PHASES)
#else
#define IS_NEXT(who) (sentNumber[who] == added)
#endif

active [2] proctype client() {
  do
  :: d_step { job == RESERVED -> job = RUNNING; sender = _pid; add(_pid) }
  :: d_step { job == RUNNING && open && finished && sentNumber[_pid] < added ->
       sentNumber[_pid] = added; sentBasis[_pid] = runs[added - 1] }
  :: d_step { job == RUNNING && open && finished && MAY_ADD(_pid) && IS_NEXT(_pid) -> add(_pid) }
  od
}

#if defined(LOSS_ROLLS_BACK)
#define IS_BUILT_ON(phase) false
#elif defined(LOSS_AFTER_READ)
#define IS_BUILT_ON(phase) (phase < added - 1)
#else
#define IS_BUILT_ON(phase) (phase < added - 1 || (open && finished))
#endif

inline lose(phase) {
  if
  :: IS_BUILT_ON(phase) -> job = FAILED
  :: else -> runs[phase]++; finished = false
  fi
}

#ifdef SEALS_WHILE_OPEN
#define IS_WHOLE true
#else
#define IS_WHOLE (!open)
#endif

active proctype leader() {
  byte at;
  do
  :: d_step { job == RUNNING && !finished -> finished = true }
  :: d_step { job == RUNNING && open && finished -> job = FAILED }
  :: d_step { job == RUNNING && runs[0] == 0 -> lose(0) }
  :: d_step { job == RUNNING && runs[added - 1] == 0 -> lose(added - 1) }
  :: atomic { job == RUNNING && finished && IS_WHOLE ->
       job = SEALED;
       assert(added == PHASES);
       for (at : 1 .. PHASES - 1) {
         assert(number[at] == at && planner[at] == planner[0] && basis[at] == runs[at - 1])
       }
     }
  od
}
