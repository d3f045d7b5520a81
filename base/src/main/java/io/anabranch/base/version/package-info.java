/** Which versions of the formats a build knows, and which of them its cluster uses. */
package io.anabranch.base.version;
