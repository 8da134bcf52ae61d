#!/usr/bin/env bash
# Usage: compare-events.sh OUTPUT_DIRECTORY [BENCH_OPTION...]
# Runs RejoinDB and etcd in turn through the same scenarios, with Zipf keys and mixed value sizes.
# Environment: RUN_COUNT (3), SYSTEMS, SCENARIOS.
. "$(dirname "$0")/common.sh"

output_directory=${1:?expected OUTPUT_DIRECTORY}
shift
bench_options=("$@")
add_default_options --workload=key-value --keys-per-group=10000 --preload
systems=${SYSTEMS:-rejoindb etcd}
all_scenarios="steady rolling-restart rolling-restart-faulty rolling-restart-hot leader-kill
  leader-pause leader-partition restart catch-up catch-up-empty catch-up-two-empty
  cold-restart overload"

# An etcd member on an empty volume needs an operator, and its driver cannot cut links.
is_supported() {
  [[ $1 == rejoindb || ! $2 =~ ^(rolling-restart-faulty|catch-up-.*empty|leader-partition)$ ]]
}

require_programs jq
[[ $systems != *etcd* ]] || require_programs etcd
mkdir -p "$output_directory"
build_drivers
"$root/benchmarks/driver" floor | tee "$output_directory/floor.md"
echo
for run in $(seq "${RUN_COUNT:-3}"); do
  for scenario in ${SCENARIOS:-$all_scenarios}; do
    for system in $systems; do
      if is_supported "$system" "$scenario"; then
        run_bench "$system" "$output_directory/$scenario.$system.$run" --scenario "$scenario" \
          "${bench_options[@]}"
      fi
    done
  done
done
print_table "$output_directory" worst_group_write_p99_ms write_max_ms read_p99_ms \
  longest_write_stall_ms failed_request_count max_new_term_count exec_to_voter_ms scheduling_lag_p99_ms
