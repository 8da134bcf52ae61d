#!/usr/bin/env bash
# Usage: run-java.sh HOST:PORT
# Runs the Java example from its sources, with the client of this checkout.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
. "$root/scripts/find-jdk.sh"

"$root/rejoindb" --version >/dev/null # Builds the jars.
exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "$root/.build/current/lib/*" \
  "$root/examples/src/main/java/io/rejoindb/examples/Main.java" "$@"
