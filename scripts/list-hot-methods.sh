#!/bin/sh
# Usage: scripts/list-hot-methods.sh PERF_DATA >native/src/main/builder/hot-methods.txt
# Prints the native executable's methods in a recording of `perf record`, the most sampled first.
set -eu
perf report --input "${1:?expected PERF_DATA}" --quiet --stdio --dsos rejoindb-server --sort symbol |
  sed -En 's/.*\[\.\] (\S+)_\w{22}( .*)?$/\1/p' | awk '!is_listed[$0]++'
