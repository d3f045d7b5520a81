package io.anabranch.backup.archive;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.anabranch.base.Bytes;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The layout of a backup. Only {@link #LATEST} is ever given other content. A name that two writers
 * could give to different content is written only if it is free.
 *
 * <pre>
 * backup                                 {@link Label}
 * latest                                 the oldest and the newest {@link IndexFile}
 * moments/GENERATION/NUMBER-RUN-TIMES    {@link Index}
 * generations/GENERATION                 {@link Generation}
 * records/GENERATION/HASH                counters, and the catalog's records
 * shard-N/bases/GENERATION/HASH          {@link BaseFiles}, and the pieces that they list
 * shard-N/log/RUN/FIRST-LAST             entries of the change log
 * turns/NUMBER                           {@link Turn}
 * abandoned/FIRST-LAST                   says that those turns were of another history
 * </pre>
 */
public final class Names {
  public static final String RECORDS = "records/";
  static final String LABEL = "backup";
  static final String LATEST = "latest";
  static final String MOMENTS = "moments/";
  static final String GENERATIONS = "generations/";
  static final String TURNS = "turns/";
  static final String ABANDONED = "abandoned/";

  private static final Splitter PARTS = Splitter.onPattern("[/-]");
  private static final Pattern OWN = Pattern.compile("\\d{10,19}([/-]\\d{10,19})*(/[0-9a-f]{64})?");

  private static final Pattern BLOB = Pattern.compile("(\\d{10,19})/([0-9a-f]{64})");

  private Names() {}

  public static String bases(int shard) {
    return "shard-" + shard + "/bases/";
  }

  static String log(int shard) {
    return "shard-" + shard + "/log/";
  }

  public static String of(String folder, Blob blob) {
    return folder + numbers(blob.generation()) + "/" + blob.sha256();
  }

  static Optional<Blob> blobIn(String folder, String name) {
    Matcher parts = BLOB.matcher(name.substring(folder.length()));
    return parts.matches()
        ? Optional.ofNullable(Longs.tryParse(parts.group(1)))
            .map(generation ->
                new Blob(generation, Bytes.wrap(HexFormat.of().parseHex(parts.group(2)))))
        : Optional.empty();
  }

  static String numbers(long... values) {
    return Arrays.stream(values)
        .mapToObj(value -> Strings.padStart(Long.toString(value), 10, '0'))
        .collect(Collectors.joining("-"));
  }

  /**
   * Returns the numbers with which a name goes on after its folder, or none if no backup gives such
   * a name.
   */
  static List<Long> numbersIn(String folder, String name) {
    String rest = name.substring(folder.length());
    if (!OWN.matcher(rest).matches()) {
      return List.of();
    }
    return PARTS.splitToStream(rest).map(Longs::tryParse).takeWhile(Objects::nonNull).toList();
  }
}
