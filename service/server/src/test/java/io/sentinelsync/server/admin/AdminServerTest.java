package io.sentinelsync.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.FreePorts;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminServerTest {
    private final int port = FreePorts.allocatePort();
    private final AdminRouter router = new AdminRouter(List.of("secret"), List.of("viewer"));
    private final List<String> receivedBodies = new CopyOnWriteArrayList<>();

    @AutoClose
    final AdminServer server = new AdminServer(new Address("127.0.0.1", port), null, router);

    @AutoClose
    private Socket socket;

    @BeforeEach
    void connectSocket() throws IOException {
        router.addCommand(
                "PUT /value", request -> receivedBodies.add(request.body().toUtf8()));
        router.addPublicRoute(
                "GET /large", request -> new AdminRouter.Response(200, "text/plain", Bytes.wrap(new byte[32 << 20])));
        router.markComplete();
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Content-Length: 16000000", "Transfer-Encoding: chunked"})
    void refusesUnauthenticatedRequestBeforeItsBody(String framingHeader) throws IOException {
        sendText("PUT /value HTTP/1.1\n" + framingHeader + "\n\n");

        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 401");
    }

    @Test
    void tellsPublicRouteWhetherTheRequestHasAValidToken() throws IOException {
        router.addPublicRoute("GET /probe", request -> "isAuthenticated=" + request.isAuthenticated());
        sendText("GET /probe HTTP/1.1\nAuthorization: Bearer wrong\n\n");
        sendText("GET /probe HTTP/1.1\nAuthorization: Bearer viewer\nConnection: close\n\n");

        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                .containsSubsequence("isAuthenticated=false", "isAuthenticated=true");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            HEAD /probes/liveness,                        ,       200, false
            OPTIONS /probes/liveness,                     ,       200, true
            GET http://node_1:8081/probes/liveness?a=b,   ,       200, true
            GET //probes/liveness/,                       ,       200, true
            HEAD /value,                                  viewer, 200, false
            HEAD /value,                                  ,       401, false
            GET http://node_1/value,                      ,       401, true
            OPTIONS /value,                               secret, 404, true
            GET /%zz,                                     secret, 400, true
            """)
    void routesEveryFormOfRequest(String requestLine, String token, int expectedStatus, boolean expectsBody)
            throws IOException {
        router.addPublicRoute("GET /probes/liveness", request -> "alive");
        router.addRoute("GET /value", request -> "value");
        sendText("%s HTTP/1.1\nAuthorization: bearer %s\nConnection: close\n\n".formatted(requestLine, token));

        String response = new String(socket.getInputStream().readAllBytes(), UTF_8);

        assertThat(response).startsWith("HTTP/1.1 " + expectedStatus);
        assertThat(!response.endsWith("\r\n\r\n")).isEqualTo(expectsBody);
    }

    enum Mode {
        FAST,
        SAFE
    }

    record Command(int count, Mode mode, List<Command> steps) {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"cuont": 1}              | the field "cuont" is unknown. The valid fields are count, mode, steps.
            {"steps": [{"cuont": 1}]} | the field "steps.0.cuont" is unknown. The valid fields are count, mode, steps.
            {"count": "many"}         | the field "count" has a value of the wrong type or format.
            {"count": 2.5}            | the field "count" has a value of the wrong type or format.
            {"mode": "slow"}          | the field "mode" must be one of ["FAST","SAFE"].
            []                        | expected a JSON object.
            ''                        | expected a JSON object.
            {,                        | it is not JSON at line=1, column=2.
            """)
    void describesInvalidBodyWithoutJavaNames(String body, String expectedCause) {
        var request = new AdminRequest(Map.of(), Bytes.fromUtf8(body), true);

        assertThatThrownBy(() -> request.decodeBody(Command.class))
                .hasMessageEndingWith("The request body is invalid: " + expectedCause);
    }

    @Test
    void allowsOnlyGetRequestsWithReadOnlyToken() throws IOException {
        router.addRoute("GET /value", request -> receivedBodies);
        sendText("PUT /value HTTP/1.1\nAuthorization: Bearer viewer\nContent-Length: 1\n\na");
        sendText("PUT /value HTTP/1.1\nAuthorization: Bearer viewer\n\n");
        sendText("GET /value HTTP/1.1\nAuthorization: Bearer viewer\nConnection: close\n\n");

        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                .containsSubsequence(" 403 ", "READ_ONLY_TOKEN", " 403 ", "READ_ONLY_TOKEN", " 200 ");
        assertThat(receivedBodies).isEmpty();
    }

    @Test
    void servesNextRequestAfterRefusedBody() throws IOException {
        sendText("PUT /value HTTP/1.1\nContent-Length: 1\n\na");
        sendText("PUT /value HTTP/1.1\nAuthorization: Bearer secret\nConnection: close\nContent-Length: 1\n\nb");

        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).containsSubsequence(" 401 ", " 200 ");
        assertThat(receivedBodies).containsExactly("b");
    }

    @Test
    void ignoresRequestWithTruncatedBody() throws IOException {
        sendText("PUT /value HTTP/1.1\nAuthorization: Bearer secret\nTransfer-Encoding: chunked\n\n1\na\nzz\n");

        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        assertThat(receivedBodies).isEmpty();
    }

    @Test
    void closesConnectionInsteadOfQueueingUnreadResponses() throws IOException {
        sendText("GET /large HTTP/1.1\n\n".repeat(8) + "GET /large HTTP/1.0\n\n");

        assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
                .isLessThan(8L * (32 << 20));
    }

    @Test
    void servesProbeAndAuthorizedUploadWhileIdleSocketsExceedLimit() throws IOException {
        router.addPublicRoute("GET /probe", request -> new AdminRouter.Response(200, "text/plain", Bytes.EMPTY));
        sendText(
                "PUT /value HTTP/1.1\nAuthorization: Bearer secret\nExpect: 100-continue\nConnection: close\nContent-Length: 1\n\n");
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 100");

        try (var sockets = Closer.create()) {
            for (int index = 0; index < 300; index++) {
                sockets.register(new Socket(InetAddress.getLoopbackAddress(), port));
            }
            Socket probe = sockets.register(new Socket(InetAddress.getLoopbackAddress(), port));
            probe.getOutputStream().write("GET /probe HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            assertThat(new String(probe.getInputStream().readAllBytes(), UTF_8)).startsWith("HTTP/1.1 200");

            sendText("a");
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains(" 200 ");
        }
    }

    private void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.replace("\n", "\r\n").getBytes(UTF_8));
    }
}
