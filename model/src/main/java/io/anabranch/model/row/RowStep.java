package io.anabranch.model.row;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import io.anabranch.model.expr.Frame;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.concurrent.ConcurrentMap;

/** Appends a part of what is made of a row: fields of a new row, or parts of an index's entry. */
public interface RowStep {
  /** Reads the frame's row. What the earlier steps made of it begins at {@code start}. */
  void append(Frame frame, Buffer out, int start);

  /** How steps are joined. The result is the same. */
  enum Joining {
    /** By a loop, which costs nothing to set up. */
    LOOPED {
      @Override
      public RowStep join(Object definition, List<RowStep> steps) {
        RowStep[] all = steps.toArray(RowStep[]::new);
        return (frame, out, start) -> {
          for (RowStep step : all) {
            step.append(frame, out, start);
          }
        };
      }
    },

    /**
     * Into one method handle, for millions of rows. The JVM generates a method for it, in which all
     * that the steps capture is constant, down to the operands of their expressions. That holds
     * only for what they reach through lambdas and records.
     */
    GENERATED {
      @Override
      public RowStep join(Object definition, List<RowStep> steps) {
        return BY_DEFINITION.computeIfAbsent(definition, _ -> invoking(handle(steps)));
      }
    };

    private static final MethodType TYPE =
        MethodType.methodType(void.class, Frame.class, Buffer.class, int.class);

    /** Each task of a build would otherwise wait for the compiler again. */
    private static final ConcurrentMap<Object, RowStep> BY_DEFINITION =
        CacheBuilder.newBuilder().maximumSize(256).softValues().<Object, RowStep>build().asMap();

    /** Returns one step that takes all in turn. Equal definitions must have the same steps. */
    public abstract RowStep join(Object definition, List<RowStep> steps);

    private static MethodHandle handle(List<RowStep> steps) {
      int half = steps.size() / 2;
      if (half > 0) {
        return MethodHandles.foldArguments(
            handle(steps.subList(half, steps.size())), handle(steps.subList(0, half)));
      }
      try {
        return steps.isEmpty()
            ? MethodHandles.empty(TYPE)
            : MethodHandles.lookup()
                .findVirtual(RowStep.class, "append", TYPE)
                .bindTo(steps.getFirst());
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }

    private static RowStep invoking(MethodHandle handle) {
      return (frame, out, start) -> {
        try {
          handle.invokeExact(frame, out, start);
        } catch (Throwable e) {
          Throwables.throwIfUnchecked(e);
          throw new IllegalStateException(e);
        }
      };
    }
  }
}
