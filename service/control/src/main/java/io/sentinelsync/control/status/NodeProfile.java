package io.sentinelsync.control.status;

import java.nio.file.Path;
import java.util.List;

/** The facts in a node's report that are fixed at its start. */
public record NodeProfile(
        Path dataDirectory, String adminUrl, int minFreeDiskPercent, List<CertificateExpiry> certificates) {}
