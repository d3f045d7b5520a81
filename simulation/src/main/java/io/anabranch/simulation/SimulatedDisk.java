package io.anabranch.simulation;

import io.anabranch.raft.log.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A log's folder in memory. A power loss keeps any subset of the unsynced sectors and of the
 * unsynced changes to the folder. It can also fill up, rot, and be copied as an image.
 */
public final class SimulatedDisk {
  /** Far smaller than a real sector, so that the small writes of a run tear too. */
  private static final int SECTOR_BYTES = 32;

  private static final class Content {
    byte[] current = {};
    byte[] durable = {};
    boolean unreadable;
  }

  private final World world;
  private final Map<String, Content> names = new TreeMap<>();
  private final Map<String, Content> durableNames = new TreeMap<>();
  private long fullUntil;
  private int syncsUntilCrash;

  public SimulatedDisk(World world) {
    this.world = world;
  }

  /** Returns a copy of what is on the disk now. */
  public SimulatedDisk image() {
    var image = new SimulatedDisk(world);
    names.forEach((name, content) -> {
      var copy = new Content();
      copy.current = content.current.clone();
      copy.durable = content.current.clone();
      image.names.put(name, copy);
    });
    image.durableNames.putAll(image.names);
    return image;
  }

  public void losePower() {
    var all = new TreeSet<>(names.keySet());
    all.addAll(durableNames.keySet());
    for (String name : all) {
      if (world.chance(0.5)) {
        names.compute(name, (_, _) -> durableNames.get(name));
      }
    }
    // A rename is atomic: it never leaves one file under two names.
    var seen = Collections.newSetFromMap(new java.util.IdentityHashMap<Content, Boolean>());
    names.values().removeIf(content -> !seen.add(content));
    durableNames.clear();
    durableNames.putAll(names);
    names.values().forEach(this::tear);
  }

  private void tear(Content content) {
    if (!Arrays.equals(content.current, content.durable)) {
      world.count("torn write");
      byte[] left =
          Arrays.copyOf(
              content.durable, world.chance(0.7) ? content.current.length : content.durable.length);
      double kept = world.random().nextDouble();
      for (int at = 0; at < left.length; at += SECTOR_BYTES) {
        if (world.chance(kept)) {
          System.arraycopy(content.current, at, left, at, Math.min(SECTOR_BYTES, left.length - at));
        }
      }
      content.current = left;
      content.durable = left.clone();
    }
  }

  /** Changes one byte of one file. */
  public void rot() {
    var files = names.values().stream().filter(content -> content.durable.length > 0).toList();
    if (!files.isEmpty()) {
      Content content = world.pick(files);
      int at = world.random().nextInt(content.durable.length);
      content.durable[at] ^= 0x10;
      content.current[at] ^= 0x10;
    }
  }

  /** Makes every read of a file fail, until another takes its name. */
  public void makeUnreadable(String name) {
    Objects.requireNonNull(names.get(name)).unreadable = true;
  }

  /** Deletes the files whose names end so. */
  public void loseFiles(String suffix) {
    names.keySet().removeIf(name -> name.endsWith(suffix));
    durableNames.keySet().removeIf(name -> name.endsWith(suffix));
  }

  public void fillFor(Duration length) {
    fullUntil = world.nanos() + length.toNanos();
  }

  /** Crashes the process in the middle of one of its next few syncs. */
  public void crashWhileSyncing() {
    syncsUntilCrash = 1 + world.random().nextInt(5);
  }

  /** Returns the disk as one process sees it, which is not at all once that has crashed. */
  public Disk mount(SimulatedProcess process) {
    syncsUntilCrash = 0;
    fullUntil = 0;
    return new Mount(process);
  }

  private final class Mount implements Disk {
    private final SimulatedProcess process;

    Mount(SimulatedProcess process) {
      this.process = process;
    }

    private void requireAlive() {
      if (!process.alive()) {
        throw new SimulatedProcess.Crashed();
      }
    }

    private void beforeSync() {
      if (--syncsUntilCrash == 0) {
        process.crash();
      }
      requireAlive();
    }

    @Override
    public List<String> list() {
      return List.copyOf(names.keySet());
    }

    @Override
    public File open(String name) {
      requireAlive();
      return new OpenFile(names.computeIfAbsent(name, _ -> new Content()));
    }

    @Override
    public void rename(String from, String to) throws IOException {
      requireAlive();
      Content content = names.remove(from);
      if (content == null) {
        throw new NoSuchFileException(from);
      }
      names.put(to, content);
    }

    @Override
    public void delete(String name) {
      requireAlive();
      names.remove(name);
    }

    @Override
    public void syncFolder() {
      beforeSync();
      durableNames.clear();
      durableNames.putAll(names);
    }

    private final class OpenFile implements File {
      private final Content content;

      OpenFile(Content content) {
        this.content = content;
      }

      @Override
      public long size() {
        return content.current.length;
      }

      @Override
      public ByteBuffer read(long offset, int length) throws IOException {
        if (content.unreadable) {
          throw new IOException("Input/output error");
        }
        return ByteBuffer.wrap(
            Arrays.copyOfRange(content.current, (int) offset, (int) offset + length));
      }

      @Override
      public void write(long offset, ByteBuffer data) throws IOException {
        requireAlive();
        int end = (int) offset + data.remaining();
        if (end > content.current.length) {
          if (world.nanos() < fullUntil) {
            world.count("write to a full disk");
            throw new IOException("No space left on device");
          }
          content.current = Arrays.copyOf(content.current, end);
        }
        data.get(content.current, (int) offset, data.remaining());
      }

      @Override
      public void sync() {
        beforeSync();
        content.durable = content.current.clone();
      }

      @Override
      public void close() {}
    }
  }
}
