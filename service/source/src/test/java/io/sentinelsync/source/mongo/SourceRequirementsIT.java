package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.MongoSourceFixture.FILTER;
import static io.sentinelsync.source.mongo.MongoSourceFixture.STREAM;
import static io.sentinelsync.source.mongo.MongoSourceFixture.assertFailsWith;
import static io.sentinelsync.source.mongo.MongoSourceFixture.pollInSameThread;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.Finding.Severity;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.EncryptedPrivateKeyInfo;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceRequirementsIT {
    private static final String DATABASE = "app";

    @TempDir
    Path directory;

    @Test
    void checksWithoutChangingCollectionsOrDocuments() throws IOException {
        try (var server = MongoServer.startReplicaSet(directory)) {
            server.getCollection(DATABASE, "orders").insertOne(new BsonDocument());

            assertThat(checkSource(server.getUri()))
                    .allMatch(finding -> finding.severity() == Severity.OK)
                    .map(Finding::check)
                    .containsExactly(
                            "topology",
                            "post-images",
                            "permissions",
                            "retention",
                            "post-image-expiry",
                            "stream-shards");
            assertThat(checkSource(server.getUri()))
                    .map(Finding::message)
                    .contains("Replication will enable post-images on app.orders.");
            assertThat(server.getCollection(DATABASE, SentinelStore.COLLECTION).countDocuments())
                    .isZero();

            server.runAdminCommand(
                    "{setClusterParameter: {changeStreamOptions: {preAndPostImages: {expireAfterSeconds: 100}}}}");
            assertThat(findWarnings(server.getUri()))
                    .singleElement()
                    .asString()
                    .contains("post-image-expiry", "about 100 s");
            checkSpoolFinding(server);
        }
    }

    @Test
    void needsOnlyReadWriteRoleAndNeverReportsPassword() throws Exception {
        Path keyFile = Files.writeString(directory.resolve("key"), "replicasetkey");
        Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-------"));
        createCertificate();
        try (var server = MongoServer.startReplicaSet(
                directory.resolve("data"),
                "--keyFile=" + keyFile,
                "--tlsMode=allowTLS",
                "--tlsCertificateKeyFile=" + directory.resolve("server.pem"),
                "--tlsCAFile=" + directory.resolve("ca.pem"),
                "--tlsAllowConnectionsWithoutCertificates")) {
            server.runAdminCommand("{createUser: 'root', pwd: 'root', roles: ['root']}");
            try (MongoClient root = MongoClients.create("mongodb://root:root@" + server.getAddress())) {
                for (String role : List.of("read", "readWrite")) {
                    root.getDatabase("admin")
                            .runCommand(BsonDocument.parse(
                                    "{createUser: '%s', pwd: 'hunter2', roles: [{role: '%s', db: 'app'}]}"
                                            .formatted(role, role)));
                }
            }
            String suffix = "@" + server.getAddress() + "/?tls=true&tlsCAFile=" + directory.resolve("ca.pem");

            assertThat(findErrors("mongodb://readWrite:hunter2" + suffix)).isEmpty();
            for (String credentials : List.of("read:hunter2", "readWrite:hunter3")) {
                assertThat(findErrors("mongodb://" + credentials + suffix))
                        .singleElement()
                        .asString()
                        .contains("grant the user the role readWrite")
                        .doesNotContain("hunter");
            }
            assertThat(findWarnings("mongodb://readWrite:hunter2" + suffix))
                    .map(Finding::check)
                    .contains("retention", "post-image-expiry");
            checkPostImageRoles(server, "mongodb://readWrite:hunter2" + suffix);
            checkRolesForOtherDatabase(server, "mongodb://readWrite:hunter2" + suffix);
            createDocumentedUser(server);
            assertThat(checkSource("mongodb://sync:PASSWORD" + suffix.replace("/?", "/app?authSource=admin&")))
                    .allMatch(finding -> finding.severity() == Severity.OK);
        }
    }

    @Test
    void keepsOtherFindingsAfterUnexpectedException() throws IOException {
        Source faultySource = Reflection.newProxy(Source.class, (proxy, method, arguments) -> {
            throw new IllegalStateException("defect");
        });
        try (var server = MongoServer.startReplicaSet(directory);
                var clients =
                        new SourceClients(new SourceSettings(server.getUri(), DATABASE, Duration.ofSeconds(20)), null);
                PinnedSession session = clients.openWriteSession(address -> true)) {
            List<Finding> findings = new SourceChecker(
                            faultySource, clients, new ShardRounds(clients, Runnable::run), session)
                    .checkSource(FILTER, OptionalLong.empty());

            assertThat(findings).first().returns("topology", Finding::check).returns(Severity.OK, Finding::severity);
            assertThat(findings)
                    .last()
                    .returns(Severity.ERROR, Finding::severity)
                    .asString()
                    .contains("IllegalStateException: defect");
        }
    }

    /** The restart is the first step of a conversion to a sharded cluster. */
    @Test
    void sendsNoCommandToMemberThatRestartsAsShard() throws IOException {
        try (var server = MongoServer.startReplicaSet(directory);
                MongoSource source = connectSource(server.getUri())) {
            source.replaceSentinel(null, MongoSourceFixture.createSentinel(1, 1));
            source.openCursor(STREAM, FILTER, null).close();

            server.restartProcess("--shardsvr");

            for (Runnable call : List.<Runnable>of(
                    source::readSentinel,
                    () -> source.bumpSentinel(1, 1, 100, BsonDocument.parse("{nonce: 7}")),
                    () -> source.openCursor(STREAM, FILTER, null).close(),
                    () -> source.listCollections(FILTER),
                    () -> source.countDocuments("orders", 1))) {
                // The first attempt can get a socket to the previous process.
                MongoSourceFixture.pollInSameThread()
                        .untilAsserted(() -> assertFailsWith(SourceError.SOURCE_SHARDED, "mongos", call));
            }
            assertThat(server.getCollection(DATABASE, SentinelStore.COLLECTION)
                            .find()
                            .first())
                    .isEqualTo(MongoSourceFixture.createSentinel(1, 1));
            assertThat(findErrors(server.getUri()))
                    .singleElement()
                    .returns("topology", Finding::check)
                    .asString()
                    .contains("--shardsvr");
        }
    }

    @Test
    void presentsClientCertificateOfUri() throws Exception {
        createCertificate();
        try (var server = MongoServer.startReplicaSet(
                directory.resolve("data"),
                "--tlsMode=allowTLS",
                "--tlsCertificateKeyFile=" + directory.resolve("server.pem"),
                "--tlsCAFile=" + directory.resolve("ca.pem"))) {
            String uri = "mongodb://%s/?tlsCAFile=%s".formatted(server.getAddress(), directory.resolve("ca.pem"));
            String encryptedUri = uri + "&tlsCertificateKeyFile=" + directory.resolve("encrypted.pem");

            assertThat(findErrors(uri)).isNotEmpty();
            assertThat(findErrors(uri + "&tlsCertificateKeyFile=" + directory.resolve("server.pem")))
                    .isEmpty();
            assertThat(findErrors(encryptedUri + "&tlsCertificateKeyFilePassword=password"))
                    .isEmpty();
            assertFailsWith(
                    SourceError.SOURCE_SETTINGS_INVALID,
                    "tlsCertificateKeyFilePassword",
                    () -> connectSource(encryptedUri));
        }
    }

    @Test
    void reportsReplacedAuthorityWhileOpenConnectionsKeepWorking() throws Exception {
        createCertificate();
        try (var server = MongoServer.startReplicaSet(
                        directory.resolve("data"),
                        "--tlsMode=allowTLS",
                        "--tlsCertificateKeyFile=" + directory.resolve("server.pem"),
                        "--tlsCAFile=" + directory.resolve("ca.pem"),
                        "--tlsAllowConnectionsWithoutCertificates");
                MongoSource source = connectSource(
                        "mongodb://%s/?tlsCAFile=%s".formatted(server.getAddress(), directory.resolve("ca.pem")))) {
            pollInSameThread().until(source::isReachable);
            assertThat(source.readSentinel()).isNull();

            Files.delete(directory.resolve("server.p12"));
            createCertificate();
            server.runAdminCommand("{rotateCertificates: 1}");

            pollInSameThread()
                    .atMost(LoginMonitor.CHECK_INTERVAL.multipliedBy(8))
                    .until(() -> source.findLoginFailure().isPresent());
            assertThat(source.findLoginFailure().orElseThrow()).hasMessageContaining("tlsCAFile");
            assertThat(source.readSentinel()).isNull();
        }
    }

    private static void createDocumentedUser(MongoServer server) throws IOException {
        try (MongoClient root = MongoClients.create("mongodb://root:root@" + server.getAddress())) {
            Pattern.compile("db\\.adminCommand\\((\\{create.*?})\\)", Pattern.DOTALL)
                    .matcher(Files.readString(Path.of("../../docs/source.md")))
                    .results()
                    .forEach(command -> root.getDatabase("admin").runCommand(BsonDocument.parse(command.group(1))));
        }
    }

    /** Small updates of a collection without post-images count with their whole documents, which a spool stores. */
    private static void checkSpoolFinding(MongoServer server) {
        var orders = server.getCollection(DATABASE, "orders");
        orders.updateOne(new BsonDocument(), Updates.set("text", "x".repeat(100_000)));
        try (MongoSource source = connectSource(server.getUri())) {
            var findings = CompletableFuture.supplyAsync(() -> source.checkSource(FILTER, OptionalLong.of(10_000_000)));
            while (!findings.isDone()) {
                orders.updateOne(new BsonDocument(), Updates.inc("count", 1));
            }
            assertThat(findings.join())
                    .filteredOn(finding -> finding.check().equals("spool"))
                    .singleElement()
                    .asString()
                    .contains("WARNING", "10 MB", "ingest.disk_percent");
        }
    }

    /** The role readWrite cannot enable post-images, which takes an operator or dbAdmin. */
    private static void checkPostImageRoles(MongoServer server, String uri) {
        try (MongoClient root = MongoClients.create("mongodb://root:root@" + server.getAddress());
                MongoSource source = connectSource(uri)) {
            source.openCursor(STREAM, FILTER, null).close();
            assertThat(source.listCollections(FILTER).collections()).isEmpty();
            root.getDatabase(DATABASE)
                    .runCommand(
                            BsonDocument.parse("{create: 'orders', changeStreamPreAndPostImages: {enabled: true}}"));

            root.getDatabase(DATABASE).createCollection("log.2_a");
            assertFailsWith(SourceError.POST_IMAGES_DISABLED, "log.2_a", () -> source.listCollections(FILTER));
            assertThat(findErrors(uri)).singleElement().satisfies(finding -> {
                assertThat(finding.check()).isEqualTo("post-images");
                String remedy = finding.remedy();
                String command = remedy.substring(remedy.indexOf('{'), remedy.lastIndexOf('}') + 1);
                root.getDatabase(DATABASE).runCommand(BsonDocument.parse(command));
            });
            assertThat(findErrors(uri)).isEmpty();

            root.getDatabase(DATABASE).createCollection("log.2_b");
            root.getDatabase("admin")
                    .runCommand(BsonDocument.parse(
                            "{grantRolesToUser: 'readWrite', roles: [{role: 'dbAdmin', db: 'app'}]}"));
            assertThat(findErrors(uri)).isEmpty();
            assertThat(source.listCollections(FILTER).collections())
                    .map(CollectionInfo::name)
                    .containsExactly("log.2_a", "log.2_b", "orders");
            await().until(() -> source.listCollections(FILTER).postImageTimeout() == null);
        }
    }

    /** Roles on the other database allow its listing, but not the change stream of the whole deployment. */
    private static void checkRolesForOtherDatabase(MongoServer server, String uri) {
        CollectionFilter filter = CollectionFilter.of(List.of(CollectionNames.createName("erp", "parts")), List.of());
        try (MongoClient root = MongoClients.create("mongodb://root:root@" + server.getAddress());
                MongoSource source = connectSource(uri)) {
            root.getDatabase("erp").createCollection("parts");
            assertFailsWith(SourceError.SOURCE_ACCESS_DENIED, "readAnyDatabase", () -> source.listCollections(filter));

            root.getDatabase("admin")
                    .runCommand(
                            BsonDocument.parse(
                                    "{grantRolesToUser: 'readWrite', roles: [{role: 'read', db: 'erp'}, {role: 'dbAdmin', db: 'erp'}]}"));
            assertThat(source.listCollections(filter).collections()).hasSize(1);
            assertFailsWith(
                    SourceError.SOURCE_ACCESS_DENIED, "readAnyDatabase", () -> source.openCursor(STREAM, filter, null));

            root.getDatabase("admin")
                    .runCommand(BsonDocument.parse("{grantRolesToUser: 'readWrite', roles: ['readAnyDatabase']}"));
            source.openCursor(STREAM, filter, null).close();
        }
    }

    /** Writes a self-signed certificate for 127.0.0.1 to ca.pem, and with its key to server.pem and encrypted.pem. */
    private void createCertificate() throws Exception {
        Path storeFile = directory.resolve("server.p12");
        String password = "password";
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-alias",
                        "server",
                        "-keyalg",
                        "RSA",
                        "-dname",
                        "CN=test,O=test",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-keystore",
                        storeFile.toString(),
                        "-storepass",
                        password)
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(storeFile.toFile(), password.toCharArray());
        String certificate =
                encodePem("CERTIFICATE", store.getCertificate("server").getEncoded());
        String key = encodePem(
                "PRIVATE KEY", store.getKey("server", password.toCharArray()).getEncoded());
        Files.writeString(directory.resolve("ca.pem"), certificate);
        Files.writeString(directory.resolve("server.pem"), certificate + key);
        String algorithm = "PBEWithSHA1AndDESede";
        Cipher cipher = Cipher.getInstance(algorithm);
        cipher.init(
                Cipher.ENCRYPT_MODE,
                SecretKeyFactory.getInstance(algorithm).generateSecret(new PBEKeySpec(password.toCharArray())));
        byte[] encryptedKey =
                cipher.doFinal(store.getKey("server", password.toCharArray()).getEncoded());
        Files.writeString(
                directory.resolve("encrypted.pem"),
                encodePem(
                                "ENCRYPTED PRIVATE KEY",
                                new EncryptedPrivateKeyInfo(cipher.getParameters(), encryptedKey).getEncoded())
                        + certificate);
    }

    private static String encodePem(String label, byte[] der) {
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                .formatted(label, Base64.getMimeEncoder().encodeToString(der), label);
    }

    private static List<Finding> findErrors(String uri) {
        return filterFindings(uri, Severity.ERROR);
    }

    private static List<Finding> findWarnings(String uri) {
        return filterFindings(uri, Severity.WARNING);
    }

    private static List<Finding> filterFindings(String uri, Severity severity) {
        return checkSource(uri).stream()
                .filter(finding -> finding.severity() == severity)
                .toList();
    }

    private static List<Finding> checkSource(String uri) {
        try (MongoSource source = connectSource(uri)) {
            return source.checkSource(FILTER);
        }
    }

    private static MongoSource connectSource(String uri) {
        return MongoSource.connect(new SourceSettings(uri, DATABASE, Duration.ofSeconds(20)));
    }
}
