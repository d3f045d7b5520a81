package io.anabranch.base.worker;

/**
 * About a second of bulk work, as a record that {@link io.anabranch.base.Wire} can encode. It may
 * be run several times, even at once, so it changes nothing but the files that it makes in its
 * context's folder, over any of the same name.
 */
public interface WorkerTask<R> {
  Class<R> resultType();

  R run(TaskContext context);
}
