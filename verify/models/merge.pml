/* Early merges. Two producers, of which one may be split, each commit a segment. Two merges, of two
   parts each, may read any segments, the first merge's output included. A reader takes the stage's
   list when it starts, and again when it resumes. A roll-back may come at any time before the seal,
   for an original or for a merged segment, and every run of a producer gives other rows. A leader's
   proposal applies late or never. A part may have a backup, and either may finish it.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define NONE 0
#define OPEN 1
#define DONE 2
#define DROPPED 3
#define OUT(m) (3+(m))   /* segments 0 to 2 are the producers' */
#define HAS(set,s) (((set)>>(s))&1)

byte tasks=2, epoch, written, swept;  /* the last two are sets of segments */
short rows[10];                       /* of each half of each segment's keys, as a sum */
byte state[2], inputs[2];
byte attempts[4]; short got[4]; bit finished[4]; /* for each part: holder and backup, what they read */
bit proposed; byte pInputs, pEpoch;
byte reader, list; short read;        /* 0 waits, 1 has read one half of the keys, 2 has finished */
bit sealed;

#define TAKEN(how) ((state[0]==how -> inputs[0] : 0) | (state[1]==how -> inputs[1] : 0))
#define CURRENT (written & ~TAKEN(DONE))
#define FREE (CURRENT & ~TAKEN(OPEN))
#define SUM(set,h) (HAS(set,0)*rows[h]+HAS(set,1)*rows[2+h]+HAS(set,2)*rows[4+h]+HAS(set,3)*rows[6+h]+HAS(set,4)*rows[8+h])
#define PRODUCED ((written&7)==(1<<tasks)-1)
#ifdef FINISH_WITH_OPEN
#define FINISHED PRODUCED
#else
#define FINISHED (PRODUCED && state[0]!=OPEN && state[1]!=OPEN)
#endif
#ifdef PLAN_AFTER_FINISH
#define MAY_BEGIN 1
#else
#define MAY_BEGIN !FINISHED
#endif
#ifdef NO_CLAIM
#define MAY_READ CURRENT
#else
#define MAY_READ FREE
#endif

inline drop(m){
  state[m]=DROPPED; inputs[m]=0; written=written&~(1<<OUT(m));
#ifndef DROP_KEEPS_LEASE
  attempts[2*m]=0; attempts[2*m+1]=0; got[2*m]=0; got[2*m+1]=0;
#endif
  finished[2*m]=0; finished[2*m+1]=0; rows[2*OUT(m)]=0; rows[2*OUT(m)+1]=0
}
inline revise(m){
  if
#ifndef OPEN_SURVIVES
  :: state[m]==OPEN -> drop(m)
#endif
#ifdef SHALLOW_DROP
  :: state[m]==DONE && (!HAS(written,OUT(m)) || (inputs[m]&~written&7)) -> drop(m)
#else
  :: state[m]==DONE && (!HAS(written,OUT(m)) || (inputs[m]&~written)) -> drop(m)
#endif
  :: else fi
}
inline rollBack(s){
  epoch++; written=written&~(1<<s); swept=swept&~(1<<s); rows[2*s]=0; rows[2*s+1]=0; revise(0); revise(1);
#ifdef READER_SURVIVES_LOST_MERGE
  if :: s<3 -> reader=0; list=0; read=0 :: else fi
#else
  reader=0; list=0; read=0
#endif
}
#ifdef FIRST_PART_REPLACES
#define ALL_PARTS(m) 1
#else
#define ALL_PARTS(m) (finished[2*m] && finished[2*m+1])
#endif
#define PART(m,p) \
 :: d_step{ state[m]==OPEN && !finished[2*m+p] && attempts[2*m+p]<2 -> attempts[2*m+p]++; got[2*m+p]=SUM(inputs[m],p) } \
 :: d_step{ attempts[2*m+p] -> attempts[2*m+p]--; if :: !attempts[2*m+p] -> got[2*m+p]=0 :: else fi } \
 :: d_step{ attempts[2*m+p] -> attempts[2*m+p]=0; finished[2*m+p]=1; rows[2*OUT(m)+p]=got[2*m+p]; got[2*m+p]=0; \
      if :: ALL_PARTS(m) -> state[m]=DONE; written=written|(1<<OUT(m)) :: else fi }
#define MERGE(m) PART(m,0) PART(m,1) :: d_step{ state[m]==OPEN -> drop(m) }
#define PRODUCER(t) \
 :: d_step{ t<tasks && !HAS(written,t) -> written=written|(1<<t); rows[2*t]=(1+3*epoch)<<(4*t); rows[2*t+1]=rows[2*t] }
#ifdef SWEEP_REPLACED
#define SWEEP(s) :: d_step{ HAS(TAKEN(DONE),s) -> swept=swept|(1<<s) }
#else
#define SWEEP(s)
#endif
#define SEGMENT(s) SWEEP(s) \
 :: d_step{ !proposed && HAS(FREE,s) && !HAS(pInputs,s) -> pEpoch=(pInputs -> pEpoch : epoch); pInputs=pInputs|(1<<s) } \
 :: d_step{ !sealed && HAS(written,s) && epoch<2 -> rollBack(s) }

active proctype m(){
 do
 PRODUCER(0) PRODUCER(1) PRODUCER(2) MERGE(0) MERGE(1)
 SEGMENT(0) SEGMENT(1) SEGMENT(2) SEGMENT(3) SEGMENT(4)
 :: d_step{ tasks==2 && !HAS(written,1) -> tasks=3 } /* a split */
 :: d_step{ pInputs && !proposed -> proposed=1 }
 :: d_step{ proposed -> proposed=0; pInputs=0; pEpoch=0 } /* leader change */
 :: d_step{ proposed -> /* it stays proposed, since a leader may repeat itself */
      if
      :: pEpoch==epoch && state[1]==NONE && MAY_BEGIN && !(pInputs&~MAY_READ) ->
         inputs[state[0]!=NONE]=pInputs; state[state[0]!=NONE]=OPEN
      :: else
      fi }
 :: d_step{ reader==0 && FINISHED -> reader=1; list=CURRENT; assert(!(list&swept)); read=SUM(list,0) }
 :: d_step{ reader==1 -> reader=2; /* it resumes by its place in the list */
      assert(list==CURRENT); read=read+SUM(list,1) }
 :: d_step{ !sealed && reader==2 -> sealed=1;
      /* each committed row counts once */
      assert(PRODUCED && read==SUM(7,0)+SUM(7,1)) }
 od
}
