# Sourced by ./mvnw and ./rejoindb. Exports JAVA_HOME as a JDK 25 or later and sets jdk_version,
# or exits with a message.

is_supported_jdk() {
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  while IFS='="' read -r release_key _ jdk_version _; do
    if [ "$release_key" = JAVA_VERSION ]; then
      [ "${jdk_version%%[.-]*}" -ge 25 ]
      return
    fi
  done <"$1/release"
  return 1
}

find_jdk() {
  default_java=$(readlink -f "$(command -v java)" 2>/dev/null) || default_java=
  for jdk_directory in "${default_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$jdk_directory"; then
      JAVA_HOME=$jdk_directory
      return 0
    fi
  done
  return 1
}

if ! is_supported_jdk "${JAVA_HOME:-}" && ! find_jdk; then
  echo "RejoinDB needs a JDK 25: install one (for example Eclipse Temurin 25) and set JAVA_HOME to it." >&2
  exit 1
fi
export JAVA_HOME
