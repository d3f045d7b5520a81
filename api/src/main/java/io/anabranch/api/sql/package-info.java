/** What the commands share that work as SQL clients of production. */
package io.anabranch.api.sql;
