#!/usr/bin/env bash
# Usage: dense-site.sh OUTPUT_DIRECTORY GROUP_COUNT
# Runs a whole site on this machine with slower timers, under a light, checked load. Measures what each
# replica uses once the leaders have settled, kills and restarts every process, and then rolls them.
# Prints a JSON report. The logs stay in OUTPUT_DIRECTORY, which must be new. See docs/scale.md.
# Environment: MACHINE_COUNT (12), BASE_PORT (12000), SITE_LAUNCHER (this checkout's).
. "$(dirname "$0")/loopback-site.sh"

group_count=${2:?expected OUTPUT_DIRECTORY GROUP_COUNT}
# A process has 13 threads at this load, but 16 while it starts and answers status requests.
readonly THREADS_PER_GROUP=81 MIB_PER_GROUP=150 USAGE_SECONDS=20 SETTLE_SECONDS=15 ROUND_SECONDS=20
export REJOINDB_RUNTIME=native

# Usage: require_capacity RESOURCE AVAILABLE_AMOUNT AMOUNT_PER_GROUP
require_capacity() {
  if ((group_count * $3 > $2)); then
    echo "$group_count groups need about $((group_count * $3)) $1, but $2 are available" >&2
    exit 2
  fi
}

wait_until_settled() {
  local previous_count=-1 count
  while count=$(count_moves) && ((count != previous_count)); do
    previous_count=$count
    sleep $SETTLE_SECONDS
  done
}

# Usage: start_load NAME START_TIME SECONDS
start_load() {
  run_rejoindb bench --start-at "$(date --utc --date "@$2" +%FT%TZ)" --duration "$3s" \
    --writes-per-second $((2 * group_count)) --reads-per-second $((8 * group_count)) \
    --keys-per-group 100 --json >"$1.json" 2>"$1.log" &
}

summarize() {
  python3 "$root/benchmarks/site/summarize.py" "$@"
}

require_capacity "threads (kernel.pid_max)" \
  $(($(</proc/sys/kernel/pid_max) - $(awk -F '[ /]' '{ print $5 }' /proc/loadavg))) $THREADS_PER_GROUP
require_capacity "MiB of memory" "$(awk '/MemAvailable/ { print int($2 / 1024) }' /proc/meminfo)" $MIB_PER_GROUP

create_site "$1" "$group_count" "${MACHINE_COUNT:-12}"
cd "$output_directory"
sed --in-place --regexp-extended '
  s/^# (heartbeat_interval) = .*/\1 = "250ms"/
  s/^# (election_timeout) = .*/\1 = "1500ms"/' "$SITE_CONFIG"

start_time=$EPOCHSECONDS
run_on_all start
run_rejoindb init --request-timeout 10s >init.log 2>&1
init_seconds=$((EPOCHSECONDS - start_time))
wait_until_healthy
initial_spread=$(get_spread)
wait_until_settled
initial_move_count=$(count_moves)

usage_time=$((EPOCHSECONDS + 10))
start_load steady $usage_time $((USAGE_SECONDS + 5))
run_on_all usage --at $usage_time --duration $USAGE_SECONDS
wait $!
summarize usage logs/*.usage >"$group_count.json"

get_status >before.json
kill_time=$((EPOCHSECONDS + 10))
restart_load_seconds=$((20 + group_count / 4))
start_load restart $kill_time $restart_load_seconds
sleep $((kill_time + 2 - EPOCHSECONDS))
run_on_all kill
start_time=$EPOCHREALTIME
run_on_all start
wait_until_healthy
if ((EPOCHSECONDS >= kill_time + restart_load_seconds)); then
  echo "The checked load of $restart_load_seconds s ended before every group was healthy" >&2
  exit 1
fi
wait $!
wait_until_settled
get_status >after.json
summarize recovery before.json after.json restart.json --at "$start_time" >recovery.json
restart_move_count=$(($(count_moves) - initial_move_count))

roll_time=$((EPOCHSECONDS + 10))
start_load roll $roll_time $((6 * ROUND_SECONDS))
run_on_all rolling-restart --at $roll_time --round-interval $ROUND_SECONDS
wait $!
wait_until_healthy
summarize actions logs/actions.log --at $roll_time >actions.json

jq --slurp --compact-output "{
  group_count: $group_count,
  init: {seconds: $init_seconds, leader_counts: $initial_spread, move_count: $initial_move_count},
  usage: .[0] | {process_count, process_cores, replica: .replica | map_values(.mean)},
  steady: .[1] | {write_p99_ms, read_p99_ms, failed_request_count, violation_count},
  restart: (.[2] + {violation_count: .[3].violation_count, move_count: $restart_move_count}),
  roll: (.[4] + (.[5] | {write_p99_ms, worst_group_write_p99_ms, failed_request_count, violation_count}))
}" "$group_count.json" steady.json recovery.json restart.json actions.json roll.json
