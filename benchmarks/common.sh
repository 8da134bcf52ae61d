# Sourced by the scripts in this directory.
set -euo pipefail

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
. "$root/scripts/find-jdk.sh"

# Builds the drivers, once for a script and all scripts that it starts.
build_drivers() {
  if [[ -z ${REJOINDB_DRIVERS_BUILT:-} ]]; then
    (cd "$root" && ./mvnw --batch-mode --quiet -Dquick -Dmaven.test.skip -Pbenchmarks \
      --projects benchmarks/drivers,benchmarks/ycsb --also-make package) >&2
    export REJOINDB_DRIVERS_BUILT=1
  fi
}

get_class_path() {
  echo "$root/benchmarks/$1/target/classes:$root/benchmarks/$1/target/lib/*"
}

# Runs a JVM with the options of `rejoindb bench`.
exec_java() {
  exec "$JAVA_HOME/bin/java" "@$root/scripts/jvm/common.options" "@$root/scripts/jvm/load.options" "$@"
}

require_programs() {
  for program in "$@"; do
    if ! command -v "$program" >/dev/null; then
      echo "$program is not on the PATH; see docs/benchmarking.md" >&2
      exit 2
    fi
  done
}

# Usage: add_default_options --NAME=VALUE...
# Appends to the array bench_options each of these options that it does not have yet.
add_default_options() {
  for option in "$@"; do
    [[ " ${bench_options[*]} " == *" ${option%%=*}"[\ =]* ]] || bench_options+=("$option")
  done
}

# Usage: run_bench SYSTEM OUTPUT_PREFIX OPTION...
# Writes OUTPUT_PREFIX.{json,svg,log}. A failed run is reported and leaves no JSON.
# With CONFIG, it measures the running members of that cluster.toml instead of a temporary group.
run_bench() {
  local system=$1 prefix=$2 command=("$root/benchmarks/driver" "$1")
  shift 2
  case $system.${CONFIG:+running} in
    rejoindb.* | baseline.*)
      # Both builds get this build's generator and client.
      command=(env "SYSTEM=$system" "REJOINDB_JAVA_OPTIONS=${REJOINDB_JAVA_OPTIONS:-} -Drejoindb.launcher=$root/benchmarks/run-member"
        "$root/rejoindb" bench)
      ;;
    *.running) command=("$root/benchmarks/driver" load "$system") ;;
  esac
  [[ -z ${CONFIG:-} ]] || command+=(--config "$CONFIG")
  echo "${prefix##*/}" >&2
  if ! "${command[@]}" --json --plot "$prefix.svg" "$@" >"$prefix.json" 2>"$prefix.log"; then
    mv "$prefix.json" "$prefix.failed"
    echo "  failed: see $prefix.log and $prefix.failed" >&2
  fi
}

# Usage: print_table DIRECTORY FIELD...
# Prints a Markdown table of the files CASE.SYSTEM.RUN.json: each field's median and range.
print_table() {
  local directory=$1
  shift
  jq --null-input --raw-output --arg fields "$*" --from-file "$root/benchmarks/table.jq" "$directory"/*.json
  if compgen -G "$directory/*.failed" >/dev/null; then
    echo "Runs that failed, and are not in the table:" "$directory"/*.failed
    return 1
  fi
}
