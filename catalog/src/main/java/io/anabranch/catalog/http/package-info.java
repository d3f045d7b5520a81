/** Serves the HTTP API and the console's files. */
package io.anabranch.catalog.http;
