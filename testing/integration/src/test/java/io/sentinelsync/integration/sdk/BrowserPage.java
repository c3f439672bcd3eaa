package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** One page in headless Chromium. Every call fails if a script of the page has thrown an error. */
public final class BrowserPage implements AutoCloseable {
    private final NodeScript driver;

    public BrowserPage(Path logFile) throws IOException {
        Path script =
                Path.of(System.getProperty("project.root"), "testing/integration/src/test/web-sdk/page-driver.ts");
        driver = new NodeScript(logFile, Map.of(), script.toString());
    }

    /** Calls a method of Playwright's {@code Page}, such as {@code goto}, {@code click} or {@code evaluate}. */
    public JsonNode callMethod(String method, Object... arguments) {
        driver.writeLine(Json.encode(Lists.asList(method, arguments)).toUtf8());
        JsonNode response = Json.decode(Bytes.fromUtf8(driver.readLineContaining("\"errors\"")), JsonNode.class);
        assertThat(response.path("errors")).isEmpty();
        return response.path("result");
    }

    /** Returns the visible text of the first element that matches {@code selector}. */
    public String readText(String selector) {
        return callMethod("isVisible", selector).asBoolean()
                ? callMethod("innerText", selector).asText()
                : "";
    }

    public void waitForText(String selector, String... expectedParts) {
        await().atMost(NodeScript.TIMEOUT)
                .untilAsserted(() -> assertThat(readText(selector)).contains(expectedParts));
    }

    /** Chromium exits when the pipe to its driver closes. */
    @Override
    public void close() {
        driver.close();
    }
}
