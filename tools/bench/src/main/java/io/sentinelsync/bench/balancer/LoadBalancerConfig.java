package io.sentinelsync.bench.balancer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adapts deploy/haproxy.cfg to a cluster.
 *
 * @param bindAddress the host and port for clients
 * @param configDirectory replaces /etc/haproxy, and must contain the script
 * @param socketDirectory replaces /run/haproxy
 * @param usesTls if true, only addresses and paths differ from the shipped file, and the user unless this process runs as
 *     root. If false, HAProxy has one thread
 */
public record LoadBalancerConfig(String bindAddress, String configDirectory, String socketDirectory, boolean usesTls) {
    public static final String SCRIPT_NAME = "haproxy-failover.lua";
    static final String CONFIG_NAME = "haproxy.cfg";

    public static String readScript() throws IOException {
        return readResource(SCRIPT_NAME);
    }

    public String formatConfig(List<ServiceNode> nodes) throws IOException {
        String config = readResource(CONFIG_NAME)
                .replace("/etc/haproxy", configDirectory)
                .replace("/run/haproxy", socketDirectory)
                .replace("bind :443", "bind " + bindAddress);
        if (!usesTls || !System.getProperty("user.name").equals("root")) {
            config = config.replaceAll(" (user|group) haproxy", "");
        }
        if (!usesTls) {
            // The resolvers would not find a host that only /etc/hosts names.
            config = "global\nnbthread 1\n"
                    + config.replaceAll(
                            "default-server (ssl|resolvers) .*| ssl crt .*|parse-resolv-conf|http-request set-header Authorization .*",
                            "");
        }
        return config.lines()
                .map(String::strip)
                .filter(line -> !line.matches("server sync-[12] .*"))
                .flatMap(line -> line.startsWith("server sync-0 ")
                        ? nodes.stream().map(node -> adaptServerLine(line, node))
                        : Stream.of(line))
                .collect(Collectors.joining("\n", "", "\n"));
    }

    private String adaptServerLine(String line, ServiceNode node) {
        URI adminUrl = URI.create(node.adminUrl());
        // A planned run has TLS on the admin port only. A probe carries no secret.
        String probeOptions = !usesTls && adminUrl.getScheme().equals("https") ? " ssl verify none" : "";
        return line.replace("sync-0.internal.example:8081", adminUrl.getAuthority() + probeOptions)
                .replace(
                        "sync-0.internal.example:8080",
                        URI.create(node.syncUrl()).getAuthority())
                .replace("sync-0", node.id().value());
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(LoadBalancerConfig.class, name), UTF_8);
    }
}
