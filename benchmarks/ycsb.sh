#!/usr/bin/env bash
# Usage: ycsb.sh HOST:PORT OUTPUT_DIRECTORY [YCSB_OPTION...]
# Loads a table of a running cluster and runs YCSB's core workloads A to F on it.
# Environment: RECORD_COUNT (100000), THREAD_COUNT (64), and the two limits of each workload,
# OPERATION_COUNT (1000000) and DURATION_SECONDS (20).
. "$(dirname "$0")/common.sh"

seeds=${1:?expected HOST:PORT}
output_directory=${2:?expected OUTPUT_DIRECTORY}
shift 2
extra_options=("$@")
table=ycsb$(date +%s)

# Usage: run_ycsb NAME -load|-t PROPERTY...
run_ycsb() {
  local output_file=$output_directory/$1.txt options=("$2")
  shift 2
  for property in workload=site.ycsb.workloads.CoreWorkload "table=$table" "rejoindb.seeds=$seeds" \
    "recordcount=${RECORD_COUNT:-100000}" dataintegrity=true "$@"; do
    options+=(-p "$property")
  done
  # A heap that grows during a run stalls the client for its page faults.
  (exec_java -Xms2g -Xmx2g -XX:+AlwaysPreTouch -cp "$(get_class_path ycsb)" site.ycsb.Client -threads "${THREAD_COUNT:-64}" \
    -db io.rejoindb.benchmarks.ycsb.RejoinDbBinding "${options[@]}" "${extra_options[@]}") \
    >"$output_file" 2>"$output_file.log"
  if ! grep -q 'Return=OK' "$output_file" || grep 'Return=' "$output_file" | grep -v 'Return=OK'; then
    echo "Not every operation succeeded: see $output_file and $output_file.log" >&2
    exit 1
  fi
}

# Usage: run_workload NAME DISTRIBUTION PROPERTY...
run_workload() {
  local name=$1 distribution=$2
  shift 2
  run_ycsb "$name" -t "operationcount=${OPERATION_COUNT:-1000000}" \
    "maxexecutiontime=${DURATION_SECONDS:-20}" "requestdistribution=$distribution" \
    readproportion=0 updateproportion=0 "$@"
  awk -F', ' -v name="$name" '
    /^\[OVERALL\], Throughput/ { throughput = $3 }
    /99thPercentileLatency/ && !/CLEANUP|VERIFY/ {
      latencies = latencies sprintf(" %s %.2f", tolower($1), $3 / 1000)
    }
    END { printf "| %s | %.0f |%s |\n", name, throughput, latencies }' "$output_directory/$name.txt"
}

mkdir -p "$output_directory"
build_drivers
run_ycsb load -load
echo "| Workload | Operations/s | p99 ms |"
echo "| --- | --- | --- |"
# YCSB's recommended order, in which the workloads that insert come last.
run_workload A zipfian readproportion=0.5 updateproportion=0.5
run_workload B zipfian readproportion=0.95 updateproportion=0.05
run_workload C zipfian readproportion=1
run_workload F zipfian readproportion=0.5 readmodifywriteproportion=0.5
run_workload D latest readproportion=0.95 insertproportion=0.05
run_workload E zipfian scanproportion=0.95 insertproportion=0.05 maxscanlength=100
