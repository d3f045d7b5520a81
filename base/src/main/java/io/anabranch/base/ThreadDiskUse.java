package io.anabranch.base;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.function.BooleanSupplier;

/**
 * Tells whether the calling thread has read from a disk since it last asked. Only Linux counts
 * that, and elsewhere the answer is yes.
 */
public final class ThreadDiskUse implements BooleanSupplier {
  private static final int RUSAGE_THREAD = 1;
  private static final int FIELDS = 18;
  private static final int BLOCKS_READ = 11;

  private static final MethodHandle GETRUSAGE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getrusage"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
              Linker.Option.critical(true));

  private static final ThreadLocal<long[]> USAGE = ThreadLocal.withInitial(() -> new long[FIELDS]);

  /** The first call links code, which no slow read should have to wait for. */
  public ThreadDiskUse() {
    fill(new long[FIELDS]);
  }

  @Override
  public boolean getAsBoolean() {
    long[] usage = USAGE.get();
    long before = usage[BLOCKS_READ];
    return !fill(usage) || usage[BLOCKS_READ] != before;
  }

  private static boolean fill(long[] usage) {
    try {
      return (int) GETRUSAGE.invokeExact(RUSAGE_THREAD, MemorySegment.ofArray(usage)) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("could not ask for a thread's use of the disk", e);
    }
  }
}
