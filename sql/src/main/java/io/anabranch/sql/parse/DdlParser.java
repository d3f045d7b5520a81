package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.PlacementMark;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.TableAction;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Reads CREATE, ALTER and DROP, each after its first word. */
final class DdlParser {
  /** The operator classes that sort text by its bytes, as every index here does. */
  private static final Set<String> BYTE_ORDER_CLASSES =
      Names.words(
          "text_ops varchar_ops bpchar_ops text_pattern_ops varchar_pattern_ops bpchar_pattern_ops");

  private final Tokens in;
  private final TermParser terms;

  DdlParser(Tokens in) {
    this.in = in;
    this.terms = new TermParser(in);
  }

  Ddl create() {
    if (in.accept("sequence")) {
      return new SequenceParser(in).create();
    }
    if (in.accept("domain")) {
      return new DomainParser(in).create();
    }
    if (in.accept("view")) {
      return new ViewParser(in).create(false);
    }
    if (in.accept("or", "replace", "view")) {
      return new ViewParser(in).create(true);
    }
    if (in.accept("table")) {
      return PlacementMark.readFrom(createTable());
    }
    if (in.accept("type")) {
      return new EnumParser(in).create();
    }
    if (in.accept("schema")) {
      return createSchema();
    }
    boolean unique = in.accept("unique");
    if (in.accept("index")) {
      return createIndex(unique);
    }
    in.require(!unique);
    throw unsupportedObject("CREATE");
  }

  Ddl drop() {
    if (in.accept("sequence")) {
      return new SequenceParser(in).drop();
    }
    if (in.accept("domain")) {
      return new DomainParser(in).drop();
    }
    if (in.accept("view")) {
      return new ViewParser(in).drop();
    }
    if (in.accept("schema")) {
      boolean ifExists = ifExists();
      return new Ddl.DropSchema(in.list(in::name), ifExists, in.cascade());
    }
    if (in.accept("type")) {
      return new EnumParser(in).drop();
    }
    if (in.accept("table")) {
      boolean ifExists = ifExists();
      return new Ddl.DropTable(in.list(in::relation), ifExists, in.cascade());
    }
    if (in.accept("index")) {
      boolean concurrently = in.accept("concurrently");
      boolean ifExists = ifExists();
      return new Ddl.DropIndex(in.list(in::relation), ifExists, concurrently, in.cascade());
    }
    throw unsupportedObject("DROP");
  }

  Ddl alter() {
    if (in.accept("view")) {
      boolean ifExists = ifExists();
      return new Ddl.AlterView(in.relation(), ifExists, actions());
    }
    if (in.accept("sequence")) {
      return new SequenceParser(in).alter();
    }
    if (in.accept("domain")) {
      return new DomainParser(in).alter();
    }
    if (in.accept("type")) {
      return new EnumParser(in).alter();
    }
    if (in.accept("index")) {
      boolean ifExists = ifExists();
      RelationName name = in.relation();
      if (!in.accept("rename", "to")) {
        throw unsupportedObject("ALTER INDEX ...");
      }
      return new Ddl.RenameIndex(name, ifExists, in.name());
    }
    if (!in.accept("table")) {
      throw unsupportedObject("ALTER");
    }
    boolean ifExists = ifExists();
    in.accept("only");
    RelationName name = in.relation();
    return new Ddl.AlterTable(name, ifExists, actions());
  }

  private List<TableAction> actions() {
    return in.accept("rename") ? List.of(rename()) : in.list(this::action);
  }

  private Ddl createSchema() {
    boolean ifNotExists = ifNotExists();
    in.refuse("AUTHORIZATION");
    String name = in.name();
    in.refuse("AUTHORIZATION");
    if (in.atAny("create", "grant")) {
      throw SqlException.unsupported("a statement inside CREATE SCHEMA");
    }
    return new Ddl.CreateSchema(name, ifNotExists);
  }

  private Ddl.CreateTable createTable() {
    boolean ifNotExists = ifNotExists();
    RelationName name = in.relation();
    if (in.atAny("as", "of", "partition")) {
      throw unsupportedObject("CREATE TABLE ...");
    }
    List<Ddl.ColumnDefinition> columns = new ArrayList<>();
    List<Ddl.Constraint> constraints = new ArrayList<>();
    in.expect("(");
    while (!in.accept(")")) {
      in.require((columns.isEmpty() && constraints.isEmpty()) || in.accept(","));
      in.refuse("LIKE");
      ColumnParser element = new ColumnParser(in, constraints);
      if (element.atTableConstraint()) {
        constraints.add(element.tableConstraint());
      } else {
        columns.add(element.column());
      }
    }
    Map<String, String> options = StorageParameters.read(in, Set.of("shard_key", "placement"));
    String placement = options.get("placement");
    in.refuse("INHERITS", "PARTITION BY", "USING", "WITHOUT OIDS", "ON COMMIT", "TABLESPACE");
    return new Ddl.CreateTable(
        name,
        ifNotExists,
        List.copyOf(columns),
        List.copyOf(constraints),
        options.get("shard_key"),
        placement == null ? null : TablePlacement.named(placement));
  }

