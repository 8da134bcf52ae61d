#!/usr/bin/env bash
# Usage: leader-spread.sh [OUTPUT_DIRECTORY]
# Measures how leaders spread over machines after the first start, the failure and return of a
# zone, a rolling restart and a cold restart. The logs stay in OUTPUT_DIRECTORY, which must be new.
# Environment: GROUP_COUNT (12), MACHINE_COUNT (7), BASE_PORT (12000), SETTLE_SECONDS (90),
# SITE_LAUNCHER (this checkout's).
. "$(dirname "$0")/loopback-site.sh"

report_spread() {
  local initial_spread early_spread previous_move_count=${move_count:-0}
  wait_until_healthy
  initial_spread=$(get_spread)
  sleep $((settle_seconds / 3))
  early_spread=$(get_spread)
  sleep $((settle_seconds - settle_seconds / 3))
  move_count=$(count_moves)
  echo "| $1 | $initial_spread | $early_spread | $(get_spread) | $((move_count - previous_move_count)) |"
}

settle_seconds=${SETTLE_SECONDS:-90}
create_site "${1:-$(mktemp -d)/site}" "${GROUP_COUNT:-12}" "${MACHINE_COUNT:-7}"
echo "The logs are in $SITE_STATE" >&2

echo "| Event | Leaders per machine once healthy | $((settle_seconds / 3)) s later | $settle_seconds s later | Moves |"
echo "| --- | --- | --- | --- | --- |"
run_on_all start
run_rejoindb init >&2
report_spread "First start"

zone_hosts=$(awk '$2 == "zone-2" { print $1 }' "${SITE_CONFIG%/*}/machines")
run_on_hosts "$zone_hosts" kill
run_on_hosts "$zone_hosts" start
report_spread "A zone fails and returns"

run_on_all rolling-restart --at "$(date +%s)" --round-interval 15
report_spread "Rolling restart"

run_on_all kill
run_on_all start
report_spread "Cold restart"
