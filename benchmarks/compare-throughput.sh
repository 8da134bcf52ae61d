#!/usr/bin/env bash
# Usage: compare-throughput.sh OUTPUT_DIRECTORY [BENCH_OPTION...]
# Measures one group of RejoinDB, etcd and SOFAJRaft in turn, with uniform keys and 1 KiB values.
# Environment: RUN_COUNT (3), SYSTEMS, CASES, CONCURRENCY (4096).
. "$(dirname "$0")/common.sh"

output_directory=${1:?expected OUTPUT_DIRECTORY}
shift
bench_options=("$@")
add_default_options --workload=key-value --distribution=uniform --keys-per-group=100000 \
  --value-size=1KiB --preload --duration=10s
systems=${SYSTEMS:-rejoindb etcd jraft}
concurrency=${CONCURRENCY:-4096}

declare -A options_by_case=(
  [writes]="--concurrency $concurrency --read-share 0"
  [reads]="--concurrency $concurrency --read-share 1"
  [mix]="--concurrency $concurrency --read-share 0.8"
  [one-writer]="--concurrency 1 --read-share 0"
  [one-reader]="--concurrency 1 --read-share 1"
  [average-group]="--writes-per-second 150 --reads-per-second 625"
)

# Gives each system its better setting for the case.
get_system_options() {
  case $1.$2 in
    etcd.*) echo --attempt-timeout 10s ;;
    jraft.mix | jraft.reads) echo --apply-batch 256 ;;
  esac
}

require_programs jq
[[ $systems != *etcd* ]] || require_programs etcd
mkdir -p "$output_directory"
build_drivers
for run in $(seq "${RUN_COUNT:-3}"); do
  for case_name in ${CASES:-writes reads mix one-writer one-reader average-group}; do
    for system in $systems; do
      read -ra options <<<"${options_by_case[$case_name]} $(get_system_options "$system" "$case_name")"
      run_bench "$system" "$output_directory/$case_name.$system.$run" "${options[@]}" "${bench_options[@]}"
    done
  done
done
print_table "$output_directory" writes_per_second reads_per_second write_p50_ms read_p50_ms \
  cpu_us_per_operation cores_per_group replica_memory_mib generator_cores failed_request_count
