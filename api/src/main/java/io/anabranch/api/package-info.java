/** The requests and answers of the HTTP API, and its client. */
package io.anabranch.api;
