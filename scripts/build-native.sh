#!/usr/bin/env bash
# Usage: scripts/build-native.sh IMAGE_DIRECTORY
# Compiles the replica, witness and gateway of an image into IMAGE_DIRECTORY/lib/server, for Linux on
# x86-64. journal/native-executable.md explains what this adds to GraalVM's Maven artifacts.
set -euo pipefail
root=$(readlink -f "$(dirname "$0")/..")
. "$root/scripts/find-jdk.sh"
image=$(readlink -f "$1")
sources=$root/native/src/main
work_directory=$root/.build/native-work
output_directory=$work_directory/server
jdk_libraries=(java net nio zip extnet management management_ext)
# The executable encodes file names as the builder does.
export LC_ALL=C.UTF-8

# Usage: fail REASON
fail() {
  echo "$1" >"$image/lib/server-failure"
  exit 1
}

check_toolchain() {
  [[ $(uname -sm) == 'Linux x86_64' ]] || fail "the native executable needs Linux on x86-64"
  [[ ${jdk_version%%[.-]*} == 25 ]] || fail "the native executable is built only with JDK 25"
  grep -qw avx2 /proc/cpuinfo || fail "this CPU lacks x86-64-v3"
  echo 'int main(void) {}' | gcc -x c - -o "$work_directory/probe" -lz 2>/dev/null ||
    fail "building the native executable needs gcc and zlib (Debian: gcc libc6-dev zlib1g-dev)"
}

copy_builder() {
  (cd "$root" && ./mvnw --batch-mode --quiet -Dquick --projects native \
    org.apache.maven.plugins:maven-dependency-plugin:3.7.0:copy-dependencies -DincludeScope=runtime \
    -DexcludeGroupIds=org.jspecify -Dmdep.stripVersion "-DoutputDirectory=$work_directory/builder")
}

generate_headers() {
  local architecture
  for architecture in AMD64 AArch64 RISCV64; do
    {
      echo 'typedef struct {'
      "$JAVA_HOME/bin/javap" -cp builder/svm.jar \
        "com.oracle.svm.core.${architecture,,}.${architecture}LibCHelper\$CPUFeatures" |
        sed -n 's/.* boolean \(f[A-Za-z0-9_]*\)().*/  char \1;/p'
      echo '} CPUFeatures;'
    } >"c/include/${architecture,,}cpufeatures.h"
  done
  cat >c/include/svm_locale.h <<HEADER
#define SVM_LOCALE_INITIALIZATION_SUCCEEDED 0
#define SVM_LOCALE_INITIALIZATION_OUT_OF_MEMORY 1
typedef struct { $(printf 'char *%s; ' {display,format}_{language,script,country,variant}) } svm_locale_props_t;
HEADER
}

# The builder links the JDK's static libraries, which most JDK packages lack. Each libNAME.a is
# therefore a linker script that names the shared library, and libjvm.so is jvm_library.c.
build_c_libraries() {
  local name
  for name in "${jdk_libraries[@]}"; do
    cp "$JAVA_HOME/lib/lib$name.so" server
    echo "INPUT(AS_NEEDED(\"$output_directory/lib$name.so\"))" >"c/lib$name.a"
    nm --dynamic --undefined-only "server/lib$name.so"
  done | grep -o 'JVM_[A-Za-z0-9_]*' | sort -u |
    sed -e '1i void abort_on_unsupported_call(const char *);' \
      -e 's/.*/__attribute__((weak)) void &(void) { abort_on_unsupported_call("&"); }/' >c/unsupported.c
  echo 'SUNWprivate_1.1 { global: JVM_*; jio_*; local: *; };' >c/versions.map
  gcc -O2 -shared -fPIC -Wl,-soname,libjvm.so,--version-script,c/versions.map \
    "$sources/c/jvm_library.c" c/unsupported.c -o server/libjvm.so
  echo "INPUT(\"$output_directory/libjvm.so\")" >c/libjvm.a
  gcc -O2 -fPIC -c -Ic "-I$JAVA_HOME/include"{,/linux} "$sources/c/runtime_support.c" -o c/runtime_support.o
  gcc -O2 -fPIC -c "$sources/c/checksums.c" -o c/checksums.o
}

