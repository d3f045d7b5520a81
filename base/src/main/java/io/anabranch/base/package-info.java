/**
 * What all modules use: errors, bytes, the codec of records, durable files, and the scheduler that
 * gives protocol code its time and threads.
 */
package io.anabranch.base;
