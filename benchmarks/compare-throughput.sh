#!/usr/bin/env bash
# Usage: compare-throughput.sh OUTPUT_DIRECTORY [BENCH_OPTION...]
# Measures one group of each system in turn. docs/benchmarking.md describes the cases.
# Environment: RUN_COUNT (3), SYSTEMS, CASES, CONCURRENCY (4096), MEMORY_LIMIT_GIB (see run-member),
# CONFIG (see common.sh), and BASELINE: the checkout of another version of RejoinDB, which is
# measured as the system "baseline".
. "$(dirname "$0")/common.sh"

output_directory=${1:?expected OUTPUT_DIRECTORY}
shift
systems=${SYSTEMS:-rejoindb ${BASELINE:+baseline} etcd jraft}
concurrency=${CONCURRENCY:-4096}

order_options="--workload=orders --distribution=zipf --concurrency=$concurrency --warm-up=30s --duration=60s"
order_options+=" --max-read-back-keys=20000"

declare -A options_by_case=(
  [writes]="--keys-per-group=100000 --concurrency=$concurrency --read-share=0"
  [reads]="--keys-per-group=100000 --concurrency=$concurrency --read-share=1"
  [mix]="--keys-per-group=100000 --concurrency=$concurrency --read-share=0.8"
  [one-client]="--keys-per-group=10000 --concurrency=1 --read-share=0.5"
  [average-group]="--keys-per-group=100000 --writes-per-second=150 --reads-per-second=625"
  [orders]="--keys-per-group=1600000 $order_options"
  [few-orders]="--keys-per-group=1000 $order_options"
)

# Gives each system its best setting for the case.
get_system_options() {
  case $1.$2 in
    mongodb.one-client | mongodb.average-group) ;;
    mongodb.*) echo --connections=256 --concurrency=256 ;;
    etcd.*) echo --attempt-timeout=10s ;;
    jraft.writes) echo --apply-batch=256 --concurrency=2048 ;;
    jraft.*) echo --apply-batch=256 ;;
  esac
}

require_programs jq
[[ $systems != *etcd* ]] || require_programs etcd
[[ $systems != *mongodb* || -n ${CONFIG:-} ]] || require_programs mongod
mkdir -p "$output_directory"
build_drivers
for run in $(seq "${RUN_COUNT:-3}"); do
  for case_name in ${CASES:-writes reads mix one-client average-group}; do
    for system in $systems; do
      read -ra options <<<"$(get_system_options "$system" "$case_name") ${options_by_case[$case_name]}"
      bench_options=("$@")
      add_default_options "${options[@]}" --workload=key-value --distribution=uniform --preload --duration=10s
      [[ $case_name == *orders ]] || add_default_options --value-size=1KiB
      run_bench "$system" "$output_directory/$case_name.$system.$run" "${bench_options[@]}"
    done
  done
done
print_table "$output_directory" writes_per_second reads_per_second write_p50_ms read_p50_ms \
  cpu_us_per_operation cores_per_group max_replica_memory_mib generator_cores failed_request_count \
  average.write_p99_ms
