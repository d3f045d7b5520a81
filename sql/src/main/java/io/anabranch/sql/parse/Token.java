package io.anabranch.sql.parse;

/**
 * One word or symbol, and where it lies in the text.
 *
 * @param value a word in lower case, or a string or quoted name without its quotes and escapes
 */
record Token(Kind kind, String value, int start, int end) {
  /** The classes of tokens. */
  enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Returns whether this is the keyword or symbol. A quoted name or a string never is. */
  boolean is(String text) {
    return (kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION)
        && value.equals(text);
  }

  /** Returns whether this can name a table or a column. */
  boolean isName() {
    return kind == Kind.QUOTED_NAME || (kind == Kind.WORD && !Names.isReserved(value));
  }

  /** Returns whether this is any word, as is allowed after AS or a dot. */
  boolean isLabel() {
    return kind == Kind.QUOTED_NAME || kind == Kind.WORD;
  }
}
