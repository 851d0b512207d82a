/* Five members of the log hold two elections, and each winner tries to commit one entry, while members
   restart, two of them on old or empty disks. A member that is silent is one that takes no step.
   Each member changes its mark as it answers a starting one. A candidate or leader that meets a changed
   mark counts again from nothing. A reply that is under way is as one that was counted at once, since a
   new round drops both. The answers to a start come together, unless -DSLOW_ANSWER lets one be older.
   With GROW, members 0 to 2 begin as three, each turns to five at any moment, and one disk goes back.
   EVERY_CANDIDATE widens that search. With no other -D flag this is Mayfly's design; each other flag
   is one looser reading or a bug. */
#if defined(GROW_HEARS_THREE) || defined(GROW_GATED_COUNT)
#define GROW
#endif
#if defined(THREE_OLD_DISKS)
#define RESTARTS 3
#elif defined(GROW)
#define RESTARTS 1
#elif defined(FORGOTTEN_VOTE) || defined(FORGOTTEN_ACK) || defined(LATE_REPLY) || defined(TWO_ANSWERS)
#define RESTARTS 1
#else
#define RESTARTS 2
#endif
#ifndef SLOW_ANSWER
#define SLOW_ANSWER 0
#endif

#define BIT(i) (1<<(i))
#define HAS(set,i) (((set)>>(i))&1)
#define SIZE(set) (HAS(set,0)+HAS(set,1)+HAS(set,2)+HAS(set,3)+HAS(set,4))
#define MAX(a,b) ((a)>(b) -> (a) : (b))
mtype={unused,standing,leading,over};

/* On disk. A log is told by the term of its last entry. A member votes only as its term rises. */
byte term[5],last[5],five;
/* In memory. Of those that a member has heard, the firm ones had their floors and had reached them. */
byte gated,floorTerm[5],floorLast[5],heard[5],firm[5];
/* The two campaigns: whose replies count, and whose marks have changed since it last saw them. */
mtype stage[2]=unused;
byte who[2],at[2],counted[2],changed[2];
/* What happened: the term won, the log that the winner had, and whether it committed. */
byte won[2],had[2],committed,restarts,named;
byte k=2,n=5;
bit pointless;

#define SAME(i,j) (HAS(five,i)==HAS(five,j))
#define MAJORITY(c) (SIZE(counted[c]) >= 1+HAS(five,who[c]))
#define TERM(i) MAX(term[i],floorTerm[i])
#if defined(GATED_COUNT) || defined(GROW_GATED_COUNT)
#define FIRM(j) 1
#else
#define FIRM(j) (!HAS(gated,j) && last[j]>=floorLast[j])
#endif
#ifdef BEHIND_COUNT
#undef FIRM
#define FIRM(j) (!HAS(gated,j))
#endif
#ifdef TWO_ANSWERS
#define NEEDED 2
#else
#define NEEDED 3
#endif
#define ENOUGH(i) (HAS(five,i) -> (SIZE(heard[i])==4 || firm[i]>=NEEDED) : SIZE(heard[i])==2)
#ifdef GROW_HEARS_THREE
#define ANSWERS(i,j) (HAS(five,i) || SAME(i,j))
#else
#define ANSWERS(i,j) SAME(i,j)
#endif
#if defined(FORGOTTEN_VOTE)
#define NOTICES(c,j) (HAS(changed[c],j) && stage[c]==leading)
#elif defined(FORGOTTEN_ACK)
#define NOTICES(c,j) (HAS(changed[c],j) && stage[c]==standing)
#else
#define NOTICES(c,j) HAS(changed[c],j)
#endif
#define ACTIVE(c) (stage[c]==standing || stage[c]==leading)
#define GRANTS(c,j) (at[c]>TERM(j) && had[c]>=MAX(last[j],floorLast[j]))
#define AGREES(c,j) (ACTIVE(c) && j!=who[c] && !HAS(gated,j) && SAME(who[c],j) && \
  (stage[c]==standing -> (GRANTS(c,j) || HAS(voted[c],j)) : at[c]>=TERM(j)))
byte voted[2]; /* those that would repeat their vote */

inline enter(c,next){ stage[c]=next; counted[c]=0; changed[c]=0; voted[c]=0 }
inline newMark(j){
 for(k:0..1){ if :: counted[k] && who[k]!=j && !HAS(counted[k],j) -> changed[k]=changed[k]|BIT(j) :: else fi }
}
inline start(i){
 gated=gated|BIT(i); floorTerm[i]=0; floorLast[i]=0; heard[i]=0; firm[i]=0; newMark(i);
 for(k:0..1){
  voted[k]=voted[k]&~(term[i]<at[k] -> BIT(i) : 0);
  if :: ACTIVE(k) && who[k]==i -> enter(k,over) :: else fi
 }
}
inline raise(j,to){
 term[j]=to;
 for(k:0..1){
  if :: ACTIVE(k) && at[k]<to -> voted[k]=voted[k]&~BIT(j); if :: who[k]==j -> enter(k,over) :: else fi
     :: else fi
 }
}
inline agree(c,j){
 raise(j,at[c]);
 if :: stage[c]==leading -> last[j]=at[c]; last[who[c]]=at[c] :: else -> voted[c]=voted[c]|BIT(j) fi
}
inline count(c,j){
 counted[c]=counted[c]|BIT(j);
 if :: MAJORITY(c) && stage[c]==standing -> won[c]=at[c]; enter(c,leading)
    :: MAJORITY(c) && stage[c]==leading -> committed=committed|BIT(c); enter(c,over)
    :: else fi;
 assert(won[0]==0 || won[0]!=won[1]);
 for(k:0..1){ assert(!HAS(committed,k) || won[1-k]<won[k] || had[1-k]==won[k]) }
}
/* It learns every mark at once, which allows all that learning them in turn would. */
inline recount(c){
 changed[c]=0;
#ifndef LATE_REPLY
 counted[c]=0
#endif
}

