/* Gray and Lamport's TwoPhase.tla with N resource managers. Each action is one transition. */
#define WORKING 0
#define PREPARED 1
#define COMMITTED 2
#define ABORTED 3

byte phases[N];
byte coordinator;
unsigned prepared_messages : N;
unsigned received : N;
/* The decided managers as masks, which the invariant reads. They follow from `phases`. */
unsigned committed : N;
unsigned aborted : N;

#define SET_COMMITTED phases[_pid] = COMMITTED; committed = committed | 1 << _pid; assert(!aborted)
#define SET_ABORTED phases[_pid] = ABORTED; aborted = aborted | 1 << _pid; assert(!committed)

active [N] proctype resource_manager() {
end: do
  :: d_step { phases[_pid] == WORKING -> phases[_pid] = PREPARED; prepared_messages = prepared_messages | 1 << _pid }
  :: d_step { phases[_pid] == WORKING -> SET_ABORTED }
  :: d_step { coordinator == COMMITTED && phases[_pid] != COMMITTED -> SET_COMMITTED }
  :: d_step { coordinator == ABORTED && phases[_pid] != ABORTED -> SET_ABORTED }
  :: d_step { coordinator == WORKING && (prepared_messages & ~received) >> _pid & 1 -> received = received | 1 << _pid }
  od
}

active proctype transaction_manager() {
end: do
  :: d_step { coordinator == WORKING && received == (1 << N) - 1 -> coordinator = COMMITTED }
  :: d_step { coordinator == WORKING -> coordinator = ABORTED }
  od
}
