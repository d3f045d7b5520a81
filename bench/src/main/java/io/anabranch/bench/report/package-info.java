/** Turns a run's timings into tables and plots. */
package io.anabranch.bench.report;
