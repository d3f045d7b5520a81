package io.anabranch.backup.archive;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import io.anabranch.backup.store.Location;
import io.anabranch.backup.store.ObjectStore;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.IoFailures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.net.Done;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the files that {@link Names} lists. Each ends with a checksum of its content and
 * its name. Methods block and may run on any thread. They fail with {@code XX001} and the name of a
 * file that is missing or damaged, or with {@code 58030} if the store fails.
 */
public final class Archive {
  /** A client of S3 takes long to make, so all of a node's shards share one. */
  private static final LoadingCache<Location, Archive> OPEN =
      CacheBuilder.newBuilder()
          .maximumSize(4)
          .build(CacheLoader.from(location -> new Archive(location, location.open(), null)));

  private interface Access<T> {
    T run() throws IOException;
  }

  private final Location location;
  private final ObjectStore store;

  private final @Nullable UUID claimedBy;

  private Archive(Location location, ObjectStore store, @Nullable UUID claimedBy) {
    this.location = location;
    this.store = store;
    this.claimedBy = claimedBy;
  }

  public static Archive at(Location location) {
    return OPEN.getUnchecked(location);
  }

  /** Opens a backup, unless this node finds nothing there, or another cluster's. */
  public static Archive of(BackupId backup) {
    Archive archive = at(backup.location());
    archive.requireOwner(archive.label(), backup.owner());
    return new Archive(archive.location, archive.store, backup.owner());
  }

  /** Makes an empty location a backup. One that has the same owner stays as it is. */
  public void claim(UUID owner, int shards) {
    if (findLabel().isEmpty()
        && access("read", "", store::isEmpty)
        && create(Names.LABEL, Wire.encode(Label.class, new Label(Label.FORMAT, owner, shards)))) {
      return;
    }
    // A repeat of the same command, or another cluster, may have written the label meanwhile.
    requireOwner(
        findLabel()
            .orElseThrow(
                () -> unfit(location + " is not empty, and holds no backup of this cluster")),
        owner);
  }

  public Label label() {
    return findLabel()
        .orElseThrow(() ->
            unfit(
                "there is no backup in "
                    + location
                    + (location instanceof Location.Folder
                        ? "; every node of production and of the catalog must have that same folder"
                        : "")));
  }

  public Optional<Label> findLabel() {
    Optional<Label> label = fetch(Names.LABEL).map(bytes -> Wire.decodeStart(Label.class, bytes));
    if (label.isPresent() && label.get().format() > Label.FORMAT) {
      throw unfit("the backup in " + location + " was made by a later version of Anabranch");
    }
    return label;
  }

  private void requireOwner(Label label, UUID owner) {
    if (!label.owner().equals(owner)) {
      throw unfit(location + " holds the backup of another cluster");
    }
  }

  public Blob put(String folder, long generation, Bytes content) {
    var blob = new Blob(generation, Blob.hash(content));
    write(Names.of(folder, blob), content);
    return blob;
  }

  public void put(Generation generation) {
    write(
        Names.GENERATIONS + Names.numbers(generation.id()),
        Wire.encode(Generation.class, generation));
  }

  /** Returns false, and changes nothing, if that file has other entries. */
  public boolean put(LogFile file, Bytes entries) {
    return create(file.name(), entries);
  }

  /** Adds the newest index, and notes which is the oldest that must stay. */
  public void put(IndexFile file, Index index, IndexFile oldest) {
    write(file.name(), Wire.encode(Index.class, index));
    write(Names.LATEST, Wire.encode(Timeline.Ends.class, new Timeline.Ends(oldest, file)));
  }

  public Bytes blob(String folder, Blob blob) {
    return read(Names.of(folder, blob));
  }

  public Generation generation(long id) {
    return Wire.decode(Generation.class, read(Names.GENERATIONS + Names.numbers(id)));
  }

  public BaseFiles files(int shard, Generation.Base base) {
    return Wire.decode(BaseFiles.class, blob(Names.bases(shard), base.manifest()));
  }

