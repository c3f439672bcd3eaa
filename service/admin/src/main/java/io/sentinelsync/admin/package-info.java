/** The client of the admin API, and the certificates that secure a cluster. */
package io.sentinelsync.admin;
