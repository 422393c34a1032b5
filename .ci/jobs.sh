# shellcheck shell=bash
# Steps, concurrent jobs and lanes, for .ci/run. A lane is a job with a copy of the release directory.

# Runs a command with its output in a log, and prints the log if it fails.
run_step() {
  local name=$1 start_seconds=$SECONDS TIMEFORMAT='%0U + %0S' processor_seconds
  local log_path=$OUTPUT_DIRECTORY/logs/$name.log
  shift
  if processor_seconds=$({ time "$@" >"$log_path" 2>&1 </dev/null; } 2>&1); then
    echo "passed  $name in $((SECONDS - start_seconds)) s ($((processor_seconds)) processor s), at $SECONDS s"
  else
    printf 'FAILED  %s: %s\n%s\n' "$name" "$*" "$(tail -n 200 "$log_path")"
    return 1
  fi
}

# Like `run_step`, for a step that several stages need. The first runs it, and the others wait.
run_shared_step() {
  local marker_path=$OUTPUT_DIRECTORY/logs/$1.passed
  flock 9
  [[ -e $marker_path ]] || { run_step "$@" 9>&- && touch "$marker_path"; }
} 9>"$OUTPUT_DIRECTORY/$1.lock"

# Starts a command in the background, and on a small machine waits for it at once.
# shellcheck disable=SC2030,SC2031 # Each job has its own list of jobs.
start_job() {
  (
    job_ids=() failure_count=0
    "$@"
    wait_for_jobs
  ) &
  job_ids+=($!)
  ((IS_PARALLEL)) || collect_jobs
}

# shellcheck disable=SC2031
collect_jobs() {
  local job_id
  for job_id in "${job_ids[@]}"; do
    wait "$job_id" || failure_count=$((failure_count + 1))
  done
  job_ids=()
}

# Waits for the jobs that this shell started, and fails if one of them did.
wait_for_jobs() {
  collect_jobs
  ((failure_count == 0))
}

# Runs a command, and deletes its target directory if it passes.
run_with_cleanup() {
  "$@"
  rm -rf "$CARGO_TARGET_DIR"
}

# Copies a release directory. rustc replaces most outputs by a rename, and never writes to them, so copies share those.
copy_release_directory() {
  rm -rf "$2"
  mkdir -p "$2/release"
  cp -al "$1"/release/{deps,incremental} "$2/release"
  cp -a "$1"/release/{.fingerprint,build} "$2/release"
  cp -a --remove-destination "$1"/release/deps/*.{d,inputs} "$2/release/deps"
}

# Waits until the disk allows another lane, and runs a command in a target directory of its own.
run_lane() {
  local slot_index slot_count=$LANE_LIMIT
  for ((slot_index = 0; ; slot_index = (slot_index + 1) % slot_count)); do
    [[ ! -e $TESTS_CLEANUP_MARKER ]] || slot_count=$((LANE_LIMIT + TESTS_GB / LANE_GB))
    exec 8>"$OUTPUT_DIRECTORY/lane-$slot_index.lock"
    ! flock --timeout 0.1 8 || break
  done
  export CARGO_TARGET_DIR=$OUTPUT_DIRECTORY/$2
  copy_release_directory "$OUTPUT_DIRECTORY/lane-template" "$CARGO_TARGET_DIR"
  run_with_cleanup "$@" 8>&-
}

# The arguments are a function, the lane's name, and the function's further arguments.
start_lane() {
  if ((IS_PARALLEL)); then
    start_job run_lane "$@"
    # The lanes get their slots in the order of these calls.
    sleep 0.2
  else
    start_job "$@"
  fi
}