  /**
   * Returns the pieces of bases that were begun after the last finished one. No sweep takes them.
   */
  public List<Blob> unfinishedPieces(int shard) {
    var finished = new TreeSet<Long>();
    list(Names.GENERATIONS, name -> finished.addAll(Names.numbersIn(Names.GENERATIONS, name)));
    List<Blob> pieces = new ArrayList<>();
    list(
        Names.bases(shard),
        name ->
            Names.blobIn(Names.bases(shard), name)
                .filter(piece -> finished.ceiling(piece.generation()) == null)
                .ifPresent(pieces::add));
    return pieces;
  }

  /** Fails unless every piece of a base is listed. */
  public void requirePieces(int shard, Generation.Base base) {
    Set<String> absent = new TreeSet<>();
    files(shard, base).pieces().forEach(piece -> absent.add(Names.of(Names.bases(shard), piece)));
    list(Names.bases(shard), absent::remove);
    if (!absent.isEmpty()) {
      throw missing(absent.iterator().next());
    }
  }

  /** Fails unless every file that an index's last moment needs is there. It reads only lists. */
  public void requireRestorable(IndexFile file) {
    Index.Point point = index(file).points().getLast();
    blob(Names.RECORDS, point.counters());
    blob(Names.RECORDS, point.records());
    List<Generation.Base> bases = generation(file.generation()).bases();
    for (int shard = 0; shard < bases.size(); shard++) {
      requirePieces(shard, bases.get(shard));
      log(shard, file.run(), bases.get(shard).position(), point.positions().get(shard));
    }
  }

  /** Returns the index that was written last, by whichever cluster. */
  public Optional<IndexFile> lastWritten() {
    return ifSound(this::ends).flatMap(ends -> ends).map(Timeline.Ends::newest);
  }

  /** Returns whether the backup has let an index's generation go. */
  public boolean hasExpired(IndexFile file) {
    return ifSound(this::ends)
        .flatMap(ends -> ends)
        .filter(ends -> ends.oldest().generation() > file.generation())
        .isPresent();
  }

  Optional<Timeline.Ends> ends() {
    return find(Names.LATEST).map(bytes -> Wire.decode(Timeline.Ends.class, bytes));
  }

  public Bytes entries(LogFile file) {
    return read(file.name());
  }

  public Index index(IndexFile file) {
    return Wire.decode(Index.class, read(file.name()));
  }

  /**
   * Returns the files that hold a run's entries after one position and through another, in order.
   */
  public List<LogFile> log(int shard, long run, long after, long through) {
    List<LogFile> all = new ArrayList<>();
    list(
        Names.log(shard) + Names.numbers(run) + "/",
        name -> {
          List<Long> numbers = Names.numbersIn(Names.log(shard), name);
          if (numbers.size() == 3 && numbers.get(2) > after && numbers.get(1) <= through) {
            all.add(new LogFile(shard, run, numbers.get(1), numbers.get(2)));
          }
        });
    all.sort(Comparator.comparingLong(LogFile::first));
    List<LogFile> needed = new ArrayList<>();
    long reached = after;
    for (LogFile file : all) {
      if (reached < through && file.first() <= reached + 1 && file.last() > reached) {
        needed.add(file);
        reached = file.last();
      }
    }
    if (reached < through) {
      throw missing(
          Names.log(shard) + Names.numbers(run) + "/* that holds position " + (reached + 1));
    }
    return needed;
  }

  /** Returns the furthest of the files that go on from a position of a run's log. */
  public Optional<LogFile> logBeyond(int shard, long run, long position) {
    var byEnd = new TreeMap<Long, LogFile>();
    for (Long end = position; end != null; end = byEnd.higherKey(end)) {
      list(
          Names.log(shard) + Names.numbers(run) + "/" + Names.numbers(end + 1) + "-",
          name -> {
            List<Long> numbers = Names.numbersIn(Names.log(shard), name);
            if (numbers.size() == 3) {
              byEnd.put(numbers.get(2), new LogFile(shard, run, numbers.get(1), numbers.get(2)));
            }
          });
    }
    return Optional.ofNullable(byEnd.lastEntry()).map(Map.Entry::getValue);
  }

  public void list(String folder, Consumer<String> names) {
    whilePresent(
        "list",
        folder,
        () -> {
          store.list(folder, names);
          return Done.DONE;
        });
  }

  void delete(String name) {
    access(
        "delete",
        name,
        () -> {
          store.delete(name);
          return Done.DONE;
        });
  }

