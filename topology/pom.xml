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

  <artifactId>rejoindb-topology</artifactId>
  <description>Gossip, and the view of leaders, slot owners and addresses that it maintains.</description>

  <properties>
    <!-- One test JVM for every eight cores, and at least one. -->
    <forkCount>0.125C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
    </dependency>
    <dependency>
      <groupId>net.jqwik</groupId>
      <artifactId>jqwik</artifactId>
    </dependency>
  </dependencies>
</project>
