/** The catalog's replicated state, and how it is edited and stored. */
package io.anabranch.catalog.state;
