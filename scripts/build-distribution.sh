#!/usr/bin/env bash
# Usage: scripts/build-distribution.sh [OUTPUT_DIRECTORY]
# Writes rejoindb-VERSION.tar.gz, which runs with only a JDK 25, and prints its path. It includes the
# native executable if this machine can build that.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/find-jdk.sh
. scripts/select-runtime.sh
. scripts/select-image.sh
parse_runtime_setting
select_image "$PWD"

version=$("$image/rejoindb" --version)
version=${version%%$'\n'*}
name=rejoindb-${version##* }
output_directory=${1:-target}
mkdir -p "$output_directory"
# The AOT cache is valid only for the JDK and the paths with which it was created.
tar --create --gzip --file "$output_directory/$name.tar.gz" --owner=0 --group=0 \
  --exclude=target --exclude=node_modules --transform "s,^,$name/," \
  LICENSE README.md CHANGELOG.md docs journal examples deploy acceptance/src/test/node/node-redis-runner.js \
  -C "$image" rejoindb scripts lib
echo "$output_directory/$name.tar.gz"
