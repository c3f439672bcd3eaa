/**
 * The source database as the service sees it: change cursors, snapshot scans and the sentinel document. The subpackage
 * {@code mongo} implements it for Azure DocumentDB and MongoDB replica sets.
 */
package io.sentinelsync.source;
