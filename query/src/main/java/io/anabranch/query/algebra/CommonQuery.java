package io.anabranch.query.algebra;

import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowLists;

/** A query of WITH. It runs once, however often it is named, so each mention has the same rows. */
public final class CommonQuery {
  private final String name;
  private final Node query;
  private final boolean materialized;
  private int mentions;

  public CommonQuery(String name, Node query, boolean materialized) {
    this.name = name;
    this.query = query;
    this.materialized = materialized;
  }

  public String name() {
    return name;
  }

  public Node query() {
    return query;
  }

  public Node mention(ParameterSlots slots) {
    mentions++;
    return new Node.Mention(this, slots.registers(RowLists.types(query.columns())));
  }

  boolean isShared() {
    return mentions > 1;
  }

  /** Returns whether its text allows it to be planned as a part of the query that names it. */
  public boolean mayBeInlined() {
    return mentions == 1 && !materialized;
  }
}
