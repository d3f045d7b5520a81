package io.anabranch.gateway.copy;

import io.anabranch.base.Bytes;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Writes rows as the data of COPY TO STDOUT. */
public final class CopyOut {
  private static final String ESCAPED = "\b\f\n\r\t\u000b";
  private static final String ESCAPE_LETTERS = "bfnrtv";

  private final Copy.Options options;
  private final List<ResultColumn> columns;
  private final Zone zone;
  private final MessageWriter output;
  private final byte[] nullMarker;
  private final boolean[] alwaysQuoted;

  /** For each byte, what follows the backslash that text format writes for it, or 0. */
  private final byte[] escapes = new byte[256];

  public CopyOut(
      Copy.Options options, List<ResultColumn> columns, Zone zone, MessageWriter output) {
    this.options = options;
    this.columns = columns;
    this.zone = zone;
    this.output = output;
    this.nullMarker = Bytes.utf8(options.nullText()).array();
    escapes['\\'] = '\\';
    escapes[options.delimiter() & 0xFF] = (byte) options.delimiter();
    for (int i = 0; i < ESCAPED.length(); i++) {
      escapes[ESCAPED.charAt(i)] = (byte) ESCAPE_LETTERS.charAt(i);
    }
    this.alwaysQuoted = new boolean[columns.size()];
    requireFits(options, columns);
    for (int i = 0; i < alwaysQuoted.length; i++) {
      alwaysQuoted[i] =
          options.forceQuoteAll() || options.forceQuote().contains(columns.get(i).name());
    }
  }

  /** Refuses options that name other columns. A query that writes must ask before it runs. */
  public static void requireFits(Copy.Options options, List<ResultColumn> columns) {
    CopyColumns.requireAmong(
        columns.stream().map(ResultColumn::name).toList(), options.forceQuote(), "FORCE_QUOTE");
  }

  /** Returns the query that reads what a COPY of a table gives. */
  public static Query query(Copy.TableOut copy, Table table) {
    List<Query.Output> outputs =
        CopyColumns.names(table, copy.columns()).stream()
            .map(name -> new Query.Output(new Term.Name(null, name), name))
            .toList();
    return Query.of(outputs, new Query.FromTable(copy.table(), copy.table().name()));
  }

  /** Sends all of the rows, and returns how many there were. */
  public long run(RowSource rows) {
    boolean binary = options.format() == Copy.Format.BINARY;
    CopyColumns.announce('H', options, columns.size(), output);
    if (!binary && options.header() != Copy.Header.NONE) {
      writeLine(columns.stream().<Object>map(ResultColumn::name).toList(), true);
    }
    long count = 0;
    for (List<Object> row = rows.next(); row != null; row = rows.next(), count++) {
      if (binary) {
        writeBinary(row, count == 0);
      } else {
        writeLine(row, false);
      }
    }
    if (binary) {
      beginBinary(count == 0).int16(-1).end();
    }
    output.empty('c');
    output.flush();
    return count;
  }

  /** Clients that read a row from each message expect the file's header inside the first. */
  private MessageWriter beginBinary(boolean first) {
    output.begin('d');
    return first ? output.bytes(BinaryReader.SIGNATURE.array()).int32(0).int32(0) : output;
  }

  private void writeBinary(List<Object> row, boolean first) {
    beginBinary(first).int16(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      output.value(
          row.get(i) == null ? null : BinaryFormat.format(columns.get(i).type(), row.get(i)));
    }
    output.end();
  }

  private void writeLine(List<Object> row, boolean header) {
    output.begin('d');
    for (int i = 0; i < columns.size(); i++) {
      if (i > 0) {
        output.int8(options.delimiter());
      }
      Object value = row.get(i);
      if (value == null) {
        output.bytes(nullMarker);
        continue;
      }
      byte[] text =
          TextFormat.format(header ? Type.TEXT : columns.get(i).type(), value, zone)
              .getBytes(StandardCharsets.UTF_8);
      if (options.format() == Copy.Format.TEXT) {
        writeEscaped(text);
      } else if ((alwaysQuoted[i] && !header) || needsQuotes(text)) {
        writeQuoted(text);
      } else {
        output.bytes(text);
      }
    }
    output.int8('\n').end();
  }

  private void writeEscaped(byte[] text) {
    int plainFrom = 0;
    for (int i = 0; i < text.length; i++) {
      byte escape = escapes[Byte.toUnsignedInt(text[i])];
      if (escape != 0) {
        output.bytes(text, plainFrom, i).int8('\\').int8(escape);
        plainFrom = i + 1;
      }
    }
    output.bytes(text, plainFrom, text.length);
  }

  private boolean needsQuotes(byte[] text) {
    for (byte next : text) {
      if (next == options.delimiter() || next == options.quote() || next == '\n' || next == '\r') {
        return true;
      }
    }
    return Arrays.equals(text, nullMarker)
        || (columns.size() == 1 && text.length == 2 && text[0] == '\\' && text[1] == '.');
  }

  private void writeQuoted(byte[] text) {
    output.int8(options.quote());
    for (byte next : text) {
      if (next == options.quote() || next == options.escape()) {
        output.int8(options.escape());
      }
      output.int8(next);
    }
    output.int8(options.quote());
  }
}
