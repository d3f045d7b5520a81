package io.anabranch.gateway.session;

import io.anabranch.base.Scheduler;
import io.anabranch.gateway.activity.SessionDirectory;
import io.anabranch.gateway.statements.StatementStatistics;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.query.run.MemoryBudget;
import java.nio.file.Path;

/**
 * What all sessions of one gateway share.
 *
 * @param scratch a folder for sorts that spill, whose files do not outlive a statement
 * @param defaults the settings of a session that asks for no others
 */
public record Services(
    Scheduler scheduler,
    ClusterClient cluster,
    Databases databases,
    SchemaChanges schemaChanges,
    Counters counters,
    SessionDirectory sessions,
    MemoryBudget memory,
    WriteLatency latency,
    StatementStatistics statistics,
    Path scratch,
    Settings defaults) {}
