# Sourced by ./rejoindb. Reads the limits of this process's cgroup and its ancestors.

# Usage: visit_cgroups FILE_SYSTEM_ROOT CONTROLLER FUNCTION
# Calls FUNCTION with each cgroup's directory, in the hierarchies of cgroup v1 and v2.
visit_cgroups() {
  [ -r "$1/proc/self/cgroup" ] || return 0
  while IFS=: read -r _ controllers own_cgroup; do
    case ,$controllers, in
      ,,) mount_point=$1/sys/fs/cgroup ;;
      *,"$2",*) mount_point=$1/sys/fs/cgroup/$2 ;;
      *) continue ;;
    esac
    # A container without a cgroup namespace has its own cgroup at the mount point.
    [ -d "$mount_point$own_cgroup" ] || own_cgroup=
    cgroup=$own_cgroup/
    while [ "$cgroup" != "${cgroup%/*}" ]; do
      cgroup=${cgroup%/*}
      "$3" "$mount_point$cgroup"
    done
  done <"$1/proc/self/cgroup"
}

apply_memory_limit() {
  for limit_file in "$1/memory.max" "$1/memory.limit_in_bytes"; do
    [ -r "$limit_file" ] || continue
    read -r limit_bytes <"$limit_file"
    if [ "$limit_bytes" != max ] && [ $((limit_bytes >> 10)) -le "$machine_kib" ]; then
      limit_mib=$((limit_bytes >> 20 < limit_mib ? limit_bytes >> 20 : limit_mib))
      [ "$cgroup" != "$own_cgroup" ] || has_own_limit=true
    fi
  done
}

# Usage: read_memory_limit FILE_SYSTEM_ROOT
# Sets limit_mib to the least of the machine's memory and the cgroups' limits. Sets has_own_limit if
# the process's own cgroup has one; other replicas may share an ancestor's.
read_memory_limit() {
  read -r _ machine_kib _ <"$1/proc/meminfo"
  # shellcheck disable=SC2034 # The caller uses it.
  limit_mib=$((machine_kib >> 10)) has_own_limit=
  visit_cgroups "$1" memory apply_memory_limit
}

apply_cpu_quota() {
  quota=max
  if [ -r "$1/cpu.max" ]; then
    read -r quota period <"$1/cpu.max"
  elif [ -r "$1/cpu.cfs_quota_us" ]; then
    read -r quota <"$1/cpu.cfs_quota_us"
    read -r period <"$1/cpu.cfs_period_us"
  fi
  case $quota in max | -1) return 0 ;; esac
  # nproc would also obey these variables.
  cpu_limit=${cpu_limit:-$(OMP_NUM_THREADS='' OMP_THREAD_LIMIT='' nproc)}
  quota=$(((quota + period - 1) / period))
  cpu_limit=$((quota < cpu_limit ? quota : cpu_limit))
}

# Usage: read_cpu_limit FILE_SYSTEM_ROOT
# Sets cpu_limit to the least CPU quota, rounded up, as a JVM does. It is empty without a quota.
read_cpu_limit() {
  cpu_limit=
  visit_cgroups "$1" cpu apply_cpu_quota
}
