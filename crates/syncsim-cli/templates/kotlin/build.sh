#!/bin/sh
# Compiles the client into lib/client.jar, beside its libraries. With Gradle, `installDist` makes such a directory.
set -eu

# Usage: copy_library PATH REMEDY
copy_library() {
  [ -f "lib/${1##*/}" ] && return
  [ -f "$1" ] || { echo "error: $1 does not exist; $2, or put that file into lib/" >&2 && exit 1; }
  cp -L "$1" lib/
}

compiler=$(command -v kotlinc) || { echo "error: kotlinc is not on the PATH; install Kotlin 2" >&2 && exit 1; }
kotlin_home=$(dirname "$(dirname "$(realpath "$compiler")")")
# conda's kotlinc is a script beside the installation.
[ -d "$kotlin_home/libexec/kotlin" ] && kotlin_home=$kotlin_home/libexec/kotlin
mkdir -p lib
for name in kotlin-stdlib kotlinx-coroutines-core-jvm; do
  copy_library "$kotlin_home/lib/$name.jar" "install Kotlin 2"
done
remedy="run apt-get install libokhttp-java libgoogle-gson-java libxerial-sqlite-jdbc-java"
for name in okhttp okio gson sqlite-jdbc; do
  copy_library "/usr/share/java/$name.jar" "$remedy"
done
# Debian's sqlite-jdbc.jar lacks the native library that the one of Maven Central contains.
native_library=/usr/lib/x86_64-linux-gnu/jni/libsqlitejdbc.so
[ ! -f $native_library ] || copy_library $native_library "$remedy"

if [ ! -f lib/client.jar ] || [ -n "$(find src vendor build.sh -newer lib/client.jar)" ]; then
  rm -f lib/client.jar
  "$kotlin_home/bin/kotlinc" src vendor/syncsim -jvm-target 17 -classpath "$(printf '%s:' lib/*.jar)" -d lib/client.jar
fi
