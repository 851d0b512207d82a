/* A job has failed after one of its tasks committed an object. Two clients race to resume it, while
   its input is mended, its work is given up, and each job sweeps their common folder. A delete that
   is on its way can land at any later time. Once, the log goes back to before the heirs, and the loss
   is accepted.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
mtype={none,reserved,running,ended};
mtype heir[2]=none;
bool kept=true,handedOver,started[2],inherits[2];   /* the log */
bool old=true,fresh[2],oldPublished,freshPublished[2];   /* the bucket */
bool mended,planMended[2];
bool oldFlying,freshFlying[2],lost;
byte successes;
inline dropWork(){
 kept=false;
#ifndef RIVAL_HEIRS
 if :: heir[0]==reserved -> heir[0]=ended :: else fi;
 if :: heir[1]==reserved -> heir[1]=ended :: else fi
#endif
}
inline sweepAll(sparesOld,spares0,spares1){
 oldFlying=oldFlying || (old && !sparesOld);
 freshFlying[0]=freshFlying[0] || (fresh[0] && !spares0);
 freshFlying[1]=freshFlying[1] || (fresh[1] && !spares1) }
active [2] proctype client(){
 do
 :: d_step{ heir[_pid]==none && kept -> heir[_pid]=reserved; planMended[_pid]=mended }
 :: d_step{ heir[_pid]==reserved -> heir[_pid]=running; started[_pid]=true; handedOver=true;
#ifdef NO_COMPARISON
    inherits[_pid]=kept;
#else
    inherits[_pid]=kept && !planMended[_pid];
#endif
    dropWork() }
 :: d_step{ heir[_pid]==running && !inherits[_pid] && !fresh[_pid] -> fresh[_pid]=true }
 :: d_step{ heir[_pid]==running && inherits[_pid] ->
    assert(old && !planMended[_pid]); oldPublished=true; heir[_pid]=ended; successes++ }
 :: d_step{ heir[_pid]==running && fresh[_pid] -> freshPublished[_pid]=true; heir[_pid]=ended; successes++ }
 :: d_step{ heir[_pid]==reserved || heir[_pid]==running -> heir[_pid]=ended }   /* a cancel */
 od
}
#ifdef UNSTARTED_HEIR_SWEEPS
#define OWNS(h) (heir[h]==ended)
#else
#define OWNS(h) (heir[h]==ended && started[h])
#endif
#ifdef FAILED_JOB_SWEEPS
#define FAILED_OWNS true
#else
#define FAILED_OWNS !handedOver
#endif
active proctype leader(){
 do
 :: d_step{ kept -> dropWork() }
#ifdef SWEEPS_KEPT
 :: d_step{ kept -> sweepAll(oldPublished,freshPublished[0],freshPublished[1]) }
#endif
#ifdef OWN_MANIFESTS_ONLY
 :: d_step{ !kept && FAILED_OWNS -> sweepAll(false,false,false) }
#else
 :: d_step{ !kept && FAILED_OWNS -> sweepAll(oldPublished,freshPublished[0],freshPublished[1]) }
#endif
 :: d_step{ OWNS(0) || OWNS(1) -> sweepAll(oldPublished,freshPublished[0],freshPublished[1]) }
 od
}
active proctype world(){
 do
 :: d_step{ !mended -> mended=true }
 :: d_step{ oldFlying -> old=false; oldFlying=false }
 :: d_step{ freshFlying[0] -> fresh[0]=false; freshFlying[0]=false }
 :: d_step{ freshFlying[1] -> fresh[1]=false; freshFlying[1]=false }
 :: d_step{ !lost -> lost=true; kept=false; handedOver=false; heir[0]=none; heir[1]=none }
 :: d_step{ assert(successes<=1 && (!oldPublished || old) && (!freshPublished[0] || fresh[0]) && (!freshPublished[1] || fresh[1])) }
 od
}