compile_java_sources() {
  local files
  mapfile -t files < <(find "$sources/java" -name '*.java')
  "$JAVA_HOME/bin/javac" -proc:none -nowarn -d classes -cp "builder/*:$image/lib/*" "${files[@]}"
  "$JAVA_HOME/bin/javac" -proc:none -nowarn -d builder-patch -cp "builder/*" --add-modules jdk.internal.vm.ci \
    --add-exports jdk.internal.vm.ci/jdk.vm.ci.meta=ALL-UNNAMED \
    "$sources/builder/"{ProgressReporterCHelper,SortByMethodNameCodeSectionLayouter}.java
  "$JAVA_HOME/bin/java" "$sources/builder/ListExports.java" >exports.options
}

list_image_options() {
  grep '^-' "$sources/builder/image.options"
  echo "-H:ImageBuildID=$(</proc/sys/kernel/random/uuid)"
  for jar in "$image"/lib/netty-*.jar; do "$JAVA_HOME/bin/jar" -tf "$jar"; done |
    sed -n -e 's/.*reflect-config.json/-H:ReflectionConfigurationResources=&/p' \
      -e 's/.*jni-config.json/-H:JNIConfigurationResources=&/p'
}

run_builder() {
  local jars=("$image"/lib/*.jar) image_options library_options
  mapfile -t image_options < <(list_image_options)
  # Libraries are initialized partly in the builder and partly at run time, with the same options.
  mapfile -t library_options < <(grep -E '^(--sun|--add-opens|-Dio\.netty)' "$root/scripts/jvm/common.options")
  sed -n 's/^-D//p' "$root"/scripts/jvm/{common,server}.options >system.properties
  cp "$sources/builder/"{audited-initializers,hot-methods}.txt .
  "$JAVA_HOME/bin/java" "@$sources/builder/builder.options" @exports.options "${library_options[@]}" \
    "-Dorg.graalvm.version=$(sed -n '/>svm</{n;s/ *<[^>]*>//gp}' "$root/native/pom.xml")" \
    --upgrade-module-path "$PWD/builder/compiler.jar" \
    --module-path "$(find "$PWD/builder" -name '*.jar' ! -name compiler.jar | paste -sd:)" \
    --patch-module "org.graalvm.nativeimage.builder=$PWD/builder-patch" \
    --module org.graalvm.nativeimage.builder/com.oracle.svm.hosted.NativeImageGeneratorRunner \
    -imagecp "$PWD/classes$(printf ':%s' "${jars[@]}")" "${image_options[@]}" \
    "-H:Path=$output_directory" "-H:CLibraryPath=$PWD/c" "-H:NativeLinkerOption=$PWD/c/"{runtime_support,checksums}.o \
    -H:NativeLinkerOption=-lz "-H:NativeLinkerOption=-Wl,-T,$sources/builder/sections.ld"
}

rm -rf "$work_directory" "$image/lib/server-failure"
mkdir -p "$output_directory" "$work_directory/c/include"
check_toolchain
echo "Compiling the servers to a native executable (10 CPU minutes; REJOINDB_RUNTIME=jvm skips it)..."
set -E
trap 'fail "the build of the native executable failed; see $work_directory"' ERR
copy_builder
cd "$work_directory"
generate_headers
build_c_libraries
compile_java_sources
# A field offset that the builder fails to recompute would corrupt memory.
if ! run_builder >builder.log 2>&1 || grep -q 'FieldOffset automatic.* failed' builder.log; then
  cat builder.log
  false
fi
mv builder.log run-time-classes.txt server
mv --no-target-directory server "$image/lib/server"
rm -rf "$work_directory"
