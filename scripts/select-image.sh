# Sourced by ./rejoindb in a checkout, after select-runtime.sh. select_image sets $image to an image of
# the present sources, and holds a shared lock on it on descriptor 9.

# Compares status-change times, which also reveal deleted files and files with an old date.
is_image_current() {
  [ -f "$1/.build/stamp" ] && [ -f "$1/.build/current/lib/build-id" ] &&
    [ -z "$(find "$1/rejoindb" "$1/scripts" "$1/pom.xml" "$1"/*/pom.xml "$1"/*/src/main \
      -cnewer "$1/.build/stamp" -print -quit)" ]
}

# A build that was only the default is not attempted again for the same sources.
is_server_current() {
  case $runtime_setting in
    jvm) ;;
    native) [ -d "$1/.build/current/lib/server" ] ;;
    *) [ -d "$1/.build/current/lib/server" ] || [ -f "$1/.build/current/lib/server-failure" ] ;;
  esac
}

select_image() {
  [ -d "$1/.build" ] || mkdir -p "$1/.build"
  exec 8>>"$1/.build/lock"
  flock --shared 8
  if ! is_image_current "$1" || ! is_server_current "$1"; then
    flock --exclusive 8
    # Another process may have built the image while this one waited for the lock.
    is_image_current "$1" || "$1/scripts/build-image.sh" </dev/null >&2 8>&-
    # The launcher reports a failure from the file that this leaves.
    is_server_current "$1" || "$1/scripts/build-native.sh" "$1/.build/current" </dev/null >&2 8>&- || true
  fi
  image=$(readlink -f "$1/.build/current")
  exec 9<"$image/lib/build-id"
  flock --shared 9
  exec 8>&-
}
