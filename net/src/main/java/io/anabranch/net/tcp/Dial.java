package io.anabranch.net.tcp;

import io.anabranch.base.Bytes;
import io.anabranch.net.NodeId;

/**
 * All that another process on a node's machine needs to call a peer in that node's name.
 *
 * @param credentials the folder of the node's certificate and key
 * @param hello the node's encoded greeting
 */
public record Dial(NodeId to, AddressBook.Entry address, String credentials, Bytes hello) {}