inline hear(i,j){
 newMark(j); heard[i]=heard[i]|BIT(j); firm[i]=firm[i]+FIRM(j);
 floorTerm[i]=MAX(floorTerm[i],TERM(j)); floorLast[i]=MAX(floorLast[i],last[j])
}
/* All but the silent one answer at once. A floor that the disk has reached is as good as none. */
#define SPEAKS(i,j,silent) (j!=i && j!=silent && !HAS(heard[i],j) && ANSWERS(i,j) && (NEEDED==3 || j!=0))
inline hearTheRest(i,silent){
 for(n:0..4){ if :: SPEAKS(i,n,silent) -> hear(i,n) :: else fi };
 if :: ENOUGH(i) -> gated=gated&~BIT(i) :: else -> pointless=1 fi;
 heard[i]=0; firm[i]=0;
 floorTerm[i]=(floorTerm[i]>term[i] -> floorTerm[i] : 0);
 floorLast[i]=(floorLast[i]>last[i] -> floorLast[i] : 0)
}

/* The search ends where no assertion can fail any more, and takes members that are alike in order. */
#define LOST(c) (stage[c]==over && won[c]==0)
#define SETTLED(c) (won[c]>0 && won[1-c]>won[c] && (had[1-c]==won[c] || stage[c]==over))
#define STEP(i,guard,action) \
 :: d_step{ !pointless && IN_ORDER(i) && (guard) -> named=named|(BIT(i)&ORDERED); action; \
      pointless=(pointless || LOST(0) || LOST(1) || SETTLED(0) || SETTLED(1)); \
      if :: pointless -> forgetAll() :: else fi; skip }
inline forgetAll(){
 for(n:0..4){ term[n]=0; last[n]=0; floorTerm[n]=0; floorLast[n]=0; heard[n]=0; firm[n]=0 };
 for(k:0..1){ enter(k,over); who[k]=0; at[k]=0; won[k]=0; had[k]=0 };
 five=0; gated=0
}
inline stand(c,i){ at[c]=TERM(i)+1; raise(i,at[c]); who[c]=i; had[c]=last[i]; enter(c,standing) }
#define STAND(c,i) \
 STEP(i, stage[c]==unused && (c==0 || stage[0]!=unused) && !HAS(gated,i) && last[i]>=floorLast[i], stand(c,i))
#define REPLY(c,j) STEP(j, AGREES(c,j) && !NOTICES(c,j), agree(c,j); count(c,j))
#define ASK(i,j) \
 STEP(j, SLOW_ANSWER && HAS(gated,i) && SPEAKS(i,j,i) && heard[0]+heard[1]+heard[2]+heard[3]+heard[4]==0, hear(i,j)) \
 STEP(j, HAS(gated,i), hearTheRest(i,j))
#define RESTART(i,guard,loss) STEP(i, restarts<RESTARTS && guard, restarts++; loss; start(i))
#define MEMBER(i) REPLY(0,i) REPLY(1,i) ASK(i,0) ASK(i,1) ASK(i,2) ASK(i,3) ASK(i,4) \
 STEP(i, !HAS(five,i), five=five|BIT(i); start(i)) \
 RESTART(i, floorTerm[i]+floorLast[i]>0, skip) \
 RESTART(i, last[i]>0, last[i]=0) \
 RESTART(i, term[i]>0, term[i]=0; last[i]=0) \
 RESTART(i, term[i]>1, term[i]=1; last[i]=last[i]%2) \
 RESTART(i, HAS(FIRST_THREE,i), term[i]=0; last[i]=0; five=five^BIT(i))
#ifdef GROW
#define FIRST_THREE 7
#define ORDERED 10
#define IN_ORDER(i) (i%2==1 || i==0 || HAS(named<<1,i))
#else
#define FIRST_THREE 0
#define ORDERED 12
#define IN_ORDER(i) (i<3 || HAS(named<<1,i))
#endif

active proctype m(){
 d_step{ five=31-FIRST_THREE; gated=(FIRST_THREE -> five : 0) }
 do
 STEP(0, counted[0], recount(0)) STEP(0, counted[1], recount(1))
#if !defined(GROW)
 STAND(0,0) STAND(1,0) STAND(1,1)
#elif defined(EVERY_CANDIDATE)
 STAND(0,0) STAND(1,0) STAND(1,1) STAND(1,2) STAND(0,3) STAND(0,4) STAND(1,3) STAND(1,4)
#else
 /* One election among three, and then one among five. */
 STEP(0, stage[0]==unused && !HAS(five|gated,0), stand(0,0)) STAND(1,1) STAND(1,3)
#endif
 MEMBER(0) MEMBER(1) MEMBER(2) MEMBER(3) MEMBER(4)
 od
}
