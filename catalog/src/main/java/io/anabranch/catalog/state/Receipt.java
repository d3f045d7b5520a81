package io.anabranch.catalog.state;

/**
 * Shows that a request to the API has had its effect. It is written with that effect.
 *
 * @param request its user, idempotency key, method and path
 * @param bodyHash tells a repeat from another request that uses the key
 * @param subject what a repeat must answer about: a merge's id, a token's fingerprint, or 0
 */
public record Receipt(String request, long bodyHash, long subject) {}
