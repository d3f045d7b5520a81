package io.anabranch.branching.written;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.MigrationTables;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.HiddenKeys;
import io.anabranch.branching.branch.Overlay;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import io.anabranch.protocol.OwnWriteRequests.OwnKeys;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads which migrations a branch has listed and removed, from its own writes alone. */
public final class OwnHistories {
  /** Of one table on one shard. Each merge keeps what is found. */
  private static final int MOST_KEYS = 2_000;

  private OwnHistories() {}

  /** Reports on those of the tables that the branch has written. */
  public static Map<String, OwnHistory> read(Branch branch, Set<String> tables, StoreReader store) {
    return branch.schema().tables().stream()
        .filter(table ->
            tables.contains(table.name()) && branch.overlay().entries(table.id(), store) > 0)
        .collect(Collectors.toMap(Table::name, table -> read(branch.overlay(), table, store)));
  }

  public static OwnKeys keys(Branch branch, Set<String> tables, StoreReader store) {
    Map<String, List<Map<String, String>>> byTable = new HashMap<>();
    for (Table table : branch.schema().tables()) {
      if (!tables.contains(table.name()) || !table.hasPrimaryKey()) {
        continue;
      }
      List<Map<String, String>> found = new ArrayList<>();
      try (RowCursor keys = HiddenKeys.scan(branch.overlay(), table, store)) {
        while (found.size() <= MOST_KEYS && keys.next()) {
          found.add(
              Misfit.keyOf(table, keys.key()).stream()
                  .collect(Collectors.toMap(Misfit.KeyPart::column, Misfit.KeyPart::text)));
        }
      }
      if (found.size() <= MOST_KEYS) {
        byTable.put(table.name(), found);
      }
    }
    return new OwnKeys(byTable);
  }

  private static OwnHistory read(Overlay overlay, Table table, StoreReader store) {
    TreeReader rows = store.tree(overlay.rows().placement(table.id()).rows(), null);
    var codec = new RowCodec(table.layout());
    boolean keyed = isKeyedByName(table);
    List<Column> names = namingColumns(table);
    Set<Long> listed = new HashSet<>();
    Set<Long> removed = new HashSet<>();
    Set<Long> replaced = new HashSet<>();
    boolean versioned =
        keyed && table.column(table.primaryKey().columns().getFirst()).name().equals("version");
    try (RowCursor keys = HiddenKeys.scan(overlay, table, store)) {
      for (int read = 0; read < MOST_KEYS && keys.next(); read++) {
        Bytes row = rows.get(keys.key());
        Hasher name = Hashing.sha256().newHasher();
        if (keyed || row == null) {
          name.putBytes(keys.key().array());
        }
        // A version that the branch ran keeps its hash once the next has replaced it.
        if (row == null && keyed && names.isEmpty() && HiddenKeys.isInsert(keys.value())) {
          name.putUnencodedChars(Arrays.deepToString(new Object[0]));
        } else if (row != null) {
          Object[] values =
              names.stream()
                  .map(column -> codec.get(row, RowCodec.fieldOf(codec.layout(), column.id())))
                  .toArray();
          name.putUnencodedChars(Arrays.deepToString(values));
        }
        (row == null ? removed : listed).add(name.hash().asLong());
        if (versioned
            && !HiddenKeys.isInsert(keys.value())
            && codec.decodeKey(keys.key()).getFirst() instanceof Long version) {
          replaced.add(version);
        }
      }
    }
    return new OwnHistory(listed, removed, replaced);
  }

  private static boolean isKeyedByName(Table table) {
    return table.hasPrimaryKey()
        && !HiddenKeys.hasSerialKey(table)
        && !table.name().equals(MigrationTables.FLYWAY)
        && !MigrationTables.hasRandomKey(table.name());
  }

  /** Returns the columns outside the key that tell one migration from another. */
  private static List<Column> namingColumns(Table table) {
    List<Column> columns = table.visibleColumns();
    boolean usual = columns.stream().map(Column::name).anyMatch(MigrationTables::namesMigration);
    return columns.stream()
        .filter(column -> !table.primaryKey().columns().contains(column.id()))
        .filter(column ->
            usual
                ? MigrationTables.namesMigration(column.name())
                : !column.isCounted() && (column.type().isText() || column.type().isInteger()))
        .toList();
  }
}
