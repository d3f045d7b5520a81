package io.anabranch.system.clients;

import com.google.common.base.Splitter;
import io.anabranch.system.clients.RawClient.Request;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Reads a client's message from one line of text. A dash is the empty name.
 *
 * <pre>
 * Query SQL
 * Parse STATEMENT[:OID,OID] SQL
 * Bind PORTAL[:FORMAT,FORMAT] STATEMENT [text|0xBINARY|NULL]
 * Describe S|P NAME, Close S|P NAME, Execute PORTAL ROWS, Flush, Sync
 * Data LINE, Done, Fail
 * </pre>
 */
final class ScriptLine {
  private ScriptLine() {}

  static Request parse(String line) {
    List<String> words = Splitter.on(' ').limit(3).splitToList(line + " ");
    String rest = line.substring(words.getFirst().length()).strip();
    String last = words.getLast().strip();
    return switch (words.getFirst()) {
      case "Query" -> Request.of('Q', rest);
      case "Parse" -> parse(words.get(1), last);
      case "Bind" -> bind(words.get(1), last);
      case "Describe" -> Request.of('D', rest.charAt(0), name(last));
      case "Close" -> Request.of('C', rest.charAt(0), name(last));
      case "Execute" -> Request.of('E', name(words.get(1)), Integer.parseInt(last));
      case "Flush" -> Request.of('H');
      case "Sync" -> Request.of('S');
      case "Data" -> new Request('d', (rest + "\n").getBytes(StandardCharsets.UTF_8));
      case "Done" -> Request.of('c');
      case "Fail" -> Request.of('f', "the client gave up");
      default -> throw new IllegalArgumentException("not a message: " + line);
    };
  }

  private static Request parse(String statement, String sql) {
    List<Integer> types = numbers(statement);
    List<Object> fields = new ArrayList<>(List.of(name(statement), sql, (short) types.size()));
    fields.addAll(types);
    return Request.of('P', fields.toArray());
  }

  private static Request bind(String portal, String rest) {
    List<String> words = Splitter.on(' ').limit(2).splitToList(rest);
    List<String> values =
        words.size() == 1 ? List.of() : Splitter.on('|').splitToList(words.getLast());
    List<Object> fields = new ArrayList<>(List.of(name(portal), name(words.getFirst())));
    fields.add((short) values.size());
    values.forEach(value -> fields.add((short) (value.startsWith("0x") ? 1 : 0)));
    fields.add((short) values.size());
    values.forEach(value -> fields.add(encode(value)));
    fields.add((short) numbers(portal).size());
    numbers(portal).forEach(format -> fields.add(format.shortValue()));
    return Request.of('B', fields.toArray());
  }

  private static Object encode(String value) {
    if (value.equals("NULL")) {
      return -1;
    }
    return value.startsWith("0x")
        ? HexFormat.of().parseHex(value.substring(2))
        : value.getBytes(StandardCharsets.UTF_8);
  }

  private static String name(String word) {
    return word.replaceFirst("^-", "").replaceFirst(":.*", "");
  }

  private static List<Integer> numbers(String word) {
    return Splitter.onPattern("[:,]").splitToStream(word).skip(1).map(Integer::valueOf).toList();
  }
}
