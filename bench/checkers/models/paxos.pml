/* Lamport's Paxos.tla with 3 acceptors, 2 values and N ballots. Each action is one transition.
   A ballot in `highest` and a value in `proposals` are stored plus one, so that 0 means none. */
bool is_started[N];
byte proposals[3];
byte highest[3];
/* Masks of ballots. A vote has the value of its ballot's proposal. */
byte promises[3];
byte votes[3];

#define EARLIER_VOTES(a, b) ((votes[a] | votes[b]) & ((1 << _pid) - 1))
#define LAST_BALLOT(m) ((m) & 2 -> 1 : 0)
#define IS_SAFE(a, b, v) ((promises[a] & promises[b]) >> _pid & 1 && \
  (EARLIER_VOTES(a, b) == 0 || proposals[LAST_BALLOT(EARLIER_VOTES(a, b))] == v))
#define PROPOSE(v) d_step { proposals[_pid] == 0 && (IS_SAFE(0, 1, v) || IS_SAFE(0, 2, v) || IS_SAFE(1, 2, v)) -> \
  proposals[_pid] = v }
#define CHOSEN(b) ((votes[0] & votes[1] | votes[0] & votes[2] | votes[1] & votes[2]) >> b & 1 -> proposals[b] : 0)
#define PROMISE(a) d_step { is_started[_pid] && highest[a] <= _pid -> \
  highest[a] = _pid + 1; promises[a] = promises[a] | 1 << _pid }
#define VOTE(a) d_step { proposals[_pid] != 0 && highest[a] <= _pid + 1 && !(votes[a] >> _pid & 1) -> \
  highest[a] = _pid + 1; votes[a] = votes[a] | 1 << _pid; assert((CHOSEN(0) | CHOSEN(1) | CHOSEN(2)) != 3) }

active [N] proctype run_ballot() {
end: do
  :: d_step { !is_started[_pid] -> is_started[_pid] = true }
  :: PROMISE(0)
  :: PROMISE(1)
  :: PROMISE(2)
  :: PROPOSE(1)
  :: PROPOSE(2)
  :: VOTE(0)
  :: VOTE(1)
  :: VOTE(2)
  od
}
