package io.sentinelsync.gateway.transport;

import com.google.common.collect.ImmutableMap;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import java.util.Map;

/**
 * Builds the client protocol's responses. CORS lets any origin read them. That is safe because a browser never attaches
 * the token by itself, as it would a cookie.
 */
final class HttpResponses {
    private HttpResponses() {}

    static HttpHeaders addCommonHeaders(HttpResponse response) {
        return response.headers()
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "Content-Type")
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    }

    static FullHttpResponse createJson(HttpResponseStatus status, Object body) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                status,
                Unpooled.wrappedBuffer(Json.encode(body).toArray()));
        addCommonHeaders(response).set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        HttpUtil.setContentLength(response, response.content().readableBytes());
        return response;
    }

    static FullHttpResponse createError(ServiceException failure) {
        GatewayError error = GatewayError.fromException(failure);
        return createJson(
                HttpResponseStatus.valueOf(error.getHttpStatus()),
                Map.of(
                        "error",
                        ImmutableMap.of(
                                "code",
                                error.getProtocolCode(),
                                "status",
                                error.getHttpStatus(),
                                "name",
                                error.name(),
                                "description",
                                GatewayError.describeForClient(failure))));
    }

    static FullHttpResponse createPreflight() {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT);
        addCommonHeaders(response)
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
                .set(
                        HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
                        "Content-Type, Authorization, User-Agent, X-User-Agent")
                .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 3600);
        return response;
    }
}
