package io.anabranch.model.type;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import java.math.BigInteger;
import java.net.Inet6Address;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An inet value.
 *
 * @param address 4 or 16 bytes
 * @param bits how many of its first bits name the network
 */
public record Inet(Bytes address, int bits) {
  private static final int V4_BYTES = 4;
  private static final int V6_BYTES = 16;
  private static final Pattern V4 =
      Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9}){0,3})(?:/(\\d{1,9}))?");
  private static final Pattern V6 =
      Pattern.compile("(?!.*\\p{XDigit}{5})([\\p{XDigit}:.]{2,45})(?:/(0|[1-9]\\d{0,2}))?");

  static Inet parse(String text) {
    boolean long6 = text.contains(":");
    Matcher parts = (long6 ? V6 : V4).matcher(text);
    if (!parts.matches()) {
      throw invalid(text);
    }
    byte[] given = long6 ? groups(parts.group(1), text) : octets(parts.group(1), text);
    int size = long6 ? V6_BYTES : V4_BYTES;
    int bits = parts.group(2) == null ? size * Byte.SIZE : Integer.parseInt(parts.group(2));
    // Octets may be left out, as in 10/8, if the network does not need them.
    if (bits > size * Byte.SIZE || bits / Byte.SIZE > given.length) {
      throw invalid(text);
    }
    return new Inet(Bytes.wrap(Arrays.copyOf(given, size)), bits);
  }

  private static byte[] octets(String address, String text) {
    List<String> numbers = Splitter.on('.').splitToList(address);
    byte[] octets = new byte[numbers.size()];
    for (int i = 0; i < octets.length; i++) {
      int octet = Integer.parseInt(numbers.get(i));
      if (octet > 0xFF) {
        throw invalid(text);
      }
      octets[i] = (byte) octet;
    }
    return octets;
  }

  private static byte[] groups(String address, String text) {
    byte[] bytes;
    try {
      bytes = Inet6Address.ofLiteral(address).getAddress();
    } catch (IllegalArgumentException _) {
      throw invalid(text);
    }
    // Java takes ::ffff:1.2.3.4 for 1.2.3.4, and PostgreSQL keeps them apart.
    return bytes.length == V6_BYTES
        ? bytes
        : ByteBuffer.allocate(V6_BYTES).putLong(0).putInt(0xFFFF).put(bytes).array();
  }

  private static SqlException invalid(String text) {
    return TextFormat.invalid("inet: \"" + text + "\"");
  }

  public int family() {
    return address.length() == V4_BYTES ? 4 : 6;
  }

  /** Returns whether the other's network is this one's, or a part of it. */
  public boolean covers(Inet other) {
    return bits <= other.bits && Arrays.equals(network(bits), other.network(bits));
  }

  private byte[] network(int length) {
    byte[] network = address.array().clone();
    for (int i = 0; i < network.length; i++) {
      network[i] &= (byte) (0xFF00 >> Math.clamp(length - i * (long) Byte.SIZE, 0, Byte.SIZE));
    }
    return network;
  }

  /** Returns the stored form, which sorts as values do: by family, network, bits and host. */
  byte[] stored() {
    return ByteBuffer.allocate(2 + 2 * address.length())
        .put((byte) family())
        .put(network(bits))
        .put((byte) bits)
        .put(address.array())
        .array();
  }

  static Inet ofStored(byte[] bytes, int from, int length) {
    int middle = from + length / 2;
    return new Inet(
        Bytes.wrap(Arrays.copyOfRange(bytes, middle + 1, from + length)), bytes[middle] & 0xFF);
  }

  /** Returns the form of the wire protocol, where 2 and 3 stand for the families. */
  byte[] binary() {
    return ByteBuffer.allocate(4 + address.length())
        .put((byte) (family() / 2))
        .put((byte) bits)
        .putShort((short) address.length())
        .put(address.array())
        .array();
  }

  static Inet ofBinary(byte[] bytes) {
    int size = bytes.length - 4;
    if ((size != V4_BYTES && size != V6_BYTES)
        || bytes[0] != (size == V4_BYTES ? 2 : 3)
        || (bytes[1] & 0xFF) > size * Byte.SIZE
        || bytes[3] != size) {
      throw BinaryFormat.invalid(Type.INET);
    }
    return new Inet(Bytes.wrap(Arrays.copyOfRange(bytes, 4, bytes.length)), bytes[1] & 0xFF);
  }

  /** Returns the address alone. One that holds an IPv4 address ends in that form. */
  public String host() {
    var number = new BigInteger(1, address.array());
    String last = InetAddresses.toAddrString(InetAddresses.fromInteger(number.intValue()));
    if (family() == 4) {
      return last;
    }
    if (number.bitLength() > Short.SIZE && number.bitLength() <= Integer.SIZE) {
      return "::" + last;
    }
    return number.shiftRight(Integer.SIZE).equals(BigInteger.valueOf(0xFFFF))
        ? "::ffff:" + last
        : InetAddresses.toAddrString(InetAddresses.fromIPv6BigInteger(number));
  }

  /** Returns what a cast to text gives, which names the bits also for a single host. */
  String withBits() {
    return host() + "/" + bits;
  }

  @Override
  public String toString() {
    return bits == address.length() * Byte.SIZE ? host() : withBits();
  }
}
