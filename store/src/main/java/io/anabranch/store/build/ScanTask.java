package io.anabranch.store.build;

import io.anabranch.base.worker.TaskContext;
import io.anabranch.base.worker.WorkerTask;
import io.anabranch.store.tree.Frozen;
import java.nio.file.Path;

/**
 * Makes a build's members of one range of its source.
 *
 * @param images names the range's {@link ImageFile}, beside the source's tables
 */
record ScanTask(Task.Spec spec, FileRange source, String images) implements WorkerTask<Product> {
  @Override
  public Class<Product> resultType() {
    return Product.class;
  }

  @Override
  public Product run(TaskContext context) {
    return Task.run(
        spec,
        context,
        () -> Frozen.over(source.scan(), ImageFile.read(Path.of(source.folder(), images))),
        task -> new Pipeline(spec.build(), task).source());
  }
}
