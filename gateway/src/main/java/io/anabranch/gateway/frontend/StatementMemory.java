package io.anabranch.gateway.frontend;

import io.anabranch.query.run.MemoryBudget;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Parsed;
import java.util.List;

/** Sets heap aside for a text's syntax tree and plan, while the tree grows. */
final class StatementMemory {
  private static final int BYTES_PER_CHARACTER = 12;

  /** A short token, such as a number in a list, still becomes a dozen objects. */
  private static final int BYTES_PER_TOKEN = 200;

  private final MemoryBudget.Account memory;
  private final String purpose;
  private long reserved;

  StatementMemory(MemoryBudget.Account memory, String purpose) {
    this.memory = memory;
    this.purpose = purpose;
  }

  static long bytesOf(Parsed parsed) {
    return bytesOf(parsed.text(), parsed.tokens());
  }

  /** Fails with 53200 as soon as the account has no room for the text. */
  List<Parsed> parse(String text) {
    growTo(bytesOf(text, 0));
    return Parser.parse(text, tokens -> growTo(bytesOf(text, tokens)));
  }

  /** Returns what it has reserved in the account, which the caller must release. */
  long reserved() {
    return reserved;
  }

  private static long bytesOf(String text, long tokens) {
    return Math.max((long) text.length() * BYTES_PER_CHARACTER, tokens * BYTES_PER_TOKEN);
  }

  private void growTo(long bytes) {
    if (bytes > reserved) {
      memory.reserve(bytes - reserved, purpose);
      reserved = bytes;
    }
  }
}
