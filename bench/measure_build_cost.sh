#!/usr/bin/env bash
# Prints the processor seconds of the README's builds and check, and then of edits of two-phase commit.
# Run it in the root of a checkout without a `target` directory. It edits a source file, and restores it on exit.
# Arguments select some of: first-build, check, nodes.
set -euo pipefail

readonly PAVANE=target/release/pavane SOURCE_PATH=protocols/two-phase-commit/src/lib.rs
readonly ANCHOR='coordinator.{ self.subscriber.suspect_source(participant);'
backup_path=$(mktemp)
cp "$SOURCE_PATH" "$backup_path"
trap 'cp "$backup_path" "$SOURCE_PATH"; rm "$backup_path"' EXIT

measure_command() {
  local TIMEFORMAT="${*#target/release/}: %0U s user, %0S s system, %0R s elapsed"
  time "$@" >/dev/null
}

# Adds a statement to the choreography.
edit_source() {
  local text
  text=$(<"$backup_path")
  [[ $text == *"$ANCHOR"* ]]
  printf '%s\n' "${text/"$ANCHOR"/"$ANCHOR std::hint::black_box($RANDOM);"}" >"$SOURCE_PATH"
}

# Also prints the processor seconds before the search, if that starts beside the inspection.
run_check() {
  local process_id
  "$PAVANE" check --list --package "$1" &
  process_id=$!
  while kill -0 "$process_id" 2>/dev/null; do
    if grep --quiet --no-messages '(pavane-check)' /dev/null $(sed 's|[0-9]\+|/proc/&/stat|g' "/proc/$process_id/task/$process_id/children" 2>/dev/null); then
      awk -v ticks="$(getconf CLK_TCK)" '{ printf "the search started after %.0f s; ", ($14 + $15 + $16 + $17) / ticks }' "/proc/$process_id/stat" >&2
      break
    fi
    sleep 0.5
  done
  wait "$process_id"
}

# Runs a command, and measures it after each of three edits.
measure_edits() {
  "$@" >/dev/null 2>&1
  for _ in 1 2 3; do
    edit_source
    measure_command "$@"
  done
}

(($# > 0)) || set -- first-build check nodes
for part in "$@"; do
  case $part in
  first-build)
    measure_command cargo build --quiet --locked --release -p pavane-cli -p metastore-cli
    measure_command "$PAVANE" build -p metastore
    measure_command "$PAVANE" check -p paxos
    ;;
  check)
    measure_edits run_check two-phase-commit
    measure_edits run_check metastore
    ;;
  nodes) measure_edits "$PAVANE" build -p metastore --incremental ;;
  *) echo "unknown argument '$part'; expected first-build, check or nodes" >&2 && exit 2 ;;
  esac
done
