package io.anabranch.simulation;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * Blocking code that runs on the simulation's own thread and hands the baton back when it waits. It
 * is the JDK's continuation, the thing under a virtual thread, which has no public API. With
 * threads, each wait would cost two context switches, and a crash could not simply drop a task.
 */
final class Fiber {
  private static final Object SCOPE;
  private static final MethodHandle CREATE;
  private static final MethodHandle RUN;
  private static final MethodHandle YIELD;

  static {
    try {
      var lookup = MethodHandles.lookup();
      Class<?> scope = Class.forName("jdk.internal.vm.ContinuationScope");
      Class<?> continuation = Class.forName("jdk.internal.vm.Continuation");
      SCOPE = scope.getConstructor(String.class).newInstance("simulation");
      CREATE = lookup.unreflectConstructor(continuation.getConstructor(scope, Runnable.class));
      RUN = lookup.unreflect(continuation.getMethod("run"));
      YIELD = lookup.unreflect(continuation.getMethod("yield", scope));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("run with --add-opens=java.base/jdk.internal.vm=ALL-UNNAMED", e);
    }
  }

  private interface Invocation {
    Object invoke() throws Throwable;
  }

  private final Object continuation;

  Fiber(Runnable body) {
    continuation = call(() -> CREATE.invoke(SCOPE, body));
  }

  /** Runs the body until it ends or suspends. */
  void resume() {
    call(() -> RUN.invoke(continuation));
  }

  static void suspend() {
    call(() -> YIELD.invoke(SCOPE));
  }

  private static Object call(Invocation invocation) {
    try {
      return invocation.invoke();
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new IllegalStateException(e);
    }
  }
}
