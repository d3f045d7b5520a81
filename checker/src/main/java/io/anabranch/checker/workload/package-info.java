/** The clients that write, read, branch and merge during a run. */
package io.anabranch.checker.workload;
