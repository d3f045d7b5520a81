package io.anabranch.branching.feed;

import java.util.List;

/** No replica of a production shard has sound files, so nothing can be seeded from it. */
final class AllDamagedException extends RuntimeException {
  AllDamagedException(int shard, List<String> findings) {
    super(
        "production shard %d cannot be copied, because no replica of it is sound. %s"
            .formatted(shard, String.join("; ", findings.stream().sorted().toList())));
  }
}
