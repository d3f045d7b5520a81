/** A real PostgreSQL for tests to compare with. */
package io.anabranch.testkit;
