package io.anabranch.node;

import io.anabranch.api.config.ConfigException;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says whose a data folder is, and which builds may open it. */
final class FolderLabel {
  private static final Logger LOG = LoggerFactory.getLogger(FolderLabel.class);

  /** Either vouches for the folder, so that one bad block does not stop the node. */
  private static final List<String> COPIES = List.of("label", "label.copy");

  private static final String VERSION_IN_USE = "version";
  private static final int FIRST_WITH_MOVES = 5;

  /**
   * Every release reads this, and refuses a format above its own. It must gain no field, or they
   * would call it damaged.
   *
   * @param format the version that is bound. 0.1.0 and 0.2.0 wrote 1, and 0.3.0 wrote 2.
   */
  private record Label(int format, NodeId owner, Topology topology) {}

  private final Path folder;
  private final NodeId owner;
  private final Topology topology;
  private int format;

  private FolderLabel(Path folder, Label label) {
    this.folder = folder;
    owner = label.owner;
    topology = label.topology;
    format = label.format;
  }

  static boolean exists(Path folder) {
    return COPIES.stream().map(folder::resolve).anyMatch(Files::exists);
  }

  /** Labels a new folder, and checks any other. Its format stays as it is. */
  static FolderLabel claim(Path folder, NodeId owner, Topology topology) throws IOException {
    var fresh = new Label(Release.VERSIONS.oldest(), owner, topology);
    List<Label> found =
        COPIES.stream()
            .flatMap(name -> DataFolder.read(Label.class, folder.resolve(name)).stream())
            .toList();
    if (found.isEmpty() && exists(folder)) {
      throw new IOException(
          "the label of %s is damaged. If the folder is that of %s, delete its files %s; otherwise give the node its own folder or an empty one"
              .formatted(folder, owner, COPIES));
    }
    Optional<Label> fitting =
        found.stream()
            .filter(label -> mismatch(label, fresh, folder).isEmpty())
            .max(Comparator.comparingInt(Label::format));
    if (!found.isEmpty() && fitting.isEmpty()) {
      throw new ConfigException(mismatch(found.getFirst(), fresh, folder).orElseThrow());
    }
    Label chosen = fitting.orElse(fresh);
    var label = new FolderLabel(folder, chosen);
    if (Collections.frequency(found, chosen) < COPIES.size()) {
      label.write(chosen.format);
    }
    return label;
  }

  /**
   * Returns the node's gate. A folder in a format that this build no longer writes is closed to the
   * builds that do. One that predates moves is converted, so the trial must first show that this
   * build reads it.
   *
   * @param holdsData if false, the node goes on without saving a version, and learns it again
   */
  VersionGate openGate(boolean holdsData, Runnable trial) throws IOException {
    int oldest = Release.VERSIONS.oldest();
    if (predatesMoves()) {
      trial.run();
    }
    if (format < oldest) {
      write(oldest);
    }
    // If the file is lost, the catalog tells the node again.
    int used = DataFolder.read(Integer.class, folder.resolve(VERSION_IN_USE)).orElse(oldest);
    return new VersionGate(
        Release.VERSIONS,
        new VersionGate.Level(format, Math.clamp(used, oldest, format)),
        holdsData ? this::save : this::saveIfPossible);
  }

  /** Returns whether the folder is of a release in which the cluster file placed every replica. */
  boolean predatesMoves() {
    return format < FIRST_WITH_MOVES;
  }

  private void saveIfPossible(VersionGate.Level level) {
    try {
      save(level);
    } catch (UncheckedIOException e) {
      LOG.warn("Could not save the version; the other nodes will give it again", e);
    }
  }

  private void save(VersionGate.Level level) {
    try {
      write(level.bound());
      DurableFiles.write(
          folder.resolve(VERSION_IN_USE), Wire.encode(Integer.class, level.used()).array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(int newFormat) throws IOException {
    for (String name : COPIES) {
      DurableFiles.write(
          folder.resolve(name),
          Wire.encode(Label.class, new Label(newFormat, owner, topology)).array());
    }
    format = newFormat;
  }

  private static Optional<String> mismatch(Label found, Label wanted, Path folder) {
    if (found.format > Release.VERSIONS.newest()) {
      return Optional.of(
          folder
              + " is in format "
              + found.format
              + ", but this version reads format "
              + Release.VERSIONS.newest());
    }
    if (!found.owner.equals(wanted.owner)) {
      return Optional.of(folder + " holds the data of " + found.owner + ", not of " + wanted.owner);
    }
    if (found.format < FIRST_WITH_MOVES && !found.topology.equals(wanted.topology)) {
      return Optional.of(
          "the cluster file places shards differently than when "
              + folder
              + " was created. Upgrade with the file unchanged.");
    }
    return found.topology.shape().equals(wanted.topology.shape())
        ? Optional.empty()
        : Optional.of(
            "the cluster file places shards differently than when "
                + folder
                + " was created. Restore shards, replicas, and the ids of the catalog nodes.");
  }
}
