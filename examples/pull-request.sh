#!/bin/sh
# A branch for each pull request. See docs/ci-branches.md.
#
#   pull-request.sh test NUMBER COMMAND...   runs COMMAND on a fresh branch, then requests its merge
#   pull-request.sh merge NUMBER             applies the approved merge, and drops the branch
#   pull-request.sh close NUMBER             drops the branch
set -eu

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
    echo "usage: $0 test|merge|close NUMBER [COMMAND...]" >&2
    exit 2
    ;;
esac
