package io.anabranch.gateway.introspect;

import static io.anabranch.model.type.Type.BIGINT;
import static io.anabranch.model.type.Type.BOOLEAN;
import static io.anabranch.model.type.Type.DOUBLE;
import static io.anabranch.model.type.Type.INTEGER;
import static io.anabranch.model.type.Type.TEXT;

import com.google.common.math.DoubleMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.session.Setting;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Identifiers;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.RelationName;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions of the session and of the system catalogs. */
public final class SystemFunctions {
  private static final Map<String, SystemFunction> FUNCTIONS = new HashMap<>();

  /** Functions that PostgreSQL has, for which "does not exist" would suggest a typing mistake. */
  private static final Pattern UNSUPPORTED =
      Pattern.compile(
          String.join(
              "|",
              "pg_.*_size",
              "has_.*_privilege",
              "(stddev|var|covar)_(pop|samp)|stddev|variance|corr|regr_.*|bit_(and|or|xor)",
              "array_(fill|to_json)",
              "json_(object|strip_nulls)|jsonb?_(to|populate)_record(set)?|row_to_json",
              "network|broadcast|netmask|hostmask|set_masklen|inet_(merge|same_family)",
              ".*to_ts(vector|query)|ts_.*"));

  private static final Pattern WITH_EFFECT =
      Pattern.compile(
          "pg_(try_)?advisory_.*|pg_(cancel|terminate)_backend|(set|next|curr|last)val|set_config|pg_sleep|anabranch_key_mark");

  static {
    defineSessionFunctions();
    defineLockFunctions();
    defineCounterFunctions();
    defineCatalogFunctions();
  }

  private SystemFunctions() {}

  public static Optional<SystemFunction> find(String name) {
    if (!FUNCTIONS.containsKey(name) && UNSUPPORTED.matcher(name).matches()) {
      throw SqlException.unsupported("function " + name);
    }
    return Optional.ofNullable(FUNCTIONS.get(name));
  }

  public static Set<String> names() {
    return Set.copyOf(FUNCTIONS.keySet());
  }

  /** Returns whether a call changes something, so that it must be made as often as is written. */
  public static boolean hasEffect(String name) {
    return WITH_EFFECT.matcher(name).matches();
  }

