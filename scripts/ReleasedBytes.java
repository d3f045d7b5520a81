import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Duration;
import java.time.Instant;
import java.util.*;
import java.util.stream.Stream;

/**
 * Has a released version encode samples of all that it stores, for ReleasedBytesTest. Together they
 * hold every record, subtype and enum constant that a stored type can reach. The list names the types
 * of the newest release.
 *
 * <pre>
 * java -cp "RELEASED/target/builds/current/*" scripts/ReleasedBytes.java \
 *   > system-tests/src/test/resources/released/VERSION/bytes.jsonl
 * </pre>
 */
class ReleasedBytes {
  static final String STORED =
      """
      model.change.SchemaChange net.Done net.files.FileManifest
      node.DataFolder$Addresses node.FolderLabel$Label node.LayoutFile$Saved
      raft.log.BallotFile$Slot raft.log.Segment$Header
      store.build.BulkLoad$Plan store.build.Product
      store.log.ChangeLog$Stored store.tree.Build store.tree.Effort store.tree.Freeze
      store.tree.Header store.tree.Reason store.tree.Spaces store.tree.Tally store.tree.Tree
      protocol.DatabaseId protocol.ShardRequests$Notice protocol.control.SqlUsers
      protocol.sql.TransactionId protocol.sql.TransactionId$Slot
      shard.state.Prepared shard.state.Receipt shard.state.SavedTransaction shard.state.ShardCommand
      shard.state.ShardState$CounterKey shard.state.ShardState$Decision shard.state.ShardState$Marker
      shard.state.ShardState$Only shard.state.SoleSwitch shard.state.DatabaseSwitches
      shard.staging.StagedWrites shard.staging.RowVersion store.rocks.Space store.rocks.UndoLog$Earlier
      branching.mirror.MirrorData$Parts branching.mirror.Adoption branching.mirror.LostRows
      branching.log.LogEvent branching.log.LogTail branching.mirror.BranchEntry
      branching.mirror.MirrorCommand branching.mirror.MirrorData$FeedPosition
      branching.mirror.MirrorState branching.production.LogTrimmer$Trim
      branching.production.RoleCommand branching.backup.Exported shard.role.Origin
      backup.archive.Label backup.archive.Generation backup.archive.BaseFiles backup.archive.Index
      backup.archive.Index$Counters backup.archive.IndexFile catalog.state.SavedRecords
      branching.production.ProductionData$State catalog.state.Edit$Batch catalog.state.StateFile
      backup.archive.Timeline$Ends protocol.Moment
      branching.written.WriteRecords$Written gateway.frontend.NewestUsers$Seen
      branching.production.ProductionData$KeyMarks
      """;

  static final int MOST_TRIES = 200;
  static final ObjectMapper JSON = new ObjectMapper();

  final Random random = new Random(1);
  /** The subtypes and constants that a printed sample holds. */
  final Set<Object> shown = new HashSet<>();
  /** Those that the sample in the making adds. */
  final Set<Object> added = new HashSet<>();

  void main() throws Exception {
    for (String name : STORED.strip().split("\\s+")) {
      Class<?> type = Class.forName("io.anabranch." + name);
      print(type);
      for (int tries = 0; !unshown(type).isEmpty(); tries++) {
        if (tries == MOST_TRIES) {
          throw new IllegalStateException("no sample of " + type + " holds " + unshown(type));
        }
        print(type);
      }
    }
  }

  <T> void print(Class<T> type) throws Exception {
    Bytes bytes = Wire.encode(type, type.cast(sample(type, 0)));
    if (shown.add(type) | shown.addAll(added)) {
      IO.println(
          JSON.createObjectNode()
              .put("type", type.getName())
              .put("bytes", HexFormat.of().formatHex(bytes.array()))
              .set("value", describe(Wire.decode(type, bytes))));
    }
    added.clear();
  }

  Set<Object> unshown(Type type) {
    Set<Object> found = new HashSet<>();
    collect(type, new HashSet<>(), found);
    found.removeAll(shown);
    found.removeAll(added);
    return found;
  }

  void collect(Type type, Set<Type> visited, Set<Object> choices) {
    if (visited.add(type)) {
      choices(type).forEach(choices::add);
      parts(type).forEach(part -> collect(part, visited, choices));
    }
  }

  Stream<?> choices(Type type) {
    return switch (type) {
      case Class<?> plain when plain.isEnum() -> Stream.of(plain.getEnumConstants());
      case Class<?> plain when plain.isRecord() -> Stream.of(plain);
      default -> Stream.empty();
    };
  }

  Stream<? extends Type> parts(Type type) {
    return switch (type) {
      case ParameterizedType generic -> Stream.of(generic.getActualTypeArguments());
      case Class<?> plain when plain.isRecord() ->
          Stream.of(plain.getRecordComponents()).map(RecordComponent::getGenericType);
      case Class<?> plain when plain.isSealed() && !plain.isEnum() -> Stream.of(plain.getPermittedSubclasses());
      default -> Stream.empty();
    };
  }

