/**
 * Where a node's bulk work runs. A {@link io.anabranch.base.worker.WorkerTask} turns files into
 * files, and is given to a process beside the node that uses only idle processors and shares no
 * lock, heap or compiler with writes. That process holds nothing that counts: whatever it does not
 * finish, the node does itself, within its budget.
 */
package io.anabranch.base.worker;
