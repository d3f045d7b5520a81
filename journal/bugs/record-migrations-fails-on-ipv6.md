# `record-migrations` failed on an IPv6 host with TLS

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** The gateway's certificate was refused for its own address.

**Cause.** The JDBC driver compares the URL's host with the certificate's address as text, and Java writes the latter with all its zeros.

**Fix.** The address is written in that form for the driver. `bench` connects the same way.

**Test.** The script, on the loopback address.
