package io.anabranch.backup.store;

import com.google.common.base.Splitter;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.WireTag;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a backup is. Its text holds no secret, so it may be shown and logged. */
public sealed interface Location {
  int MOST_CHARACTERS = 800;

  ObjectStore open();

  /** Reads what a user wrote, or fails with 22023. */
  static Location parse(String text) {
    if (text.length() > MOST_CHARACTERS || text.chars().anyMatch(Character::isISOControl)) {
      throw invalid("a location takes at most " + MOST_CHARACTERS + " printable characters");
    }
    if (text.startsWith("s3://")) {
      return S3.read(text);
    }
    if (!text.startsWith("/")) {
      throw invalid("a location is an absolute path, or s3://BUCKET/PREFIX");
    }
    return new Folder(Path.of(text).normalize().toString());
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  /** A folder that every node has under this path. */
  @WireTag(0xbac001)
  record Folder(String path) implements Location {
    @Override
    public ObjectStore open() {
      return new FolderStore(Path.of(path));
    }

    @Override
    public String toString() {
      return path;
    }
  }

  /**
   * A prefix in a bucket.
   *
   * @param server null for Amazon's own
   */
  @WireTag(0xbac002)
  record S3(String bucket, String prefix, String region, @Nullable String server)
      implements Location {
    private static final String DEFAULT_REGION = "us-east-1";
    private static final Pattern FORM =
        Pattern.compile("s3://([a-z0-9][a-z0-9.-]{2,62})((?:/[\\w=-][\\w.=-]*)*)/?(?:\\?(.+))?");
    private static final Pattern REGION = Pattern.compile("region=[a-z0-9-]+");
    private static final Pattern SERVER =
        Pattern.compile("endpoint=https?://[A-Za-z0-9]+([.-]+[A-Za-z0-9]+)*(:\\d{1,5})?/?");

    private static S3 read(String text) {
      Matcher parts = FORM.matcher(text);
      if (!parts.matches()) {
        throw invalid(
            "a location on S3 is s3://BUCKET/PREFIX, with letters, digits and _ - . = in the prefix");
      }
      String region = DEFAULT_REGION;
      String server = null;
      for (String option :
          Splitter.on('&')
              .omitEmptyStrings()
              .split(Objects.requireNonNullElse(parts.group(3), ""))) {
        String value = option.substring(option.indexOf('=') + 1);
        if (REGION.matcher(option).matches()) {
          region = value;
        } else if (SERVER.matcher(option).matches()) {
          server = value;
        } else {
          throw invalid(
              "a location on S3 takes only region=NAME and endpoint=https://HOST[:PORT]; keys belong in the nodes' environment");
        }
      }
      return new S3(parts.group(1), parts.group(2).replaceFirst("/", ""), region, server);
    }

    @Nullable URI endpoint() {
      return server == null ? null : URI.create(server);
    }

    @Override
    public ObjectStore open() {
      return new S3Store(this);
    }

    @Override
    public String toString() {
      List<String> options = new ArrayList<>();
      if (!region.equals(DEFAULT_REGION)) {
        options.add("region=" + region);
      }
      if (server != null) {
        options.add("endpoint=" + server);
      }
      return "s3://"
          + bucket
          + "/"
          + prefix
          + (options.isEmpty() ? "" : "?" + String.join("&", options));
    }
  }
}
