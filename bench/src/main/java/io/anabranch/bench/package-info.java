/** The commands that time the product. */
package io.anabranch.bench;
