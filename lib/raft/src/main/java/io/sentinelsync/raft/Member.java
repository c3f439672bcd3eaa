package io.sentinelsync.raft;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;

/** A node of a Raft group and its RPC address. */
public record Member(NodeId id, Address address) {}
