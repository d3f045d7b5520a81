/** The commands that time the product, and the demo. */
package io.anabranch.bench;
