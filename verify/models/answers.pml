/* A query whose whole result is in the log, and which writes no marker and no manifest. Its user's
   right may be revoked meanwhile, and the log may have gone back to before that or another commit.
   The answer must include every commit that was reported before the query arrived, and no right
   that the log has revoked may pass. Its rows are those of the attempt that committed.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
mtype={unsent,running,finished,proposed,answered};
mtype st=unsent;
byte logged,stored,reported;  /* commits: in the log, named by the bucket's last marker, reported */
byte owed,read;               /* those that the answer must include, and those that the plan saw */
byte rightsChanged,judged;    /* the last commit that revoked, and the last that was judged */
bit allowed=1,wentBack;
bit looking,lookCounts,found; /* a look is under way; it began late enough; it found a loss */
bit looked,trusted=1;         /* one that counts has ended well; the last one did */
byte lease=1,rowsOf,head;     /* the live attempt, the one whose rows are kept, and the committed one */
#ifdef ANY_LOOK
#define LATE_ENOUGH 1
#else
#define LATE_ENOUGH (st!=unsent)
#endif
#ifdef NO_LOOK
#define VOUCHED trusted
#else
#define VOUCHED (trusted && looked)
#endif
#ifdef JUDGED_ONCE
#define STILL_JUDGED true
#else
#define STILL_JUDGED (rightsChanged<=judged)
#endif
inline commit(){ logged++; stored=logged; reported=logged }
active proctype m(){
 do
 :: d_step{ trusted && logged==stored && logged<2 -> commit() }
 :: d_step{ trusted && logged==stored && logged<2 && allowed -> commit(); allowed=0; rightsChanged=logged }
 /* Until its next look, a leader still trusts such a log. */
 :: d_step{ !wentBack && logged>0 && st==unsent -> wentBack=1; logged--;
            if :: rightsChanged>logged -> rightsChanged=0; allowed=1 :: else fi }
 :: d_step{ !looking -> looking=1; lookCounts=LATE_ENOUGH; found=(stored>logged) }
 :: d_step{ looking -> looking=0; trusted=!found; looked=(lookCounts && !found) }
 :: d_step{ st==unsent && trusted -> st=running; owed=reported; read=logged }
 :: d_step{ st==running && lease<2 -> lease++ }
 :: d_step{ st==running -> head=lease; rowsOf=lease; st=finished }
#ifdef ROWS_BESIDE_THE_RECORD
 :: d_step{ lease>1 -> rowsOf=1 }
#endif
 :: d_step{ st==finished && VOUCHED && allowed -> judged=logged; st=proposed }
 :: d_step{ st==proposed && STILL_JUDGED -> assert(read>=owed && allowed && rowsOf==head); st=answered }
 :: d_step{ st==proposed && !STILL_JUDGED -> st=finished }
 od
}
