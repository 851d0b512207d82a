/* Jobs under one key commit to a table of another catalog. A request that was sent can arrive at any time and
   any number of times, and a gateway's look can be old when the log hears of it. Another engine appends, rolls
   back and expires. The log and the bucket can once go back together, unnoticed.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define REQUESTS 3                     /* that are ever sealed, from 1. Each is also the id of its snapshot */
#define OTHERS 3                       /* snapshots with none of our rows. Their ids follow those */
#define IDS (REQUESTS+OTHERS)
#define B(n) (1<<(n))
#define HAS(set,n) (((set)>>(n))&1)
byte listed,current,last,property,number[IDS+1],parent[IDS+1],others;      /* the table */
byte requests,sent,applied,loads,deleting,swept;
typedef Log { byte open,known; bool spent,ended }                         /* the ledger, the key and the job */
Log log,backup; bool wentBack;
byte base,baseNumber,baseKnown; bool hasBase;                             /* for the commit stage */
byte foundApplied,foundDead,everDead;                                     /* the reports that are on their way */
byte i; bool taken;
inline copy(to,from){ to.open=from.open; to.known=from.known; to.spent=from.spent; to.ended=from.ended }
inline forget(){ hasBase=false; base=0; baseNumber=0; baseKnown=0 }
inline add(){ others++; number[REQUESTS+others]=last+1; parent[REQUESTS+others]=current; last++;
 current=REQUESTS+others; listed=listed|B(current) }
/* Like Iceberg, the catalog does not check the number of a snapshot with no parent. */
#ifdef NO_NUMBER
#define IS_NEW(r) true
#else
#define IS_NEW(r) (parent[r]==0 || number[r]>last)
#endif
#define FITS(r) (current==parent[r] && !HAS(listed,r) && IS_NEW(r))
#define ARRIVES(r) :: d_step{ HAS(sent,r) && FITS(r) -> listed=listed|B(r); current=r; last=number[r]; property=r; \
    applied=applied|B(r); loads++; assert(loads==1 && !HAS(everDead,r) && !HAS(swept,r)) }
#define ROLLS_BACK(s) :: d_step{ HAS(listed,s) -> current=s }
#define SHOWS(r) (HAS(listed,r) || property==r)
#if defined(CONFLICT_PROVES)
#define DEAD(r) (!FITS(r))
#elif defined(USED_NUMBER_PROVES)
#define DEAD(r) (last>=number[r])
#elif defined(ABSENCE_PROVES)
#define DEAD(r) true
#else
#define DEAD(r) taken
#endif
#ifdef NO_FIRST_SNAPSHOT
#define HAS_PARENT true
#else
#define HAS_PARENT current
#endif
#ifdef UNKNOWN_COMMIT_PASSES
#define IS_KNOWN true
#else
#define IS_KNOWN (property==0 || property==log.known)
#endif
/* A request's files are those of its job's checkpoints, and the design deletes none of those. */
#ifdef SWEEPS_BY_THE_LOG
#define MAY_SWEEP(r) (r<=requests && r!=log.open && r!=log.known && !HAS(everDead,r))
#elif defined(SWEEPS_UNSENT)
#define MAY_SWEEP(r) (r==requests+1 && log.ended)
#else
#define MAY_SWEEP(r) false
#endif
#define SWEEPS(r) :: d_step{ MAY_SWEEP(r) -> deleting=deleting|B(r) } \
  :: d_step{ HAS(deleting,r) -> swept=swept|B(r); assert(!HAS(applied,r)) }
active proctype m(){
 do
 :: d_step{ others<OTHERS -> add() }   /* another engine's, or an empty one of ours */
 ROLLS_BACK(1) ROLLS_BACK(2) ROLLS_BACK(3) ROLLS_BACK(4) ROLLS_BACK(5) ROLLS_BACK(6)
 :: d_step{ listed=listed&B(current) }
 :: d_step{ current=0 }                /* the table is replaced, and keeps its UUID */
 :: d_step{ !wentBack -> property=0; wentBack=true }   /* a restore is safe only while nobody removes it */
 :: d_step{ !log.open && !log.spent && HAS_PARENT && IS_KNOWN && requests<REQUESTS ->
    hasBase=true; base=current; baseNumber=last+1; baseKnown=log.known }
 :: d_step{ hasBase && !log.open && !log.spent && !log.ended && baseKnown==log.known && !HAS(swept,requests+1) ->
    requests++; parent[requests]=base; number[requests]=baseNumber; log.open=requests; forget() }
 :: d_step{ log.open -> sent=sent|B(log.open) }
 ARRIVES(1) ARRIVES(2) ARRIVES(3)
 :: d_step{ log.open -> taken=false;
    for (i : 1 .. IDS) { taken=(taken || (HAS(listed,i) && number[i]==number[log.open])) }
    if
    :: SHOWS(log.open) -> foundApplied=foundApplied|B(log.open)
    :: !SHOWS(log.open) && DEAD(log.open) -> foundDead=foundDead|B(log.open)
    :: else
    fi; i=0; taken=false }
 :: d_step{ log.open && HAS(foundApplied,log.open) -> assert(HAS(applied,log.open));
    log.spent=true; log.known=log.open; log.open=0 }
 :: d_step{ log.open && HAS(foundDead,log.open) -> assert(!HAS(applied,log.open));
    everDead=everDead|B(log.open); log.open=0 }
 :: d_step{ !log.open -> log.ended=true }   /* the job is cancelled */
 SWEEPS(1) SWEEPS(2) SWEEPS(3)
 :: d_step{ !wentBack -> copy(backup,log) }
 :: d_step{ !wentBack -> wentBack=true; copy(log,backup); forget() }
 od
}
