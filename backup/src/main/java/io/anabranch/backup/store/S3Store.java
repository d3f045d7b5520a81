package io.anabranch.backup.store;

import io.anabranch.net.Done;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Objects under a prefix of a bucket. */
public final class S3Store implements ObjectStore {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final S3Client client;
  private final String bucket;
  private final String root;

  /** Whether an answer has named a version. Only such a bucket is asked for its versions. */
  private volatile boolean versioned;

  /** Takes the keys from the node's environment, and looks nowhere else. */
  S3Store(Location.S3 location) {
    this(location, EnvironmentVariableCredentialsProvider.create());
  }

  public S3Store(Location.S3 location, AwsCredentialsProvider keys) {
    this(location, keys, Apache5HttpClient.builder(), PATIENCE);
  }

  S3Store(
      Location.S3 location,
      AwsCredentialsProvider keys,
      Apache5HttpClient.Builder http,
      Duration patience) {
    bucket = location.bucket();
    root = location.prefix().isEmpty() ? "" : location.prefix() + "/";
    client =
        S3Client.builder()
            // Nobody closes a store, and the reaper would keep each one's connections for good.
            .httpClientBuilder(http.useIdleConnectionReaper(false))
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(keys)
            .region(Region.of(location.region()))
            .endpointOverride(location.endpoint())
            .forcePathStyle(location.endpoint() != null)
            // SeaweedFS now and then misreads a checksum that trails the body, so it goes in a
            // header.
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .overrideConfiguration(limits -> limits.apiCallTimeout(patience))
            .build();
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    call(() -> send(name, content, null));
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return call(() -> {
      try {
        send(name, content, "*");
        return true;
      } catch (S3Exception e) {
        if (e.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
          throw e;
        }
        return false;
      }
    });
  }

  private PutObjectResponse send(String name, byte[] content, @Nullable String ifNoneMatch) {
    return client.putObject(
        put -> put.bucket(bucket).key(root + name).ifNoneMatch(ifNoneMatch),
        RequestBody.fromBytes(content));
  }

  @Override
  public Optional<byte[]> get(String name) throws IOException {
    return call(() -> {
      try {
        var object = client.getObjectAsBytes(get -> get.bucket(bucket).key(root + name));
        noteVersion(object.response().versionId());
        return Optional.of(object.asByteArrayUnsafe());
      } catch (NoSuchKeyException _) {
        return Optional.empty();
      }
    });
  }

  @Override
  public void list(String prefix, Consumer<String> names) throws IOException {
    call(() -> {
      client
          .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(root + prefix))
          .contents()
          .forEach(object -> names.accept(object.key().substring(root.length())));
      return Done.DONE;
    });
  }

  @Override
  public void delete(String name) throws IOException {
    noteVersion(
        call(() -> client.deleteObject(delete -> delete.bucket(bucket).key(root + name)))
            .versionId());
  }

  /** The marks of deletions go last, since an object would be back without its mark. */
  @Override
  public void eraseVersions(String prefix, Predicate<String> names) throws IOException {
    if (!versioned) {
      return;
    }
    BiConsumer<String, String> erase =
        (key, version) -> {
          if (names.test(key.substring(root.length()))) {
            client.deleteObject(delete -> delete.bucket(bucket).key(key).versionId(version));
          }
        };
    call(() -> {
      var listing =
          client.listObjectVersionsPaginator(list -> list.bucket(bucket).prefix(root + prefix));
      listing.versions().stream()
          .filter(version -> Boolean.FALSE.equals(version.isLatest()))
          .forEach(version -> erase.accept(version.key(), version.versionId()));
      listing.deleteMarkers().forEach(mark -> erase.accept(mark.key(), mark.versionId()));
      return Done.DONE;
    });
  }

  private void noteVersion(@Nullable String version) {
    if (version != null) {
      versioned = true;
    }
  }

  /**
   * A page may have no key though later ones do. A key that ends in a slash only marks a folder.
   */
  @Override
  public boolean isEmpty() throws IOException {
    return call(() ->
        client.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(root)).contents().stream()
            .allMatch(object -> object.key().endsWith("/")));
  }

  private static <T> T call(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