  void eraseVersions(String prefix, Predicate<String> names) {
    access(
        "erase the old versions of",
        prefix,
        () -> {
          store.eraseVersions(prefix, names);
          return Done.DONE;
        });
  }

  void deleteDrafts() {
    access(
        "clean",
        "",
        () -> {
          store.deleteDrafts();
          return Done.DONE;
        });
  }

  Optional<Bytes> find(String name) {
    return fetch(name)
        .or(() -> isWatched() ? whilePresent("read", name, () -> fetch(name)) : Optional.empty());
  }

  private Optional<Bytes> fetch(String name) {
    return access("read", name, () -> store.get(name))
        .map(stored -> {
          int length = stored.length - Long.BYTES;
          if (length < 0
              || ByteBuffer.wrap(stored).getLong(length) != checksum(name, stored, length)) {
            throw damaged(name);
          }
          return Bytes.wrap(Arrays.copyOf(stored, length));
        });
  }

  private Bytes read(String name) {
    return find(name).orElseThrow(() -> missing(name));
  }

  void write(String name, Bytes content) {
    byte[] stored = withChecksum(name, content);
    whilePresent(
        "write",
        name,
        () -> {
          Failpoints.reach("backup.writing");
          store.put(name, stored);
          return Done.DONE;
        });
  }

  /** Writes a file unless a sound one has its name. Returns whether it now has this content. */
  boolean create(String name, Bytes content) {
    byte[] stored = withChecksum(name, content);
    Access<Boolean> create =
        () -> {
          Failpoints.reach("backup.writing");
          return store.create(name, stored);
        };
    if (whilePresent("write", name, create)) {
      return true;
    }
    Optional<Bytes> there = ifSound(() -> read(name));
    if (there.isEmpty()) {
      write(name, content);
    }
    return there.orElse(content).equals(content);
  }

  private static byte[] withChecksum(String name, Bytes content) {
    return ByteBuffer.allocate(content.length() + Long.BYTES)
        .put(content.array())
        .putLong(checksum(name, content.array(), content.length()))
        .array();
  }

  private static long checksum(String name, byte[] content, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(content, 0, length).asLong()
        ^ Hashing.farmHashFingerprint64().hashString(name, StandardCharsets.UTF_8).asLong();
  }

  /** What goes to a bare mount point is lost, and what is read there seems to be missing. */
  private <T> T whilePresent(String verb, String name, Access<T> access) {
    requirePresent();
    T result = access(verb, name, access);
    requirePresent();
    return result;
  }

  private boolean isWatched() {
    return claimedBy != null && store.vanishesSilently();
  }

  private void requirePresent() {
    if (isWatched() && findLabel().filter(label -> label.owner().equals(claimedBy)).isEmpty()) {
      throw new SqlException(SqlState.IO_ERROR, "the backup's files are gone from " + location);
    }
  }

  private <T> T access(String verb, String name, Access<T> access) {
    Failpoints.reach("backup." + verb);
    try {
      return access.run();
    } catch (IOException e) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "could not %s %s%s: %s"
              .formatted(
                  verb, name.isEmpty() ? "" : name + " in ", location, IoFailures.describe(e)));
    }
  }

  /** Returns what a read gives, or nothing if a file is missing or damaged. */
  public static <T> Optional<T> ifSound(Supplier<T> read) {
    List<T> content = new ArrayList<>();
    return damageIn(() -> content.add(read.get())).isPresent()
        ? Optional.empty()
        : Optional.of(content.getFirst());
  }

  /** Returns how a check fails, if it finds a file missing or damaged. */
  public static Optional<SqlException> damageIn(Runnable check) {
    try {
      check.run();
      return Optional.empty();
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return Optional.of(e);
    }
  }

  public SqlException damaged(String name) {
    return new SqlException(
        SqlState.DATA_CORRUPTED, "the file %s in %s is damaged".formatted(name, location));
  }

  public SqlException unfitting(String name, String others) {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "the file %s in %s does not fit %s".formatted(name, location, others));
  }

  SqlException missing(String name) {
    return new SqlException(
        SqlState.DATA_CORRUPTED, "the file %s is missing from %s".formatted(name, location));
  }

  static SqlException unfit(String message) {
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
  }
}
