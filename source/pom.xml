<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sentinelsync</groupId>
    <artifactId>sentinel-sync</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>sentinel-sync-source</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.sentinelsync</groupId>
      <artifactId>sentinel-sync-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.mongodb</groupId>
      <artifactId>mongodb-driver-sync</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <!-- The end-to-end tests use MongoServer and BsonSamples. -->
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals><goal>test-jar</goal></goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
