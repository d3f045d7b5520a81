/** PostgreSQL's system catalogs and functions, computed from the schema. */
package io.anabranch.gateway.introspect;
