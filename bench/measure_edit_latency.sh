#!/usr/bin/env bash
# Measures the time from an edit of the log's choreography to the end of its smallest scenario.
# It edits protocols/replicated-log/src/protocol.rs, and restores it on exit.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

source_path=protocols/replicated-log/src/protocol.rs
anchor='let round: Round = leader.(self.begin_round(context));'
grep --quiet --fixed-strings "$anchor" "$source_path"
backup_path=$(mktemp)
cp "$source_path" "$backup_path"
trap 'cp "$backup_path" "$source_path"; rm "$backup_path"' EXIT

run_check() {
  target/release/pavane check -p replicated-log --scenario bootstrap-1 --quiet >/dev/null
}

# Each edit is added to the previous ones, after `anchor`.
measure_edit() {
  local description=$1 statement=$2 text
  text=$(<"$source_path")
  printf '%s\n' "${text/"$anchor"/"$anchor$statement"}" >"$source_path"
  TIMEFORMAT="$description: %1R s elapsed, %1U s user, %1S s system"
  time run_check
}

cargo build --release --quiet --package pavane-cli
run_check
for index in 1 2 3; do
  measure_edit "local code" " leader.{ std::hint::black_box($index); }"
  measure_edit "a new line with a new message" "
        let other_$index: Replica = leader.(context.get_member()); leader.(()) -> other_$index._: ();"
done
