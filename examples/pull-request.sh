#!/bin/sh
# A branch for each pull request. See docs/ci-branches.md.
#
#   pull-request.sh test NUMBER COMMAND...   migrates a fresh branch by COMMAND, then requests its merge
#   pull-request.sh run NUMBER COMMAND...    runs tests on that branch
#   pull-request.sh merge NUMBER [FILE...]   applies the approved merge, runs each FILE's statement
#                                            on production as a backfill, and drops the branch
#   pull-request.sh close NUMBER             drops the branch
#
#   RECORD_TOKEN      the token for backfills, if the usual one may not write production
#   MIGRATION_TABLE   the migration tool's history table, if its name is unusual
set -eu

usage() {
  echo "usage: $0 test NUMBER COMMAND... | run NUMBER COMMAND... | merge NUMBER [FILE...] | close NUMBER" >&2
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

as_writer() {
  ANABRANCH_TOKEN=${RECORD_TOKEN:-${ANABRANCH_TOKEN:-}} anabranch "$@"
}

case $action in
  test)
    [ $# -ge 1 ] || usage
    drop_if_present
    anabranch branch create "$branch" --expires 14d
    url=$(anabranch url "$branch" --migration ${MIGRATION_TABLE:+--history-table "$MIGRATION_TABLE"})
    DATABASE_URL=$url "$@"
    anabranch merge request "$branch" ${MIGRATION_TABLE:+--history-table "$MIGRATION_TABLE"}
    ;;
  run)
    [ $# -ge 1 ] || usage
    url=$(anabranch url "$branch")
    DATABASE_URL=$url "$@"
    ;;
  merge)
    anabranch merge apply "$branch"
    for file; do
      sql=$(cat "$file")
      as_writer backfill -- "$sql"
    done
    anabranch branch drop "$branch"
    ;;
  close)
    drop_if_present
    ;;
  *)
    usage
    ;;
esac
