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

  <artifactId>rejoindb-frontend</artifactId>
  <description>The client port of a replica: connections, routing and the commands that need no record.</description>

  <properties>
    <!-- One test JVM for every eight cores, and at least one. -->
    <forkCount>0.125C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-pubsub</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-connection</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-records</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-topology</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-connection</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-transport</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-testbed</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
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
