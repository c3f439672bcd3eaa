<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{HH:mm:ss.SSS} %level [%thread] %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <logger name="org.apache.ratis" level="WARN"/>
  <!-- Clusters in one JVM have the same JMX names. -->
  <logger name="org.apache.ratis.util.JmxRegister" level="OFF"/>
  <!-- The seeded simulations inject millions of faults, and a seed reproduces a run without its log. -->
  <logger name="io.sentinelsync.ingest" level="ERROR"/>
  <root level="INFO"><appender-ref ref="console"/></root>
</configuration>
