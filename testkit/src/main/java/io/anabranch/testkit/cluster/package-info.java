/** Real clusters for tests, run through the command line. */
package io.anabranch.testkit.cluster;
