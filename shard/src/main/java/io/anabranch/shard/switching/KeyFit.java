package io.anabranch.shard.switching;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.ChildPath;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.role.TableReader;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether commits keep the foreign keys that a switch will bring. Those keys take no locks
 * yet, so it lists what each commit wants and vacates until that is applied. In doubt a commit does
 * not fit, and the attempt gives way.
 */
final class KeyFit {
  /** What one commit may read on the loop, in search of children. */
  private static final int MOST_ROWS_READ = 4096;

  private record Claim(Link link, Bytes value, boolean vacates) {
    Claim opposite() {
      return new Claim(link, value, !vacates);
    }
  }

  private final ShardTerm term;
  private final DatabaseId database;
  private final NewKeys keys;
  private final Multiset<Claim> unapplied = HashMultiset.create();

  KeyFit(ShardTerm term, DatabaseId database, SwitchPlan plan) {
    this.term = term;
    this.database = database;
    this.keys = NewKeys.of(term, database, plan);
  }

  boolean concerns(TableId table) {
    return keys.concern(table);
  }

  /**
   * Returns whether the changes fit, which needs complete shadows, and if so lists their claims.
   */
  boolean fits(ShardTransaction transaction, List<RowChange> changes) {
    List<RowChange> rows = rowsOf(transaction, changes);
    Set<Claim> claims = claims(rows);
    if (claims.stream().map(Claim::opposite).anyMatch(unapplied::contains)
        || broken(claims, rows, true).isPresent()) {
      return false;
    }
    list(transaction, claims);
    return true;
  }

  /** Lists the claims of changes that an earlier leader found to fit. */
  void reclaim(ShardTransaction transaction, List<RowChange> changes) {
    list(transaction, claims(rowsOf(transaction, changes)));
  }

  /** Fails if changes are sure to break a key. */
  void require(List<RowChange> changes) {
    List<RowChange> rows = keys.translate(changes);
    broken(claims(rows), rows, false)
        .ifPresent(claim -> {
          throw claim.vacates()
              ? claim.link().stillReferenced(claim.value())
              : claim.link().noParent(claim.value());
        });
  }

  private void list(ShardTransaction transaction, Set<Claim> claims) {
    if (unapplied.addAll(claims)) {
      transaction.ended().thenRun(() -> claims.forEach(unapplied::remove));
    }
  }

  /** A transaction that holds the DDL also brings the first rows of its new tables. */
  private List<RowChange> rowsOf(ShardTransaction transaction, List<RowChange> changes) {
    List<RowChange> rows = keys.translate(changes);
    Prepared record = term.state().prepared().get(transaction.id());
    if (record != null && record.rider() != null) {
      record.rider().firstRows().stream().filter(row -> concerns(row.table())).forEach(rows::add);
    }
    return rows;
  }

  /** Returns the values that a commit wants, and those that it leaves without a parent. */
  private Set<Claim> claims(List<RowChange> rows) {
    Set<Claim> claims = new LinkedHashSet<>();
    for (Link link : keys.links()) {
      Set<Bytes> offered = offered(link, rows);
      for (RowChange row : rows) {
        Bytes wanted = link.newlyWanted(row);
        if (wanted != null) {
          claims.add(new Claim(link, wanted, false));
        }
        Bytes vacated = link.vacated(row);
        if (vacated != null && !offered.contains(vacated)) {
          claims.add(new Claim(link, vacated, true));
        }
      }
    }
    return claims;
  }

  private Optional<Claim> broken(Set<Claim> claims, List<RowChange> rows, boolean inDoubt) {
    for (Link link : keys.links()) {
      Set<Bytes> offered = offered(link, rows);
      Set<Bytes> written = of(link.child(), rows).map(RowChange::key).collect(Collectors.toSet());
      Set<Bytes> wanted =
          of(link.child(), rows)
              .map(row -> link.wantedBy(row.after()))
              .filter(Objects::nonNull)
              .collect(Collectors.toSet());
      // On an exact path it reads only the children that it has written, or fails.
      ChildPath path = keys.path(link);
      int mostRows =
          path.exact() ? written.size() + 1 : MOST_ROWS_READ / Math.max(1, claims.size());
      Predicate<Bytes> keepsChildren =
          value ->
              wanted.contains(value)
                  || link.children(read(link.child()), path, value, mostRows)
                      .map(children -> !written.containsAll(children))
                      .orElse(inDoubt);
      for (Claim claim : claims) {
        if (claim.link().equals(link)
            && (claim.vacates()
                ? keepsChildren.test(claim.value())
                : !offered.contains(claim.value())
                    && !keys.willHaveParent(link, read(link.parent()), claim.value()))) {
          return Optional.of(claim);
        }
      }
    }
    return Optional.empty();
  }

  private static Set<Bytes> offered(Link link, List<RowChange> rows) {
    return of(link.parent(), rows)
        .map(row -> link.offeredBy(row.after()))
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  private static Stream<RowChange> of(TableId table, List<RowChange> rows) {
    return rows.stream().filter(row -> row.table().equals(table));
  }

  private TableReader read(TableId table) {
    return keys.read(term.database(database), table, term.shard().store());
  }
}
