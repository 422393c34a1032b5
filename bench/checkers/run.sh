#!/usr/bin/env bash
# Measures the checker against its peers with THREADS threads (default: all cores).
# Usage: run.sh rate|verdict|scaling [THREADS [FLAG...]]. Build first: cargo build --release
set -euo pipefail
part=${1:?expected rate, verdict or scaling} threads=${2:-$(nproc)}
shift $(($# < 2 ? $# : 2))
compare() {
  "${CHECKER_COMPARISON:-$(dirname "$0")/target/release/checker-comparison}" "$@" "${flags[@]}"
}
flags=("$@")
case $part in
  rate)
    compare two-phase 9 --hashing-only --threads "$threads"
    compare paxos 4 --hashing-only --threads "$threads"
    ;;
  verdict)
    compare two-phase 30 --threads "$threads"
    compare paxos 6 --threads "$threads"
    ;;
  scaling)
    compare two-phase 10 --hashing-only --tools stateful --threads "1,$threads"
    compare paxos 8 --tools stateful --threads "1,$threads"
    ;;
  *) echo "unknown part '$part'; expected rate, verdict or scaling" >&2; exit 2 ;;
esac
