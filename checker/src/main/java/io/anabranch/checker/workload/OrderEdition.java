package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event.OrderChange;
import io.anabranch.checker.history.Event.OrderSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * One schema of the orders, and the DDL that makes it from the one before. Run again, that DDL
 * fails at its first statement with 42704.
 *
 * @param type of the states: an enum, or text
 * @param misfit a state that the edition before cannot hold
 * @param inPlace whether it rewrites and converts nothing, so that older branches follow it
 */
record OrderEdition(
    String table,
    OrderSchema schema,
    String type,
    Optional<String> misfit,
    boolean inPlace,
    List<String> ddl) {
  private static final String TEXT = "text";

  /** What a merge does to the states. */
  private enum Edit {
    ADD_VALUE,
    RENAME_VALUE,
    NEW_ENUM,
    TO_TEXT
  }

  static OrderEdition first(String table) {
    String type = table + "_state0";
    var schema =
        new OrderSchema(0, 0, List.of("low", OrderChange.RENAMED, "high"), OrderChange.RENAMED);
    return new OrderEdition(
        table,
        schema,
        type,
        Optional.empty(),
        false,
        List.of(
            createType(type, schema.states()),
            "CREATE TABLE %s (id integer PRIMARY KEY, note integer DEFAULT 0, born integer NOT NULL, price bigint NOT NULL DEFAULT 0, state %s NOT NULL DEFAULT '%s', edition integer DEFAULT 0, CONSTRAINT edition0 CHECK (id >= 0))"
                .formatted(table, type, schema.renamed()),
            "CREATE INDEX ON " + table + " (price)",
            "CREATE INDEX ON " + table + " (state)"));
  }

  /** Changes the states, replaces the notes, and one time in three rewrites the prices. */
  OrderEdition next(int number, RandomGenerator random) {
    var sql = new ArrayList<String>();
    sql.add(
        alter(
            "DROP CONSTRAINT edition%d, ADD CONSTRAINT edition%d CHECK (id >= 0), DROP note, DROP edition, ADD note integer DEFAULT -%d, ADD edition integer DEFAULT %d"
                .formatted(schema.edition(), number, number, number)));
    long raise = random.nextInt(3) == 0 ? 1_000_000L * number : 0;
    long surcharge = schema.surcharge() + raise;
    if (raise > 0) {
      sql.add(alter("ALTER price TYPE bigint USING price + " + raise));
      sql.add(alter("ALTER price SET DEFAULT " + surcharge));
    }

    Edit edit = isEnum() ? Edit.values()[random.nextInt(Edit.values().length)] : Edit.NEW_ENUM;
    String added = "added" + number;
    String renamed = edit == Edit.RENAME_VALUE ? OrderChange.RENAMED + number : schema.renamed();
    var states = new ArrayList<>(schema.states());
    String newType = type;
    switch (edit) {
      case ADD_VALUE -> {
        int place = random.nextInt(states.size());
        sql.add(
            "ALTER TYPE %s ADD VALUE '%s' BEFORE '%s'".formatted(type, added, states.get(place)));
        states.add(place, added);
      }
      case RENAME_VALUE -> {
        sql.add(
            "ALTER TYPE %s RENAME VALUE '%s' TO '%s'".formatted(type, schema.renamed(), renamed));
        Collections.replaceAll(states, schema.renamed(), renamed);
      }
      case NEW_ENUM -> {
        states = new ArrayList<>(List.of("low", "high", renamed, added));
        Collections.shuffle(states, random);
        newType = table + "_state" + number;
        sql.add(createType(newType, states));
        sql.addAll(convertTo(newType));
      }
      case TO_TEXT -> {
        Collections.sort(states);
        newType = TEXT;
        sql.addAll(convertTo(newType));
      }
    }
    return new OrderEdition(
        table,
        new OrderSchema(number, surcharge, states, renamed),
        newType,
        Optional.of(added).filter(_ -> isEnum() && edit != Edit.RENAME_VALUE),
        raise == 0 && newType.equals(type),
        sql);
  }

  private boolean isEnum() {
    return !type.equals(TEXT);
  }

  private List<String> convertTo(String newType) {
    var sql = new ArrayList<String>();
    sql.add(alter("ALTER state DROP DEFAULT"));
    sql.add(alter("ALTER state TYPE %s USING state::text::%s".formatted(newType, newType)));
    sql.add(alter("ALTER state SET DEFAULT '" + schema.renamed() + "'"));
    if (isEnum()) {
      sql.add("DROP TYPE " + type);
    }
    return sql;
  }

  private String alter(String edits) {
    return "ALTER TABLE " + table + " " + edits;
  }

  private static String createType(String name, List<String> states) {
    return states.stream()
        .collect(Collectors.joining("', '", "CREATE TYPE " + name + " AS ENUM ('", "')"));
  }
}
