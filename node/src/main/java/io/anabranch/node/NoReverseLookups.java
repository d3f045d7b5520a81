package io.anabranch.node;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/**
 * Resolves names as usual, and never looks an address up. The JDK's HTTPS server asks for the name
 * of each client before the handshake, so a silent name server would stall the API and the monitor.
 */
public final class NoReverseLookups extends InetAddressResolverProvider {
  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        return configuration.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        // The JDK then takes the address for the name.
        throw new UnknownHostException();
      }
    };
  }

  @Override
  public String name() {
    return "no reverse look-ups";
  }
}
