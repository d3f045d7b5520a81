/** Runs made-up statements, so that a node's code is compiled before clients depend on it. */
package io.anabranch.node.warm;
