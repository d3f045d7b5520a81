/**
 * The record of what a branch wrote, and when: before or after its DDL and its migration tool's
 * history. A merge carries no rows, and its request is judged by this record.
 */
package io.anabranch.branching.written;
