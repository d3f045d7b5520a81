/**
 * What each session is doing, for the views that show it on every gateway and the log of slow
 * statements.
 */
package io.anabranch.gateway.activity;
