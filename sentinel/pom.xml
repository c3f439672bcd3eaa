<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sentinelsync</groupId>
    <artifactId>sentinel-sync</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>sentinel-sync-sentinel</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.sentinelsync</groupId>
      <artifactId>sentinel-sync-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.sentinelsync</groupId>
      <artifactId>sentinel-sync-source</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.sentinelsync</groupId>
      <artifactId>sentinel-sync-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
