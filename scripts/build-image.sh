#!/usr/bin/env bash
# Builds the image .build/images/HASH and points .build/current at it. ./rejoindb runs this with
# .build/lock held. Maven works on a copy of the sources, so a concurrent ./mvnw is not disturbed.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$PWD/.build
work_directory=$build_directory/work

compile_sources() {
  tar -cf - mvnw .mvn rejoindb scripts pom.xml ./*/pom.xml ./*/src/main |
    tar -xf - -C "$work_directory"
  (cd "$work_directory" && ./mvnw --batch-mode --quiet --threads 1C -Dquick -Dmaven.test.skip \
    -Pimage --projects cli --also-make package)
}

assemble_image() (
  mkdir -p "$work_directory"/image/{lib/native,scripts}
  cd "$work_directory/image"
  cp ../rejoindb .
  cp -r ../scripts/{find-jdk.sh,read-limits.sh,select-runtime.sh,size-memory.sh,jvm} scripts/
  cp ../cli/target/lib/*.jar ../cli/target/rejoindb-cli-*.jar lib/
  "$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1 -cp '../cli/target/classes:../cli/target/lib/*' \
    io.rejoindb.cli.image.Desugarer lib/rejoindb-*.jar
  # Extracted here once, instead of to /tmp at every start.
  cd lib/native
  "$JAVA_HOME/bin/jar" -xf ../rocksdbjni-*.jar librocksdbjni-linux64.so
  "$JAVA_HOME/bin/jar" -xf ../netty-transport-native-epoll-*.jar META-INF/native
  mv META-INF/native/*.so .
  rm -r META-INF
  cd ../..
  # build-native.sh adds to the image later, so its inputs count as well.
  build_id=$(find rejoindb scripts lib/*.jar ../scripts/build-native.sh ../native/pom.xml ../native/src/main \
    -type f -exec sha256sum {} + | sort | sha256sum)
  echo "${build_id:0:16}" >lib/build-id
)

# Running processes hold a shared lock on their image's build-id.
delete_unused_images() {
  for candidate in "$build_directory"/images/*; do
    if [[ $candidate != "$1" ]]; then
      flock --nonblock --exclusive "$candidate/lib/build-id" rm -rf "$candidate" || true
    fi
  done
}

echo "Building RejoinDB (on first use and after a source change)..."
rm -rf "$work_directory"
mkdir -p "$work_directory" "$build_directory/images"
# Dated before the copy, so that an edit during the build causes another build.
touch "$work_directory/stamp"
compile_sources
assemble_image

image=$build_directory/images/$(<"$work_directory/image/lib/build-id")
if [[ ! -d $image ]]; then
  mv "$work_directory/image" "$image"
  "$image/rejoindb" create-aot-cache || echo "Continuing without the AOT cache; starts are slower."
fi
ln -sfn "images/${image##*/}" "$build_directory/current"
mv "$work_directory/stamp" "$build_directory/stamp"
rm -rf "$work_directory"
delete_unused_images "$image"
