# Sourced by the scripts that run a site on one machine. The addresses 127.0.0.x stand for machines.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"

require_programs jq python3
server_java_options=${REJOINDB_JAVA_OPTIONS:-}

# Usage: create_site OUTPUT_DIRECTORY GROUP_COUNT MACHINE_COUNT
# Places a new cluster on three zones. Its processes and volumes are removed when the script exits.
create_site() {
  mkdir "$1" "$1/logs"
  output_directory=$(realpath "$1")
  export SITE_CONFIG=$output_directory/config/cluster.toml
  export SITE_VOLUMES=$output_directory/volumes SITE_STATE=$output_directory/logs
  if [[ -z ${SITE_LAUNCHER:-} ]]; then
    "$root/rejoindb" --version >&2
    SITE_LAUNCHER=$(realpath "$root/.build/current/rejoindb")
    export SITE_LAUNCHER
  fi
  mapfile -t hosts < <(seq --format '127.0.0.%g' "$3")

  local directory=${SITE_CONFIG%/*}
  "$SITE_LAUNCHER" config create --directory "$directory" --name orders --groups "$2" >/dev/null
  printf '%s\n' "${hosts[@]}" | awk '{ print $1, "zone-" NR % 3 }' >"$directory/machines"
  run_rejoindb placement --machines "$directory/machines" --base-port "${BASE_PORT:-12000}" >"$directory/placement"
  mv "$directory/placement" "$directory/addresses"
  trap 'run_on_all kill; rm -rf "$SITE_VOLUMES"' EXIT
}

run_rejoindb() {
  "$SITE_LAUNCHER" "$1" --config "$SITE_CONFIG" "${@:2}"
}

# Usage: run_on_hosts "HOST..." COMMAND OPTION...
# Runs a command of benchmarks/site on the hosts at once. Each one's output goes to logs/HOST.COMMAND.
run_on_hosts() {
  # shellcheck disable=SC2086 # The hosts are split on purpose.
  printf '%s\n' $1 | REJOINDB_JAVA_OPTIONS=$server_java_options xargs --max-procs 0 -I {} \
    sh -c 'exec "$@" >"$0"' "$SITE_STATE/{}.$2" python3 "$root/benchmarks/site" "${@:2}" --host {}
}

run_on_all() {
  run_on_hosts "${hosts[*]}" "$@"
}

get_status() {
  run_rejoindb status --json --request-timeout 10s "$@"
}

wait_until_healthy() {
  local deadline=$((SECONDS + 300))
  until get_status --check >/dev/null; do
    if ((SECONDS > deadline)); then
      echo "Some groups are not healthy after 300 s; see $SITE_STATE" >&2
      exit 1
    fi
    sleep 1
  done
}

# Prints the number of leaders on each machine that has replicas, as a JSON array.
get_spread() {
  get_status | jq --compact-output '
    [.groups[].members[] | select(.witness | not) | {host: (.address | split(":")[0]), state}]
    | group_by(.host) | map(map(select(.state == "leader")) | length)'
}

# Prints the number of handovers that the balancer has started.
count_moves() {
  awk '/event=TRANSFER_STARTED .* it was requested/ { count++ } END { print count + 0 }' "$SITE_STATE"/*.log
}
