package io.anabranch.gateway.frontend;

import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.model.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One session's hold on a statement, with the types that its client was told and will go on
 * expecting, whatever the schema becomes.
 */
final class PreparedStatement {
  /** Null if the text held no statement. */
  final @Nullable SharedStatement shared;

  /** The types in which the client encodes binary parameters. */
  List<Type> parameterTypes;

  private boolean parametersDescribed;
  private @Nullable List<ResultColumn> described;

  PreparedStatement(@Nullable SharedStatement shared, List<Type> parameterTypes) {
    this.shared = shared;
    this.parameterTypes = parameterTypes;
  }

  /** Returns the columns that the client expects, which are these if it has been told of none. */
  List<ResultColumn> expected(List<ResultColumn> planned) {
    return described == null ? planned : described;
  }

  List<Type> describeParameters(List<Type> planned) {
    if (!parametersDescribed) {
      parameterTypes = planned;
    }
    parametersDescribed = true;
    return parameterTypes;
  }

  List<ResultColumn> describe(List<ResultColumn> planned) {
    described = expected(planned);
    return described;
  }
}
