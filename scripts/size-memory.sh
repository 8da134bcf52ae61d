# Sourced by ./rejoindb. docs/memory.md explains the sizes.

min_memory_mib=512
default_memory_mib=4096

# Usage: read_memory_limit FILE_SYSTEM_ROOT
# Sets limit_mib to the least of the machine's memory and the limits of this process's cgroup and its
# ancestors. Sets has_own_limit if its own cgroup has one; other replicas may share an ancestor's.
read_memory_limit() {
  read -r _ machine_kib _ <"$1/proc/meminfo"
  limit_mib=$((machine_kib >> 10)) has_own_limit=
  [ -r "$1/proc/self/cgroup" ] || return 0
  while IFS=: read -r _ controllers own_cgroup; do
    case ,$controllers, in
      ,,) mount_point=$1/sys/fs/cgroup limit_name=memory.max ;;
      *,memory,*) mount_point=$1/sys/fs/cgroup/memory limit_name=memory.limit_in_bytes ;;
      *) continue ;;
    esac
    # A container without a cgroup namespace has its own cgroup at the mount point.
    [ -d "$mount_point$own_cgroup" ] || own_cgroup=
    cgroup=$own_cgroup/
    while [ "$cgroup" != "${cgroup%/*}" ]; do
      cgroup=${cgroup%/*}
      [ -r "$mount_point$cgroup/$limit_name" ] || continue
      read -r limit_bytes <"$mount_point$cgroup/$limit_name"
      if [ "$limit_bytes" != max ] && [ $((limit_bytes >> 10)) -le "$machine_kib" ]; then
        limit_mib=$((limit_bytes >> 20 < limit_mib ? limit_bytes >> 20 : limit_mib))
        [ "$cgroup" != "$own_cgroup" ] || has_own_limit=true
      fi
    done
  done <"$1/proc/self/cgroup"
}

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
