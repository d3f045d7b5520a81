package io.anabranch.backup.archive;

/** Names consecutive entries of one shard's log. Two files of a run may overlap. */
public record LogFile(int shard, long run, long first, long last) {
  public String name() {
    return Names.log(shard) + Names.numbers(run) + "/" + Names.numbers(first, last);
  }
}
