# Sourced by ./rejoindb. A replica, witness or gateway runs as a native executable or on the JVM, as
# docs/runtimes.md describes.
# shellcheck disable=SC2086,SC2154 # Options are split on purpose; size_memory sets the sizes.

# Sets runtime_setting to native, jvm or auto, or exits with a message.
parse_runtime_setting() {
  runtime_setting=${REJOINDB_RUNTIME:-auto}
  case $runtime_setting in native | jvm | auto) return 0 ;; esac
  runtime_setting=$(printf %s "$runtime_setting" | tr -d '[:space:]' | tr AEIJMNOTUV aeijmnotuv)
  case $runtime_setting in native | jvm | auto) return 0 ;; esac
  echo "rejoindb: REJOINDB_RUNTIME: expected native, jvm or auto, but got \"$REJOINDB_RUNTIME\"" >&2
  exit 2
}

# Divides REJOINDB_JAVA_OPTIONS into portable_options and jvm_only_options. Sets jvm_only_setting
# to a description of a system property that the native executable must not ignore, if there is one.
# The builder initializes much of the JDK, including TLS, so only listed properties are portable.
classify_java_options() {
  portable_options='' jvm_only_options='' jvm_only_setting=''
  set -f
  for option in ${REJOINDB_JAVA_OPTIONS:-}; do
    case $option in
      -Drejoindb.* | -Djdk.net.hosts.file=* | -Xm[nsx]* | -Xss*) portable_options="$portable_options $option" ;;
      -Dio.netty.* | -Dorg.slf4j.*) jvm_only_options="$jvm_only_options $option" ;;
      # The last two name files of further options.
      -D* | @* | -XX:VMOptionsFile=*) jvm_only_setting="REJOINDB_JAVA_OPTIONS has ${option%%=*}" ;;
      *) jvm_only_options="$jvm_only_options $option" ;;
    esac
  done
  # Only a JVM reads these variables. They are often set for all programs of a machine.
  for option in ${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-} ${_JAVA_OPTIONS:-}; do
    case $option in
      -Djava.security.properties=* | -Djdk.tls.*) jvm_only_setting="the JDK's option variables have ${option%%=*}" ;;
    esac
  done
  set +f
}

# Usage: select_runtime IMAGE_DIRECTORY
# Sets runtime to native or jvm. Prints the reason for a fallback, and exits if none is allowed.
select_runtime() {
  runtime=jvm obstacle=
  [ "$runtime_setting" != jvm ] || return 0
  classify_java_options
  if [ ! -d "$1/lib/server" ]; then
    obstacle="this image has no native executable"
    [ ! -r "$1/lib/server-failure" ] || read -r obstacle <"$1/lib/server-failure"
  elif [ -n "$jvm_only_setting" ]; then
    obstacle="$jvm_only_setting, which only the JVM applies"
  elif [ -n "$jvm_only_options" ] && [ "$runtime_setting" = auto ]; then
    obstacle="REJOINDB_JAVA_OPTIONS has$jvm_only_options"
  elif ! REJOINDB_NATIVE_PROBE=true "$1/lib/server/rejoindb-server" 2>/dev/null; then
    obstacle="the native executable needs x86-64-v3 with AES and CLMUL, zlib, and a glibc as new as its builder's"
  fi
  if [ -z "$obstacle" ]; then
    runtime=native
  elif [ "$runtime_setting" = auto ]; then
    echo "rejoindb: servers run on the JVM: $obstacle" >&2
  else
    echo "rejoindb: REJOINDB_RUNTIME is native, but $obstacle" >&2
    exit 2
  fi
}

# Usage: exec_native_server IMAGE_DIRECTORY ARGUMENT...
exec_native_server() {
  image=$1
  shift
  [ -z "$jvm_only_options" ] || echo "rejoindb: the native executable ignores$jvm_only_options" >&2
  read_cpu_limit ""
  set -f
  exec "$image/lib/server/rejoindb-server" "-Xmx${heap_mib}m" "-Drejoindb.heapMib=$heap_mib" \
    "-Drejoindb.memoryMib=$memory_mib" ${cpu_limit:+-XX:ActiveProcessorCount=$cpu_limit} \
    "-Djava.library.path=$image/lib/native" $portable_options ${REJOINDB_NATIVE_OPTIONS:-} "$@"
}