  Object sample(Type type, int depth) throws Exception {
    if (type instanceof ParameterizedType generic) {
      return collection(generic, depth);
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isEnum()) {
      List<?> constants = List.of(plain.getEnumConstants());
      Object constant =
          constants.stream().filter(this::isNew).findFirst().map(Object.class::cast).orElse(pick(constants));
      added.add(constant);
      return constant;
    }
    if (plain.isRecord()) {
      return record(plain, depth);
    }
    return plain.isSealed() ? sample(subtype(plain, depth), depth) : scalar(plain);
  }

  /** Prefers what no sample shows yet, and otherwise what is small. */
  Class<?> subtype(Class<?> sealed, int depth) {
    List<Class<?>> all = List.of(sealed.getPermittedSubclasses());
    long gained = added.stream().filter(choice -> !shown.contains(choice)).count();
    if (depth < 12 && gained < 12 && !unshown(sealed).isEmpty()) {
      return Collections.min(all, Comparator.comparingInt(this::stepsToUnshown));
    }
    return Collections.min(all, Comparator.comparingInt(this::weight));
  }

  int stepsToUnshown(Class<?> type) {
    Set<Type> visited = new HashSet<>();
    List<Type> level = List.of(type);
    for (int steps = 0; !level.isEmpty(); steps++) {
      if (level.stream().flatMap(this::choices).anyMatch(this::isNew)) {
        return steps;
      }
      level = level.stream().<Type>flatMap(this::parts).filter(visited::add).toList();
    }
    return Integer.MAX_VALUE;
  }

  int weight(Class<?> type) {
    Set<Type> visited = new HashSet<>();
    collect(type, visited, new HashSet<>());
    return visited.size();
  }

  /** A constructor may refuse some values, so others are tried. */
  Object record(Class<?> type, int depth) throws Exception {
    RecordComponent[] fields = type.getRecordComponents();
    var constructor =
        type.getDeclaredConstructor(
            Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    Set<Object> before = Set.copyOf(added);
    for (int tries = 0; ; tries++) {
      added.add(type);
      var values = new Object[fields.length];
      for (int i = 0; i < fields.length; i++) {
        boolean nullable = fields[i].getAnnotatedType().getAnnotations().length > 0;
        boolean known = shown.contains(type) || before.contains(type);
        boolean dull = tries == 0 && known && (depth > 12 || unshown(fields[i].getGenericType()).isEmpty());
        boolean leftOut = dull || (tries > 0 && random.nextBoolean());
        values[i] = nullable && leftOut ? null : sample(fields[i].getGenericType(), depth + 1);
      }
      try {
        return constructor.newInstance(values);
      } catch (InvocationTargetException refusal) {
        added.retainAll(before);
        if (tries == MOST_TRIES) {
          throw refusal;
        }
      }
    }
  }

  Object collection(ParameterizedType type, int depth) throws Exception {
    Class<?> raw = (Class<?>) type.getRawType();
    Object first = sample(type.getActualTypeArguments()[0], depth + 1);
    if (Map.class.isAssignableFrom(raw)) {
      Map<Object, Object> map =
          SortedMap.class.isAssignableFrom(raw) ? new TreeMap<>() : new LinkedHashMap<>();
      map.put(first, sample(type.getActualTypeArguments()[1], depth + 1));
      return map;
    }
    if (Set.class.isAssignableFrom(raw)) {
      Set<Object> set = SortedSet.class.isAssignableFrom(raw) ? new TreeSet<>() : new LinkedHashSet<>();
      set.add(first);
      return set;
    }
    return List.of(first);
  }

  Object scalar(Class<?> type) {
    int number = 1 + random.nextInt(200);
    return switch (type.getSimpleName().toLowerCase(Locale.ROOT)) {
      case "boolean" -> random.nextBoolean();
      case "int", "integer" -> number;
      case "long" -> number * 1_000_003L;
      case "double" -> number / 8.0;
      case "string" -> "é" + number;
      case "bytes" -> Bytes.wrap(new byte[] {0, (byte) number});
      case "uuid" -> new UUID(number, -number);
      case "duration" -> Duration.ofMillis(number * 1_001L);
      case "instant" -> Instant.ofEpochMilli(number * 1_000_000_007L);
      default -> throw new IllegalArgumentException("no sample of " + type);
    };
  }

  boolean isNew(Object choice) {
    return !shown.contains(choice) && !added.contains(choice);
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A record is an object that starts with its name, and a map is a list of keys and values. */
  JsonNode describe(Object value) throws Exception {
    if (value instanceof Record) {
      var node = JSON.createObjectNode().put("", value.getClass().getSimpleName());
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        var field = value.getClass().getDeclaredField(component.getName());
        field.setAccessible(true);
        node.set(component.getName(), describe(field.get(value)));
      }
      return node;
    }
    if (value instanceof Map<?, ?> map) {
      return describe(Stream.concat(map.keySet().stream(), map.values().stream()).toList());
    }
    if (value instanceof Collection<?> items) {
      var node = JSON.createArrayNode();
      for (Object item : items) {
        node.add(describe(item));
      }
      return node;
    }
    return JSON.valueToTree(
        switch (value) {
          case null -> null;
          case Enum<?> constant -> constant.name();
          case Bytes bytes -> HexFormat.of().formatHex(bytes.array());
          default -> value.toString();
        });
  }
}
