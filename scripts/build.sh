# shellcheck shell=bash
# Sourced by the launcher, with $root set. Keeps a runnable build of the checkout.
#
# Each build is copied to a folder of its own and never changed, so that running nodes are not
# disturbed when the source is built again.

builds=${root:?}/target/builds

is_fresh() {
  [[ -f $builds/current/stamp &&
    -z $(cd "$root" && find pom.xml ./*/pom.xml ./*/src/main -newer "$builds/current/stamp" -print -quit) ]]
}

lock_builds() {
  local holder
  mkdir -p "$builds"
  until ln -s $$ "$builds/lock" 2>/dev/null; do
    holder=$(readlink "$builds/lock") && ! ps -p "$holder" >/dev/null && rm -f "$builds/lock"
    [[ -w $builds ]] || exit 1
    sleep 0.2
  done
  trap 'rm -f "$builds/lock"' EXIT
}

remove_unused_builds() {
  local folder processes
  processes=$(ps -A -ww -o args=)
  for folder in "$builds"/build.*; do
    [[ $folder == "$1" || $processes == *"$folder"* ]] || rm -rf "$folder"
  done
}

build() {
  if ! command -v mvn >/dev/null; then
    echo "anabranch: Maven is needed for the build: install your system's maven package" >&2
    exit 1
  fi
  local folder log=$builds/log
  folder=$(mktemp -d "$builds/build.XXXXXX")
  touch "$folder/stamp"
  echo "Building Anabranch..." >&2
  rm -rf "$root/cli/target/lib" "$root"/cli/target/anabranch-cli-*.jar
  if ! (cd "$root" && mvn -B -q -T1C -Dquick -Dmaven.test.skip -pl cli -am package) >"$log" 2>&1 </dev/null; then
    tail -n 30 "$log" >&2
    rm -rf "$folder"
    exit 1
  fi
  cp "$root"/cli/target/lib/*.jar "$root"/cli/target/anabranch-cli-*.jar "$folder" || exit 1
  # A release takes only the jars, so no environment variable can make it crash or freeze.
  touch "$folder/allows-failpoints"
  chmod 755 "$folder"
  ln -sfn "${folder##*/}" "$builds/current"
  remove_unused_builds "$folder"
}

# Prints the folder of jars, after building if any source file is newer than they are.
current_build() {
  if ! is_fresh; then
    lock_builds
    is_fresh || build
  fi
  cd "$builds/current" && pwd -P
}
