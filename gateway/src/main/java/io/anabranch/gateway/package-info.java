/** The server that PostgreSQL's clients connect to. It stores no rows. */
package io.anabranch.gateway;
