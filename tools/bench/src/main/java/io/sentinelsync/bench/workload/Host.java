package io.sentinelsync.bench.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One machine of a run on several machines.
 *
 * @param address its DNS name or IP address
 * @param roles one entry for each of its processes
 */
public record Host(String address, String zone, List<Role> roles) {
    /** What a machine runs. tools/bench/README.md describes each. */
    public enum Role implements FormatName {
        SERVICE,
        GATEWAY,
        VOTER,
        ROUTER,
        MONGODB,
        COMMIT_LOG,
        GENERATOR,
        LOAD_BALANCER
    }

    /** Reads a hosts file. Throws INVALID_WORKLOAD with the file, line, field and cause of the first error. */
    public static List<Host> readFile(Path file) throws IOException {
        YamlValue root = YamlValue.parse(file.toString(), Files.readString(file));
        Map<String, Host> hosts = new LinkedHashMap<>();
        for (YamlValue entry : root.getField("hosts").asList()) {
            List<Role> roles = entry.getField("roles").asList().stream()
                    .map(role -> role.asEnum(Role.class))
                    .toList();
            if (Collections.frequency(roles, Role.GENERATOR) > 1 || Collections.frequency(roles, Role.MONGODB) > 1) {
                throw entry.createError("a host can have the roles generator and mongodb only once each");
            }
            for (YamlValue value : entry.getField("addresses").asList()) {
                String address = value.asText();
                if (!address.matches("\\w[\\w.-]*")) {
                    throw value.createMismatchError("a DNS name or an IPv4 address");
                }
                var host = new Host(address, entry.readField("zone", YamlValue::asText, address), roles);
                if (hosts.put(address, host) != null) {
                    throw value.createError("duplicate address; list all roles of a host in one entry");
                }
            }
        }
        root.rejectUnknownFields();
        checkRoles(
                root,
                hosts.values().stream().flatMap(host -> host.roles().stream()).toList());
        return List.copyOf(hosts.values());
    }

    private static void checkRoles(YamlValue root, List<Role> roles) {
        if (!roles.containsAll(List.of(Role.SERVICE, Role.GENERATOR))) {
            throw root.createError("the roles service and generator are required");
        }
        if (!roles.contains(Role.MONGODB) && !roles.contains(Role.VOTER)) {
            throw root.createError("the source needs the role voter or mongodb");
        }
        if (roles.contains(Role.MONGODB) && (roles.contains(Role.VOTER) || roles.contains(Role.ROUTER))) {
            throw root.createError("the role mongodb excludes voter and router");
        }
        if (roles.contains(Role.MONGODB) && Collections.frequency(roles, Role.COMMIT_LOG) != 1) {
            throw root.createError("the role mongodb needs exactly one commit_log");
        }
    }
}
