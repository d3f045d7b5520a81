package io.anabranch.store.build;

import io.anabranch.base.worker.TaskContext;
import io.anabranch.base.worker.WorkerTask;
import io.anabranch.store.tree.Build;

/**
 * Merges one range of an output's sorted runs.
 *
 * @param judges whether the entries are candidates to be judged, and not only to be written again
 */
record MergeTask(Task.Spec spec, FileRange runs, Output output, boolean judges)
    implements WorkerTask<Product> {
  @Override
  public Class<Product> resultType() {
    return Product.class;
  }

  @Override
  public Product run(TaskContext context) {
    Build build = spec.build();
    return Task.run(
        spec,
        context,
        runs::scan,
        task ->
            judges
                ? new Pipeline(build, task).judge(build.members().get(output.member()))
                : task.file(output));
  }
}
