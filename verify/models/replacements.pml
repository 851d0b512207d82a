/* Member 2 of three is replaced by an empty machine at its address, while the old machine runs on. Any
   member can lead, commit an entry, or confirm a read, each with one supporter. Member 0 or 1 can
   restart on its own disk, and an operator can end the wait of any machine that has heard one answer.
   A term has one leader, a leader has every committed entry, and so has a read that is confirmed.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define MAX(a,b) ((a)>(b) -> (a) : (b))
#define OLD 2
#define NEW 3
#define NAME(i) ((i)==NEW -> OLD : (i))
#define TERMS 3
/* A log is told by the term of its last entry. */
byte term[4],last[4],floorTerm[4],floorLast[4];
byte heard[4];             /* the names that have answered since its start, as bits */
bit gated[4],leads[4];
bit shutsOut[2];           /* it has answered the new machine, and no longer counts the old one */
bit replaced,won[TERMS+1];
byte committed,restarts;

#define TERM(i) MAX(term[i],floorTerm[i])
#define SHUNS(i,j) ((j)==OLD && (i)<OLD && shutsOut[(i)%2])
#define RUNS(i) ((i)!=NEW || replaced)
#define BOTH(i,j) (NAME(i)!=NAME(j) && RUNS(i) && RUNS(j))
#define TALK(i,j) (BOTH(i,j) && !SHUNS(i,j) && !SHUNS(j,i))
#ifdef OLD_MACHINE_COUNTS
#define SUPPORTS(i,j) (BOTH(i,j) && !gated[j])
#else
#define SUPPORTS(i,j) (TALK(i,j) && !gated[j])
#endif
#if defined(OLD_MACHINE_CONFIRMS)
#define CONFIRMS(i,j) (BOTH(i,j) && !gated[j] && TERM(j)<=term[i])
#elif defined(GATED_CONFIRMS)
#define CONFIRMS(i,j) (TALK(i,j) && TERM(j)<=term[i])
#elif defined(READ_UNCONFIRMED)
#define CONFIRMS(i,j) true
#else
#define CONFIRMS(i,j) (SUPPORTS(i,j) && TERM(j)<=term[i])
#endif
#ifdef OVERRIDE_EMPTY
#define MAY_OVERRIDE(i) (heard[i]>0)
#else
#define MAY_OVERRIDE(i) (heard[i]>0 && (i)!=NEW)
#endif

inline hear(i,j){
 heard[i]=heard[i]|(1<<NAME(j));
 floorTerm[i]=MAX(floorTerm[i],TERM(j)); floorLast[i]=MAX(floorLast[i],last[j]);
 shutsOut[j%2]=(shutsOut[j%2] || i==NEW);
 gated[i]=((heard[i]|(1<<NAME(i)))!=7)
}
inline elect(i,j){
 term[i]=TERM(i)+1; term[j]=term[i]; leads[i]=1; leads[j]=0;
 assert(!won[term[i]] && last[i]>=committed); won[term[i]]=1
}
inline commit(i,j){
 assert(term[i]>=committed);
 term[j]=term[i]; leads[j]=0; last[i]=term[i]; last[j]=term[i]; committed=term[i]
}
inline start(i){ gated[i]=1; leads[i]=0; heard[i]=0; floorTerm[i]=0; floorLast[i]=0 }

#define STEP(guard,action) :: d_step{ (guard) -> action }
#define PAIR(i,j) \
 STEP(gated[i] && TALK(i,j), hear(i,j)) \
 STEP(!gated[i] && SUPPORTS(i,j) && TERM(i)<TERMS && TERM(i)>=TERM(j) \
   && last[i]>=MAX(last[j],MAX(floorLast[i],floorLast[j])), elect(i,j)) \
 STEP(leads[i] && SUPPORTS(i,j) && term[i]>=TERM(j), commit(i,j)) \
 STEP(leads[i] && CONFIRMS(i,j), assert(last[i]>=committed))
#define MACHINE(i) PAIR(i,0) PAIR(i,1) PAIR(i,2) PAIR(i,3) \
 STEP(gated[i] && MAY_OVERRIDE(i), gated[i]=0) \
 STEP(i<OLD && restarts<1, restarts++; start(i))

active proctype m(){
 do
 MACHINE(0) MACHINE(1) MACHINE(2) MACHINE(3)
 STEP(!replaced, replaced=1; start(NEW))
 od
}
