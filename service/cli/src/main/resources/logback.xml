<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Control characters are replaced so that a value in a message cannot start a log line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0} %replace(%msg %kvp){'\p{Cntrl}', ' '}%n%ex</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.ratis" level="ERROR"/>
  <logger name="org.mongodb.driver" level="WARN"/>
  <!-- The service reports each failed source command itself, with a code and without a stack trace. -->
  <logger name="org.mongodb.driver.connection" level="ERROR"/>
  <root level="INFO">
    <appender-ref ref="console"/>
  </root>
</configuration>
