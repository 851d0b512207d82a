/* Three members of the log append two entries in three terms, and leaders send entries or their
   snapshots. As in Ratis, a snapshot drops a log only if that ends by it, so a deposed leader's
   tail stays; a log of two entries stands for one that is longer than any snapshot.
   Member 0 can restart or go back to an earlier disk, and the others can lose theirs, once all
   have caught up with the last such loss. A start hears both others at once.
   No member may apply an entry other than the committed one, and a leader has every committed one.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define MAX(a,b) ((a)>(b) -> (a) : (b))
/* On disk. An entry is told by its term. `states` are those applied, up to `loaded` by a snapshot. */
byte term[4],length[4],entries[12],applied[4],states[12],loaded[4];
#define BACKUP 3
#define ENTRY(i,index) entries[3*(i)+(index)]
#define STATE(i,index) states[3*(i)+(index)]
byte floorTerm[3],floorLast[3];
bit leads[3],saved;
byte committed[3],commits,losses;
byte behind=3;             /* the member that has yet to catch up, if any */
byte k;

#define POSITION(of,index) (4*(of)+(index))
#define AT(i,index) ((index)<=loaded[i] -> STATE(i,index) : ENTRY(i,index))
#define END(i) MAX(length[i],loaded[i])
#define SNAPSHOT(i) POSITION(STATE(i,loaded[i]),loaded[i])
/* Ratis stands and votes by the first, and a member reports the second. */
#define LAST(i) (length[i]>0 -> POSITION(ENTRY(i,length[i]),length[i]) : SNAPSHOT(i))
#ifdef REPORTS_TAIL
#define REPORT(i) LAST(i)
#else
#define REPORT(i) MAX(LAST(i),SNAPSHOT(i))
#endif
#define TERM(i) MAX(term[i],floorTerm[i])
#ifdef SENDS_OVERRULED
#define SENT(i,index) (ENTRY(i,index)>0 -> ENTRY(i,index) : STATE(i,index))
#define MAY_SEND(i,index) (ENTRY(i,index)>0)
#else
#define SENT(i,index) AT(i,index)
#define MAY_SEND(i,index) ((index)>loaded[i])
#endif

inline copy(to,from){
 term[to]=term[from]; length[to]=length[from]; applied[to]=applied[from]; loaded[to]=loaded[from];
 for(k:0..2){ ENTRY(to,k)=ENTRY(from,k); STATE(to,k)=STATE(from,k) }
}
inline cut(i,to){ for(k:1..2){ ENTRY(i,k)=(k>to -> 0 : ENTRY(i,k)) }; length[i]=to }
inline apply(i,to){
 do
 :: applied[i]<to -> applied[i]++; STATE(i,applied[i])=ENTRY(i,applied[i]);
    assert(STATE(i,applied[i])==committed[applied[i]])
 :: else -> break
 od
}
inline start(i){
#ifndef KEEPS_TAIL
 if :: LAST(i)<SNAPSHOT(i) -> cut(i,0) :: else fi;
#endif
 leads[i]=0;
 floorTerm[i]=MAX(TERM((i+1)%3),TERM((i+2)%3));
 floorLast[i]=MAX(REPORT((i+1)%3),REPORT((i+2)%3))
}
inline lose(i){ losses++; behind=i; start(i) }
inline elect(i,j){
 term[i]=MAX(TERM(i),TERM(j))+1; term[j]=term[i]; leads[i]=1; leads[j]=0;
 for(k:1..2){ assert(k>commits || (k<=END(i) && AT(i,k)==committed[k])) }
}
inline follow(i,j){ term[j]=term[i]; leads[j]=0 }
/* The leader and this follower are a majority. */
inline send(i,j,index){
 follow(i,j);
 if :: ENTRY(j,index)!=SENT(i,index) -> cut(j,index); ENTRY(j,index)=SENT(i,index) :: else fi;
 if
 :: SENT(i,index)==term[i] ->
    for(k:1 .. index){ assert(k>commits || committed[k]==AT(i,k)); committed[k]=AT(i,k) };
    commits=MAX(commits,index); apply(i,index)
 :: else
 fi;
 k=(applied[i]<index -> applied[i] : index); apply(j,k)
}
inline install(i,j){
 follow(i,j);
 for(k:1..2){ STATE(j,k)=STATE(i,k) };
 applied[j]=applied[i]; loaded[j]=applied[i];
 if :: length[j]<2 && length[j]<=loaded[j] -> cut(j,0) :: else fi
}

#define STEP(guard,action) :: d_step{ (guard) -> action; \
 behind=(behind<3 && applied[behind]>=commits -> 3 : behind); k=0 }
/* Members are alike, so the first two terms go to the first two. */
#define MAY_STAND(i,in) ((in)==3 || (in)==(i)+1)
#define FEEDS(i,j) (leads[i] && term[i]>=TERM(j))
#define SEND(i,j,index) STEP(FEEDS(i,j) && index<=length[i] && MAY_SEND(i,index) && index>loaded[j] \
 && index-1<=END(j) && AT(j,index-1)==SENT(i,index-1), send(i,j,index))
#define PAIR(i,j) SEND(i,j,1) SEND(i,j,2) \
 STEP(FEEDS(i,j) && applied[i]>applied[j], install(i,j)) \
 STEP(MAY_STAND(i,MAX(TERM(i),TERM(j))+1) && LAST(i)>=MAX(LAST(j),MAX(floorLast[i],floorLast[j])), elect(i,j))
#define MEMBER(i) PAIR(i,(i+1)%3) PAIR(i,(i+2)%3) \
 STEP(leads[i] && END(i)<2, length[i]=END(i)+1; ENTRY(i,length[i])=term[i]) \
 STEP(i==0, start(i)) \
 STEP(i>0 && behind==3 && losses<2, term[i]=0; applied[i]=0; loaded[i]=0; \
   STATE(i,1)=0; STATE(i,2)=0; cut(i,0); lose(i))

active proctype m(){
 do
 MEMBER(0) MEMBER(1) MEMBER(2)
 STEP(!saved && length[0]==2, saved=1; copy(BACKUP,0))
 STEP(saved && behind==3 && losses==0, copy(0,BACKUP); lose(0))
 od
}
