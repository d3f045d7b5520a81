package io.anabranch.net;

/**
 * Marks a request that a retired node may still send, to learn of that and to give up its files.
 */
public interface OpenToRetired {}