  private static void defineSessionFunctions() {
    define(
        "version",
        TEXT,
        List.of(),
        0,
        call -> "PostgreSQL " + call.session().settings().get(Setting.SERVER_VERSION) + ", 64-bit");
    define(
        "current_user session_user current_role user",
        TEXT,
        List.of(),
        0,
        call -> call.session().user());
    define(
        "current_database current_catalog",
        TEXT,
        List.of(),
        0,
        call -> call.session().databaseName());
    define("current_schema", TEXT, List.of(), 0, _ -> "public");
    define(
        "current_schemas",
        Type.NAME.array(),
        List.of(BOOLEAN),
        1,
        call ->
            ArrayValue.of(
                List.of("pg_catalog", "public")
                    .subList(
                        call.arguments().contains(true) ? 0 : 1,
                        call.session().settings().hasEmptySearchPath() ? 1 : 2)));
    define(
        "pg_export_snapshot",
        TEXT,
        List.of(),
        0,
        _ -> {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "sharing a snapshot between sessions is not supported",
              null,
              "Run pg_dump without --jobs.");
        });
    define(
        "anabranch_schema_version",
        Type.BIGINT,
        List.of(),
        0,
        call -> call.session().schema().version());
    define(
        "anabranch_key_mark",
        BIGINT,
        List.of(BIGINT, INTEGER, BOOLEAN),
        3,
        call -> {
          var table = new TableId(call.number(0));
          if (!call.session().databaseId().equals(DatabaseId.PRODUCTION)
              || call.session().schema().findTable(table).isEmpty()) {
            throw new SqlException(
                SqlState.UNDEFINED_TABLE, table.value() + " is no table of production");
          }
          return call.session()
              .database()
              .keyMark(
                  (int) call.number(1),
                  new ShardRequests.ReadKeyMark(table, call.arguments().contains(true)));
        });
    define("pg_backend_pid", INTEGER, List.of(), 0, call -> (long) call.session().id());
    define(
        "pg_cancel_backend",
        BOOLEAN,
        List.of(INTEGER),
        1,
        call ->
            SessionSurvey.of(call.execution()).stop((int) call.number(0), /* terminates= */ false));
    define(
        "pg_terminate_backend",
        BOOLEAN,
        List.of(INTEGER),
        1,
        call ->
            SessionSurvey.of(call.execution()).stop((int) call.number(0), /* terminates= */ true));
    define(
        "pg_blocking_pids",
        INTEGER.array(),
        List.of(INTEGER),
        1,
        call -> ArrayValue.of(SessionSurvey.of(call.execution()).blockersOf((int) call.number(0))));
    define("pg_is_in_recovery", BOOLEAN, List.of(), 0, _ -> false);
    define(
        "current_setting",
        TEXT,
        List.of(TEXT, BOOLEAN),
        1,
        call ->
            call.arguments().contains(true) && Setting.find(call.text(0)).isEmpty()
                ? null
                : call.session().settings().get(Setting.named(call.text(0))));
    define(
        "set_config",
        TEXT,
        List.of(TEXT, TEXT, BOOLEAN),
        3,
        call -> {
          call.session()
              .work()
              .set(Setting.named(call.text(0)), call.text(1), call.arguments().contains(true));
          return call.session().settings().get(Setting.named(call.text(0)));
        });
    define(
        "pg_sleep",
        Type.VOID,
        List.of(DOUBLE),
        1,
        call -> {
          call.session()
              .cancellation()
              .sleep(
                  Duration.ofMillis(
                      Math.clamp(
                          Math.round(1000 * (Double) call.arguments().getFirst()),
                          0,
                          Integer.MAX_VALUE)));
          return "";
        });
  }

  private static void defineLockFunctions() {
    List<Type> key = List.of(BIGINT, BIGINT);
    define(
        "pg_try_advisory_xact_lock",
        BOOLEAN,
        key,
        1,
        call -> call.session().advisoryLocks().lockForTransaction(call.arguments(), false));
    define(
        "pg_advisory_xact_lock",
        Type.VOID,
        key,
        1,
        call ->
            call.session().advisoryLocks().lockForTransaction(call.arguments(), true) ? "" : null);
    define(
        "pg_try_advisory_lock",
        BOOLEAN,
        key,
        1,
        call -> call.session().advisoryLocks().lockForSession(call.arguments(), false));
    define(
        "pg_advisory_lock",
        Type.VOID,
        key,
        1,
        call -> call.session().advisoryLocks().lockForSession(call.arguments(), true) ? "" : null);
    define(
        "pg_advisory_unlock",
        BOOLEAN,
        key,
        1,
        call -> call.session().advisoryLocks().unlock(call.arguments()));
    define(
        "pg_advisory_unlock_all",
        Type.VOID,
        List.of(),
        0,
        call -> {
          call.session().advisoryLocks().unlockAll();
          return "";
        });
  }

  private static void defineCounterFunctions() {
    define(
        "pg_get_serial_sequence",
        TEXT,
        List.of(TEXT, TEXT),
        2,
        call -> {
          if (!(relation(call).orElseThrow(() -> missingRelation(call))
              instanceof Rel.OfTable found)) {
            return null;
          }
          Table table = found.table();
          String name =
              SequenceFunctions.ownedBy(table.column(call.text(1)), call.catalog().schema())
                  .orElse(null);
          return name == null ? null : SqlPrinter.qualified(table, name);
        });
    define("setval", BIGINT, List.of(Type.UNKNOWN, BIGINT, BOOLEAN), 2, SequenceFunctions::set);
    define("nextval", BIGINT, List.of(Type.UNKNOWN), 1, SequenceFunctions::next);
    define("currval", BIGINT, List.of(Type.UNKNOWN), 1, SequenceFunctions::current);
    define("lastval", BIGINT, List.of(), 0, SequenceFunctions::last);
  }

  private static void defineCatalogFunctions() {
    define("pg_get_userbyid", TEXT, List.of(BIGINT), 1, call -> call.session().user());
    // Rights go by a user's role, and no object lists any.
    define("acldefault", TEXT.array(), List.of(TEXT, BIGINT), 2, _ -> ArrayValue.of(List.of()));
    define("pg_sequence_last_value", BIGINT, List.of(BIGINT), 1, SequenceRows::lastValue);
    define("pg_encoding_to_char", TEXT, List.of(BIGINT), 1, _ -> "UTF8");
    define(
        "pg_type_is_visible pg_function_is_visible pg_collation_is_visible",
        BOOLEAN,
        List.of(BIGINT),
        1,
        _ -> true);
    define(
        "pg_table_is_visible",
        BOOLEAN,
        List.of(BIGINT),
        1,
        call -> call.catalog().relation(call.number(0)).map(Rel::namespace).isEmpty());
    define("pg_is_other_temp_schema", BOOLEAN, List.of(BIGINT), 1, _ -> false);
    defineSize("pg_table_size pg_relation_size", Sizes::withoutIndexes);
    defineSize("pg_indexes_size", Sizes::ofIndexes);
    defineSize("pg_total_relation_size", Sizes::withIndexes);
    define("pg_database_size", BIGINT, List.of(Type.UNKNOWN), 1, SystemFunctions::databaseSize);
    define("pg_size_pretty", TEXT, List.of(BIGINT), 1, call -> prettySize(call.number(0)));
    define("pg_relation_is_publishable", BOOLEAN, List.of(BIGINT), 1, _ -> false);
    define("obj_description", TEXT, List.of(BIGINT, TEXT), 1, Descriptions::ofObject);
    define("col_description", TEXT, List.of(BIGINT, BIGINT), 2, Descriptions::ofColumn);
    define("shobj_description", TEXT, List.of(BIGINT, TEXT), 1, _ -> null);
    define("pg_get_function_result pg_get_function_arguments", TEXT, List.of(BIGINT), 1, _ -> null);
    define("pg_get_statisticsobjdef_columns", TEXT, List.of(BIGINT, BIGINT), 1, _ -> null);
    // The catalogs hold expressions as SQL already.
    define("pg_get_expr", TEXT, List.of(TEXT, BIGINT, BOOLEAN), 2, call -> call.text(0));
    define(
        "pg_get_constraintdef",
        TEXT,
        List.of(BIGINT, BOOLEAN),
        1,
        call ->
            call.catalog()
                .constraint(call.number(0))
                .map(constraint -> constraint.printed(call.arguments().contains(true)))
                .orElse(null));
    define(
        "pg_get_viewdef",
        TEXT,
        List.of(Type.UNKNOWN, BOOLEAN),
        1,
        call -> ViewCatalogs.definition(call, relationOid(call)));
    // There are no triggers.
    define(
        "pg_get_ruledef",
        TEXT,
        List.of(BIGINT, BOOLEAN),
        1,
        _ -> {
          throw SqlException.unsupported("printing a view's rule");
        });
    define("pg_get_triggerdef", TEXT, List.of(BIGINT, BOOLEAN), 1, _ -> null);
    define(
        "pg_get_indexdef",
        TEXT,
        List.of(BIGINT, BIGINT, BOOLEAN),
        1,
        call ->
            call.catalog()
                .relation(call.number(0))
                .map(relation -> relation instanceof Rel.OfIndex index ? index.key() : null)
                .map(key -> indexDefinition(key, (Long) call.optional(1).orElse(0L)))
                .orElse(null));
    define("format_type regtypeout", TEXT, List.of(BIGINT, BIGINT), 1, TypeCatalog::format);
    define("regtypein", BIGINT, List.of(TEXT), 1, TypeCatalog::oid);
    define("to_regtype", BIGINT, List.of(TEXT), 1, SystemFunctions::typeOidIfAny);
    define(
        "regnamespaceout",
        TEXT,
        List.of(BIGINT),
        1,
        call ->
            call.catalog().namespaces().stream()
                .filter(name -> Oids.ofNamespace(name) == call.number(0))
                .findFirst()
                .orElse(null));
    define(
        "regnamespacein",
        BIGINT,
        List.of(TEXT),
        1,
        call ->
            call.catalog().namespaces().stream()
                .filter(call.text(0)::equals)
                .map(Oids::ofNamespace)
                .findFirst()
                .orElseThrow(() ->
                    new SqlException(
                        SqlState.INVALID_SCHEMA_NAME,
                        "schema \"" + call.text(0) + "\" does not exist")));
    define(
        "regclassout",
        TEXT,
        List.of(BIGINT),
        1,
        call ->
            call.catalog()
                .relation(call.number(0))
                .map(Rel::printedName)
                .orElse(String.valueOf(call.number(0))));
    define("regclassin", BIGINT, List.of(TEXT), 1, SystemFunctions::relationOid);
    define(
        "to_regclass",
        TEXT,
        List.of(TEXT),
        1,
        call -> {
          String catalog = call.text(0).replace("pg_catalog.", "");
          if (Oids.CATALOGS.containsKey(catalog)) {
            return catalog;
          }
          RelationName name = Parser.parseRelation(call.text(0), call.session().databaseName());
          if (SystemTables.find(name).isPresent()) {
            return "information_schema".equals(name.schema()) ? name.toString() : name.name();
          }
          return relation(call).map(Rel::printedName).orElse(null);
        });
    define(
        "quote_ident",
        TEXT,
        List.of(TEXT),
        1,
        call -> Identifiers.quote(call.text(0), call.execution()::makeRoomForRow));
  }

  private static void defineSize(String names, BiFunction<Sizes, Rel, @Nullable Long> size) {
    define(
        names,
        BIGINT,
        List.of(Type.UNKNOWN),
        1,
        call ->
            call.catalog()
                .relation(relationOid(call))
                .map(relation -> size.apply(Sizes.of(call.execution()), relation))
                .orElse(null));
  }

  /** Only the session's own database is measured. */
  private static @Nullable Object databaseSize(SystemFunction.Call call) {
    String own = call.session().databaseName();
    return call.text(0).equals(call.isOid(0) ? String.valueOf(Oids.ofDatabase(own)) : own)
        ? Sizes.of(call.execution()).ofAll()
        : null;
  }

  private static String prettySize(long bytes) {
    List<String> units = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    double size = (double) bytes;
    int unit = 0;
    for (; unit < units.size() - 1 && Math.round(Math.abs(size)) >= 10 * 1024; unit++) {
      size /= 1024;
    }
    return DoubleMath.roundToLong(size, RoundingMode.HALF_UP) + " " + units.get(unit);
  }

  private static @Nullable String indexDefinition(Catalog.Key key, long part) {
    return part == 0
        ? SqlPrinter.createIndex(key.table(), key.index())
        : part > 0 && part <= key.attributes().size() ? key.part((int) part - 1) : null;
  }

  private static @Nullable Object typeOidIfAny(SystemFunction.Call call) {
    try {
      return TypeCatalog.oid(call);
    } catch (SqlException _) {
      return null;
    }
  }

  private static long relationOid(SystemFunction.Call call) {
    String name = call.text(0);
    if (call.isOid(0)) {
      return Long.parseLong(name);
    }
    Long ofCatalog = Oids.CATALOGS.get(name.replace("pg_catalog.", ""));
    if (ofCatalog != null) {
      return ofCatalog;
    }
    return relation(call).orElseThrow(() -> missingRelation(call)).oid();
  }

  /** Reads the first argument as a name, which may be quoted and qualified. */
  private static Optional<Rel> relation(SystemFunction.Call call) {
    RelationName name = Parser.parseRelation(call.text(0), call.session().databaseName());
    return call.catalog().relations().stream()
        .filter(relation -> relation.isNamed(name))
        .findFirst();
  }

  static SqlException missingRelation(SystemFunction.Call call) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE, "relation \"" + call.text(0) + "\" does not exist");
  }

  /** Defines a function under each of the names, which have spaces between. */
  private static void define(
      String names, Type result, List<Type> parameters, int required, SystemFunction.Body body) {
    for (String name : names.split(" ")) {
      FUNCTIONS.put(name, new SystemFunction(result, parameters, required, body));
    }
  }
}
