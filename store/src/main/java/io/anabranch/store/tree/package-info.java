/** Which trees exist, and keeping each derived one equal to its source. */
package io.anabranch.store.tree;