  private Ddl createIndex(boolean unique) {
    boolean concurrently = in.accept("concurrently");
    boolean ifNotExists = ifNotExists();
    String name = ifNotExists || !in.at("on") ? in.name() : null;
    in.expect("on");
    in.accept("only");
    RelationName table = in.relation();
    String method = in.accept("using") ? in.label() : "btree";
    if (!method.equals("btree")) {
      throw SqlException.unsupported("the index method " + method);
    }
    List<Query.SortKey> parts = in.parenthesizedList(this::indexPart);
    List<String> included = ColumnParser.included(in);
    boolean nullsDistinct = ColumnParser.nullsDistinct(in);
    StorageParameters.skip(in);
    in.refuse("TABLESPACE");
    return new Ddl.CreateIndex(
        name,
        ifNotExists,
        unique,
        concurrently,
        table,
        parts,
        included,
        nullsDistinct,
        terms.termAfter("where"));
  }

  private Query.SortKey indexPart() {
    boolean call = in.peek(1).is("(") || in.peek(1).is(".");
    Term value =
        in.at("(") || call
            ? new PrimaryParser(in, terms).primary()
            : new Term.Name(null, in.name());
    TermParser.checkDepth(value);
    ColumnParser.skipByteCollation(in);
    if (in.peek().isName() && !in.at("nulls")) {
      String operators = in.relation().name();
      if (!BYTE_ORDER_CLASSES.contains(operators)) {
        throw SqlException.unsupported("the operator class " + operators);
      }
      value = new Term.Collate(value, "C");
    }
    return new QueryParser(in).sortKey(value);
  }

  private TableAction rename() {
    if (in.accept("to")) {
      return new TableAction.RenameTable(in.name());
    }
    boolean constraint = !in.accept("column") && in.accept("constraint");
    String name = in.name();
    in.expect("to");
    return constraint
        ? new TableAction.RenameConstraint(name, in.name())
        : new TableAction.RenameColumn(name, in.name());
  }

  private TableAction action() {
    if (in.accept("add")) {
      return add();
    }
    if (in.accept("drop")) {
      return dropPart();
    }
    if (in.accept("validate", "constraint")) {
      return new TableAction.ValidateConstraint(in.name());
    }
    if (in.accept("alter")) {
      if (in.accept("constraint")) {
        return new TableAction.AlterConstraint(in.name(), new ReferenceParser(in).timing());
      }
      in.accept("column");
      return alterColumn(in.name());
    }
    in.require(
        in.atAny(
            "owner", "set", "reset", "enable", "disable", "force", "no", "cluster", "inherit", "of",
            "not", "replica", "attach", "detach"));
    throw unsupportedObject("ALTER TABLE ...");
  }

  private TableAction add() {
    List<Ddl.Constraint> constraints = new ArrayList<>();
    ColumnParser element = new ColumnParser(in, constraints);
    if (element.atTableConstraint()) {
      return new TableAction.AddConstraint(element.addedConstraint());
    }
    in.accept("column");
    boolean ifNotExists = ifNotExists();
    return new TableAction.AddColumn(
        element.column(), ifNotExists, List.copyOf(constraints), terms.termAfter("using"));
  }

  private TableAction dropPart() {
    boolean constraint = !in.accept("column") && in.accept("constraint");
    boolean ifExists = ifExists();
    String name = in.name();
    boolean cascade = in.cascade();
    return constraint
        ? new TableAction.DropConstraint(name, ifExists, cascade)
        : new TableAction.DropColumn(name, ifExists, cascade);
  }

  private TableAction alterColumn(String column) {
    if (in.accept("type") || in.accept("set", "data", "type")) {
      TypeName type = new TypeParser(in).type();
      ColumnParser.skipByteCollation(in);
      return new TableAction.SetType(column, type, terms.termAfter("using"));
    }
    if (in.accept("set", "not", "null")) {
      return new TableAction.SetNotNull(column, true);
    }
    if (in.accept("drop", "not", "null")) {
      return new TableAction.SetNotNull(column, false);
    }
    if (in.accept("set", "default")) {
      return new TableAction.SetDefault(column, terms.term());
    }
    if (in.accept("drop", "default")) {
      return new TableAction.SetDefault(column, null);
    }
    if (in.accept("drop", "expression")) {
      return new TableAction.DropExpression(column, ifExists());
    }
    if (in.accept("drop", "identity")) {
      return new TableAction.DropIdentity(column, ifExists());
    }
    if (in.accept("add", "generated")) {
      return new ColumnParser(in, new ArrayList<>()).addedIdentity(column);
    }
    in.refuse("SET GENERATED", "SET STATISTICS", "SET STORAGE", "SET COMPRESSION");
    in.require(in.atAny("set", "reset", "restart"));
    throw unsupportedObject("ALTER COLUMN ...");
  }

  private boolean ifExists() {
    return in.accept("if", "exists");
  }

  private boolean ifNotExists() {
    return in.accept("if", "not", "exists");
  }

  /** Names a construct by the words read so far and the word that tells it apart. */
  private SqlException unsupportedObject(String start) {
    in.accept("or", "replace");
    in.require(in.at(Token.Kind.WORD));
    boolean twoWords =
        in.atAny("materialized", "temp", "temporary", "unlogged", "foreign", "owner");
    String words = twoWords ? in.label() + " " + in.label() : in.label();
    return SqlException.unsupported(start + " " + words.toUpperCase(Locale.ROOT));
  }
}
