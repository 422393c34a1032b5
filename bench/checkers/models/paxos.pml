/* Lamport's Paxos.tla with N acceptors, 2 values and B ballots. Each action is one transition.
   A ballot in `highest` and a value in `proposals` are stored plus one, so that 0 means none. */
bool is_started[B];
byte proposals[3];
byte highest[N];
/* Masks of ballots. A vote has the value of its ballot's proposal. */
byte promises[N];
byte votes[N];
/* Temporaries, which are zero between transitions. */
byte a, b, count, last;

#define LAST_BALLOT(m) ((m) & 2 -> 2 : (m) & 1)

/* Sets `count` to the number of promises for `ballot` whose last vote is in a ballot up to `limit`
   (plus one), and `last` to the highest such ballot. */
inline count_promises(ballot, limit) {
  for (a : 0 .. N - 1) {
    b = LAST_BALLOT(votes[a] & ((1 << ballot) - 1));
    if
    :: promises[a] >> ballot & 1 && b <= limit -> count++; last = (b > last -> b : last)
    :: else
    fi
  }
}

inline propose(ballot, limit, value) {
  count_promises(ballot, limit);
  if
  :: count > N / 2 && last == limit -> proposals[ballot] = value
  :: else
  fi;
  a = 0; b = 0; count = 0; last = 0
}

inline assert_agreement() {
  for (b : 0 .. B - 1) {
    count = 0;
    for (a : 0 .. N - 1) { count = count + (votes[a] >> b & 1) }
    last = last | (count > N / 2 -> proposals[b] : 0)
  }
  assert(last != 3);
  a = 0; b = 0; count = 0; last = 0
}

#define PROMISE(i) d_step { i < B && is_started[i] && highest[_pid] <= i -> \
  highest[_pid] = i + 1; promises[_pid] = promises[_pid] | 1 << i }
#define VOTE(i) d_step { proposals[i] != 0 && highest[_pid] <= i + 1 && !(votes[_pid] >> i & 1) -> \
  highest[_pid] = i + 1; votes[_pid] = votes[_pid] | 1 << i; assert_agreement() }

active [N] proctype run_acceptor() {
end: do
  :: PROMISE(0)
  :: VOTE(0)
#if B > 1
  :: PROMISE(1)
  :: VOTE(1)
#endif
#if B > 2
  :: PROMISE(2)
  :: VOTE(2)
#endif
  od
}

#define BALLOT (_pid - N)
#define CAN_PROPOSE (is_started[BALLOT] && proposals[BALLOT] == 0)

active [B] proctype run_leader() {
end: do
  :: d_step { !is_started[BALLOT] -> is_started[BALLOT] = true }
  :: d_step { CAN_PROPOSE -> propose(BALLOT, 0, 1) }
  :: d_step { CAN_PROPOSE -> propose(BALLOT, 0, 2) }
  :: d_step { CAN_PROPOSE && BALLOT > 0 -> propose(BALLOT, 1, proposals[0]) }
  :: d_step { CAN_PROPOSE && BALLOT > 1 -> propose(BALLOT, 2, proposals[1]) }
  od
}
