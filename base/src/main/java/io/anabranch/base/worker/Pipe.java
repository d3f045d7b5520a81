package io.anabranch.base.worker;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.base.WireTag;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** What a node and its worker tell each other, over the worker's standard input and output. */
final class Pipe {
  /** From the node. */
  sealed interface Call {}

  @WireTag(0x3b91c4)
  record Run(long id, String type, Bytes task, String folder, int memoryBytes) implements Call {}

  @WireTag(0x7d20e5)
  record Stop(long id) implements Call {}

  /** The share of the time in which tasks may work, from now on. */
  @WireTag(0x6e41b7)
  record Pace(int percent, boolean sharesDisk) implements Call {}

  /** From the worker. */
  sealed interface Reply {}

  /** A sign of life, with the processor time that the worker has used in all. */
  @WireTag(0x52c8a1)
  record Pulse(long processorNanos) implements Reply {}

  @WireTag(0xa4176f)
  record Reached(long id, long rows, long bytes) implements Reply {}

  @WireTag(0x19e6d3)
  record Finished(long id, Bytes result) implements Reply {}

  @WireTag(0xc85b02)
  record Failed(long id, String reason) implements Reply {}

  private final DataInputStream in;
  private final DataOutputStream out;

  Pipe(InputStream in, OutputStream out) {
    this.in = new DataInputStream(in);
    this.out = new DataOutputStream(new BufferedOutputStream(out));
  }

  /** For one thread. */
  <T> T read(Class<T> type) throws IOException {
    return Wire.decode(type, Bytes.wrap(in.readNBytes(in.readInt())));
  }

  synchronized <T> void write(Class<T> type, T message) throws IOException {
    Bytes encoded = Wire.encode(type, message);
    out.writeInt(encoded.length());
    out.write(encoded.array());
    out.flush();
  }
}
