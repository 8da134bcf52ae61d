#!/usr/bin/env bash
# Usage: leader-spread.sh
# Measures how leaders spread over machines after the first start, the failure and return of two
# machines, a rolling restart and a cold restart. The addresses 127.0.0.x stand for machines.
# Environment: GROUP_COUNT (12), MACHINE_COUNT (7), BASE_PORT (12000), SETTLE_SECONDS (90).
. "$(dirname "$0")/common.sh"

require_programs jq flock
rejoindb=$root/rejoindb
directory=$(mktemp -d)
config=$directory/cluster.toml

start_process() {
  local command=replica
  [[ $1 != *witness* ]] || command=witness
  "$rejoindb" "$command" --config "$config" --name "$1" --volume "$directory/$1" \
    >>"$directory/$1.log" 2>&1 </dev/null &
  echo $! >"$directory/$1.pid"
  disown
}

# Usage: stop_process SIGNAL NAME
# A process holds the lock of its volume until it exits.
stop_process() {
  kill "-$1" "$(<"$directory/$2.pid")"
  rm "$directory/$2.pid"
  flock "$directory/$2" true
}

# Usage: for_each_process HOST_PATTERN COMMAND...
for_each_process() {
  local pattern=$1 name
  shift
  for name in $(awk -v pattern="^$pattern:" '$2 ~ pattern { print $1 }' "$directory/addresses"); do
    "$@" "$name"
  done
}

clean_up() {
  find "$directory" -name '*.pid' -exec cat {} + | xargs --no-run-if-empty kill -KILL
  sleep 1
  rm -rf "$directory"
}

# Prints the number of leaders on each machine that has replicas.
get_spread() {
  "$rejoindb" status --config "$config" --json | jq --raw-output '
    [.groups[].members[] | select(.witness | not) | {host: (.address | split(":")[0]), state}]
    | group_by(.host) | map(map(select(.state == "leader")) | length) | join(" ")'
}

count_moves() {
  awk '/event=TRANSFER_STARTED .* it was requested/ { count++ } END { print count + 0 }' "$directory"/*.log
}

report_spread() {
  local initial_spread initial_move_count
  initial_move_count=$(count_moves)
  until "$rejoindb" status --config "$config" --check >/dev/null; do sleep 1; done
  initial_spread=$(get_spread)
  sleep "${SETTLE_SECONDS:-90}"
  echo "| $1 | $initial_spread | $(get_spread) | $(($(count_moves) - initial_move_count)) |"
}

trap clean_up EXIT
"$rejoindb" config create --directory "$directory" --name orders --groups "${GROUP_COUNT:-12}" >&2
seq --format '127.0.0.%g zone' "${MACHINE_COUNT:-7}" >"$directory/machines"
"$rejoindb" placement --config "$config" --machines "$directory/machines" \
  --base-port "${BASE_PORT:-12000}" >"$directory/placement"
mv "$directory/placement" "$directory/addresses"

echo "| Event | Leaders per machine once healthy | After settling | Moves by the balancer |"
echo "| --- | --- | --- | --- |"
for_each_process '.*' start_process
"$rejoindb" init --config "$config" >&2
report_spread "First start"

for_each_process '127.0.0.[23]' stop_process KILL
for_each_process '127.0.0.[23]' start_process
report_spread "Two machines fail and return"

export rejoindb directory config
declare -f start_process stop_process >"$directory/restart.sh"
cat >>"$directory/restart.sh" <<'END'
stop_process TERM "$REJOINDB_MEMBER"
start_process "$REJOINDB_MEMBER"
END
"$rejoindb" rolling-restart --config "$config" --parallel 4 --hook "bash $directory/restart.sh" >&2
report_spread "Rolling restart"

for_each_process '.*' stop_process KILL
for_each_process '.*' start_process
report_spread "Cold restart"
report_spread "No event"
