/**
 * The catalog's replicated state. {@code CatalogState} is an immutable value. A {@code Draft}
 * gathers the edits of one atomic update, and {@code Replay} applies them to give the next state.
 */
package io.anabranch.catalog.state;
