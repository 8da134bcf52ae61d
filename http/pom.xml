<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.rejoindb</groupId>
    <artifactId>rejoindb-parent</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>rejoindb-http</artifactId>
  <description>The HTTP port of a process, and its metrics in the Prometheus format.</description>

  <dependencies>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-connection</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
    </dependency>
  </dependencies>
</project>
