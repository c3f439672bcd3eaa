/** The errors of migration, verification, status and the admin API. */
package io.sentinelsync.control;
