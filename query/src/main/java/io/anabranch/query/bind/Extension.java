package io.anabranch.query.bind;

import io.anabranch.model.expr.Expr;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.ParameterSlots;
import java.util.ArrayList;
import java.util.List;

/** Adds computed columns to a node, for an operation that takes only variables. */
final class Extension {
  private final Node input;
  private final ParameterSlots slots;
  private final List<Definition> outputs;

  Extension(Node input, ParameterSlots slots) {
    this.input = input;
    this.slots = slots;
    this.outputs = new ArrayList<>(Definition.zip(input.columns(), input.columns()));
  }

  Expr.Parameter variableFor(Expr value) {
    int known = Definition.values(outputs).indexOf(value);
    if (known >= 0) {
      return outputs.get(known).variable();
    }
    outputs.add(new Definition(slots.register(value.type()), value));
    return outputs.getLast().variable();
  }

  Node node() {
    return new Node.Project(input, List.copyOf(outputs));
  }
}
