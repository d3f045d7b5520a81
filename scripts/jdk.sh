# shellcheck shell=bash
# Sourced by the other scripts. Exports JAVA_HOME as a JDK of version 25, or says how to get one.

is_jdk_25() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"25[.\"] ]]
}

find_jdk() {
  local home on_path
  on_path=$(command -v java || true)
  for home in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    ~/Library/Java/JavaVirtualMachines/*/Contents/Home ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return
    fi
  done
  echo "anabranch: JDK 25 is needed: install it from https://adoptium.net/temurin/releases/?version=25 or set JAVA_HOME" >&2
  exit 1
}

find_jdk
