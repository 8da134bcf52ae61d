# Sourced by ./rejoindb, after read-limits.sh. docs/memory.md explains the sizes.

min_memory_mib=512
default_memory_mib=4096

# Sets memory_mib to REJOINDB_MEMORY, or exits with a message.
parse_memory_setting() {
  setting=$(printf %s "$REJOINDB_MEMORY" | tr -d '[:space:]' | tr MGIB mgib)
  number=${setting%[mg]ib}
  case $number in
    "$setting" | '' | 0* | *[!0-9]* | ????????*) memory_mib=0 ;;
    "${setting%gib}") memory_mib=$((number * 1024)) ;;
    *) memory_mib=$number ;;
  esac
  if [ "$memory_mib" -lt $min_memory_mib ]; then
    echo "rejoindb: REJOINDB_MEMORY: expected a size of at least ${min_memory_mib}MiB," \
      "such as 2GiB, but got \"$REJOINDB_MEMORY\"" >&2
    exit 2
  fi
}

# Usage: has_huge_pages FILE_SYSTEM_ROOT
has_huge_pages() {
  mode_file=$1/sys/kernel/mm/transparent_hugepage/enabled
  [ -r "$mode_file" ] && read -r modes <"$mode_file" && [ "${modes%\[never]}" = "$modes" ]
}

# Usage: size_memory FILE_SYSTEM_ROOT
# Sets memory_options. MemoryPlan divides what is not the heap.
size_memory() {
  # Huge pages save a hot group 7% of its CPU time, and cost an idle replica about 13 MiB.
  huge_page_option=-XX:+UseTransparentHugePages
  read_memory_limit "$1"
  if [ -n "${REJOINDB_MEMORY:-}" ]; then
    parse_memory_setting
    if [ "$memory_mib" -gt "$limit_mib" ]; then
      echo "rejoindb: REJOINDB_MEMORY is ${memory_mib}MiB; using the ${limit_mib}MiB of the cgroup or machine" >&2
    fi
  elif [ -n "$has_own_limit" ]; then
    memory_mib=$limit_mib
  else
    memory_mib=$default_memory_mib
    huge_page_option=
  fi
  memory_mib=$((memory_mib < limit_mib ? memory_mib : limit_mib))
  if [ "$memory_mib" -lt $min_memory_mib ]; then
    echo "rejoindb: only ${memory_mib}MiB of memory are available; heavy load needs ${min_memory_mib}MiB" >&2
    memory_mib=$min_memory_mib
  fi
  [ "$memory_mib" -ge 1024 ] && has_huge_pages "$1" || huge_page_option=
  heap_mib=$((memory_mib < 1024 ? 256 : memory_mib > 12288 ? 3072 : memory_mib / 4))
  # shellcheck disable=SC2034 # The caller uses it.
  memory_options="-Xmx${heap_mib}m -Drejoindb.heapMib=$heap_mib -Drejoindb.memoryMib=$memory_mib $huge_page_option"
}
