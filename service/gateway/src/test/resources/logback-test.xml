<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{HH:mm:ss.SSS} %level %logger{0} %msg%n</pattern></encoder>
  </appender>
  <!-- The randomized test injects thousands of failed reads. -->
  <logger name="io.sentinelsync.gateway.sync.BucketLoader" level="ERROR"/>
  <root level="INFO"><appender-ref ref="console"/></root>
</configuration>
