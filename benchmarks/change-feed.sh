#!/usr/bin/env bash
# Usage: change-feed.sh CONSUMERS SECONDS [BENCH_OPTION...]
# Runs `rejoindb bench` on a temporary cluster while consumers follow its feed, and prints their lag.
# With ARCHIVE=1, an archiver runs too, and the end of its archive is printed during the load.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
. "$root/scripts/find-jdk.sh"
consumer_count=$1
seconds=$2
shift 2
directory=$(mktemp -d -p /var/tmp)
trap 'rm -rf "$directory"' EXIT

"$root/rejoindb" --version >/dev/null # Builds the jars.
"$root/rejoindb" bench --directory "$directory" --warm-up 8s --duration "${seconds}s" "$@" &
bench_pid=$!
until config=$(find "$directory" -name cluster.toml -print -quit) && [ -n "$config" ]; do
  kill -0 "$bench_pid"
  sleep 0.2
done
for _ in $(seq "$consumer_count"); do
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "$root/.build/current/lib/*" \
    "$root/acceptance/src/test/java/io/rejoindb/acceptance/feed/FeedLagBenchmark.java" \
    "$config" 9 $((seconds - 2)) &
done
if [ -n "${ARCHIVE:-}" ]; then
  sleep 2 # The secrets are written after cluster.toml.
  "$root/rejoindb" archive --config "$config" --directory "$directory/backups" &
  archiver_pid=$!
  disown
  trap 'kill -KILL "$archiver_pid"; rm -rf "$directory"' EXIT
  sleep $((seconds + 6))
  "$root/rejoindb" restore --backup "$directory/backups" --time 9999-01-01T00:00Z \
    --directory "$directory/restored" || date --utc '+It is now %FT%T.%3NZ' >&2
fi
wait "$bench_pid"
wait
