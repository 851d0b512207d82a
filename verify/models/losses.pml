/* An operator accepts losses on several disks in any order. Jobs 1 and 2 published versions 1 and 2 of one
   output. Storage can change its disk between any two steps, the leader can fail, the log can go back once to
   before the first acceptance, and a tool can copy the current disk, markers first. Whenever the cluster
   goes on, a reader must find the disk's last job, and just the jobs up to that one have succeeded.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define DISKS 4
#define CURRENT 2
#define COPY 3
#define RUNS 4
#define BIT(j) (1<<(j))
#define ABOVE(job) (6&~(BIT((job)+1)-1))                  /* the set of later jobs */
mtype={idle,placed,surveyed,begun,logged,listed,reissued,marked};
mtype st=idle;
byte last[DISKS];                                          /* the last job that each disk had at first */
byte top[DISKS],version[DISKS];                            /* its newest manifest; job 0 is a tombstone */
byte givenUp[DISKS],marker[DISKS],witness[DISKS];
byte disk=CURRENT,runs,kept,keptJob,lost,newest;
bool copying,rewound;
byte failed,highest=2,confirmed=1;                         /* the log */
bool accepting,dated=true;
#ifdef NO_WITNESS
#define HERE true
#else
#define HERE (witness[disk]==runs)
#endif
#ifdef TRUST_COPY
#define ISCOPY false
#else
#define ISCOPY (disk==COPY && dated)
#endif
#define TRUSTED (!accepting && marker[disk]==confirmed && !ISCOPY)
#define FIRSTABOVE (kept==0 -> 6 : (kept==1 -> 4 : 0))     /* the jobs first sealed above the kept version */
inline stop(){ st=idle; kept=0; keptJob=0; lost=0; newest=0 }
inline list(){
#ifndef NO_LIST
 givenUp[disk]=lost
#else
 skip
#endif
}
inline reissue(){ if :: newest>kept && newest>version[disk] -> top[disk]=keptJob; version[disk]=newest :: else fi }
active proctype m(){
 d_step{ last[1]=1; top[1]=1; version[1]=1;
  last[CURRENT]=2; top[CURRENT]=2; version[CURRENT]=2; marker[CURRENT]=1; last[COPY]=2 }
 do
 :: disk=0
 :: disk=1
 :: disk=CURRENT
 :: disk=COPY
 :: d_step{ runs==0 && marker[COPY]==0 -> marker[COPY]=1; top[COPY]=1; version[COPY]=1; copying=true }
 :: d_step{ copying -> top[COPY]=2; version[COPY]=2; copying=false }
 :: d_step{ st!=idle -> stop() }                           /* the leader fails */
 :: d_step{ !rewound && runs>0 -> rewound=true; failed=0; highest=2; confirmed=1; accepting=false; dated=true; stop() }
 :: d_step{ st==idle && runs<RUNS && !TRUSTED && (disk!=COPY || top[COPY]==2) -> runs++; witness[disk]=runs; st=placed }
 :: d_step{ st!=idle && st!=surveyed && st!=begun && st!=marked && !HERE -> stop() }
 :: d_step{ st==placed && HERE -> kept=version[disk]; keptJob=top[disk]; lost=givenUp[disk]|FIRSTABOVE;
    newest=(highest>kept -> highest+1 : kept); st=surveyed }
#ifdef NO_ACCEPTING
 :: d_step{ st==surveyed -> st=begun }
#else
 :: d_step{ st==surveyed -> accepting=true; st=begun }
#endif
#ifdef STAY_FAILED
 :: d_step{ st==begun -> failed=(failed|lost)&~BIT(keptJob); highest=(keptJob -> newest : highest); st=logged }
#else
 :: d_step{ st==begun -> failed=lost; highest=(keptJob -> newest : highest); st=logged }
#endif
#ifdef LIST_LAST
 :: d_step{ st==logged && HERE -> reissue(); st=listed }
 :: d_step{ st==listed && HERE -> list(); st=reissued }
#else
 :: d_step{ st==logged && HERE -> list(); st=listed }
 :: d_step{ st==listed && HERE -> reissue(); st=reissued }
#endif
 :: d_step{ st==reissued && HERE -> marker[disk]=runs+1; st=marked }
 :: d_step{ st==marked -> confirmed=runs+1; accepting=false; dated=false; stop() }
 :: d_step{ TRUSTED -> assert(top[disk]==last[disk] && failed==ABOVE(last[disk])) }
 od
}
