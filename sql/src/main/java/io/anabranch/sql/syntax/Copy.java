package io.anabranch.sql.syntax;

import java.util.List;

/** COPY through the client's connection. */
public sealed interface Copy extends Statement {
  /** COPY FROM STDIN. No columns means all. */
  record In(RelationName table, List<String> columns, Options options) implements Copy {}

  /** COPY of a table TO STDOUT. No columns means all but the generated ones. */
  record TableOut(RelationName table, List<String> columns, Options options) implements Copy {}

  /** COPY of a query TO STDOUT. */
  record QueryOut(Query query, Options options) implements Copy {
    @Override
    public boolean writes() {
      return query.writes();
    }
  }

  /** How rows are written. */
  enum Format {
    TEXT,
    CSV,
    BINARY
  }

  /** Whether the first line holds the columns' names, and whether a load checks them. */
  enum Header {
    NONE,
    PRESENT,
    MATCHED
  }

  /** The options, checked, with the format's defaults filled in. */
  record Options(
      Format format,
      char delimiter,
      String nullText,
      Header header,
      char quote,
      char escape,
      boolean forceQuoteAll,
      List<String> forceQuote,
      List<String> forceNotNull,
      List<String> forceNull) {}
}
