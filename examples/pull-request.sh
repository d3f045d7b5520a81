#!/bin/sh
# A branch for each pull request. See docs/ci-branches.md.
#
#   pull-request.sh test NUMBER COMMAND...   runs COMMAND on a fresh branch, then requests its merge
#   pull-request.sh merge NUMBER             applies the approved merge, and drops the branch
#   pull-request.sh close NUMBER             drops the branch
set -eu

usage() {
  echo "usage: $0 test NUMBER COMMAND... | merge NUMBER | close NUMBER" >&2
  exit 2
}

[ $# -ge 2 ] || usage
action=$1
branch="pr-$2"
shift 2

drop_if_present() {
  branches=$(anabranch branch list --json)
  case $branches in
    *"\"name\":\"$branch\""*) anabranch branch drop "$branch" ;;
  esac
}

case $action in
  test)
    [ $# -ge 1 ] || usage
    drop_if_present
    anabranch branch create "$branch" --expires 14d
    DATABASE_URL=$(anabranch url "$branch")
    export DATABASE_URL
    "$@"
    anabranch merge request "$branch"
    ;;
  merge)
    anabranch merge apply "$branch"
    anabranch branch drop "$branch"
    ;;
  close)
    drop_if_present
    ;;
  *)
    usage
    ;;
esac
